package pddouble

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	schedulerInterval = 100 * time.Millisecond
	// A region above either bound is not merged.
	maxMergeMiB      = 54
	maxMergeKeyCount = 540_000
	// balanceTolerance is the accepted difference between two stores, as a fraction of the greater load.
	balanceTolerance = 0.15
	// minLeaderAge keeps the balancer from reverting a recent move.
	minLeaderAge = 10 * time.Second
)

// Scheduling selects what the server does without being asked. It always adds missing replicas.
type Scheduling struct {
	// MergeDelay is the time after a split from which small neighbors are merged. 0 disables merges.
	MergeDelay time.Duration
	// BalancesLeaders spreads leaders by request rate and, when idle, by count.
	BalancesLeaders bool
}

func (s *Server) runScheduler(ctx context.Context) {
	for clock.Sleep(ctx, schedulerInterval) == nil {
		s.mutex.Lock()
		regions := s.regions.scanRegions(nil, nil, 0)
		if s.config.Scheduling.BalancesLeaders {
			s.balanceLeaders(regions)
		}
		for index, r := range regions {
			if index > 0 && s.canMerge(r) && s.canMerge(regions[index-1]) && bytes.Equal(regions[index-1].Region.EndKey, r.Region.StartKey) {
				s.startOperator(operator{source: r, target: regions[index-1]})
			}
			s.sendCommand(r)
		}
		s.mutex.Unlock()
	}
}

func (r *region) isFullyReplicated() bool {
	return r.Leader != nil && len(r.Region.Peers) >= ReplicaCount && len(r.PendingPeers) == 0 && !slices.ContainsFunc(r.Region.Peers, isLearner)
}

func (s *Server) isSchedulable(r *region) bool {
	return r.isFullyReplicated() && !r.Region.IsInFlashback && s.getOperator(r) == nil
}

func (s *Server) canMerge(r *region) bool {
	delay := s.config.Scheduling.MergeDelay
	return delay > 0 && time.Since(r.splitTime) >= delay &&
		r.ApproximateSize <= maxMergeMiB<<20 && r.ApproximateKeys <= maxMergeKeyCount && s.isSchedulable(r)
}

func (r *region) getLoad() float64 { return 1 + r.queryRate }

// balanceLeaders moves at most one leader from the most loaded store to the least loaded.
func (s *Server) balanceLeaders(regions []*region) {
	storeIDs, loads := s.listLiveStores(), map[uint64]float64{}
	if len(storeIDs) == 0 {
		return
	}
	for _, r := range regions {
		storeID := r.Leader.GetStoreId()
		if o := s.getOperator(r); o != nil && o.target == nil {
			storeID = o.leaderStoreID
		}
		loads[storeID] += r.getLoad()
	}
	compareLoads := func(a, b uint64) int { return cmp.Compare(loads[a], loads[b]) }
	source, target := slices.MaxFunc(storeIDs, compareLoads), slices.MinFunc(storeIDs, compareLoads)
	difference := loads[source] - loads[target]
	if difference <= balanceTolerance*loads[source] {
		return
	}
	var best *region
	for _, r := range regions {
		isMovable := r.Leader.GetStoreId() == source && r.findPeer(target) != nil && time.Since(r.leaderTime) >= minLeaderAge && s.isSchedulable(r)
		if isMovable && r.getLoad() <= difference/2 && (best == nil || r.getLoad() > best.getLoad()) {
			best = r
		}
	}
	if best != nil {
		s.startOperator(operator{source: best, leaderStoreID: target})
	}
}
