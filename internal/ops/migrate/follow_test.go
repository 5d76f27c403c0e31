package migrate

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/base/clock"
)

// writtenKeyCount is large enough that a later write rarely hides a missed one.
const writtenKeyCount = 20_000

// startWrites commits random puts and deletions in all three commit protocols until stop is called.
func (s *testSide) startWrites(seed uint64) (stop func()) {
	cancel, wait := startTask(s.t, func(ctx context.Context) error {
		var sessions sync.WaitGroup
		for session := range uint64(3) {
			sessions.Go(func() {
				for random := rand.New(rand.NewPCG(seed, session)); clock.Sleep(ctx, 10*time.Millisecond) == nil; {
					s.commitRandomWrites(random)
				}
			})
		}
		sessions.Wait()
		return nil
	})
	return func() {
		cancel()
		_ = wait()
	}
}

// commitRandomWrites ignores failures: the target must equal the source whatever their outcome.
func (s *testSide) commitRandomWrites(random *rand.Rand) {
	transaction, err := s.client.Begin()
	if err != nil {
		return
	}
	transaction.SetEnable1PC(random.IntN(2) == 0)
	transaction.SetEnableAsyncCommit(random.IntN(2) == 0)
	for range 1 + random.IntN(3) {
		if random.IntN(4) == 0 {
			_ = transaction.Delete([]byte(formatKey(random.IntN(400))))
		} else {
			_ = transaction.Set([]byte(formatKey(random.IntN(writtenKeyCount))), fmt.Append(nil, random.Uint64()))
		}
	}
	_ = transaction.Commit(s.t.Context())
}

// requireEqualSyncPoints checks the next few sync points.
func requireEqualSyncPoints(t *testing.T, m *Migration, source, target *testSide) {
	t.Helper()
	for range 3 {
		previous := waitForState(t, m, func(state) bool { return true }).SyncPoint
		point := waitForState(t, m, func(current state) bool { return current.SyncPoint != previous }).SyncPoint
		require.Equal(t, source.readAt(point.SourceTS), target.readAt(point.TargetTS))
	}
}

func TestFollowThroughFaultsAndReturn(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.loadRows(400, 8)
	stopWrites := source.startWrites(1)
	forward := openMigration(source, target)
	requireCopy(t, forward, false)
	_, waitForFirst := startFollow(t, forward)
	for index := range 4 {
		source.splitAt(formatKey(1000 + index*writtenKeyCount/4))
		requireEqualSyncPoints(t, forward, source, target)
	}
	_, waitForSecond := startFollow(t, forward)
	require.ErrorIs(t, waitForFirst(), ErrSuperseded)
	source.KillAdapter(source.FindOwner([]byte(formatKey(2000))))
	target.KillAdapter(target.FindOwner([]byte(formatKey(2000))))
	requireEqualSyncPoints(t, forward, source, target)
	require.Zero(t, requireComparison(t, forward, CompareOptions{}).DifferenceCount)
	stopWrites()

	final, err := forward.CutOver(t.Context(), CutOverOptions{})
	require.NoError(t, err)
	require.NoError(t, waitForSecond())
	require.Equal(t, source.readAll(), target.readAll())
	repeated, err := forward.CutOver(t.Context(), CutOverOptions{})
	require.NoError(t, err)
	require.Equal(t, final, repeated)
	require.ErrorIs(t, forward.Follow(t.Context()), ErrCutOver)
	_ = requireCopyError(t, forward, true, ErrCutOver)

	target.writeValues(map[string]string{formatKey(0): "", "new": "value"})
	require.Zero(t, requireComparison(t, forward, CompareOptions{UsesLastSyncPoint: true}).DifferenceCount)
	backward := openMigration(target, source)
	require.EqualValues(t, 2, requireCopy(t, backward, false).KeyCount)
	require.Equal(t, target.readAll(), source.readAll())
	_ = requireCopyError(t, forward, true, ErrOtherData)
}

func TestCutOverRefusesASourceThatIsWritten(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	m := openMigration(source, target)
	requireCopy(t, m, false)
	_, err := m.CutOver(t.Context(), CutOverOptions{})
	require.ErrorIs(t, err, ErrNotFollowing)
	startFollow(t, m)
	defer source.startWrites(2)()
	_, err = m.CutOver(t.Context(), CutOverOptions{})
	require.ErrorIs(t, err, ErrSourceIsWritten)
	requireEqualSyncPoints(t, m, source, target)
}

func TestFollowAppliesMoreChangesThanItsMemoryHolds(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	m := openMigration(source, target, func(config *Config) { config.ChangedKeyBytes = 200 * changeOverheadBytes })
	requireCopy(t, m, false)
	source.loadRows(10_000, 8)
	defer source.startWrites(3)()
	point := requireCopy(t, m, false).SyncPoint
	require.Equal(t, source.readAt(point.SourceTS), target.readAll())
}

func TestFollowCompletesTheTransactionsOfCrashedClients(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	m := openMigration(source, target)
	requireCopy(t, m, false)
	startFollow(t, m)
	requireEqualSyncPoints(t, m, source, target)
	source.prewriteKey("abandoned", "abandoned", source.getTimestamp())
	startTS := source.getTimestamp()
	source.prewriteKey("primary", "primary", startTS)
	source.prewriteKey("secondary", "primary", startTS)
	reply := source.sendRequest("primary", tikvrpc.CmdCommit,
		&kvrpcpb.CommitRequest{Keys: [][]byte{[]byte("primary")}, StartVersion: startTS, CommitVersion: source.getTimestamp()})
	require.Nil(t, reply.(*kvrpcpb.CommitResponse).Error)
	_, err := m.CutOver(t.Context(), CutOverOptions{})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"primary": "prewritten", "secondary": "prewritten"}, target.readAll())
}

func TestSyncPointIsNotOlderThanAPredecessorsWrites(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	m := openMigration(source, target, setLockGracePeriod(time.Second))
	requireCopy(t, m, false)
	predecessor, _, err := m.takeOver(t.Context(), modeFollow)
	require.NoError(t, err)
	// The lock holds the resolved timestamp below the next commit until it expires.
	source.prewriteKey("abandoned", "abandoned", source.getTimestamp())
	source.writeValues(map[string]string{"key": "value"})
	readTS := source.getTimestamp()
	require.NoError(t, predecessor.copyKeys(t.Context(), [][]byte{[]byte("key")}, readTS))
	point := requireCopy(t, m, false).SyncPoint
	require.Greater(t, point.SourceTS, readTS)
	require.Equal(t, source.readAt(point.SourceTS), target.readAt(point.TargetTS))
}

func TestCommitAheadOfPlacementIsApplied(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	m := openMigration(source, target)
	requireCopy(t, m, false)
	futureTS := source.getTimestamp() + oracle.ComposeTS(30_000, 0)
	source.sendRequest("key", tikvrpc.CmdGet, &kvrpcpb.GetRequest{Key: []byte("key"), Version: futureTS})
	reply := source.sendRequest("key", tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Key: []byte("key"), Value: []byte("value")}}, PrimaryLock: []byte("key"), StartVersion: source.getTimestamp(), TryOnePc: true,
	})
	require.Greater(t, reply.(*kvrpcpb.PrewriteResponse).OnePcCommitTs, futureTS)
	startFollow(t, m)
	requireEqualSyncPoints(t, m, source, target)
	require.NoError(t, m.source.raiseTimestamps(t.Context(), futureTS+1))
	requireEqualSyncPoints(t, m, source, target)
	requireCutOverError(t, m, false, nil)
	require.Equal(t, map[string]string{"key": "value"}, target.readAll())
}

func TestFlashbackBelowTheSyncPointIsApplied(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.writeValues(map[string]string{"a": "old", "b": "old"})
	version := source.getTimestamp()
	source.writeValues(map[string]string{"a": "new", "b": "new", "c": "new"})
	startTS, commitTS := source.getTimestamp(), source.getTimestamp()
	m := openMigration(source, target)
	requireCopy(t, m, false)
	startFollow(t, m)
	requireComparison(t, m, CompareOptions{})
	source.sendRequest("a", tikvrpc.CmdPrepareFlashbackToVersion,
		&kvrpcpb.PrepareFlashbackToVersionRequest{StartKey: []byte("a"), EndKey: []byte("z"), StartTs: startTS, Version: version})
	source.sendRequest("a", tikvrpc.CmdFlashbackToVersion,
		&kvrpcpb.FlashbackToVersionRequest{StartKey: []byte("a"), EndKey: []byte("z"), StartTs: startTS, CommitTs: commitTS, Version: version})
	require.Zero(t, requireComparison(t, m, CompareOptions{}).DifferenceCount)
	require.Equal(t, map[string]string{"a": "old", "b": "old"}, target.readAll())
}

func TestMigrationRollsBackNoTransactionWithinTheGracePeriod(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	m := openMigration(source, target, setLockGracePeriod(time.Hour))
	// Each transaction has prewritten one of its two keys, and its TTL has passed.
	startTS := source.getTimestamp() - oracle.ComposeTS(10_000, 0)
	source.sendRequest("a", tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Key: []byte("a"), Value: []byte("prewritten")}}, PrimaryLock: []byte("a"), StartVersion: startTS,
		LockTtl: 1000, MinCommitTs: startTS + 1,
	})
	requireCopy(t, m, false)
	source.sendRequest("c", tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Key: []byte("c"), Value: []byte("prewritten")}}, PrimaryLock: []byte("c"), StartVersion: startTS + 1,
		LockTtl: 1000, UseAsyncCommit: true, Secondaries: [][]byte{[]byte("d")},
	})
	source.prewriteKey("f", "e", startTS+2)
	var searchCount atomic.Int32
	observeRequests(m.source, func(request *tikvrpc.Request) {
		if request.Type == tikvrpc.CmdScanLock {
			searchCount.Add(1)
		}
	})
	startFollow(t, m)
	require.Eventually(t, func() bool { return searchCount.Load() >= 2 }, testTimeout, pollInterval)
	source.prewriteKey("b", "a", startTS)
	source.prewriteKey("d", "c", startTS+1)
	source.prewriteKey("e", "e", startTS+2)
	for index, primary := range []string{"a", "c", "e"} {
		source.commitKey(primary, startTS+uint64(index))
	}
	require.Zero(t, requireComparison(t, m, CompareOptions{}).DifferenceCount)
	require.Len(t, target.readAll(), 6)
}

func TestCutOverSkipsAbandonedPessimisticLocks(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	m := openMigration(source, target, setLockGracePeriod(time.Hour))
	requireCopy(t, m, false)
	startTS := source.getTimestamp()
	source.sendRequest("a", tikvrpc.CmdPessimisticLock, &kvrpcpb.PessimisticLockRequest{
		Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: []byte("a")}}, PrimaryLock: []byte("a"),
		StartVersion: startTS, ForUpdateTs: startTS, LockTtl: 1000,
	})
	source.prewriteKey("b", "missing primary", source.getTimestamp())
	requireCutOver(t, m)
	locks := source.sendRequest("a", tikvrpc.CmdScanLock, &kvrpcpb.ScanLockRequest{MaxVersion: source.getTimestamp()}).(*kvrpcpb.ScanLockResponse).Locks
	require.Len(t, locks, 1)
	require.Equal(t, kvrpcpb.Op_PessimisticLock, locks[0].LockType)
}
