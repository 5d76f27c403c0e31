package changefeed_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/changefeed"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

// fixture is one adapter with one region.
type fixture struct {
	t          *testing.T
	ctx        context.Context
	client     *txnkv.Client
	connection *grpc.ClientConn
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{AdapterCount: 1})
	connection, err := transport.Security{}.DialGRPC(cluster.Adapter(0).Address())
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return &fixture{t, ctx, cluster.NewClient(), connection}
}

func (f *fixture) getTimestamp() uint64 {
	timestamp, err := f.client.GetTimestamp(f.ctx)
	require.NoError(f.t, err)
	return timestamp
}

func (f *fixture) prewriteKeys(isOnePhase bool, keys ...string) (startTS uint64) {
	request := &kvrpcpb.PrewriteRequest{PrimaryLock: []byte(keys[0]), StartVersion: f.getTimestamp(), LockTtl: math.MaxInt32, TryOnePc: isOnePhase}
	for _, key := range keys {
		request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Key: []byte(key), Value: []byte("value")})
	}
	require.Empty(f.t, testcluster.SendRequest(f.ctx, f.t, f.client, nil, tikvrpc.CmdPrewrite, request).(*kvrpcpb.PrewriteResponse).Errors)
	return request.StartVersion
}

func (f *fixture) newRequest(checkpointTS uint64) *cdcpb.ChangeDataRequest {
	region, err := f.client.GetPDClient().GetRegion(f.ctx, nil)
	require.NoError(f.t, err)
	return &cdcpb.ChangeDataRequest{RegionId: region.Meta.Id, RegionEpoch: region.Meta.RegionEpoch, CheckpointTs: checkpointTS}
}

func (f *fixture) openStream(requests ...*cdcpb.ChangeDataRequest) grpc.ClientStream {
	stream, err := f.connection.NewStream(f.ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, changefeed.Method)
	require.NoError(f.t, err)
	_, _ = stream.Header() // RecvMsg returns a refusal.
	for _, request := range requests {
		require.NoError(f.t, stream.SendMsg(request))
	}
	return stream
}

// receiveUntil returns the keys that precede the first resolved timestamp at or above minResolvedTS.
func receiveUntil(stream grpc.ClientStream, minResolvedTS uint64) (keys []string, resolvedTS uint64, err error) {
	for resolvedTS < minResolvedTS && err == nil {
		var message cdcpb.ChangeDataEvent
		err = stream.RecvMsg(&message)
		for _, event := range message.Events {
			if failure := event.GetError(); failure != nil {
				err = fmt.Errorf("region error: %s", failure)
			}
			for _, row := range event.GetEntries().GetEntries() {
				if row.Type == cdcpb.Event_COMMITTED {
					keys = append(keys, string(row.Key))
				}
			}
		}
		resolvedTS = message.ResolvedTs.GetTs()
	}
	return keys, resolvedTS, err
}

func TestResolvedTimestampFollowsEveryCommitBelowIt(t *testing.T) {
	f := newFixture(t)
	f.prewriteKeys(true, "before the checkpoint")
	request := f.newRequest(f.getTimestamp())
	var expected []string
	for index := range 5000 {
		expected = append(expected, fmt.Sprintf("key%04d", index))
	}
	f.prewriteKeys(true, expected...)
	lockTS := f.prewriteKeys(false, "locked")
	commitTS := f.getTimestamp()

	// The scan sees only a key's newest version, so its row must also cover older ones.
	var first cdcpb.ChangeDataEvent
	require.NoError(t, f.openStream(request).RecvMsg(&first))
	require.Equal(t, request.CheckpointTs, first.Events[0].GetEntries().Entries[0].StartTs)

	stream := f.openStream(request)
	keys, resolvedTS, err := receiveUntil(stream, 1)
	require.NoError(t, err)
	require.Equal(t, expected, keys)
	require.Equal(t, lockTS, resolvedTS)

	f.prewriteKeys(true, "one phase")
	testcluster.SendRequest(f.ctx, t, f.client, nil, tikvrpc.CmdCommit,
		&kvrpcpb.CommitRequest{Keys: [][]byte{[]byte("locked")}, StartVersion: lockTS, CommitVersion: commitTS})
	keys, _, err = receiveUntil(stream, commitTS)
	require.NoError(t, err)
	require.Subset(t, keys, []string{"one phase", "locked"})

	_, err = f.client.SplitRegions(f.ctx, [][]byte{[]byte("m")}, false, nil)
	require.NoError(t, err)
	_, _, err = receiveUntil(stream, f.getTimestamp())
	require.ErrorContains(t, err, "not_leader")
	_, _, err = receiveUntil(f.openStream(request), 1)
	require.ErrorContains(t, err, "not_leader")
}

func TestInvalidRequestsAndExcessStreamsAreRefused(t *testing.T) {
	f := newFixture(t)
	_, _, err := receiveUntil(f.openStream(f.newRequest(0), f.newRequest(0)), math.MaxUint64)
	require.ErrorContains(t, err, "already subscribed")
	_, _, err = receiveUntil(f.openStream(&cdcpb.ChangeDataRequest{}), 1)
	require.ErrorContains(t, err, "not_leader")
	for range 3 {
		f.openStream()
	}
	_, _, err = receiveUntil(f.openStream(), 1)
	require.ErrorContains(t, err, "already serves 4 change feeds")
}
