package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	limitHits = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "kvbridge_transport_limit_hits_total", Help: "RPCs refused, and connections delayed or closed, at a limit.",
	}, []string{"limit"})
	certificateExpiry = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_transport_certificate_expiry_timestamp_seconds",
		Help: "Unix time at which the certificate loaded last expires; 0 without TLS.",
	})
)

func init() {
	// A series that starts at 0 lets a rate show its first increase.
	for _, limit := range []string{"streams", "receive_wait", "receive_close", "host_connections", "unread_replies", "decoding", "decompression"} {
		limitHits.WithLabelValues(limit)
	}
}
