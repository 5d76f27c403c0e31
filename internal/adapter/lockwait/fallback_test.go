package lockwait

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/parvane/kvbridge/internal/adapter/deadlock"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// createCyclesWithoutDetector returns a Manager that reaches no other node. Each
// cycle has two waiters, and is closed by the one with an odd start timestamp.
func createCyclesWithoutDetector(t *testing.T, cycleCount uint64) *Manager {
	m := NewManager()
	go m.Detector.RunClient(t.Context(), deadlock.Config{
		Locate: func([]byte) deadlock.Location { return deadlock.Location{Address: "detector"} },
		Dial:   func(string) (*grpc.ClientConn, error) { return nil, errors.New("network is unreachable") },
	})
	for ts := uint64(2); ts <= 2*cycleCount; ts += 2 {
		enqueueWaiter(t, m, fmt.Sprint("a", ts), ts, ts+1, fairMode)
		enqueueWaiter(t, m, fmt.Sprint("b", ts), ts+1, ts, fairMode)
	}
	return m
}

func TestFallbackStartsOnlyAfterTheDurationOfAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := createCyclesWithoutDetector(t, 1)
		time.Sleep(3 * time.Second)
		require.Len(t, m.ListWaits(), 2)
		time.Sleep(3 * time.Second)
		require.Len(t, m.ListWaits(), 1)
	})
}

func TestFallbackFailsTheRequestThatClosesTheCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cycleCount = 100
		m := createCyclesWithoutDetector(t, cycleCount)
		time.Sleep(10 * time.Second)
		require.Len(t, m.ListWaits(), cycleCount)
		for _, entry := range m.ListWaits() {
			require.Zero(t, entry.Txn%2, "transaction %d closed a cycle, but %d was the victim", entry.Txn, entry.WaitForTxn)
		}
		require.ErrorIs(t, m.Detector.GetConnectionError(), deadlock.ErrNoRoute)
	})
}

// remoteCycle is a deadlock of two adapters. The waiter at index 1 has closed it.
type remoteCycle struct {
	managers [2]*Manager
	waiters  [2]*Waiter
	// addresses holds the owner of each key.
	addresses map[string]string
}

func createRemoteCycle(t *testing.T) *remoteCycle {
	c := &remoteCycle{addresses: map[string]string{}}
	for index, key := range []string{"a", "b"} {
		c.managers[index] = NewManager()
		c.addresses[key] = serveDetector(t, c.managers[index])
		c.waiters[index] = enqueueWaiter(t, c.managers[index], key, uint64(2-index), uint64(1+index), fairMode)
	}
	return c
}

func (c *remoteCycle) startClient(t *testing.T, index int, detectorAddress, placementAddress string) {
	startDetectorClient(t, c.managers[index], deadlock.Config{
		Locate: func(key []byte) deadlock.Location {
			return deadlock.Location{Address: cmp.Or(c.addresses[string(key)], detectorAddress)}
		},
		GetPlacementAddress: func() string { return placementAddress },
	})
}

func (c *remoteCycle) requireLaterWaiterIsVictim(t *testing.T) {
	outcome := c.managers[1].Wait(t.Context(), c.waiters[1])
	require.Equal(t, Deadlocked, outcome.Kind)
	require.Equal(t, []*deadlockpb.WaitForEntry{new(c.waiters[0].buildEntry(1)), new(c.waiters[1].buildEntry(2))}, outcome.Deadlock.WaitChain)
	require.Equal(t, c.waiters[0].keyHash, outcome.Deadlock.DeadlockKeyHash)
	require.Len(t, c.managers[0].ListWaits(), 1)
}

func TestOrderOfReconnectionsDoesNotSelectTheVictim(t *testing.T) {
	for firstIndex := range 2 {
		c, detectorAddress := createRemoteCycle(t), serveDetector(t, NewManager())
		c.startClient(t, firstIndex, detectorAddress, "")
		time.Sleep(50 * time.Millisecond)
		c.startClient(t, 1-firstIndex, detectorAddress, "")
		// As a client's repeated request does, this replaces an edge that has expired on a slow machine.
		require.Eventually(t, func() bool {
			for index, m := range c.managers {
				m.ResendEdge(new(c.waiters[index].buildEntry(0)))
			}
			return !c.managers[0].HasWaiters() || !c.managers[1].HasWaiters()
		}, 20*time.Second, 200*time.Millisecond)
		c.requireLaterWaiterIsVictim(t)
	}
}

func TestRepeatedRequestKeepsTheStartOfItsWait(t *testing.T) {
	for isDetectorReachable, expectedSurvivorTS := range map[bool]uint64{false: 1, true: 2} {
		synctest.Test(t, func(t *testing.T) {
			m := NewManager()
			if isDetectorReachable {
				// As in TiKV, the repeated request then closes the cycle.
				startDetectorClient(t, m, localConfig)
			}
			require.Equal(t, TimedOut, m.Wait(t.Context(), enqueueWaiter(t, m, "a", 1, 2, fairMode)).Kind)
			enqueueWaiter(t, m, "b", 2, 1, fairMode)
			enqueueWaiter(t, m, "a", 1, 2, fairMode)
			if !isDetectorReachable {
				startDetectorClient(t, m, localConfig)
			}
			synctest.Wait()
			require.Len(t, m.ListWaits(), 1)
			require.Equal(t, expectedSurvivorTS, m.ListWaits()[0].Txn)
		})
	}
}

// waitLister is a placement leader that reaches managers, but not the detector.
type waitLister struct {
	deadlockpb.UnimplementedDeadlockServer
	managers []*Manager
}

func (l *waitLister) GetWaitForEntries(ctx context.Context, request *deadlockpb.WaitForEntriesRequest) (*deadlockpb.WaitForEntriesResponse, error) {
	if len(metadata.ValueFromIncomingContext(ctx, topology.RelayTargetKey)) > 0 {
		return nil, errors.New("relay target is unreachable")
	}
	all := &deadlockpb.WaitForEntriesResponse{}
	for _, m := range l.managers {
		response, err := m.Detector.GetWaitForEntries(ctx, request)
		if err != nil {
			return nil, err
		}
		all.Entries = append(all.Entries, response.Entries...)
	}
	return all, nil
}

func serveWaitLister(t *testing.T, managers ...*Manager) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	if len(managers) > 0 {
		deadlockpb.RegisterDeadlockServer(server, &waitLister{managers: managers})
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// serveFailingNode returns an address at which every call fails.
func serveFailingNode(t *testing.T) string { return serveWaitLister(t) }

func TestFallbackFailsAVictimOnAnAdapterThatReachesTheDetector(t *testing.T) {
	t.Parallel()
	c := createRemoteCycle(t)
	placementAddress := serveWaitLister(t, c.managers[:]...)
	c.startClient(t, 0, serveFailingNode(t), placementAddress)
	c.startClient(t, 1, serveDetector(t, NewManager()), placementAddress)
	c.requireLaterWaiterIsVictim(t)
}

func TestCycleThroughAnAdapterThatNoNodeReachesHasAVictim(t *testing.T) {
	for _, isFirstCrashed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			db, first, second := memkv.New(), NewManager(), NewManager()
			defer db.Close()
			firstContext, crashFirst := context.WithCancel(t.Context())
			defer crashFirst()
			go first.Detector.RunStoreFallback(firstContext, db, func() uint64 { return 1 })
			go second.Detector.RunStoreFallback(t.Context(), db, func() uint64 { return 2 })
			enqueueWaiter(t, first, "a", 2, 1, fairMode)
			time.Sleep(7 * time.Second)
			expected := Deadlocked
			if isFirstCrashed {
				// The wait that it leaves in the store has ended.
				crashFirst()
				expected = TimedOut
			}
			require.Equal(t, expected, second.Wait(t.Context(), enqueueWaiter(t, second, "b", 1, 2, fairMode)).Kind)
			require.Len(t, first.ListWaits(), 1)
		})
	}
}
