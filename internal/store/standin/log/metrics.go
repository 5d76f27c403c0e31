package log

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

var (
	committedCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_log_commits_total", Help: "Commits acknowledged by this node as the leader.",
	})
	readVersionCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_log_read_versions_total", Help: "Read version requests answered.",
	})
	refusalCount = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "kvbridge_log_refusals_total", Help: "Commits and read version requests refused, by reason.",
	}, []string{"reason"})
	writtenBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_log_written_bytes_total", Help: "Bytes of entries synced to disk.",
	})
	retainedBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_log_retained_bytes", Help: "Bytes of entries that are not yet truncated.",
	})
	leaderChanges = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_log_terms_led_total", Help: "Times that this node became the leader.",
	})
	syncSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "kvbridge_log_sync_seconds", Help: "Duration of one write and fsync of the log.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
	})
)

var refusalReasons = map[wire.Kind]string{
	protocol.StatusConflict:      "conflict",
	protocol.StatusTooOld:        "too_old",
	protocol.StatusFutureVersion: "future_version",
	protocol.StatusThrottled:     "throttled",
	protocol.StatusNotLeader:     "not_leader",
	protocol.StatusStaleMap:      "stale_map",
}

func countRefusal(status wire.Kind) {
	refusalCount.WithLabelValues(refusalReasons[status]).Inc()
}
