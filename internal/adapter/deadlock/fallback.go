package deadlock

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	// probeInterval is the period at which a remote detector must answer a call.
	probeInterval = 500 * time.Millisecond
	// fallbackDelay exceeds the failover of a dead detector.
	fallbackDelay = 5 * time.Second
)

// These values of topology.WaiterFilterKey select all edges, with their start times.
const (
	edgesFilter uint64 = math.MaxUint64 - iota
	// isolatedEdgesFilter also makes the receiver run the fallback, since it can have the victim of the sender's cycle.
	isolatedEdgesFilter
)

// ErrNoRoute means that the detector has been unreachable for 5 s, and that the fault is probably this adapter's.
var ErrNoRoute = errors.New("the placement leader is unreachable too")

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

// probePlacement follows a failure of the relay, which placement's link to the detector can also cause.
func (c *client) probePlacement(ctx context.Context) {
	if c.isIsolated() {
		_, err := c.peers.fetchWaits(ctx, c.getPlacementAddress(), 0)
		c.isPlacementUnreachable.Store(err != nil)
	}
}

func (c *client) recordDirectContact() {
	c.isPlacementUnreachable.Store(false)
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
	err := d.connectionError.Load()
	switch {
	case err == nil:
		return nil
	case d.isIsolated() && d.isPlacementUnreachable.Load():
		return fmt.Errorf("%w; %w", *err, ErrNoRoute)
	}
	return *err
}

func (d *Detector) isIsolated() bool {
	start := d.outageStart.Load()
	return start != nil && time.Since(*start) >= fallbackDelay
}

// runFallback looks for cycles while this adapter, or another one with waits, cannot reach
// the detector even through the relay. Each cycle that the detector misses has a wait on such an adapter.
func (c *client) runFallback(ctx context.Context) {
	for clock.Sleep(ctx, detectorPollInterval) == nil {
		if c.isIsolated() {
			c.detectThroughPlacement(ctx, isolatedEdgesFilter)
		} else if last := c.peerOutageTime.Load(); last != nil && time.Since(*last) < EdgeLifetime {
			c.detectThroughPlacement(ctx, edgesFilter)
		}
	}
}

// detectThroughPlacement replays this adapter's waits and those that placement can list, in the order
// of their starts. Each adapter thus selects the same victims, and fails those that wait on it.
func (c *client) detectThroughPlacement(ctx context.Context, filter uint64) {
	requests := c.waits.ListEdges()
	if len(requests) == 0 {
		return
	}
	entries, _ := c.peers.fetchWaits(ctx, c.getPlacementAddress(), filter) // Local cycles are found without them.
	localWaits := map[waitID]bool{}
	for _, request := range requests {
		localWaits[getWaitID(&request.Entry)] = true
	}
	for _, entry := range entries {
		if !localWaits[getWaitID(&entry)] {
			requests = append(requests, &deadlockpb.DeadlockRequest{Entry: entry})
		}
	}
	for _, response := range findVictims(requests) {
		if localWaits[getWaitID(&response.Entry)] {
			c.reportCycle(ctx, response)
		}
	}
}

// findVictims sorts requests by their starts, and returns those that close a cycle.
func findVictims(requests []*deadlockpb.DeadlockRequest) (responses []*deadlockpb.DeadlockResponse) {
	slices.SortFunc(requests, compareByStartTime)
	graph, now := newWaitGraph(), time.Now()
	for _, request := range requests {
		responses = append(responses, graph.apply(request, nil, now)...)
	}
	return responses
}
