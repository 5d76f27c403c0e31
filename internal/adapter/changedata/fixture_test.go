package changedata

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/cdcproto"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const testTimeout = time.Minute

// fixture is the service of a cluster's first adapter, which owns all keys, in virtual time.
type fixture struct {
	*ownershiptest.Cluster
	t       *testing.T
	adapter *ownershiptest.Adapter
	service *Service
}

func runFixture(t *testing.T, options ownershiptest.Options, test func(*testing.T, *fixture)) {
	options.AdapterCount = 1
	ownershiptest.Run(t, options, func(t *testing.T, c *ownershiptest.Cluster) {
		f := &fixture{Cluster: c, t: t, adapter: c.ListAdapters()[0]}
		f.service = NewService(Config{
			DB: f.adapter.DB, Regions: f.adapter.Manager, GetTimestamp: func(context.Context) (uint64, error) { return c.NextTimestamp(), nil },
			RunBulkRead: func(_ context.Context, _ int, read func() error) error { return read() },
		})
		f.service.getConnection = func(ctx context.Context) clientConnection { return ctx.Value(connectionKey{}).(*testConnection) }
		t.Cleanup(func() {
			synctest.Wait()
			require.Empty(t, f.service.clients.byConnection)
			require.Zero(t, f.service.memory.GetUsed())
			require.Zero(t, f.service.subscriptionCount.Load())
		})
		test(t, f)
	})
}

func (f *fixture) runWrite(keys []string, rule func(writer mvcc.Writer, key []byte)) error {
	var options engine.WriteOptions
	for _, key := range keys {
		options.Keys = append(options.Keys, []byte(key))
	}
	return f.RunInRegion(f.t.Context(), keys[0], 0, func(region *ownership.Region) error {
		return region.Range.Write(f.t.Context(), options, func(writer mvcc.Writer) error {
			for _, key := range options.Keys {
				rule(writer, key)
			}
			return nil
		})
	})
}

func (f *fixture) lockKeys(lockType mvcc.LockType, keys ...string) (startTS uint64) {
	startTS = f.NextTimestamp()
	require.NoError(f.t, f.runWrite(keys, func(writer mvcc.Writer, key []byte) {
		writer.PutLock(key, &mvcc.Lock{Type: lockType, StartTS: startTS, Primary: []byte(keys[0])})
	}))
	return startTS
}

// commitKeys also removes their locks.
func (f *fixture) commitKeys(record *mvcc.Record, keys ...string) {
	require.NoError(f.t, f.runWrite(keys, func(writer mvcc.Writer, key []byte) {
		writer.DeleteLock(key)
		writer.PutRecord(key, record)
	}))
}

func formatKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, ownershiptest.FormatKey(index))
	}
	return keys
}

// testStream is a stream without buffers.
type testStream struct {
	grpc.ServerStream
	f        *fixture
	ctx      context.Context
	requests chan *cdcpb.ChangeDataRequest
	messages chan *cdcpb.ChangeDataEvent
	result   chan error
}

type connectionKey struct{}

// testConnection ends ctx, and so its streams, at an eviction.
type testConnection struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func (c *testConnection) Evict(string) { c.cancel() }

func (f *fixture) openConnection() *testConnection {
	c := &testConnection{}
	c.ctx, c.cancel = context.WithCancel(context.WithValue(f.t.Context(), connectionKey{}, c))
	return c
}

// openStream opens a connection for the stream.
func (f *fixture) openStream(features string) *testStream {
	return f.openStreamOn(f.openConnection(), features)
}

func (f *fixture) openStreamOn(connection *testConnection, features string) *testStream {
	ctx := metadata.NewIncomingContext(connection.ctx, metadata.Pairs(cdcproto.FeaturesHeader, features))
	s := &testStream{f: f, ctx: ctx, requests: make(chan *cdcpb.ChangeDataRequest), messages: make(chan *cdcpb.ChangeDataEvent), result: make(chan error, 1)}
	go func() { s.result <- f.service.EventFeedV2(s) }()
	return s
}

func (s *testStream) Context() context.Context     { return s.ctx }
func (s *testStream) SendHeader(metadata.MD) error { return nil }

func (s *testStream) Recv() (*cdcpb.ChangeDataRequest, error) {
	select {
	case request := <-s.requests:
		return request, nil
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}

func (s *testStream) Send(message *cdcpb.ChangeDataEvent) error {
	select {
	case s.messages <- message:
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

func (f *fixture) newRequest(key string, checkpointTS uint64) *cdcpb.ChangeDataRequest {
	region := f.GetRoute(key).Region
	return &cdcpb.ChangeDataRequest{Header: &cdcpb.Header{TicdcVersion: "8.5.0"}, RegionId: region.Id, RegionEpoch: region.RegionEpoch, RequestId: 1, CheckpointTs: checkpointTS}
}

// subscribe opens a stream for the first region.
func (f *fixture) subscribe(checkpointTS uint64) *testStream {
	s := f.openStream(cdcproto.MultiplexingFeature)
	s.requests <- f.newRequest("", checkpointTS)
	return s
}

// received is a part of a stream, which ends with a resolved timestamp or with failure.
type received struct {
	rows       []*cdcpb.Event_Row
	resolvedTS uint64
	failure    *cdcpb.Error
}

// formatRows returns "KEY=VALUE<OLD_VALUE" for each row.
func (r received) formatRows() (texts []string) {
	for _, row := range r.rows {
		texts = append(texts, fmt.Sprintf("%s=%s<%s", row.Key, row.Value, row.OldValue))
	}
	return texts
}

// receiveUntil reads up to an error or a resolved timestamp of at least minResolvedTS, and omits INITIALIZED.
func (s *testStream) receiveUntil(minResolvedTS uint64) (r received) {
	s.f.t.Helper()
	for timeout := time.After(testTimeout); r.resolvedTS < minResolvedTS && r.failure == nil; {
		select {
		case message := <-s.messages:
			for _, event := range message.Events {
				require.Nil(s.f.t, r.failure, "an event follows the error")
				r.failure = event.GetError()
				for _, row := range event.GetEntries().GetEntries() {
					if row.Type != cdcpb.Event_INITIALIZED {
						r.rows = append(r.rows, row)
					}
				}
			}
			r.resolvedTS = max(r.resolvedTS, message.ResolvedTs.GetTs())
		case <-timeout:
			require.FailNow(s.f.t, "timeout", "resolved timestamp is %d, expected %d", r.resolvedTS, minResolvedTS)
		}
	}
	// Most commits of the tests hold no lock, so no round may run between their timestamp and their write.
	synctest.Wait()
	return r
}

// receiveAll returns the rows of the commits so far.
func (s *testStream) receiveAll() []string {
	s.f.t.Helper()
	r := s.receiveUntil(s.f.NextTimestamp())
	require.Nil(s.f.t, r.failure)
	return r.formatRows()
}

// requireHeldAt returns the rows of the next rounds, which must all resolve expectedTS.
func (s *testStream) requireHeldAt(expectedTS uint64) (rows []string) {
	s.f.t.Helper()
	for range 3 {
		r := s.receiveUntil(expectedTS)
		require.Equal(s.f.t, expectedTS, r.resolvedTS)
		rows = append(rows, r.formatRows()...)
	}
	return rows
}
