package server

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	throttledMessages = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_server_throttled_messages_total",
		Help: "Batch messages that waited because their event loop had more commands than it runs in one iteration.",
	})
	commandSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "kvbridge_server_command_seconds",
		Help:    "Duration of a command inside the adapter, lock waits included.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 18),
	}, []string{"command"})
	transportFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_server_transport_failures_total",
		Help: "Commands that got no answer because of an unknown outcome or an internal error.",
	})
	proxiedCalls = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_server_proxied_calls_total",
		Help: "RPCs and streams passed to the adapter that their tikv-forwarded-host metadata names.",
	})
	forwardedReads = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_server_forwarded_reads_total",
		Help: "Replica reads and stale reads sent on to their region's owner.",
	})
)

// commandObservers caches commandSeconds by name, since its own lookup takes a lock.
var commandObservers sync.Map

func observeCommand(name string, elapsed time.Duration) {
	observer, isFound := commandObservers.Load(name)
	if !isFound {
		observer, _ = commandObservers.LoadOrStore(name, commandSeconds.WithLabelValues(name))
	}
	observer.(prometheus.Observer).Observe(elapsed.Seconds())
}
