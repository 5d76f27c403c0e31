package deadlock

import (
	"context"
	"slices"
	"time"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	exchangeInterval = 500 * time.Millisecond
	exchangeTimeout  = 3 * time.Second
	// baselineRoundCount gives every adapter time to confirm the edges of a baseline.
	baselineRoundCount = 4
)

// edgeID is equal only for one uninterrupted wait.
type edgeID struct {
	waitID
	startTime uint64
}

func getEdgeID(entry *deadlockpb.WaitForEntry) edgeID {
	return edgeID{getWaitID(entry), getStartTime(entry)}
}

// edgeBaseline holds the edges that were listed before a store version.
type edgeBaseline struct {
	version kv.Version
	edges   map[edgeID]bool
}

func newEdgeBaseline(version kv.Version, lists []topology.WaitList) edgeBaseline {
	baseline := edgeBaseline{version, map[edgeID]bool{}}
	for _, list := range lists {
		for _, entry := range list.Entries {
			baseline.edges[getEdgeID(&entry)] = true
		}
	}
	return baseline
}

// selectConfirmed returns the edges that were also listed after b.version, and so all existed at that version.
func (b edgeBaseline) selectConfirmed(lists []topology.WaitList) (requests []*deadlockpb.DeadlockRequest) {
	for _, list := range lists {
		for _, entry := range list.Entries {
			if list.Version > b.version && b.edges[getEdgeID(&entry)] {
				requests = append(requests, &deadlockpb.DeadlockRequest{Entry: entry})
			}
		}
	}
	return requests
}

func (d *Detector) listLongEdges() (entries []deadlockpb.WaitForEntry) {
	maxStartTime := uint64(time.Now().Add(-fallbackDelay).UnixNano())
	requests := slices.DeleteFunc(d.waits.ListEdges(), func(request *deadlockpb.DeadlockRequest) bool { return getStartTime(&request.Entry) > maxStartTime })
	slices.SortFunc(requests, compareByStartTime)
	for _, request := range requests {
		entries = append(entries, request.Entry)
	}
	return entries
}

// RunStoreFallback finds cycles of waits that have lasted 5 s until ctx ends. It needs no link
// to another node, because the waits pass through db, which every adapter with a lease reaches.
func (d *Detector) RunStoreFallback(ctx context.Context, db kv.DB, getStoreID func() uint64) {
	var baseline edgeBaseline
	// roundCount is 0 while db has no wait of this process.
	for roundCount := 0; clock.Sleep(ctx, exchangeInterval) == nil; {
		if roundCount == 0 && len(d.listLongEdges()) == 0 {
			continue
		}
		var own []deadlockpb.WaitForEntry
		exchangeContext, cancel := context.WithTimeout(ctx, exchangeTimeout)
		lists, version, err := topology.ExchangeWaits(exchangeContext, db, getStoreID(), func() []deadlockpb.WaitForEntry {
			own = d.listLongEdges()
			return own
		})
		if cancel(); err != nil {
			continue
		}
		for _, response := range findVictims(baseline.selectConfirmed(lists)) {
			if slices.ContainsFunc(own, func(entry deadlockpb.WaitForEntry) bool { return getWaitID(&entry) == getWaitID(&response.Entry) }) {
				d.waits.OnDeadlock(response)
			}
		}
		if roundCount%baselineRoundCount == 0 {
			baseline = newEdgeBaseline(version, lists)
		}
		if roundCount++; len(own) == 0 {
			roundCount, baseline = 0, edgeBaseline{}
		}
	}
}
