package migrate

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func requireCutOver(t *testing.T, m *Migration) {
	t.Helper()
	_, wait := startFollow(t, m)
	_, err := m.CutOver(t.Context(), CutOverOptions{})
	require.NoError(t, err)
	require.NoError(t, wait())
}

// saveStates returns a function that restores the present states of both clusters.
func saveStates(t *testing.T, m *Migration) (restore func()) {
	saved := map[*cluster]state{}
	for _, c := range []*cluster{m.source, m.target} {
		var err error
		saved[c], err = c.readState(t.Context())
		require.NoError(t, err)
	}
	return func() {
		for c, previous := range saved {
			require.NoError(t, c.updateState(t.Context(), func(current *state) error {
				*current = previous
				current.Version = stateVersion
				return nil
			}))
		}
	}
}

// Neither cluster is written after the first rows, so only the stored states can refuse a command.
func TestEachCommandInEachState(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.loadRows(8, 8)
	expectedRows := source.readAll()
	forward, backward := openMigration(source, target), openMigration(target, source)
	takeOver := func(m *Migration, mode writeMode) error {
		_, _, err := m.takeOver(t.Context(), mode)
		return err
	}
	// The results of copy, copy --repair, follow, and cut-over without a running follow.
	type results [4]error
	uncopied, copied := results{nil, nil, ErrNotCopied, ErrNotFollowing}, results{nil, nil, nil, ErrNotFollowing}
	cutOver, refused := results{ErrCutOver, ErrCutOver, ErrCutOver, nil}, results{ErrOtherData, ErrOtherData, ErrOtherData, ErrNotFollowing}
	unrelated := results{ErrOtherData, ErrOtherData, ErrNotCopied, ErrNotFollowing}
	for _, test := range []struct {
		name              string
		enter             func()
		forward, backward results
	}{
		{"none", func() {}, uncopied, unrelated},
		{"copying", func() { require.NoError(t, takeOver(forward, modeCopy)) }, uncopied, refused},
		{"copied", func() { requireCopy(t, forward, false) }, copied, refused},
		{"repairing", func() { require.NoError(t, takeOver(forward, modeRepair)) }, uncopied, refused},
		{"repaired", func() { requireCopy(t, forward, true) }, copied, refused},
		{"following", func() { require.NoError(t, takeOver(forward, modeFollow)) }, copied, refused},
		{"cut over", func() { requireCutOver(t, forward) }, cutOver, copied},
		{"reversed", func() { require.NoError(t, takeOver(backward, modeFollow)) }, refused, copied},
		{"returned", func() { requireCutOver(t, backward) }, copied, cutOver},
		{"released", func() { require.NoError(t, forward.Release(t.Context())) }, unrelated, unrelated},
	} {
		test.enter()
		restoreStates := saveStates(t, forward)
		for index, m := range []*Migration{forward, backward} {
			expected := []results{test.forward, test.backward}[index]
			for _, mode := range []writeMode{modeCopy, modeRepair, modeFollow} {
				require.ErrorIs(t, takeOver(m, mode), expected[mode], "state %s, direction %d, mode %d", test.name, index, mode)
				restoreStates()
			}
			_, err := m.CutOver(t.Context(), CutOverOptions{})
			require.ErrorIs(t, err, expected[3], "state %s, direction %d, cut-over", test.name, index)
			restoreStates()
		}
	}
	require.Equal(t, expectedRows, source.readAll())
	require.Equal(t, expectedRows, target.readAll())
}

func TestPausedWriterCommitsNothingAfterARepairAndCutOver(t *testing.T) {
	t.Parallel()
	for _, command := range []tikvrpc.CmdType{tikvrpc.CmdPrewrite, tikvrpc.CmdCommit} {
		source, target := startSide(t), startSide(t)
		first, second := openMigration(source, target), openMigration(source, target)
		requireCopy(t, first, false)
		paused, resumed := make(chan struct{}), make(chan struct{})
		pause := sync.OnceFunc(func() {
			close(paused)
			select {
			case <-resumed:
			case <-t.Context().Done():
			}
		})
		observeRequests(first.target, func(request *tikvrpc.Request) {
			if request.Type == command {
				pause()
			}
		})
		w, _, err := first.takeOver(t.Context(), modeFollow)
		require.NoError(t, err)
		_, wait := startTask(t, func(ctx context.Context) error {
			return w.writeRows(ctx, []row{{key: []byte("deleted"), value: []byte("value")}})
		})
		<-paused
		require.Zero(t, requireCopy(t, second, true).KeyCount)
		// A paused commit resumes while its lock is live, and is retried with a new timestamp.
		if command == tikvrpc.CmdPrewrite {
			requireCutOver(t, second)
		}
		close(resumed)
		require.ErrorIs(t, wait(), ErrSuperseded, command)
		require.Empty(t, target.readAll(), command)
	}
}

func TestFollowAcceptsTheLocksOfAKilledCopy(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	m := openMigration(source, target)
	_, _, err := m.takeOver(t.Context(), modeCopy)
	require.NoError(t, err)
	target.prewriteKey("uncommitted", "uncommitted", target.getTimestamp())
	startTS := target.getTimestamp()
	target.prewriteKey("primary", "primary", startTS)
	target.prewriteKey("secondary", "primary", startTS)
	target.commitKey("primary", startTS)
	requireCopy(t, m, false)
	_, _, err = m.takeOver(t.Context(), modeFollow)
	require.NoError(t, err)
}

func TestRangeDeletionOnTheTargetIsRefused(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.loadRows(400, 8)
	m := openMigration(source, target)
	requireCopy(t, m, false)
	target.deleteRangeUnreported()
	require.ErrorContains(t, requireCopyError(t, m, false, ErrOtherData), formatKey(90))
}

func TestSecondMigrationHasAWayBack(t *testing.T) {
	t.Parallel()
	source, first, second := startSide(t), startSide(t), startSide(t)
	source.loadRows(8, 8)
	for _, m := range []*Migration{openMigration(source, first), openMigration(first, source), openMigration(source, second)} {
		requireCopy(t, m, false)
		requireCutOver(t, m)
	}
	second.writeValues(map[string]string{"new": "value"})
	backward := openMigration(second, source)
	_, err := backward.Compare(t.Context(), CompareOptions{UsesLastSyncPoint: true})
	require.ErrorIs(t, err, ErrNotCopied)
	require.EqualValues(t, 1, requireCopy(t, backward, false).KeyCount)
	_ = requireCopyError(t, openMigration(first, source), true, ErrOtherData)
	require.Equal(t, second.readAll(), source.readAll())
	startFollow(t, backward)
	requireCutOverError(t, backward, true, ErrNotCompared)
}

func TestRepairReversesAnOfflineMoveAfterGarbageCollection(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.loadRows(8, 8)
	requireCopy(t, openMigration(source, target), false)
	target.writeValues(map[string]string{"new": "value", formatKey(1): ""})
	backward := openMigration(target, source)
	_ = requireCopyError(t, backward, true, ErrOtherData)
	_, err := target.client.GC(t.Context(), target.getTimestamp())
	require.NoError(t, err)
	_ = requireCopyError(t, backward, false, ErrVersionsCollected)
	restoreStates := saveStates(t, backward)
	require.EqualValues(t, 2, requireCopy(t, backward, true).KeyCount)
	require.Equal(t, target.readAll(), source.readAll())

	// Relative to the restored states, another client has written to source.
	restoreStates()
	_ = requireCopyError(t, backward, true, ErrOtherData)
}

func TestReleaseEndsAStalledFollowAndItsSafePoints(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	m := openMigration(source, target, setLockGracePeriod(time.Hour))
	point := requireCopy(t, m, false).SyncPoint
	source.prewriteKey("live", "live", source.getTimestamp())
	_, wait := startFollow(t, m)
	require.NoError(t, m.Release(t.Context()))
	require.ErrorIs(t, wait(), ErrSuperseded)
	// A renewal that has passed its ownership check before the release ends with these steps.
	require.NoError(t, m.retainVersions(t.Context(), point))
	m.removeSafePointsIfReleased(t.Context())
	for _, side := range []*testSide{source, target} {
		now := side.getTimestamp()
		minimum, err := side.client.GetPDClient().UpdateServiceGCSafePoint(t.Context(), "gc_worker", 1<<63-1, now)
		require.NoError(t, err)
		require.Equal(t, now, minimum)
	}
	reply := source.sendRequest("live", tikvrpc.CmdScanLock, &kvrpcpb.ScanLockRequest{MaxVersion: source.getTimestamp()})
	require.Len(t, reply.(*kvrpcpb.ScanLockResponse).Locks, 1, "follow was stalled until its end")
}

func TestHungMemberDelaysOnlyOneRequest(t *testing.T) {
	t.Parallel()
	hung, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer hung.Close()
	m := openMigration(startSide(t), startSide(t), func(config *Config) { config.TargetAddresses = append(config.TargetAddresses, hung.Addr().String()) })
	hungIndex := len(m.target.etcdClients) - 1
	m.target.etcdIndex.Store(int32(hungIndex))
	var hungCallCount atomic.Int32
	for range 10 {
		require.NoError(t, m.target.callEtcd(t.Context(), "read", func(ctx context.Context, etcd clientv3.KV) error {
			if etcd == m.target.etcdClients[hungIndex] {
				hungCallCount.Add(1)
			}
			_, err := etcd.Get(ctx, stateKey)
			return err
		}))
	}
	require.EqualValues(t, 1, hungCallCount.Load())
}

func TestOutageOfTheTargetDoesNotCountAsAStoppedFollow(t *testing.T) {
	var monitor heartbeatMonitor
	now := time.Unix(1000, 0)
	require.False(t, monitor.hasStopped(1, now))
	for range heartbeatTimeout / heartbeatInterval {
		now = now.Add(time.Minute)
		require.False(t, monitor.hasStopped(1, now))
	}
	require.True(t, monitor.hasStopped(1, now.Add(pollInterval)))
	require.False(t, monitor.hasStopped(2, now.Add(2*pollInterval)))
	require.True(t, monitor.hasStopped(0, now.Add(3*pollInterval)))
}
