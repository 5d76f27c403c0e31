// Package measure generates open- and closed-loop load and records its
// latencies, errors and violations in reports that can be merged.
package measure

import (
	"sync"
	"time"
)

// Window is the time span of a run, shared by all of its workloads: a warm-up,
// then the measurement, which lasts until Stop.
type Window struct {
	Start            time.Time
	MeasurementStart time.Time

	stopOnce sync.Once
	stopped  chan struct{}
	end      time.Time // written before stopped is closed
}

// NewWindow starts a window now.
func NewWindow(warmUp time.Duration) *Window {
	now := time.Now()
	return &Window{Start: now, MeasurementStart: now.Add(warmUp), stopped: make(chan struct{})}
}

// Stop ends the measurement. Later calls have no effect.
func (w *Window) Stop() {
	w.stopOnce.Do(func() {
		w.end = time.Now()
		close(w.stopped)
	})
}

// Stopped is closed by Stop.
func (w *Window) Stopped() <-chan struct{} { return w.stopped }

// GetEnd returns the time of Stop, and false before Stop.
func (w *Window) GetEnd() (time.Time, bool) {
	select {
	case <-w.stopped:
		return w.end, true
	default:
		return time.Time{}, false
	}
}

// IsStopped reports whether Stop was called.
func (w *Window) IsStopped() bool {
	_, stopped := w.GetEnd()
	return stopped
}
