package ownership

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	registrations = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_ownership_registrations_total", Help: "Incarnations registered. More than one means that the adapter was fenced.",
	})
	heartbeatFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_ownership_heartbeat_failures_total", Help: "Lease renewals that failed or timed out.",
	})
	heartbeatSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "kvbridge_ownership_heartbeat_seconds", Help: "Commit latency of lease renewals.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
	})
	drainTimeouts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_ownership_drain_timeouts_total", Help: "Transfers, splits and merges abandoned because a region's writes did not settle.",
	})
	ownedRegions = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_ownership_regions", Help: "Regions that the adapter owns.",
	})
	transitionSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "kvbridge_ownership_transition_seconds", Help: "Time for which a transfer, split, merge or flashback mark blocked its regions.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
	}, []string{"kind"})
	regionErrors = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "kvbridge_ownership_region_errors_total", Help: "Requests refused by the region checks.",
	}, []string{"kind"})
)
