package election

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	// latestTerm is the last term that this process has begun.
	latestTerm  atomic.Pointer[Term]
	leaderGauge = promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kvbridge_placement_is_leader",
		Help: "1 while this member is the placement leader and its lease is valid.",
	}, func() float64 {
		if term := latestTerm.Load(); term != nil && term.hasValidLease() {
			return 1
		}
		return 0
	})
	termCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_placement_terms_total",
		Help: "Times that this member became the placement leader.",
	})
	leaseErrorCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_placement_lease_errors_total",
		Help: "Reads and writes of the leader lease that failed.",
	})
	wallOffsetGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_placement_wall_clock_offset_seconds",
		Help: "The leader's wall clock minus the physical part of its timestamps.",
	})
)
