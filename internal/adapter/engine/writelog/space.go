package writelog

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// Stage is how far a small write's transaction has come. A filling log stops the earliest stage first.
type Stage uint8

const (
	// Finishing ends or prolongs a transaction, or belongs to none.
	Finishing Stage = iota
	// HoldingLocks adds to the locks of a transaction.
	HoldingLocks
	// Starting is new work.
	Starting
)

// These are the multiples of Config.LogBytes from which writes wait for checkpoints. See journal/bugs/small-writes-starve-larger-commits.md.
const (
	// From maxBulkOverrun on, bulk writes can refill only a part of what a truncation frees. So they
	// cannot make the small writes wait, and the small writes cannot starve them.
	maxBulkOverrun     = 1.5
	maxStartingOverrun = 1.7
	maxHolderOverrun   = 1.85
	maxLogOverrun      = 2

	// bulkShareDivisor gives that part, and maxBulkCreditDivisor the most that adds up, as a part of Config.LogBytes.
	bulkShareDivisor, maxBulkCreditDivisor = 2, 8
	// From maxStartingOverrun on, one Starting write passes for each maxHolderRatio writes of lock holders. Those
	// would otherwise refill every truncation, if their transactions start on other adapters.
	maxHolderRatio = 16
)

// backPressure is the state of the writes that wait for space.
type backPressure struct {
	// Each future is set while its kind of write must wait, and then resolved.
	truncated, truncatedForHolder, truncatedForBulk atomic.Pointer[future.Future]
	// isFullForStart is set above maxStartingOverrun.
	isFullForStart atomic.Bool
	// startQueue has a *future.Future for each Starting write that waits, in order of arrival. Admission bounds it.
	// holderWriteCount counts the writes that have passed it. Log.mutex guards both.
	startQueue       list.List
	holderWriteCount uint64
	// isOverrun is set above maxBulkOverrun, where checkpoints run at full speed.
	isOverrun atomic.Bool
	// bulkCreditBytes is what bulk writes may add while isOverrun is set. Log.mutex guards it.
	bulkCreditBytes int64
}

// updateBackPressure requires Log.mutex.
func (l *Log) updateBackPressure() {
	fill := float64(l.nextSequence-l.floor) / float64(l.config.LogBytes)
	isOverrun := fill > maxBulkOverrun
	if isOverrun != l.isOverrun.Load() {
		l.isOverrun.Store(isOverrun)
		l.bulkCreditBytes = 0
	}
	setFull(&l.truncated, fill > maxLogOverrun)
	setFull(&l.truncatedForHolder, fill > maxHolderOverrun)
	if isFull := fill > maxStartingOverrun; isFull != l.isFullForStart.Load() {
		l.isFullForStart.Store(isFull)
		l.releaseStartingWrites(l.startQueue.Len())
	}
	setFull(&l.truncatedForBulk, fill > maxLogOverrun || isOverrun && l.bulkCreditBytes <= 0)
}

// releaseStartingWrites ends the wait of up to maxCount writes in startQueue. It requires Log.mutex.
func (l *Log) releaseStartingWrites(maxCount int) {
	for range min(maxCount, l.startQueue.Len()) {
		l.startQueue.Remove(l.startQueue.Front()).(*future.Future).Resolve(nil)
	}
}

func setFull(state *atomic.Pointer[future.Future], isFull bool) {
	if truncated := state.Load(); isFull && truncated == nil {
		state.Store(&future.Future{})
	} else if !isFull && truncated != nil {
		state.Store(nil)
		truncated.Resolve(nil)
	}
}

// raiseFloor follows a truncation, and requires Log.mutex.
func (l *Log) raiseFloor(floor uint64) {
	l.bulkCreditBytes = min(l.bulkCreditBytes+int64(floor-l.floor)/bulkShareDivisor, int64(l.config.LogBytes/maxBulkCreditDivisor))
	l.floor = floor
	l.updateBackPressure()
}

// chargeBulkWrite precedes the commit of a bulk write of byteCount bytes.
func (l *Log) chargeBulkWrite(byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isOverrun.Load() {
		l.bulkCreditBytes -= int64(byteCount)
		l.updateBackPressure()
	}
}

// WaitForSpace delays a bulk write or a Finishing one, before it takes its latches, while the log is full.
func (l *Log) WaitForSpace(ctx context.Context, isBulk bool) error {
	truncated := l.truncated.Load()
	if isBulk {
		truncated = l.truncatedForBulk.Load()
	}
	return l.waitForTruncation(ctx, truncated)
}

// WaitForStageSpace is WaitForSpace for a small write of any stage.
func (l *Log) WaitForStageSpace(ctx context.Context, stage Stage) error {
	switch {
	case !l.isFullForStart.Load():
		return nil
	case stage == Starting:
		return l.waitInStartQueue(ctx)
	case stage == Finishing:
		return l.WaitForSpace(ctx, false)
	}
	if err := l.waitForTruncation(ctx, l.truncatedForHolder.Load()); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.holderWriteCount++; l.holderWriteCount%maxHolderRatio == 0 {
		l.releaseStartingWrites(1)
	}
	return nil
}

func (l *Log) waitInStartQueue(ctx context.Context) error {
	l.mutex.Lock()
	if !l.isFullForStart.Load() {
		l.mutex.Unlock()
		return nil
	}
	released := &future.Future{}
	element := l.startQueue.PushBack(released)
	l.mutex.Unlock()
	err := l.waitForTruncation(ctx, released)
	if err != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.startQueue.Remove(element)
	}
	return err
}

func (l *Log) waitForTruncation(ctx context.Context, truncated *future.Future) error {
	if truncated == nil {
		return nil
	}
	logFullWaits.Inc()
	defer scheduler.BeginWait(ctx, scheduler.WaitCommit).End()
	limited, cancel := context.WithTimeout(ctx, l.store.ReadTimeout)
	defer cancel()
	err := l.store.Wait(limited, truncated)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return fmt.Errorf("%w: the commit log stayed full for %v", fencedstore.ErrUnavailable, l.store.ReadTimeout)
	}
	return err
}
