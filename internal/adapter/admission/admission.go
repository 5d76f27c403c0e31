// Package admission bounds the commands that an adapter has in progress, in total
// and for each client.
package admission

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/base/fairshare"
)

// Class selects a command's budget. The budgets are separate so that commands that
// end or prolong transactions are not refused because of commands that start new work.
type Class uint8

const (
	// Read is every read but large batch gets.
	Read Class = iota
	// Write takes new locks.
	Write
	// Finish commits, rolls back, checks or prolongs existing locks.
	Finish
	// Bulk takes the locks of large transactions, or restores a range.
	Bulk
	// BulkRead is large batch gets.
	BulkRead
	// BulkFinish is Finish on many keys. It shares Bulk's window, but not its budget.
	BulkFinish
	// queued is the new work that waits at the gate, before it is admitted to its own class.
	queued
	classCount
)

const (
	// commandOverheadBytes is charged for a command's goroutine and working state.
	commandOverheadBytes = 8 << 10
	// keyOverheadBytes is charged for the working state of each key.
	keyOverheadBytes = 256

	// maxGateWait is well below the 30 s for which client-go waits for a response.
	maxGateWait = 10 * time.Second

	// A window bounds the cost of the bulk commands that run beside a busy
	// foreground. See journal/bulk-work.md.
	writeWindowSize = 1 << 20
	readWindowSize  = 768 << 10
)

var classes = [classCount]struct {
	name        string
	budgetBytes int64
}{
	Read:       {"read", 128 << 20},
	Write:      {"write", 128 << 20},
	Finish:     {"finish", 256 << 20},
	Bulk:       {"bulk", 256 << 20},
	BulkRead:   {"bulk_read", 128 << 20},
	BulkFinish: {"bulk_finish", 256 << 20},
	queued:     {"queued", 128 << 20},
}

// IsBulk reports whether the class's commands wait for a window.
func (c Class) IsBulk() bool { return c >= Bulk }

var refusedCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "kvbridge_command_refused_total", Help: "Commands answered with ServerIsBusy because their class's budget, or their client's share of it, was in use.",
}, []string{"class"})

// Client is what one client connection holds of the shared budgets.
type Client struct {
	shares  [classCount]fairshare.Share
	waiters fairshare.Share
}

type clientKey struct{}

// WithClient returns a context whose commands count against client's shares.
func WithClient(ctx context.Context, client *Client) context.Context {
	return context.WithValue(ctx, clientKey{}, client)
}

// GetWaiterShare returns the share of the lock wait queues of ctx's client, or nil.
func GetWaiterShare(ctx context.Context) *fairshare.Share {
	if client, isKnown := ctx.Value(clientKey{}).(*Client); isKnown {
		return &client.waiters
	}
	return nil
}

// Controller bounds the bytes of the commands in progress. Commands wait inside
// the budget; beyond it they get ServerIsBusy, whose backoff sheds load.
type Controller struct {
	budgets [classCount]struct {
		fairshare.Budget
		// The padding gives each budget its own cache line.
		_ [48]byte
	}
	// queues has nil for the foreground's classes.
	queues       [classCount]*windowQueue
	gate         *gate
	writeLatency writeSamples
	intakeDelay  latencySamples
	// lastIntakeDelay is the mean of the last tick.
	lastIntakeDelay atomic.Int64
	// suspendedBytes is the budget of the permits between Suspend and Resume.
	suspendedBytes atomic.Int64
	// runningFinishCount counts the permits of the class Finish that are not suspended.
	runningFinishCount atomic.Int64
}

// NewController returns a Controller with nothing in progress.
func NewController() *Controller {
	c := &Controller{gate: newGate()}
	for class, limits := range classes {
		c.budgets[class].Capacity = limits.budgetBytes
	}
	writeWindow := newWindow(writeWindowSize, c)
	for class, window := range map[Class]*window{Bulk: writeWindow, BulkFinish: writeWindow, BulkRead: newWindow(readWindowSize, c)} {
		c.queues[class] = &windowQueue{window: window, head: semaphore.NewWeighted(1), transactions: map[uint64]*transactionQueue{}}
	}
	return c
}

// GetUsedBytes returns the part of class's budget that is in use.
func (c *Controller) GetUsedBytes(class Class) int64 {
	return c.budgets[class].GetUsed()
}

func (c *Controller) getForegroundBytes() int64 {
	return c.GetUsedBytes(Read) + c.GetUsedBytes(Write) + c.GetUsedBytes(Finish)
}

// Command describes a command to Admit.
type Command struct {
	Class      Class
	Keys       [][]byte
	ValueBytes int
	// NewWorkTS is the start timestamp of a transaction that is not known to hold
	// locks, and otherwise 0. In overload such commands wait, oldest first.
	NewWorkTS uint64
	// StartTS identifies the transaction of a bulk command. Transactions enter a window
	// in round-robin order. All commands with 0 count as one transaction.
	StartTS uint64
}

// Permit is what an admitted command holds until it ends.
type Permit struct {
	controller *Controller
	class      Class
	share      *fairshare.Share
	size       int64
	// weight is a bulk command's part of its window, and slot a foreground command's part of the gate.
	weight int64
	slot   slot
	// startTime and tickIndex are set for the class Write.
	startTime   time.Time
	tickIndex   int64
	suspendTime time.Time
}

// Admit reserves a command's budget. A bulk command waits for its window, and new work for the gate.
func (c *Controller) Admit(ctx context.Context, command Command) (Permit, error) {
	size := int64(commandOverheadBytes + ComputeRequestBytes(command.Keys, command.ValueBytes))
	if command.Class.IsBulk() {
		return c.admitBulk(ctx, command, size) // A window bounds the working state itself.
	}
	scheduler.AddRows(ctx, len(command.Keys))
	held, err := c.passGate(ctx, command, size)
	if err != nil {
		return Permit{}, err
	}
	return c.admitForeground(ctx, command.Class, size+int64(keyOverheadBytes*len(command.Keys)), held)
}

// AdmitRangeWrite reserves the budget of taskCount commands of the class BulkFinish. It does not
// wait for their turn, because the store work of a range deletion does not grow with its data.
func (c *Controller) AdmitRangeWrite(ctx context.Context, taskCount int) (Permit, error) {
	return c.reserveBudget(ctx, BulkFinish, int64(taskCount)*commandOverheadBytes)
}

// admitForeground admits a command that has passed the gate. On an error it releases held.
func (c *Controller) admitForeground(ctx context.Context, class Class, size int64, held slot) (Permit, error) {
	p, err := c.reserveBudget(ctx, class, size)
	if err != nil {
		c.gate.leave(held)
		return Permit{}, err
	}
	if p.slot = held; class == Write {
		p.startTime = time.Now()
	}
	p.startRunning()
	return p, nil
}

func (c *Controller) reserveBudget(ctx context.Context, class Class, size int64) (Permit, error) {
	p := Permit{controller: c, class: class, size: size}
	if client, isKnown := ctx.Value(clientKey{}).(*Client); isKnown {
		p.share = &client.shares[class]
	}
	if !c.budgets[class].TryAcquire(p.share, size) {
		return Permit{}, refuseCommand(class)
	}
	return p, nil
}

func refuseCommand(class Class) error {
	refusedCounter.WithLabelValues(classes[class].name).Inc()
	return regionerror.NewBusy()
}

func (c *Controller) admitBulk(ctx context.Context, command Command, size int64) (Permit, error) {
	scheduler.Detach(ctx)
	p, err := c.reserveBudget(ctx, command.Class, size)
	if err != nil {
		return Permit{}, err
	}
	weight, err := c.queues[command.Class].acquire(ctx, command)
	if err != nil {
		p.Release()
		return Permit{}, err
	}
	p.weight = weight
	return p, nil
}

func (c *Controller) passGate(ctx context.Context, command Command, size int64) (slot, error) {
	if held, hasEntered := c.gate.tryEnter(command.NewWorkTS != 0); hasEntered {
		return held, nil
	}
	p, err := c.reserveBudget(ctx, queued, size)
	if err != nil {
		return slot{}, err
	}
	defer p.Release()
	waiter, deadline := c.gate.enqueue(command.NewWorkTS), time.Now().Add(maxGateWait)
	if waiter.isGranted.Suspend(ctx) {
		return <-waiter.granted, nil
	}
	timeout := time.NewTimer(time.Until(deadline))
	defer timeout.Stop()
	select {
	case held := <-waiter.granted:
		return held, nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-timeout.C:
		err = refuseCommand(queued)
	}
	c.gate.cancel(waiter)
	return slot{}, err
}

// Suspend excludes a foreground write from the gate and from the load samples until
// Resume, which must precede Release. The write keeps its budget.
func (p *Permit) Suspend() {
	p.suspendTime = time.Now()
	p.controller.suspendedBytes.Add(p.size)
	p.stopRunning()
	p.controller.gate.leave(p.slot)
}

// Resume ends a Suspend. It does not wait for the gate, because the write holds latches.
func (p *Permit) Resume() {
	p.startTime = p.startTime.Add(time.Since(p.suspendTime))
	p.controller.suspendedBytes.Add(-p.size)
	p.startRunning()
	p.slot, _ = p.controller.gate.tryEnter(false)
}

func (p *Permit) startRunning() {
	switch p.class {
	case Write:
		p.tickIndex = p.controller.writeLatency.startWrite()
	case Finish:
		p.controller.runningFinishCount.Add(1)
	}
}

// stopRunning records no latency sample.
func (p *Permit) stopRunning() {
	switch p.class {
	case Write:
		p.controller.writeLatency.runningCount.Add(-1)
	case Finish:
		p.controller.runningFinishCount.Add(-1)
	}
}

// Release must be called once for each Permit that Admit returned without an error.
func (p Permit) Release() {
	c := p.controller
	if p.weight != 0 {
		c.queues[p.class].capacity.Release(p.weight)
	} else if p.class == Write {
		c.writeLatency.endWrite(p.tickIndex, time.Since(p.startTime))
	} else {
		p.stopRunning()
	}
	c.budgets[p.class].Release(p.share, p.size)
	c.gate.leave(p.slot)
}

// ComputeRequestBytes returns the size of a command's keys and values.
func ComputeRequestBytes(keys [][]byte, valueBytes int) int {
	size := valueBytes
	for _, key := range keys {
		size += len(key)
	}
	return size
}
