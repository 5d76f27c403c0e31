package lockwait

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/deadlock"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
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
		var violation error
		for _, entry := range m.ListWaits() {
			if entry.Txn%2 == 1 {
				violation = fmt.Errorf("transaction %d closed a cycle, but %d was the victim", entry.Txn, entry.WaitForTxn)
			}
		}
		knownbug.Expect(t, "isolated deadlock detector", violation)
	})
}
