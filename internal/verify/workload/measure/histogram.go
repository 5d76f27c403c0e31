package measure

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const maxLatency = time.Hour

// Histogram counts latencies in microseconds. Its text form is HdrHistogram's
// compressed V2 encoding.
type Histogram struct{ *hdrhistogram.Histogram }

// newHistogram returns a histogram with a precision of 0.1%.
func newHistogram() *Histogram { return &Histogram{hdrhistogram.New(1, maxLatency.Microseconds(), 3)} }

// newCoarseHistogram returns a histogram with a precision of 1%, for one second of the timeline.
func newCoarseHistogram() *Histogram {
	return &Histogram{hdrhistogram.New(1, maxLatency.Microseconds(), 2)}
}

// Record adds latency, clamped to the histogram's range.
func (h *Histogram) Record(latency time.Duration) {
	_ = h.RecordValue(min(max(latency, 0), maxLatency).Microseconds()) // fails only outside the range
}

// GetMilliseconds returns the latency at percentile (0 to 100).
func (h *Histogram) GetMilliseconds(percentile float64) float64 {
	return float64(h.ValueAtPercentile(percentile)) / 1000
}

// MarshalText implements encoding.TextMarshaler.
func (h *Histogram) MarshalText() ([]byte, error) {
	return h.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.Histogram, err = hdrhistogram.Decode(text)
	return err
}
