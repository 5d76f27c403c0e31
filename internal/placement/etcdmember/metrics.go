package etcdmember

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var servingGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "kvbridge_placement_etcd_is_serving", Help: "1 while this member's etcd has caught up and has a quorum.",
})

func setServingGauge(isServing bool) {
	if isServing {
		servingGauge.Set(1)
	} else {
		servingGauge.Set(0)
	}
}
