package loopgrpc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	busySeconds = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "kvbridge_transport_loop_busy_seconds_total", Help: "Time that an event loop spent in iterations. A rate near 1 means that it is saturated.",
	}, []string{"loop"})
	movedConnections = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_transport_loop_moves_total", Help: "Connections moved from one event loop to another.",
	})
)
