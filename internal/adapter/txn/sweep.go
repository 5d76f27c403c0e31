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
}

// releaseInSteps runs rule on a prefix of keys and returns its length. The keys
// are distinct, and fewer than StepKeyCount only at the end of the command.
func (b *Batch) releaseInSteps(keys [][]byte, rule lockRelease) (keyCount int, err error) {
	b.spansEntries = true
	var lockCount, writeBytes, batchBytes int
	stepStart := b.getPosition()
	for index, key := range keys {
		keyStart := b.getPosition()
		releasedCount, err := b.releaseMembers(key, rule)
		if err != nil && keyCount == 0 {
			return 0, err
		} else if err != nil {
			// The next batch starts with the failed step and reports the error.
			break
		}
		lockCount += releasedCount
		writeBytes += b.measureWrites(keyStart, computeModificationBytes)
		isLastKey := index == len(keys)-1 && (len(keys) < StepKeyCount || keyCount == 0)
		if lockCount >= StepKeyCount || writeBytes >= stepBytes || isLastKey {
			keyCount, stepStart = index+1, b.getPosition()
			if batchBytes += writeBytes; batchBytes >= sweepBatchBytes {
				break
			}
			lockCount, writeBytes = 0, 0
		}
	}
	b.truncate(stepStart)
	return keyCount, nil
}

// releaseMembers runs rule on the lock of key, and returns the number of holders
// that it released. It writes a shared set once, not once for each member.
func (b *Batch) releaseMembers(key []byte, rule lockRelease) (int, error) {
	lock := b.getLock(key)
	if !isShared(lock) {
		if lock == nil || !rule.isSelected(lock.StartTS) {
			return 0, nil
		}
		return 1, rule.release(key, lock, lock.StartTS)
	}
	remaining, changeIndex := mvcc.Lock{Type: mvcc.LockShared, IsShrinkOnly: lock.IsShrinkOnly}, len(b.locks)
	for index, member := range lock.Members {
		if !rule.isSelected(member.StartTS) {
			remaining.Members = append(remaining.Members, member)
			continue
		}
		b.locks = b.locks[:changeIndex]
		if err := rule.release(key, &mvcc.Lock{Type: mvcc.LockShared, Members: lock.Members[index : index+1]}, member.StartTS); err != nil {
			return 0, err
		}
	}
	if len(remaining.Members) > 0 && len(b.locks) > changeIndex {
		b.locks[changeIndex] = LockChange{Key: key, Lock: &remaining}
	}
	return len(lock.Members) - len(remaining.Members), nil
}
