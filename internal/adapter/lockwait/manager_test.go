package lockwait

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dgryski/go-farm"
	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/parvane/kvbridge/internal/adapter/deadlock"
)

const (
	normalMode = kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeNormal
	fairMode   = kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock
)

func buildLock(key string, holderTS uint64) *kvrpcpb.LockInfo {
	return &kvrpcpb.LockInfo{Key: []byte(key), LockVersion: holderTS, LockType: kvrpcpb.Op_PessimisticLock}
}

func enqueueWaiter(t *testing.T, m *Manager, key string, startTS, holderTS uint64, mode kvrpcpb.PessimisticLockWakeUpMode) *Waiter {
	waiter := &Waiter{
		Request:  &kvrpcpb.PessimisticLockRequest{StartVersion: startTS, WakeUpMode: mode},
		Mutation: &kvrpcpb.Mutation{Op: kvrpcpb.Op_PessimisticLock, Key: []byte(key)},
		Deadline: time.Now().Add(30 * time.Second),
	}
	require.NoError(t, m.Enqueue(waiter, buildLock(key, holderTS)))
	return waiter
}

func TestFairWaitersAreServedBySmallestStartTS(t *testing.T) {
	m := NewManager()
	const waiterCount = 2000
	for index := range uint64(waiterCount) {
		enqueueWaiter(t, m, "k", 10+index*7%waiterCount, 1, fairMode)
	}
	for index := range uint64(waiterCount) {
		wakeUp := m.BeginWakeUp([]byte("k"), Release{})
		waiter := wakeUp.GetFairWaiter()
		require.Equal(t, 10+index, waiter.Request.StartVersion)
		wakeUp.SetResult(&kvrpcpb.PessimisticLockKeyResult{}, nil)
		wakeUp.Complete()
		require.Equal(t, Executed, m.Wait(t.Context(), waiter).Kind)
	}
	require.False(t, m.HasWaiters())
	require.Empty(t, m.queues)
}

func TestDelayedWakeUpStopsAtFirstFairWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewManager()
		head := enqueueWaiter(t, m, "k", 10, 1, normalMode)
		second := enqueueWaiter(t, m, "k", 11, 1, normalMode)
		fair := enqueueWaiter(t, m, "k", 12, 1, fairMode)
		last := enqueueWaiter(t, m, "k", 13, 1, normalMode)
		release, startTime := Release{StartTS: 1, CommitTS: 2}, time.Now()
		m.BeginWakeUp([]byte("k"), release).Complete()

		require.Equal(t, Outcome{Kind: Released, Release: release}, m.Wait(t.Context(), head))
		require.Zero(t, time.Since(startTime))
		require.Equal(t, Outcome{Kind: Released, Release: release}, m.Wait(t.Context(), second))
		require.Equal(t, wakeUpDelay, time.Since(startTime))
		require.Equal(t, Resumed, m.Wait(t.Context(), fair).Kind)
		require.Equal(t, Outcome{Kind: TimedOut, Lock: buildLock("k", 1)}, m.Wait(t.Context(), last))
	})
}

func TestDelayedWakeUpSkipsLaterArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewManager()
		enqueueWaiter(t, m, "k", 10, 1, normalMode)
		earlier := enqueueWaiter(t, m, "k", 11, 1, normalMode)
		m.BeginWakeUp([]byte("k"), Release{}).Complete()
		later := enqueueWaiter(t, m, "k", 12, 10, normalMode)
		require.Equal(t, Released, m.Wait(t.Context(), earlier).Kind)
		require.Equal(t, TimedOut, m.Wait(t.Context(), later).Kind)
	})
}

func TestTimeoutReportsLatestHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewManager()
		waiter := enqueueWaiter(t, m, "k", 10, 1, fairMode)
		time.Sleep(time.Until(waiter.Deadline) - 250*time.Millisecond)
		m.BeginAcquisition([]byte("k"), func() *kvrpcpb.LockInfo { return buildLock("k", 2) }).Complete()
		expected := buildLock("k", 2)
		expected.DurationToLastUpdateMs = 250
		require.Equal(t, Outcome{Kind: TimedOut, Lock: expected}, m.Wait(t.Context(), waiter))
	})
}

func TestTimeoutDuringGrantFollowsTheCommit(t *testing.T) {
	for expected, endWakeUp := range map[OutcomeKind]func(*WakeUp){
		Executed: (*WakeUp).Complete,
		TimedOut: (*WakeUp).Abort,
		Canceled: func(wakeUp *WakeUp) { wakeUp.Fail(errors.New("unknown outcome")) },
	} {
		synctest.Test(t, func(t *testing.T) {
			m := NewManager()
			waiter := enqueueWaiter(t, m, "k", 10, 1, fairMode)
			wakeUp := m.BeginWakeUp([]byte("k"), Release{})
			wakeUp.SetResult(&kvrpcpb.PessimisticLockKeyResult{}, nil)
			time.AfterFunc(time.Minute, func() { endWakeUp(wakeUp) })
			require.Equal(t, expected, m.Wait(t.Context(), waiter).Kind)
			require.Empty(t, m.queues)
		})
	}
}

var localConfig = deadlock.Config{Locate: func([]byte) deadlock.Location { return deadlock.Location{IsLocal: true} }}

func startDetectorClient(t *testing.T, m *Manager, config deadlock.Config) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	config.Dial = func(address string) (*grpc.ClientConn, error) {
		return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	}
	group.Go(func() { m.Detector.RunClient(ctx, config) })
	t.Cleanup(func() { cancel(); group.Wait() })
}

func TestDeadlockReportsChainAndHeldKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewManager()
		startDetectorClient(t, m, localConfig)
		synctest.Wait()
		first := enqueueWaiter(t, m, "b", 1, 2, normalMode)
		second := enqueueWaiter(t, m, "c", 2, 3, normalMode)
		victim := enqueueWaiter(t, m, "a", 3, 1, normalMode)
		chain := []deadlockpb.WaitForEntry{first.buildEntry(2), second.buildEntry(3), victim.buildEntry(1)}
		require.Equal(t, &kvrpcpb.Deadlock{
			LockTs: 1, LockKey: []byte("a"), DeadlockKeyHash: farm.Fingerprint64([]byte("c")),
			WaitChain: []*deadlockpb.WaitForEntry{&chain[0], &chain[1], &chain[2]},
		}, m.Wait(t.Context(), victim).Deadlock)
		require.Len(t, m.ListWaits(), 2)
	})
}

func TestHolderChangeClosesCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewManager()
		startDetectorClient(t, m, localConfig)
		synctest.Wait()
		enqueueWaiter(t, m, "b", 2, 3, fairMode)
		victim := enqueueWaiter(t, m, "a", 3, 1, fairMode)
		enqueueWaiter(t, m, "a", 4, 1, fairMode)
		m.BeginAcquisition([]byte("a"), func() *kvrpcpb.LockInfo { return buildLock("a", 2) }).Complete()
		outcome := m.Wait(t.Context(), victim)
		require.Equal(t, uint64(2), outcome.Deadlock.GetLockTs())
		require.Equal(t, farm.Fingerprint64([]byte("b")), outcome.Deadlock.DeadlockKeyHash)
		require.Len(t, m.ListWaits(), 2)
	})
}

// serveDetector returns the address of m's Deadlock service.
func serveDetector(t *testing.T, m *Manager) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	m.Detector.RegisterService(server)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestEdgeOfFinishedWaitCausesNoDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewManager()
		startDetectorClient(t, m, localConfig)
		synctest.Wait()
		finished := deadlockpb.WaitForEntry{Txn: 1, WaitForTxn: 2, Key: []byte("a"), KeyHash: farm.Fingerprint64([]byte("a"))}
		m.Detector.SendUpdate(&deadlockpb.DeadlockRequest{Entry: finished})
		enqueueWaiter(t, m, "b", 2, 1, fairMode)
		time.Sleep(MaxWaitDuration / 4)
		require.Len(t, m.ListWaits(), 1)

		// After the late clean-up, the graph has the edge of the spared waiter.
		m.Detector.SendUpdate(&deadlockpb.DeadlockRequest{Tp: deadlockpb.DeadlockRequestType_CleanUpWaitFor, Entry: finished})
		time.Sleep(MaxWaitDuration / 4)
		require.Equal(t, Deadlocked, m.Wait(t.Context(), enqueueWaiter(t, m, "c", 1, 2, fairMode)).Kind)
	})
}

func TestCycleIsFoundAfterDetectorMoves(t *testing.T) {
	// The first location accepts connections and never answers, as a frozen node does.
	frozenListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = frozenListener.Close() }()
	var address atomic.Value
	address.Store(frozenListener.Addr().String())
	outcomes := make(chan Outcome, 2)
	managers := map[string]*Manager{"a": NewManager(), "b": NewManager()}
	owners := map[string]string{"a": serveDetector(t, managers["a"]), "b": serveDetector(t, managers["b"])}
	for index, key := range []string{"a", "b"} {
		m := managers[key]
		startDetectorClient(t, m, deadlock.Config{Locate: func(key []byte) deadlock.Location {
			return deadlock.Location{Address: cmp.Or(owners[string(key)], address.Load().(string))}
		}})
		waiter := enqueueWaiter(t, m, key, uint64(1+index), uint64(2-index), fairMode)
		go func() { outcomes <- m.Wait(t.Context(), waiter) }()
	}
	time.Sleep(200 * time.Millisecond)
	address.Store(serveDetector(t, NewManager()))
	require.Equal(t, Deadlocked, (<-outcomes).Kind)
}
