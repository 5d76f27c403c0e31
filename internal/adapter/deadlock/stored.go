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
	// confirmationInterval replaces exchangeInterval while a cycle is unconfirmed, because a request waits at most 1 s.
	confirmationInterval = 25 * time.Millisecond
)

// edgeID is equal only for one request.
type edgeID struct {
	waitID
	startTime uint64
}

func getEdgeID(entry *deadlockpb.WaitForEntry) edgeID {
	return edgeID{getWaitID(entry), getStartTime(entry)}
}

// listedEdge is a request that waited at least from store version firstVersion to lastVersion.
type listedEdge struct {
	entry                     deadlockpb.WaitForEntry
	firstVersion, lastVersion kv.Version
	// updateTime is when lastVersion was first read.
	updateTime time.Time
}

type listedEdges map[edgeID]listedEdge

// mergeLists returns the edges of lists, which were read at version, with their history in e.
func (e listedEdges) mergeLists(lists []topology.WaitList, version kv.Version) listedEdges {
	merged, now := listedEdges{}, time.Now()
	for _, list := range lists {
		for _, entry := range list.Entries {
			edge, isKnown := e[getEdgeID(&entry)]
			if !isKnown {
				edge = listedEdge{entry: entry, firstVersion: version}
			}
			if list.Version > edge.lastVersion {
				edge.lastVersion, edge.updateTime = list.Version, now
			}
			merged[getEdgeID(&entry)] = edge
		}
	}
	return merged
}

// findCycles returns the cycles whose requests all waited at one store version, and whether there are others.
func (e listedEdges) findCycles() (confirmed []*deadlockpb.DeadlockResponse, hasUnconfirmed bool) {
	latest := map[waitID]listedEdge{}
	for id, edge := range e {
		if time.Since(edge.updateTime) < exchangeTimeout && edge.lastVersion > latest[id.waitID].lastVersion {
			latest[id.waitID] = edge
		}
	}
	var requests []*deadlockpb.DeadlockRequest
	for _, edge := range latest {
		requests = append(requests, &deadlockpb.DeadlockRequest{Entry: edge.entry})
	}
	for _, response := range findVictims(requests) {
		victim := latest[getWaitID(&response.Entry)]
		firstVersion, lastVersion := victim.firstVersion, victim.lastVersion
		for _, entry := range response.WaitChain {
			edge := latest[getWaitID(entry)]
			firstVersion, lastVersion = max(firstVersion, edge.firstVersion), min(lastVersion, edge.lastVersion)
		}
		if firstVersion < lastVersion {
			confirmed = append(confirmed, response)
		} else {
			hasUnconfirmed = true
		}
	}
	return confirmed, hasUnconfirmed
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
	var edges listedEdges
	// hasStoredWaits is false only if db has no wait of this process.
	hasStoredWaits := false
	for interval := exchangeInterval; clock.Sleep(ctx, interval) == nil; {
		if interval = exchangeInterval; !hasStoredWaits && len(d.listLongEdges()) == 0 {
			edges = nil
			continue
		}
		var own []deadlockpb.WaitForEntry
		exchangeContext, cancel := context.WithTimeout(ctx, exchangeTimeout)
		lists, version, err := topology.ExchangeWaits(exchangeContext, db, getStoreID(), func() []deadlockpb.WaitForEntry {
			own = d.listLongEdges()
			hasStoredWaits = hasStoredWaits || len(own) > 0
			return own
		})
		if cancel(); err != nil {
			continue
		}
		edges, hasStoredWaits = edges.mergeLists(lists, version), len(own) > 0
		confirmed, hasUnconfirmed := edges.findCycles()
		if hasUnconfirmed {
			interval = confirmationInterval
		}
		for _, response := range confirmed {
			if slices.ContainsFunc(own, func(entry deadlockpb.WaitForEntry) bool { return getWaitID(&entry) == getWaitID(&response.Entry) }) {
				d.waits.OnDeadlock(response)
			}
		}
	}
}
