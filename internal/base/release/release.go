// Package release holds the name of the release that this process runs.
package release

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var name = "unknown"

// SetName also exports the name as a metric. The main package calls it once, in init.
func SetName(releaseName string) {
	name = releaseName
	promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_build_info", Help: "Always 1. The label is the node's release.", ConstLabels: prometheus.Labels{"release": name},
	}).Set(1)
}

// GetName returns what `kvbridge version` prints.
func GetName() string { return name }
