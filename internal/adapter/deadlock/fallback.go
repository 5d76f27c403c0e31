package deadlock

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	// probeInterval is the period at which a remote detector must answer a call.
	probeInterval = 500 * time.Millisecond
	// fallbackDelay exceeds the failover of a dead detector. Unlike the
	// fallback, its successor selects exactly one victim for each cycle.
	fallbackDelay = 5 * time.Second
)

// runProbes returns the error of the first failed call. A stream whose packets are
// dropped fails only at the connection's keepalive timeout.
func runProbes(ctx context.Context, connection *grpc.ClientConn, onSuccess func()) error {
	for {
		// No waiter has the start timestamp 0.
		if _, err := queryWaits(ctx, connection, 0); err != nil {
			return err
		}
		onSuccess()
		if err := clock.Sleep(ctx, probeInterval); err != nil {
			return err
		}
	}
}

func (c *client) recordDirectContact() {
	c.connectionError.Store(nil)
	c.outageStart.Store(nil)
}

func (c *client) recordConnectionError(address string, err error) {
	c.outageStart.CompareAndSwap(nil, new(time.Now()))
	err = fmt.Errorf("cannot reach the deadlock detector at %s: %w", address, err)
	if c.connectionError.Swap(&err) == nil {
		slog.Warn("deadlocks are detected through placement", "error", err)
	}
}

// GetConnectionError returns nil unless the last attempt to reach the detector failed.
func (d *Detector) GetConnectionError() error {
	if err := d.connectionError.Load(); err != nil {
		return *err
	}
	return nil
}

// runFallback looks for cycles while the detector is unreachable even through the relay.
// Each cycle that the detector misses has a wait on an adapter in that state.
func (c *client) runFallback(ctx context.Context) {
	// The jitter makes it unlikely that two adapters each fail a waiter of one cycle.
	for clock.Sleep(ctx, detectorPollInterval) == nil {
		start := c.outageStart.Load()
		if start != nil && time.Since(*start) >= fallbackDelay && clock.Sleep(ctx, rand.N(detectorPollInterval)) == nil {
			c.detectThroughPlacement(ctx)
		}
	}
}

// detectThroughPlacement adds this adapter's waits to a graph of those that placement can list.
func (c *client) detectThroughPlacement(ctx context.Context) {
	localEdges := c.waits.ListEdges()
	if len(localEdges) == 0 {
		return
	}
	entries, _ := c.peers.fetchWaits(ctx, c.getPlacementAddress()) // Local cycles are found without them.
	graph, now := newWaitGraph(), time.Now()
	localWaits := map[waitID]bool{}
	for _, request := range localEdges {
		localWaits[getWaitID(&request.Entry)] = true
	}
	for _, entry := range entries {
		if !localWaits[getWaitID(&entry)] {
			graph.apply(&deadlockpb.DeadlockRequest{Entry: entry}, now)
		}
	}
	for _, request := range localEdges {
		for _, response := range graph.apply(request, now) {
			c.reportCycle(ctx, response)
		}
	}
}
