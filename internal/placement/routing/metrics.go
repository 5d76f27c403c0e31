package routing

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	revocations = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_routing_revocations_total", Help: "Adapters whose fence was revoked because their heartbeats stopped.",
	})
	scheduledRegions = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "kvbridge_routing_scheduled_regions_total", Help: "Regions moved, split or merged, by reason.",
	}, []string{"reason"})
	regionCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_routing_regions", Help: "Regions in the cluster, as last seen while this process led placement.",
	})
)
