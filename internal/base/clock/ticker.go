package clock

import (
	"context"
	"time"
)

// Ticker is a time.Ticker whose timer never expires while its receiver is busy. See Sleep for the reason.
type Ticker struct {
	C    <-chan time.Time
	Stop func()
}

// NewTicker returns a ticker that keeps one unread tick, as time.NewTicker does.
func NewTicker(interval time.Duration) Ticker {
	ctx, cancel := context.WithCancel(context.Background())
	source, ticks := time.NewTicker(interval), make(chan time.Time, 1)
	go func() {
		defer source.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case tick := <-source.C:
				if len(ticks) == 0 {
					ticks <- tick
				}
			}
		}
	}()
	return Ticker{C: ticks, Stop: cancel}
}
