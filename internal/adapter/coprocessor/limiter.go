package coprocessor

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/base/memory"
)

const (
	// reservationBytes is the least amount that a task takes from the shared
	// limit. It also bounds the count of running and waiting tasks.
	reservationBytes = 64 << 10
	// shortTaskCheckCount is the count of interrupt checks, about 4,000 rows,
	// after which a task needs one of the longTaskSlots.
	shortTaskCheckCount = 16
	// maxPausedTasks bounds the tasks that hold their pages while they wait for a slot.
	maxPausedTasks = 32
)

// errSlotNeeded ends an attempt, so that its task waits for a slot without holding memory and then starts again.
var errSlotNeeded = errors.New("task must wait for a long-task slot")

// sharedResources are the bounds that all requests share.
type sharedResources struct {
	// account is for all requests, and requestLimit for one.
	account      memory.Account
	requestLimit int64
	// longTaskSlots keeps table scans from starving transactions of CPU. A task
	// waits for a slot until its deadline.
	longTaskSlots   chan struct{}
	pausedTaskCount atomic.Int64
}

// memoryBudget is the memory of one request, which its tasks share.
type memoryBudget struct {
	shared        *sharedResources
	reservedBytes atomic.Int64
}

func (b *memoryBudget) reserve(byteCount int64) error {
	var err error
	ownBytes, sharedBytes := b.reservedBytes.Add(byteCount), b.shared.account.Add(nil, byteCount)
	switch requestLimit := b.shared.requestLimit; {
	case ownBytes > requestLimit:
		err = &requestError{fmt.Errorf("coprocessor request needs more than its memory limit of %d bytes", requestLimit)}
	case b.shared.account.GetFree(sharedBytes) < 0:
		err = errMemoryExhausted
	default:
		reservedBytesGauge.Add(float64(byteCount))
		return nil
	}
	b.reservedBytes.Add(-byteCount)
	b.shared.account.Release(nil, byteCount)
	return err
}

func (b *memoryBudget) release() {
	b.releaseBytes(b.reservedBytes.Load())
}

func (b *memoryBudget) releaseBytes(byteCount int64) {
	b.reservedBytes.Add(-byteCount)
	b.shared.account.Release(nil, byteCount)
	reservedBytesGauge.Sub(float64(byteCount))
}

// taskLimiter implements scan.Limiter.
type taskLimiter struct {
	ctx    context.Context
	budget *memoryBudget
	// reservedBytes is the task's part of budget, of which unusedBytes are not yet handed out.
	reservedBytes, unusedBytes int64
	checkCount                 int
	hasSlot                    bool
	// waitTime is the time spent waiting for one of the longTaskSlots.
	waitTime time.Duration
}

func (l *taskLimiter) ReserveMemory(byteCount int) error {
	if l.unusedBytes -= int64(byteCount); l.unusedBytes >= 0 {
		return nil
	}
	if err := l.budget.reserve(reservationBytes - l.unusedBytes); err != nil {
		return &scan.AbortError{Cause: err}
	}
	l.reservedBytes += reservationBytes - l.unusedBytes
	l.unusedBytes = reservationBytes
	return nil
}

// releaseMemory returns the reservations of an attempt whose outputs are discarded.
func (l *taskLimiter) releaseMemory() {
	l.budget.releaseBytes(l.reservedBytes)
	l.reservedBytes, l.unusedBytes = 0, 0
}

func (l *taskLimiter) CheckInterrupt() error {
	scheduler.Detach(l.ctx) // Only long work gets here.
	if l.checkCount++; l.checkCount >= shortTaskCheckCount && !l.hasSlot {
		shared := l.budget.shared
		defer shared.pausedTaskCount.Add(-1)
		if shared.pausedTaskCount.Add(1) > maxPausedTasks {
			return &scan.AbortError{Cause: errSlotNeeded}
		}
		l.waitForSlot()
	}
	if err := l.ctx.Err(); err != nil {
		return &scan.AbortError{Cause: err}
	}
	return nil
}

// waitForSlot returns with hasSlot set, unless l.ctx has ended.
func (l *taskLimiter) waitForSlot() {
	defer scheduler.BeginWait(l.ctx, scheduler.WaitAdmission).End()
	startTime := time.Now()
	select {
	case l.budget.shared.longTaskSlots <- struct{}{}:
		l.hasSlot = true
	case <-l.ctx.Done():
	}
	l.waitTime += time.Since(startTime)
}

func (l *taskLimiter) releaseSlot() {
	if l.hasSlot {
		<-l.budget.shared.longTaskSlots
		l.hasSlot = false
	}
}
