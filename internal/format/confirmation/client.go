package confirmation

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// overlapInterval is the least time between the starts of two rounds in flight. With near
	// members, rounds therefore follow each other, and a higher load makes each one larger.
	overlapInterval = 500 * time.Microsecond
	// maxRoundCount bounds the rounds in flight.
	maxRoundCount = 16
	// The hedge delay is twice the measured time of Config.ConfirmByStore, within these bounds.
	minHedgeDelay, maxHedgeDelay = 2 * time.Millisecond, 20 * time.Millisecond
)

var (
	roundCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_confirmation_rounds_total",
		Help: "Rounds in which this node had its lease confirmed for a batch of requests.",
	})
	storeRoundCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_confirmation_store_rounds_total",
		Help: "Confirmation rounds that asked the store, because a placement member was missing, late or did not confirm.",
	})
)

// Config configures a Client.
type Config struct {
	// ListMembers returns every placement member but the caller, or an error.
	ListMembers func(context.Context) ([]Member, error)
	Dial        func(ctx context.Context, address string) (net.Conn, error)
	// AcceptsReport reports whether the lease is confirmed if all members report the same term. It must not block.
	AcceptsReport func(Report) bool
	// ConfirmByStore returns nil if the store confirms the lease. It must have a timeout.
	ConfirmByStore func() error
}

// Client runs the rounds of one lease. A round serves the calls that were made before it
// started, so its result also resolves all earlier rounds.
type Client struct {
	config Config

	mutex sync.Mutex
	// session is nil unless all members are connected.
	session *session
	// calls lists the unresolved calls, oldest first.
	calls []call
	// These are the numbers of the last round that was started, that has a result, and that has asked the store.
	startedRound, resolvedRound, storeRound uint64
	lastStartTime                           time.Time
	storeLatency                            time.Duration
	// hedgeTimer is postponed by each round and never stopped, because to start a timer wakes a thread.
	hedgeTimer *time.Timer
}

type call struct {
	round  uint64
	onDone func(error)
}

// NewClient returns a client that asks only the store until Run is called.
func NewClient(config Config) *Client {
	c := &Client{config: config}
	c.hedgeTimer = time.AfterFunc(maxHedgeDelay, c.hedgeRounds)
	return c
}

// Start calls onDone with nil if the members or the store confirm the lease after the call of Start, and
// otherwise with an error of Config.ConfirmByStore. Start never blocks. onDone runs on another goroutine, and must not block.
func (c *Client) Start(onDone func(error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.calls = append(c.calls, call{round: c.startedRound + 1, onDone: onDone})
	c.startRoundIfDue()
}

// startRoundIfDue requires the mutex.
func (c *Client) startRoundIfDue() {
	if len(c.calls) == 0 || c.calls[len(c.calls)-1].round <= c.startedRound {
		return
	}
	now, roundCount := time.Now(), c.startedRound-c.resolvedRound
	if roundCount == maxRoundCount || roundCount > 0 && now.Sub(c.lastStartTime) < overlapInterval {
		return
	}
	c.startedRound, c.lastStartTime = c.startedRound+1, now
	hedgeDelay := min(max(2*c.storeLatency, minHedgeDelay), maxHedgeDelay)
	if c.session == nil {
		c.askStore()
	} else if delay, isSent := c.session.sendRequest(c.startedRound, now); !isSent || delay >= hedgeDelay {
		c.askStore()
	}
	c.hedgeTimer.Reset(hedgeDelay)
	roundCounter.Inc()
}

// hedgeRounds runs when no round has started for the hedge delay.
func (c *Client) hedgeRounds() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startRoundIfDue()
	c.askStore()
}

// askStore seeks the result of the last round from the store, unless it has one or has asked. It requires the mutex.
func (c *Client) askStore() {
	round := c.startedRound
	if round <= max(c.resolvedRound, c.storeRound) {
		return
	}
	c.storeRound = round
	storeRoundCounter.Inc()
	go func() {
		startTime := time.Now()
		err := c.config.ConfirmByStore()
		c.mutex.Lock()
		c.storeLatency += (min(time.Since(startTime), maxHedgeDelay) - c.storeLatency) / 4
		callbacks := c.resolveRounds(round, nil)
		c.mutex.Unlock()
		runCallbacks(callbacks, err)
	}()
}

// resolveRounds appends the callbacks of round and all earlier ones. It requires the mutex.
func (c *Client) resolveRounds(round uint64, callbacks []func(error)) []func(error) {
	c.resolvedRound = max(c.resolvedRound, round)
	count := 0
	for ; count < len(c.calls) && c.calls[count].round <= round; count++ {
		callbacks = append(callbacks, c.calls[count].onDone)
	}
	c.calls = slices.Delete(c.calls, 0, count)
	c.startRoundIfDue()
	return callbacks
}

// runCallbacks returns the emptied slice.
func runCallbacks(callbacks []func(error), err error) []func(error) {
	for _, onDone := range callbacks {
		onDone(err)
	}
	clear(callbacks)
	return callbacks[:0]
}
