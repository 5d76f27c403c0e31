package tables

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/locktable"
	"github.com/parvane/kvbridge/internal/adapter/engine/undolog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// An atomic read shows the writes that had begun to commit when it started. It waits for those.
// Each later write first adds the heads and locks that it replaces to the region's undo log, which
// the read applies after each store read. So it needs no common store version and delays no write.

// maxUndoBytes bounds the undo logs of all regions.
const maxUndoBytes = 256 << 20

// OpenUndoSnapshot makes the reader revert every write that calls AddUndoRecords from now on.
func (r *Reader) OpenUndoSnapshot() {
	r.undo = r.region.undoLog.OpenSnapshot()
}

// HasUndoSnapshot reports whether OpenUndoSnapshot was called.
func (r *Reader) HasUndoSnapshot() bool { return r.undo != nil }

// HasUndoSnapshots reports whether any reader of the region has an undo snapshot.
func (r *Region) HasUndoSnapshots() bool { return r.undoLog.HasSnapshots() }

// AddUndoRecords precedes the commit of updates. findState returns the state from which an update was made.
func (r *Region) AddUndoRecords(keyspace mvcc.Keyspace, updates []mvcc.KeyUpdate, findState func(key []byte) *mvcc.KeyState) {
	if !r.undoLog.HasSnapshots() {
		return
	}
	records := make([]undolog.Record, 0, 2*len(updates))
	for _, update := range updates {
		state := findState(update.Key)
		if update.HasHeadChange {
			records = append(records, undolog.Record{StoreKey: mvcc.HeadKey(keyspace, update.Key), Head: state.GetStoredHead()})
		}
		if update.HasLockChange {
			records = append(records, undolog.Record{StoreKey: mvcc.LockKey(update.Key), Lock: state.GetStoredLock()})
		}
	}
	r.undoLog.AddWrite(records)
}

func translateUndoError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", fencedstore.ErrUnavailable, err.Error())
}

// findUndoRecord follows the point read of storeKey. It returns nil if that read's result is valid.
func (r *Reader) findUndoRecord(storeKey []byte) (*undolog.Record, error) {
	if r.undo == nil {
		return nil, nil
	} else if r.region.isFinal.Load() {
		return nil, fencedstore.ErrRangeClosed
	}
	record, err := r.undo.FindRecord(storeKey)
	return record, translateUndoError(err)
}

// UndoPage reverts the heads and locks of a page that has been read to the reader's undo snapshot.
func (r *Reader) UndoPage(p *Page) error {
	if r.Keyspace == mvcc.Transactional {
		records, err := r.undo.ListRecords(mvcc.LockRange(p.Span))
		if err != nil {
			return translateUndoError(err)
		}
		p.Locks = applyUndoRecords(p.Locks, records, p.IsReverse, func(item locktable.KeyLock) []byte { return item.Key },
			func(record *undolog.Record) (locktable.KeyLock, bool) {
				return locktable.KeyLock{Key: mvcc.UserKey(record.StoreKey), Lock: record.Lock}, record.Lock != nil
			})
	}
	if !p.NeedsHeads {
		return nil
	}
	records, err := r.undo.ListRecords(mvcc.HeadRange(r.Keyspace, p.Span))
	p.Heads = applyUndoRecords(p.Heads, records, p.IsReverse, func(pair kv.Pair) []byte { return pair.Key },
		func(record *undolog.Record) (kv.Pair, bool) {
			return kv.Pair{Key: mvcc.UserKey(record.StoreKey), Value: record.Head}, len(record.Head) > 0
		})
	return translateUndoError(err)
}

// applyUndoRecords merges items, which are in scan order, with the ascending records. convert reports false for an absent key.
func applyUndoRecords[Item any](
	items []Item, records []*undolog.Record, isReverse bool, getKey func(Item) []byte, convert func(*undolog.Record) (Item, bool),
) []Item {
	if len(records) == 0 {
		return items
	}
	direction := 1
	if isReverse {
		direction = -1
		slices.Reverse(records)
	}
	merged := make([]Item, 0, len(items))
	for _, record := range records {
		key := mvcc.UserKey(record.StoreKey)
		for ; len(items) > 0 && direction*bytes.Compare(getKey(items[0]), key) <= 0; items = items[1:] {
			if !bytes.Equal(getKey(items[0]), key) {
				merged = append(merged, items[0])
			}
		}
		if item, isPresent := convert(record); isPresent {
			merged = append(merged, item)
		}
	}
	return append(merged, items...)
}
