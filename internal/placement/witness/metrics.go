package witness

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	syncSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    "kvbridge_witness_sync_seconds",
		Help:    "Duration of one write and sync of the witness's log.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 14),
	})
	syncFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_witness_sync_failures_total", Help: "Writes and syncs of the witness's log that failed.",
	})
	heldBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_witness_held_bytes", Help: "Size of the witness's entries that the store may lack.",
	})
)
