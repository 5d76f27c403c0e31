package packer

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Budget bounds one step of a checkpoint. A step has at least one mutation, and does not end within a segment's.
type Budget struct {
	// MutationBytes bounds the checkpoint's mutations that the step takes, and CommitBytes what it writes.
	MutationBytes, CommitBytes int
	// MergeBytes bounds the stored size of the runs that one merge reads.
	MergeBytes int64
}

// AddCheckpoint adds the first of mutations, which are in the order of mvcc.SortForCheckpoint, and returns their count.
func (c *Change) AddCheckpoint(mutations []kv.Mutation, budget Budget) (count int, err error) {
	// plainKeys is the last gap that was found to have plain keys.
	var plainKeys kv.Range
	var changedKeys []kv.Range
	for count < len(mutations) {
		next := mutations[count]
		if size := next.Size(); count > 0 && (size > budget.MutationBytes || c.byteCount+size > budget.CommitBytes) {
			break
		}
		if segment.IsArchiveKey(next.Key) {
			addedCount, isComplete, err := c.addArchived(mutations[count:], &budget)
			if count += addedCount; err != nil || !isComplete {
				return count, err
			}
			continue
		}
		if c.canPack(next.Key) && !plainKeys.Contains(next.Key) {
			m, keys := c.findSegment(next.Key)
			// The removals from the history table follow its additions, and can meet the same segment.
			if next.Key[0] == segment.HistoryTable && slices.ContainsFunc(changedKeys, keys.Overlaps) {
				break
			}
			var plainLocks []kv.Pair
			var isPlain bool
			if m == nil && isLock(next.Key) {
				plainLocks, isPlain, err = c.readLockGap(keys, mutations[count:])
			} else {
				isPlain, err = c.isPlain(m, keys)
			}
			if err != nil {
				return 0, err
			} else if isPlain {
				plainKeys = keys
				continue
			}
			rows, isComplete := c.takeRows(mutations[count:], keys)
			budget.MutationBytes -= mvcc.Step(mutations[count : count+len(rows)]).Size()
			count, changedKeys = count+len(rows), append(changedKeys, keys)
			if len(plainLocks) > 0 {
				c.clearRange(keys)
				rows = overrideRows(plainLocks, rows)
			}
			if err := c.addRows(m, keys, rows, budget.MergeBytes); err != nil || !isComplete {
				return count, err
			}
			continue
		}
		c.AddMutations(next)
		count, budget.MutationBytes = count+1, budget.MutationBytes-next.Size()
	}
	return count, nil
}

// isPlain takes a result of findSegment. A gap stays plain while it has plain keys; PackPlainKeys converts those.
func (c *Change) isPlain(m *segment.Manifest, keys kv.Range) (bool, error) {
	if c.region.IsPacked {
		return false, nil
	} else if m != nil || c.format.Version < mvcc.FormatVersion3 {
		return m == nil, nil
	}
	results, err := c.region.Store.ReadStore([]kv.Query{{Begin: keys.Begin, End: keys.End, Limit: 1}})
	return err == nil && len(results[0].Pairs) > 0, err
}

// takeRows returns the first mutations in keys that are in one order as ascending rows, up to about Config.SegmentBytes, and whether those are all.
func (c *Change) takeRows(mutations []kv.Mutation, keys kv.Range) (rows []kv.Pair, isComplete bool) {
	count := 0
	for byteCount := 0; count < len(mutations) && keys.Contains(mutations[count].Key); count++ {
		byteCount += len(mutations[count].Key) + len(mutations[count].Value)
		if count > 0 && (byteCount > c.config.SegmentBytes || isDescending(mutations[count]) != isDescending(mutations[0])) {
			break
		}
	}
	rows = make([]kv.Pair, count)
	for index, mutation := range mutations[:count] {
		rows[index] = makeRow(mutation)
	}
	if isDescending(mutations[0]) {
		slices.Reverse(rows)
	}
	return rows, count == len(mutations) || !keys.Contains(mutations[count].Key)
}

// isDescending reports whether mvcc.SortForCheckpoint reverses the order of such mutations.
func isDescending(mutation kv.Mutation) bool {
	return mutation.Key[0] == segment.HistoryTable && mutation.Type == kv.Clear
}

var errAppendNeedsSteps = errors.New("the history or the locks of an append change a segment twice")

// AddAppend adds all of step if its heads are a tail: many rows, which follow all rows of one segment or lie in one empty gap.
// Otherwise it changes nothing, since checkpoints combine other writes into fewer runs. After an error the change is unusable.
func (c *Change) AddAppend(step mvcc.Step) error {
	var rows []kv.Pair
	var historyAndLocks, others mvcc.Step
	for _, mutation := range step {
		if c.canPack(mutation.Key) && mvcc.GetTableClass(mutation.Key) != mvcc.HeadClass {
			historyAndLocks = append(historyAndLocks, mutation)
		} else if c.canPack(mutation.Key) {
			rows = append(rows, makeRow(mutation))
		} else {
			others = append(others, mutation)
		}
	}
	if !c.isTail(rows) || slices.ContainsFunc(rows, isTombstone) {
		return nil
	}
	slices.SortFunc(rows, func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
	m, keys := c.findSegment(rows[0].Key)
	if !keys.Contains(rows[len(rows)-1].Key) || m != nil && bytes.Compare(rows[0].Key, m.GetRowKeys().End) < 0 {
		return nil
	}
	if isPlain, err := c.isPlain(m, keys); isPlain || err != nil {
		return err
	}
	mvcc.SortForCheckpoint(historyAndLocks)
	if count, err := c.AddCheckpoint(historyAndLocks, Budget{MutationBytes: math.MaxInt, CommitBytes: math.MaxInt}); err != nil || count < len(historyAndLocks) {
		return cmp.Or(err, errAppendNeedsSteps)
	}
	c.AddMutations(others...)
	return c.addRows(m, keys, rows, 0)
}
