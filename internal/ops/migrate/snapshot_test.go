package migrate

import (
	"context"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// redialStores gives the connections that c opens itself, and not through client-go, an option.
func redialStores(t *testing.T, c *cluster, option grpc.DialOption) {
	stores, err := c.listStores(t.Context())
	require.NoError(t, err)
	for _, store := range stores {
		c.connections[store.Address], err = c.security.DialGRPC(store.Address, option)
		require.NoError(t, err)
	}
}

// ingestSender sends one MultiIngest, and returns the region error of its response.
type ingestSender func() (*errorpb.Error, error)

// interceptIngests passes each MultiIngest of m to intercept, which may call send at any time.
func interceptIngests(t *testing.T, m *Migration, intercept func(send ingestSender) error) {
	redialStores(t, m.target, grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if !strings.HasSuffix(method, "/MultiIngest") {
				return invoke(ctx, method, request, reply, connection, options...)
			}
			return intercept(func() (*errorpb.Error, error) {
				err := invoke(t.Context(), method, request, reply, connection, options...)
				return reply.(*import_sstpb.IngestResponse).Error, err
			})
		}))
}

// holdFirstIngest returns a channel that receives the first MultiIngest of m, which is not sent and fails with getResult's error.
func holdFirstIngest(t *testing.T, m *Migration, getResult func() error) <-chan ingestSender {
	held := make(chan ingestSender, 1)
	var callCount atomic.Int32
	interceptIngests(t, m, func(send ingestSender) error {
		if callCount.Add(1) > 1 {
			_, err := send()
			return err
		}
		held <- send
		return getResult()
	})
	return held
}

func countPrewrites(c *cluster) (count *atomic.Int32) {
	count = &atomic.Int32{}
	observeRequests(c, func(request *tikvrpc.Request) {
		if request.Type == tikvrpc.CmdPrewrite {
			count.Add(1)
		}
	})
	return count
}

// forEachTarget runs test with an empty target of each kind. open returns a new process's migration.
func forEachTarget(t *testing.T, test func(t *testing.T, open func(...func(*Config)) *Migration, source, target *testSide)) {
	t.Parallel()
	for _, kind := range []string{"kvbridge", "TiKV"} {
		t.Run(kind, func(t *testing.T) {
			start := startSide
			if kind == "TiKV" {
				start = startTiKVSide
			}
			target, source := start(t), startSide(t)
			test(t, func(options ...func(*Config)) *Migration { return openMigration(source, target, options...) }, source, target)
		})
	}
}

func TestCopyIngestsFilesAcrossTheTargetsBounds(t *testing.T) {
	forEachTarget(t, func(t *testing.T, open func(...func(*Config)) *Migration, source, target *testSide) {
		source.loadRows(4000, 1000)
		source.writeValues(map[string]string{"\x00": "first", formatKey(7): "", formatKey(3001): strings.Repeat("long", maxInlineValueBytes)})
		source.putEmptyValues("empty")
		target.splitAt(formatKey(1500))
		m := open(func(config *Config) { config.FileBytes = 1 })
		prewriteCount := countPrewrites(m.target)
		var ingestCount atomic.Int32
		interceptIngests(t, m, func(send ingestSender) error {
			ingestCount.Add(1)
			_, err := send()
			return err
		})
		require.EqualValues(t, 4001, requireCopy(t, m, false).KeyCount)
		require.True(t, maps.Equal(source.readAll(), target.readAll()))
		require.Zero(t, prewriteCount.Load())
		require.GreaterOrEqual(t, ingestCount.Load(), int32(8), "each of four ranges exceeds one batch")
	})
}

func TestLateIngestRestoresNoDeletedRow(t *testing.T) {
	forEachTarget(t, func(t *testing.T, open func(...func(*Config)) *Migration, source, target *testSide) {
		for _, revocation := range []string{"repair", "release", "lost request"} {
			key := "row of " + revocation
			source.writeValues(map[string]string{key: "value"})
			first, second, resumed := open(), open(), make(chan struct{})
			held := holdFirstIngest(t, first, func() error {
				<-resumed
				return status.Error(codes.Unavailable, "the connection has ended")
			})
			// A killed process does not fence its own file.
			ctx, kill := context.WithCancel(t.Context())
			_, wait := startTask(t, func(context.Context) error { _, err := first.Copy(ctx, false); return err })
			send := <-held
			source.writeValues(map[string]string{key: ""})
			if revocation != "lost request" {
				kill()
			}
			close(resumed)
			switch err := wait(); revocation {
			case "repair":
				requireCopy(t, second, true)
			case "lost request":
				require.NoError(t, err)
				// The late file would restore the row once garbage collection has removed this deletion.
				requireCopy(t, second, false)
			}
			require.NoError(t, second.Release(t.Context()))
			refusal, err := send()
			require.NoError(t, err)
			require.NotNil(t, refusal, revocation)
			require.Empty(t, target.readAll(), revocation)
			kill()
		}
	})
}

func TestCopyResumesTheSnapshotOfAReleaseWithoutIngests(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.loadRows(400, 8)
	rows, m := source.readAll(), openMigration(source, target)
	// The second row was committed after the last update of the state.
	target.writeValues(map[string]string{formatKey(0): rows[formatKey(0)], formatKey(1): rows[formatKey(1)]})
	require.NoError(t, m.target.updateState(t.Context(), func(current *state) error {
		*current = state{Version: stateVersion, SourceID: m.source.id, TargetID: m.target.id, Generation: 1, WriterID: "previous", HasLaterWrites: true,
			SyncPoint: SyncPoint{SourceTS: source.getTimestamp()}, Copied: spanSet{{End: []byte(formatKey(1))}}}
		return nil
	}))
	_, err := m.JoinCopy(t.Context())
	require.ErrorIs(t, err, ErrNoSnapshot)
	require.EqualValues(t, 399, requireCopy(t, m, false).KeyCount)
	require.Equal(t, rows, target.readAll())
}

func TestRevokedProcessSendsNoIngest(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.loadRows(8, 8)
	m := openMigration(source, target)
	stale, initial, err := m.takeOver(t.Context(), modeCopy)
	require.NoError(t, err)
	require.NoError(t, m.target.updateState(t.Context(), func(current *state) error {
		current.revokeAllAssignments()
		return nil
	}))
	require.ErrorIs(t, stale.newSnapshotCopier(initial, []mvcc.Span{{}}).copySpan(t.Context(), mvcc.Span{}, false), errAssignmentRevoked)
	require.Empty(t, target.readAll())
}

func TestTargetWithoutIngestIsWrittenInTransactions(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.loadRows(400, 4000)
	m := openMigration(source, target)
	redialStores(t, m.target, grpc.WithChainStreamInterceptor(
		func(context.Context, *grpc.StreamDesc, *grpc.ClientConn, string, grpc.Streamer, ...grpc.CallOption) (grpc.ClientStream, error) {
			return nil, status.Error(codes.Unimplemented, "unknown service import_sstpb.ImportSST")
		}))
	require.EqualValues(t, 400, requireCopy(t, m, false).KeyCount)
	require.Equal(t, source.readAll(), target.readAll())
}

func TestRefusedIngestFailsTheCopyWithItsCause(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.writeValues(map[string]string{"key": "value"})
	m := openMigration(source, target)
	interceptIngests(t, m, func(ingestSender) error { return status.Error(codes.InvalidArgument, "the cause") })
	_, err := m.Copy(t.Context(), false)
	require.ErrorContains(t, err, "--to-pd: cannot ingest rows: rpc error: code = InvalidArgument desc = the cause")
}

func TestJoinedProcessesShareOneCopyAndOutliveItsFirstProcess(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.loadRows(400, 8)
	limitConcurrency := func(config *Config) { config.Concurrency = 1 }
	first, joined, restarted := openMigration(source, target, limitConcurrency), openMigration(source, target, limitConcurrency), openMigration(source, target)
	firstResumed, joinedResumed := make(chan struct{}), make(chan struct{})
	firstHeld := holdFirstIngest(t, first, func() error { <-firstResumed; return context.Canceled })
	_, waitForFirst := startTask(t, func(ctx context.Context) error { _, err := first.Copy(ctx, false); return err })
	<-firstHeld
	joinedHeld := holdFirstIngest(t, joined, func() error { <-joinedResumed; return context.Canceled })
	var joinedResult, restartedResult CopyResult
	_, waitForJoined := startTask(t, func(ctx context.Context) (err error) { joinedResult, err = joined.JoinCopy(ctx); return err })
	<-joinedHeld

	_, waitForRestarted := startTask(t, func(ctx context.Context) (err error) { restartedResult, err = restarted.Copy(ctx, false); return err })
	// Only the range of the joined process remains.
	partial := waitForState(t, restarted, func(current state) bool { return len(current.Copied) == 2 && len(current.Copied.listGaps()) == 1 })
	require.False(t, partial.hasSyncPoint())
	close(firstResumed)
	require.ErrorIs(t, waitForFirst(), ErrSuperseded)
	close(joinedResumed)
	require.NoError(t, waitForJoined())
	require.NoError(t, waitForRestarted())
	require.Equal(t, []int64{100, 300}, []int64{joinedResult.KeyCount, restartedResult.KeyCount})
	require.Equal(t, source.readAll(), target.readAll())

	late, err := joined.JoinCopy(t.Context())
	require.NoError(t, err)
	require.Zero(t, late.KeyCount)
	_, err = openMigration(target, source).JoinCopy(t.Context())
	require.ErrorIs(t, err, ErrNoSnapshot)
}

func TestRangesOfASilentProcessBecomeFreeAndUnfenced(t *testing.T) {
	bound := []byte("m")
	ranges, current, monitor, now := []mvcc.Span{{End: bound}, {Start: bound}}, &state{}, assignmentMonitor{}, time.Unix(1000, 0)
	current.setAssignment("silent", ranges[:1])
	for range 1 + heartbeatTimeout/heartbeatInterval {
		current.setAssignment("live", ranges[1:])
		monitor.revokeStopped(current, now)
		require.Empty(t, current.listFreeSpans(ranges, 2))
		now = now.Add(heartbeatInterval)
	}
	monitor.revokeStopped(current, now)
	require.Equal(t, ranges[:1], current.listFreeSpans(ranges, 2))
	require.EqualValues(t, ranges[:1], current.Unfenced)
}

func FuzzFenceKeyIsInsideItsRegion(f *testing.F) {
	for _, bounds := range [][2]string{{"", ""}, {"a", "b"}, {"a", "a\x00\x01\x00"}, {"\xff\xff", ""}, {"", "\x01"}} {
		require.NotNil(f, findFenceKey(mvcc.Span{Start: []byte(bounds[0]), End: []byte(bounds[1])}), "%q", bounds)
		f.Add([]byte(bounds[0]), []byte(bounds[1]))
	}
	f.Add([]byte("a"), []byte("a\x00"))
	f.Fuzz(func(t *testing.T, start, end []byte) {
		region := mvcc.Span{Start: start, End: end}
		if key := findFenceKey(region); key != nil {
			require.True(t, region.Contains(key) && string(key) > string(start) && len(key) <= maxFenceKeyBytes)
		}
	})
}
