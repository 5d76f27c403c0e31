package client

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var failoverCount = promauto.NewCounter(prometheus.CounterOpts{
	Name: "kvbridge_store_client_failovers_total", Help: "Times that reads were diverted from a slow or failed storage node.",
})
