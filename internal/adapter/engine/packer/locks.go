package packer

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Locks are packed only while they are many, because a region with plain locks loads in one round trip.
// See journal/packed-locks.md.

// A gap is converted if its plain locks have at most maxConvertedTailCount times Config.TailBytes.
const maxConvertedTailCount = 4

func isLock(storeKey []byte) bool { return storeKey[0] == segment.LockTable }

// readLockGap decides whether the gap keys, in which mutations start, stays plain. If not, it returns the locks that are stored there.
func (c *Change) readLockGap(keys kv.Range, mutations []kv.Mutation) (stored []kv.Pair, isPlain bool, err error) {
	if c.format.Version < mvcc.FormatVersion4 || !c.setsManyLocks(keys, mutations) {
		return nil, true, nil
	}
	results, err := c.region.Store.ReadStore([]kv.Query{{Begin: keys.Begin, End: keys.End, ByteLimit: maxConvertedTailCount * c.config.TailBytes}})
	if err != nil {
		return nil, false, err
	}
	// A lost lock has an empty value, which in a run would be a tombstone.
	if results[0].More || slices.ContainsFunc(results[0].Pairs, isTombstone) {
		return nil, true, nil
	}
	return results[0].Pairs, false, nil
}

// setsManyLocks reports whether the mutations that takeRows would take set Config.TailBytes of locks.
func (c *Change) setsManyLocks(keys kv.Range, mutations []kv.Mutation) bool {
	setBytes, totalBytes := 0, 0
	for _, mutation := range mutations {
		if !keys.Contains(mutation.Key) || totalBytes > c.config.SegmentBytes {
			break
		}
		byteCount := len(mutation.Key) + len(mutation.Value)
		if totalBytes += byteCount; mutation.Type == kv.Set {
			if setBytes += byteCount; setBytes >= c.config.TailBytes {
				return true
			}
		}
	}
	return false
}

// overrideRows merges two ascending lists. Of equal keys it keeps the row of newer.
func overrideRows(older, newer []kv.Pair) []kv.Pair {
	rows := slices.Concat(newer, older)
	slices.SortStableFunc(rows, func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(rows, func(a, b kv.Pair) bool { return bytes.Equal(a.Key, b.Key) })
}

// addFewLocks stores the live rows of keys as plain keys, and reports true, if they are locks that fit in one block.
func (c *Change) addFewLocks(keys kv.Range, rows []kv.Pair) bool {
	if !isLock(keys.Begin) || countBytes(rows) > c.config.BlockBytes {
		return false
	}
	for _, row := range rows {
		c.AddMutations(kv.Mutation{Type: kv.Set, Key: row.Key, Value: row.Value})
	}
	return true
}

// canBeMostlyReleased reports whether the newer runs of m have enough rows to delete most of its oldest. A flush or an
// append postpones their merge, and no further checkpoint of the segment need follow.
func canBeMostlyReleased(m *segment.Manifest) bool {
	oldestIndex := len(m.Runs) - 1
	return float64(sumRuns(m.Runs[:oldestIndex]).RowCount) >= maxBaseShare*float64(m.Runs[oldestIndex].RowCount)
}
