package dataset

import (
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

// Environment is what one workload runs with.
type Environment struct {
	Pool     frontend.Pool
	Driver   measure.Driver
	Recorder *measure.Recorder
	// Progress receives the progress display.
	Progress io.Writer
}

// Printf writes one line of the progress display.
func (e *Environment) Printf(format string, arguments ...any) {
	_, _ = fmt.Fprintf(e.Progress, format+"\n", arguments...)
}

// showProgress prints done every two seconds until the returned function is
// called. A total of zero means unknown.
func (e *Environment) showProgress(activity string, done *atomic.Int64, total int64) (stop func()) {
	start := time.Now()
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		ticker := time.NewTicker(2 * time.Second)
		defer ticker.Stop()
		for {
			select {
			case <-stopping:
				return
			case <-ticker.C:
			}
			count, percentage := done.Load(), ""
			if total > 0 {
				percentage = fmt.Sprintf(" (%d%%)", 100*count/total)
			}
			e.Printf("%s: %d keys%s, %.0f/s", activity, count, percentage, float64(count)/time.Since(start).Seconds())
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}
