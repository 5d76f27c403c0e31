package memory

import (
	"container/list"
	"context"
	"math"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/base/fairshare"
)

// minimumDivisor gives an account's minimum as a part of its capacity.
const minimumDivisor = 16

var (
	processBytes, processLimit atomic.Int64

	_ = promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kvbridge_memory_shared_bytes", Help: "Memory that the accounts hold beyond their minimums.",
	}, func() float64 { return float64(processBytes.Load()) })
)

func init() { processLimit.Store(math.MaxInt64) }

// SetProcessLimit bounds the bytes beyond the accounts' minimums, and returns the previous limit. At first there is none.
func SetProcessLimit(byteCount int64) (previous int64) { return processLimit.Swap(byteCount) }

// Account is the memory of one use. Its exported fields must not change while it holds any.
type Account struct {
	Capacity int64
	// IsReserve exempts the account from the limit of the process. It is for work that frees memory or keeps transactions alive.
	IsReserve bool

	usedBytes   atomic.Int64
	waiterCount atomic.Int64
	mutex       sync.Mutex
	// waiters holds a *waiter for each call of Acquire, in order of arrival.
	waiters list.List
}

type waiter struct {
	byteCount int64
	acquired  chan struct{}
}

// GetUsed returns the bytes that all clients hold.
func (a *Account) GetUsed() int64 { return a.usedBytes.Load() }

// Add takes byteCount regardless of any limit, and returns the bytes of the account. share can be nil.
func (a *Account) Add(share *fairshare.Share, byteCount int64) (totalBytes int64) {
	totalBytes, _ = a.add(share, byteCount)
	if byteCount < 0 && a.waiterCount.Load() > 0 {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.serveWaiters()
	}
	return totalBytes
}

func (a *Account) add(share *fairshare.Share, byteCount int64) (totalBytes, ownBytes int64) {
	totalBytes, minimum := a.usedBytes.Add(byteCount), a.Capacity/minimumDivisor
	if excess := max(totalBytes, minimum) - max(totalBytes-byteCount, minimum); excess != 0 {
		processBytes.Add(excess)
	}
	return totalBytes, share.Add(byteCount)
}

// Release returns byteCount.
func (a *Account) Release(share *fairshare.Share, byteCount int64) { a.Add(share, -byteCount) }

// GetFree returns the bytes that the account has left when it holds totalBytes, which Add or GetUsed has returned. It can be negative.
func (a *Account) GetFree(totalBytes int64) int64 {
	ownFree := a.Capacity - totalBytes
	if minimum := a.Capacity / minimumDivisor; a.IsReserve || totalBytes <= minimum {
		return ownFree
	}
	return min(ownFree, processLimit.Load()-processBytes.Load())
}

// IsAtLimit reports whether TryAcquire would fail for share, which can be nil.
func (a *Account) IsAtLimit(share *fairshare.Share) bool {
	return fairshare.IsAtLimit(share.GetUsed(), a.GetFree(a.GetUsed()))
}

// TryAcquire takes byteCount unless share, the account or the process was at its limit before the
// call. So one request can cross a limit, and none is too large to be admitted. share can be nil.
func (a *Account) TryAcquire(share *fairshare.Share, byteCount int64) bool {
	totalBytes, ownBytes := a.add(share, byteCount)
	earlierFree := a.Capacity - (totalBytes - byteCount)
	if totalBytes-byteCount > a.Capacity/minimumDivisor {
		earlierFree = a.GetFree(totalBytes) + byteCount
	}
	if fairshare.IsAtLimit(ownBytes-byteCount, earlierFree) {
		a.Release(share, byteCount)
		return false
	}
	return true
}

// Acquire waits in order of arrival until byteCount is free or the account is empty. It must not be called on an event loop.
// A waiter needs no signal from the other accounts, because it waits only while this one has bytes to release.
func (a *Account) Acquire(ctx context.Context, byteCount int64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	w := &waiter{byteCount: byteCount, acquired: make(chan struct{})}
	a.mutex.Lock()
	element := a.waiters.PushBack(w)
	a.waiterCount.Add(1)
	a.serveWaiters()
	a.mutex.Unlock()
	select {
	case <-w.acquired:
		return nil
	case <-ctx.Done():
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	select {
	case <-w.acquired:
		a.add(nil, -byteCount)
	default:
		a.removeWaiter(element)
	}
	a.serveWaiters()
	return ctx.Err()
}

// serveWaiters requires a.mutex.
func (a *Account) serveWaiters() {
	for element := a.waiters.Front(); element != nil; element = a.waiters.Front() {
		w := element.Value.(*waiter)
		if totalBytes, _ := a.add(nil, w.byteCount); totalBytes > w.byteCount && a.GetFree(totalBytes) < 0 {
			a.add(nil, -w.byteCount)
			return
		}
		a.removeWaiter(element)
		close(w.acquired)
	}
}

func (a *Account) removeWaiter(element *list.Element) {
	a.waiters.Remove(element)
	a.waiterCount.Add(-1)
}
