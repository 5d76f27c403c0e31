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
	"github.com/parvane/kvbridge/internal/base/memory"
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
	// queued is the new work that waits at the limiter, before it is admitted to its own class.
	queued
	classCount
)

const (
	// commandOverheadBytes is charged for a command's goroutine and working state.
	commandOverheadBytes = 8 << 10
	// keyOverheadBytes is charged for the working state of each key.
	keyOverheadBytes = 256

	// maxLimiterWait is well below the 30 s for which client-go waits for a response.
	maxLimiterWait = 10 * time.Second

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

func init() {
	// A series that starts at 0 lets a rate show its first increase.
	for _, class := range classes {
		refusedCounter.WithLabelValues(class.name)
	}
}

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
	// GetBaseLatency, unless nil, returns the duration of a store commit that meets no queue. It must be set before the first Admit.
	GetBaseLatency func() time.Duration

	budgets [classCount]struct {
		memory.Account
		// The padding gives each budget its own cache line.
		_ [64]byte
	}
	// queues has nil for the foreground's classes.
	queues  [classCount]*bulkQueue
	limiter *concurrencyLimiter
	// batchBytes is the sum of Permit.batchBytes.
	batchBytes atomic.Int64
	// executionDelay is the highest report since the last tick, and lastExecutionDelay that of the last tick.
	executionDelay, lastExecutionDelay atomic.Int64
}

// NewController returns a Controller with nothing in progress.
func NewController() *Controller {
	c := &Controller{limiter: newConcurrencyLimiter()}
	for class, limits := range classes {
		c.budgets[class].Capacity, c.budgets[class].IsReserve = limits.budgetBytes, Class(class) == Finish || Class(class) == BulkFinish
	}
	writeLimiter := newBulkLimiter(writeWindowSize, c)
	for class, limiter := range map[Class]*bulkLimiter{Bulk: writeLimiter, BulkFinish: writeLimiter, BulkRead: newBulkLimiter(readWindowSize, c)} {
		c.queues[class] = &bulkQueue{bulkLimiter: limiter, head: semaphore.NewWeighted(1), transactions: map[uint64]*transactionQueue{}}
	}
	return c
}

// GetUsedBytes returns the part of class's budget that is in use.
func (c *Controller) GetUsedBytes(class Class) int64 {
	return c.budgets[class].GetUsed()
}

// getForegroundBytes returns the load of the commands that the bulk windows protect.
func (c *Controller) getForegroundBytes() int64 {
	return c.GetUsedBytes(Read) + c.GetUsedBytes(Write) + c.GetUsedBytes(Finish) - c.batchBytes.Load()
}

// Command describes a command to Admit.
type Command struct {
	Class      Class
	Keys       [][]byte
	ValueBytes int
	// NewWorkTS is the start timestamp of a transaction that is not known to hold
	// locks, and otherwise 0. In overload such commands wait, oldest first.
	NewWorkTS uint64
	// HoldsLocks marks a command whose transaction holds locks. If its class's budget is full, it can use half of that of Finish.
	HoldsLocks bool
	// Priority is that of the command's resource group, or 0. It precedes NewWorkTS in that order.
	Priority uint64
	// StartTS identifies the transaction of a bulk command. Transactions enter a window
	// in round-robin order. All commands with 0 count as one transaction.
	StartTS uint64
	// IsBatch marks a command of a foreground class whose transaction is bulk work. It does not make the foreground busy.
	IsBatch bool
}

// Permit is what an admitted command holds until it ends.
type Permit struct {
	controller *Controller
	class      Class
	share      *fairshare.Share
	size       int64
	// weight is a bulk command's part of its window.
	weight int64
	// batchBytes is the part of size that does not count as the foreground's load.
	batchBytes int64
	// isNewWork means that the command has a slot of the limiter.
	isNewWork bool
	// isUnlimited means that the command counts in concurrencyLimiter.unlimitedCount.
	isUnlimited bool
}

// Admit reserves a command's budget. A bulk command waits for its window, and new work for the limiter.
func (c *Controller) Admit(ctx context.Context, command Command) (Permit, error) {
	size := int64(commandOverheadBytes + ComputeRequestBytes(command.Keys, command.ValueBytes))
	if command.Class.IsBulk() {
		return c.admitBulk(ctx, command, size) // A window bounds the working state itself.
	}
	scheduler.AddRows(ctx, len(command.Keys))
	isNewWork := command.NewWorkTS != 0
	switch {
	case command.Class == Read && c.limiter.exemptsReads.Load():
		isNewWork = false
	case isNewWork && c.limiter.isLockHolder(command.NewWorkTS):
		isNewWork, command.HoldsLocks = false, true
		c.limiter.countOther()
	case !isNewWork:
		c.limiter.countOther()
	case !c.limiter.tryEnter():
		if err := c.waitForLimiter(ctx, command, size); err != nil {
			return Permit{}, err
		}
	}
	size += int64(keyOverheadBytes * len(command.Keys))
	// This precedes the reservation, so that no sample in between finds the foreground busy.
	batchBytes := computeBatchBytes(&command, size)
	c.addBatchBytes(batchBytes)
	p, isReserved := c.tryReserveBudget(ctx, command.Class, size)
	if !isReserved && command.HoldsLocks && c.GetUsedBytes(Finish)+size <= classes[Finish].budgetBytes/2 {
		p, isReserved = c.tryReserveBudget(ctx, Finish, size)
	}
	if p.batchBytes = batchBytes; !isReserved {
		if c.addBatchBytes(-batchBytes); isNewWork {
			c.limiter.leave()
		}
		return Permit{}, refuseCommand(command.Class)
	}
	p.isNewWork, p.isUnlimited = isNewWork, command.Class == Write && !isNewWork && !command.HoldsLocks
	if p.isUnlimited {
		c.limiter.enterUnlimited()
	}
	return p, nil
}

// AdmitRangeWrite reserves the budget of taskCount commands of the class BulkFinish. It does not
// wait for their turn, because the store work of a range deletion does not grow with its data.
func (c *Controller) AdmitRangeWrite(ctx context.Context, taskCount int) (Permit, error) {
	return c.reserveBudget(ctx, BulkFinish, int64(taskCount)*commandOverheadBytes)
}

func (c *Controller) reserveBudget(ctx context.Context, class Class, size int64) (Permit, error) {
	if p, isReserved := c.tryReserveBudget(ctx, class, size); isReserved {
		return p, nil
	}
	return Permit{}, refuseCommand(class)
}

func (c *Controller) tryReserveBudget(ctx context.Context, class Class, size int64) (_ Permit, isReserved bool) {
	p := Permit{controller: c, class: class, size: size}
	if client, isKnown := ctx.Value(clientKey{}).(*Client); isKnown {
		p.share = &client.shares[class]
	}
	return p, c.budgets[class].TryAcquire(p.share, size)
}

func refuseCommand(class Class) error {
	refusedCounter.WithLabelValues(classes[class].name).Inc()
	return regionerror.NewBusy()
}

func (c *Controller) admitBulk(ctx context.Context, command Command, size int64) (Permit, error) {
	scheduler.Detach(ctx)
	defer scheduler.BeginWait(ctx, scheduler.WaitAdmission).End()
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

// waitForLimiter leaves a command on its loop. The ticks of overload control enforce its deadline.
func (c *Controller) waitForLimiter(ctx context.Context, command Command, size int64) error {
	defer scheduler.BeginWait(ctx, scheduler.WaitAdmission).End()
	deadline := time.Now().Add(maxLimiterWait)
	if own, isSet := ctx.Deadline(); isSet && own.Before(deadline) {
		deadline = own
	}
	var waiter *limiterWaiter
	rank := computeRank(command.NewWorkTS, command.Priority)
	if p, isReserved := c.tryReserveBudget(ctx, queued, size); isReserved {
		waiter = c.limiter.enqueue(rank, deadline, p)
	} else if waiter = c.limiter.replaceYoungest(rank, deadline, p); waiter == nil {
		return refuseCommand(queued)
	}
	if !waiter.isDequeued.SuspendWithoutLimit(ctx) {
		select {
		case <-waiter.dequeued:
		case <-ctx.Done():
			c.limiter.cancel(waiter)
		}
	}
	if !waiter.isReplaced {
		waiter.permit.Release()
	}
	if waiter.isAdmitted {
		return nil
	} else if err := ctx.Err(); err != nil {
		return err
	}
	return refuseCommand(queued)
}

// YieldWindow lets other bulk commands use the permit's part of the window during wait. Unless
// wait fails, it then waits for command's turn again. The permit keeps its budget.
func (p *Permit) YieldWindow(ctx context.Context, command Command, wait func() error) error {
	if !p.class.IsBulk() {
		return wait()
	}
	queue := p.controller.queues[p.class]
	queue.capacity.Release(p.weight)
	p.weight = 0
	if err := wait(); err != nil {
		return err
	}
	defer scheduler.BeginWait(ctx, scheduler.WaitAdmission).End()
	weight, err := queue.acquire(ctx, command)
	if err == nil {
		p.weight = weight
	}
	return err
}

// Release must be called once for each Permit that Admit returned without an error.
func (p Permit) Release() {
	c := p.controller
	if p.weight != 0 {
		c.queues[p.class].capacity.Release(p.weight)
	}
	if c.budgets[p.class].Release(p.share, p.size); p.isNewWork {
		c.limiter.leave()
	} else if p.isUnlimited {
		c.limiter.unlimitedCount.Add(-1)
	}
	c.addBatchBytes(-p.batchBytes)
}

// ComputeRequestBytes returns the size of a command's keys and values.
func ComputeRequestBytes(keys [][]byte, valueBytes int) int {
	size := valueBytes
	for _, key := range keys {
		size += len(key)
	}
	return size
}
