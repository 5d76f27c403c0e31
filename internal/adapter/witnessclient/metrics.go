package witnessclient

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	batchSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    "kvbridge_witness_batch_seconds",
		Help:    "Time from sending a batch to one witness until its acknowledgement.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	})
	sentEntries = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_witness_sent_entries_total", Help: "Log entries that the adapter sent to the witnesses.",
	})
	connectedWitnesses = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_witness_connections", Help: "Witnesses that respond to the adapter.",
	})
)
