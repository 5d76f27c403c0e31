package wire

import (
	"sync"
	"time"
)

const (
	// coalescingDelay is how long a request on a busy connection waits for others.
	// The runtime rounds it up to 1 ms in an idle process.
	coalescingDelay = 400 * time.Microsecond
	// busyRequestInterval is the mean time between requests below which a delay
	// collects enough of them to pay; see journal/read-batching.md.
	busyRequestInterval = 600 * time.Microsecond
)

// coalescer decides when the requests of a Client are written.
type coalescer struct {
	mutex           sync.Mutex
	lastRequestTime time.Time
	meanInterval    time.Duration
	timer           *time.Timer
	isDelaying      bool
}

// FlushCoalesced flushes at once, unless requests are frequent and another one is
// unanswered. It then waits briefly, so that several requests share the four
// system calls and two wake-ups of a round trip. A lone caller never waits.
func (c *Client) FlushCoalesced() {
	c.callMutex.Lock()
	isAlone := len(c.calls) <= 1
	c.callMutex.Unlock()

	state, now := &c.coalescer, time.Now()
	state.mutex.Lock()
	state.meanInterval += (min(now.Sub(state.lastRequestTime), 8*busyRequestInterval) - state.meanInterval) / 32
	state.lastRequestTime = now
	if !state.isDelaying && !isAlone && state.meanInterval < busyRequestInterval {
		if state.isDelaying = true; state.timer == nil {
			state.timer = time.AfterFunc(coalescingDelay, c.endDelay)
		} else {
			state.timer.Reset(coalescingDelay)
		}
	}
	isDelaying := state.isDelaying
	state.mutex.Unlock()
	if !isDelaying {
		c.Flush()
	}
}

func (c *Client) endDelay() {
	c.coalescer.mutex.Lock()
	c.coalescer.isDelaying = false
	c.coalescer.mutex.Unlock()
	c.Flush()
}
