package writelog

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	commitSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    "kvbridge_scheduler_commit_seconds",
		Help:    "Duration of a group commit, retries included.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
	})
	commandsPerCommit = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    "kvbridge_scheduler_commands_per_commit",
		Help:    "Commands that share one store commit.",
		Buckets: prometheus.ExponentialBuckets(1, 2, 11),
	})
	logBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_scheduler_log_bytes", Help: "Length of the commit log before compression.",
	})
	logReadSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    "kvbridge_scheduler_log_read_seconds",
		Help:    "Time to read the commit log of a crashed adapter.",
		Buckets: prometheus.ExponentialBuckets(0.005, 2, 12),
	})
	earlyAnswers         = newCounter("early_answers_total", "Locks answered before the store had them.")
	logFullWaits         = newCounter("log_full_waits_total", "Writes that waited because checkpoints were behind.")
	checkpointedKeys     = newCounter("checkpointed_keys_total", "Store keys that checkpoints wrote.")
	packedRows           = newCounter("packed_rows_total", "Rows that checkpoints and merges wrote to sorted runs.")
	packedBytes          = newCounter("packed_bytes_total", "Stored size of the sorted runs that checkpoints and merges wrote.")
	adoptedKeys          = newCounter("adopted_keys_total", "Store keys taken over from the logs of crashed adapters.")
	unknownCommitResults = newCounter("unknown_commit_results_total", "Store commits whose result had to be settled.")
	multiStepCommands    = newCounter("multi_step_commands_total", "Commands that took several store transactions.")
)

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "kvbridge_scheduler_" + name, Help: help})
}
