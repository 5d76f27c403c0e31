package coprocessor

import (
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
)

type requestKind uint8

const (
	kindUnknown requestKind = iota
	kindDAG
	kindAnalyze
	kindChecksum
)

var kindNames = [...]string{kindUnknown: "unknown", kindDAG: "dag", kindAnalyze: "analyze", kindChecksum: "checksum"}

var (
	taskDurations = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "kvbridge_coprocessor_task_seconds", Help: "Duration of a coprocessor request on one region.",
		Buckets: prometheus.ExponentialBuckets(0.0001, 4, 11),
	}, []string{"type", "result"})
	scannedRowCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_coprocessor_scanned_rows_total", Help: "Rows and index entries that coprocessor requests read.",
	})
	reservedBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_coprocessor_reserved_bytes", Help: "Memory that running coprocessor requests have reserved.",
	})
)

func recordTask(kind requestKind, response *coprocessor.Response, source *scan.Source, elapsed time.Duration) {
	result := "ok"
	switch {
	case response.RegionError != nil:
		result = "region_error"
	case response.Locked != nil:
		result = "locked"
	case response.OtherError != "":
		result = "other_error"
	}
	taskDurations.WithLabelValues(kindNames[kind], result).Observe(elapsed.Seconds())
	scannedRowCounter.Add(float64(source.RowCount))
}
