package txn

import (
	"bytes"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// A region-wide command runs in atomic steps, and a key error leaves the earlier
// steps applied. So a batch here must end where one of TiKV's steps ends. It may
// contain several of them, which saves store commits.

const (
	// StepKeyCount bounds the locks of one of TiKV's steps, and the keys of one batch.
	StepKeyCount = 256
	// stepBytes is the size of the writes at which TiKV ends a step.
	stepBytes = 32 << 10
	// sweepBatchBytes is the size of the writes at which a batch takes no further step.
	sweepBatchBytes = 1 << 20

	// A lock scan sorts all remaining locks of its transactions, so it finds the
	// keys of many steps at once.
	maxFoundKeyCount = 128 * StepKeyCount
	maxFoundKeyBytes = 2 << 20
)

// FindLockedKeys returns the first keys whose lock satisfies isSelected. If
// hasMore is set, they are at least StepKeyCount and the scan must continue.
func FindLockedKeys(r *Reader, options mvcc.ScanLocksOptions, isSelected func(*mvcc.Lock) bool) (keys [][]byte, hasMore bool, err error) {
	if isEmptyRange(options.Start, options.End) {
		return nil, false, nil
	}
	keyBytes := 0
	err = r.snapshot.ScanLocks(options, func(key []byte, lock *mvcc.Lock) bool {
		if isSelected(lock) {
			// The key would otherwise keep its whole page in memory.
			keys, keyBytes = append(keys, bytes.Clone(key)), keyBytes+len(key)
		}
		hasMore = len(keys) >= maxFoundKeyCount || (len(keys) >= StepKeyCount && keyBytes >= maxFoundKeyBytes)
		return !hasMore
	})
	return keys, hasMore, err
}

// lockRelease ends locks in a region-wide command.
type lockRelease struct {
	isSelected func(startTS uint64) bool
	// release ends the transaction startTS, which is the only holder of lock.
	release func(key []byte, lock *mvcc.Lock, startTS uint64) error
	// dividesSets lets a step end between two members of a shared set.
	dividesSets bool
}

// stepUsage is the size of one of TiKV's steps so far.
type stepUsage struct {
	lockCount, writeBytes int
}

func (u stepUsage) isFull() bool {
	return u.lockCount >= StepKeyCount || u.writeBytes >= stepBytes
}

// releaseInSteps runs rule and returns the length of the prefix of keys that it has
// finished. The keys are distinct, and fewer than StepKeyCount only at the end of the command.
func (b *Batch) releaseInSteps(keys [][]byte, rule lockRelease) (keyCount int, err error) {
	b.spansEntries, b.isSwept = true, rule.isSelected
	var step stepUsage
	stepStart, batchBytes := b.getPosition(), 0
	for index, key := range keys {
		isFinished, err := b.releaseMembers(key, rule, &step)
		if err != nil && keyCount == 0 {
			return 0, err
		} else if err != nil {
			// The next batch starts with the failed step and reports the error.
			break
		} else if !isFinished {
			// The next step must read the records that this one wrote for key.
			return index, nil
		}
		if isLastKey := index == len(keys)-1 && (len(keys) < StepKeyCount || keyCount == 0); isLastKey || step.isFull() {
			keyCount, stepStart = index+1, b.getPosition()
			if batchBytes += step.writeBytes; batchBytes >= sweepBatchBytes {
				break
			}
			step = stepUsage{}
		}
	}
	b.truncate(stepStart)
	return keyCount, nil
}

// releaseMembers runs rule on the holders of key, and adds them to step. It writes a
// shared set once, not once for each member.
func (b *Batch) releaseMembers(key []byte, rule lockRelease, step *stepUsage) (isFinished bool, err error) {
	lock, changeIndex := b.getLock(key), len(b.locks)
	var remaining []*mvcc.Lock
	members, isFinished := listMembers(lock), true
	for index, member := range members {
		if isSelected := rule.isSelected(member.StartTS); !isSelected || (rule.dividesSets && step.isFull()) {
			remaining, isFinished = append(remaining, member), isFinished && !isSelected
			continue
		}
		held, start := lock, b.getPosition()
		if isShared(lock) {
			held = &mvcc.Lock{Type: mvcc.LockShared, Members: members[index : index+1]}
		}
		if err := rule.release(key, held, member.StartTS); err != nil {
			return false, err
		}
		if len(remaining) > 0 || index < len(members)-1 {
			// The key keeps holders. TiKV does not count the new set toward its step.
			b.locks = b.locks[:changeIndex]
		}
		step.lockCount++
		step.writeBytes += b.measureWrites(start, computeModificationBytes)
	}
	if len(remaining) > 0 && len(remaining) < len(members) {
		b.updateLock(key, &mvcc.Lock{Type: mvcc.LockShared, IsShrinkOnly: lock.IsShrinkOnly, Members: remaining})
	}
	return isFinished, nil
}
