// Package admission bounds the commands that an adapter has in progress, in total
// and for each client.
package admission

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/adapter/regionerror"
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
	classCount
)

const (
	// commandOverheadBytes is charged for a command's goroutine and working state.
	commandOverheadBytes = 8 << 10
	// keyOverheadBytes is charged for the working state of each key.
	keyOverheadBytes = 256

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
	queues [classCount]*windowQueue
}

// NewController returns a Controller with nothing in progress.
func NewController() *Controller {
	c := &Controller{}
	for class, limits := range classes {
		c.budgets[class].Capacity = limits.budgetBytes
	}
	writeWindow := newWindow(writeWindowSize, c)
	for class, window := range map[Class]*window{Bulk: writeWindow, BulkFinish: writeWindow, BulkRead: newWindow(readWindowSize, c)} {
		c.queues[class] = &windowQueue{window: window, head: semaphore.NewWeighted(1)}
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

// Permit is what an admitted command holds until it ends.
type Permit struct {
	budget *fairshare.Budget
	share  *fairshare.Share
	size   int64
	// window is nil for a foreground command, and otherwise has granted weight.
	window *window
	weight int64
}

// Admit reserves a command's budget and, if class is bulk, waits for its window.
func (c *Controller) Admit(ctx context.Context, class Class, keys [][]byte, valueBytes int) (p Permit, err error) {
	p = Permit{budget: &c.budgets[class].Budget, size: int64(commandOverheadBytes + ComputeRequestBytes(keys, valueBytes))}
	if client, isKnown := ctx.Value(clientKey{}).(*Client); isKnown {
		p.share = &client.shares[class]
	}
	queue := c.queues[class]
	if queue == nil { // A window bounds the working state itself.
		p.size += int64(keyOverheadBytes * len(keys))
	}
	if !p.budget.TryAcquire(p.share, p.size) {
		refusedCounter.WithLabelValues(classes[class].name).Inc()
		return Permit{}, regionerror.NewBusy()
	}
	if queue != nil {
		if p.weight, err = queue.acquire(ctx, keys, valueBytes); err != nil {
			p.Release()
			return Permit{}, err
		}
		p.window = queue.window
	}
	return p, nil
}

// Release must be called once for each Permit that Admit returned without an error.
func (p Permit) Release() {
	if p.window != nil {
		p.window.capacity.Release(p.weight)
	}
	p.budget.Release(p.share, p.size)
}

// ComputeRequestBytes returns the size of a command's keys and values.
func ComputeRequestBytes(keys [][]byte, valueBytes int) int {
	size := valueBytes
	for _, key := range keys {
		size += len(key)
	}
	return size
}
