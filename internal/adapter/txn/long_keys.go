package txn

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// Rollbacks and atomic raw writes accept keys of any length. The store orders such a
// key only by its first mvcc.OrderedKeyBytes, and its records carry the whole key.

// restoredRow is a row with its whole key.
type restoredRow struct {
	*mvcc.Row
	storedKey []byte
}

// longKeyIterator returns rows with their whole keys, in the order of those.
type longKeyIterator struct {
	snapshot mvcc.Snapshot
	rows     mvcc.Iterator
	options  ScanOptions
	// ready holds rows in scan order, and lookahead the stored row that follows them.
	ready     []restoredRow
	lookahead *mvcc.Row
	isAtEnd   bool
}

// scanWholeKeys is scanRows for the scans that can return a long key.
func scanWholeKeys(snapshot mvcc.Snapshot, options ScanOptions, ts uint64) *longKeyIterator {
	if isEmptyRange(options.Start, options.End) {
		return &longKeyIterator{isAtEnd: true}
	}
	return &longKeyIterator{snapshot: snapshot, rows: scanRows(snapshot, convertToStoredScan(options), ts), options: options}
}

// convertToStoredScan widens the bounds of options to all stored keys whose whole key can lie between them.
func convertToStoredScan(options ScanOptions) ScanOptions {
	stored := options
	stored.loadsAttachedKeys = true
	stored.Start = mvcc.GetOrderedSpan(options.Start).Start
	if mvcc.IsLongKey(options.End) {
		stored.End = mvcc.GetOrderedSpan(options.End).End
	}
	return stored
}

func (i *longKeyIterator) Next() (*mvcc.Row, error) {
	row, err := i.readRow()
	return row.Row, err
}

func (i *longKeyIterator) readRow() (restoredRow, error) {
	for len(i.ready) == 0 && !i.isAtEnd {
		if err := i.readGroup(); err != nil {
			return restoredRow{}, err
		}
	}
	if len(i.ready) == 0 {
		return restoredRow{}, nil
	}
	row := i.ready[0]
	i.ready = i.ready[1:]
	return row, nil
}

// readGroup reads one short key, or all long keys that share an ordered prefix.
func (i *longKeyIterator) readGroup() (err error) {
	var prefix []byte
	for isComplete := false; !isComplete; {
		row := i.lookahead
		if i.lookahead = nil; row == nil {
			if row, err = i.rows.Next(); err != nil {
				return err
			}
		}
		if i.isAtEnd = row == nil; i.isAtEnd || !bytes.HasPrefix(row.Key, prefix) {
			i.lookahead = row
			break
		}
		storedKey := row.Key
		if isComplete = !mvcc.IsLongKey(row.Key); !isComplete {
			prefix = row.Key[:mvcc.OrderedKeyBytes]
			if row, err = restoreKey(i.snapshot, row); err != nil {
				return err
			}
		}
		if (mvcc.Span{Start: i.options.Start, End: i.options.End}).Contains(row.Key) {
			i.ready = append(i.ready, restoredRow{row, storedKey})
		}
	}
	slices.SortFunc(i.ready, i.compareRows)
	i.ready = slices.CompactFunc(i.ready, func(a, b restoredRow) bool { return bytes.Equal(a.Key, b.Key) })
	if i.options.Reverse {
		slices.Reverse(i.ready)
	}
	return nil
}

// compareRows orders by whole key. Format 2 can hold a key twice; its valid row sorts first.
func (i *longKeyIterator) compareRows(a, b restoredRow) int {
	if order := bytes.Compare(a.Key, b.Key); order != 0 {
		return order
	}
	storedKeys, _ := i.snapshot.ListStoredKeys(a.Key)
	findIndex := func(row restoredRow) int {
		return slices.IndexFunc(storedKeys, func(key []byte) bool { return bytes.Equal(key, row.storedKey) })
	}
	return findIndex(a) - findIndex(b)
}

func restoreKey(snapshot mvcc.Snapshot, row *mvcc.Row) (*mvcc.Row, error) {
	if err := snapshot.ReserveReply(len(row.Key)); err != nil || row.Newest == nil || !row.Newest.HasKey {
		return row, err
	}
	if err := snapshot.ReserveReply(row.Newest.Value.Len()); err != nil {
		return nil, err
	}
	key, record, err := mvcc.DetachKey(snapshot, row.Key, row.Newest)
	restored := &mvcc.Row{Key: key, Newest: record}
	if row.Version != nil {
		// Only a raw key has a version, which is its only record.
		restored.Version = record
	}
	return restored, err
}

// DivideDeletion divides span into the part that the store can clear as a range, if
// there is one, and the edges, in which a long bound lies among other long keys.
func DivideDeletion(span mvcc.Span) (interior mvcc.Span, hasInterior bool, edges []mvcc.Span) {
	interior = span
	if mvcc.IsLongKey(span.Start) {
		group := mvcc.GetOrderedSpan(span.Start)
		if edges = append(edges, span.Intersect(group)); group.Contains(span.End) || len(group.End) == 0 {
			return mvcc.Span{}, false, edges
		}
		interior.Start = group.End
	}
	if mvcc.IsLongKey(span.End) {
		group := mvcc.GetOrderedSpan(span.End)
		edges, interior.End = append(edges, span.Intersect(group)), group.Start
	}
	return interior, !interior.IsEmpty(), edges
}

// ListKeys returns the stored keys of up to limit keys of span that have a record.
// They are in the store's order, and at least minStoredKey.
func ListKeys(snapshot mvcc.Snapshot, span mvcc.Span, minStoredKey []byte, limit int) (keys [][]byte, err error) {
	options := convertToStoredScan(ScanOptions{Start: span.Start, End: span.End, KeyOnly: true, ExpectedRowCount: limit})
	if bytes.Compare(minStoredKey, options.Start) > 0 {
		options.Start = minStoredKey
	}
	rows := scanRows(snapshot, options, mvcc.MaxTimestamp)
	for len(keys) < limit {
		stored, err := rows.Next()
		if stored == nil || err != nil {
			return keys, err
		}
		row, err := restoreKey(snapshot, stored)
		if err != nil {
			return nil, err
		}
		if row.Newest != nil && span.Contains(row.Key) {
			keys = append(keys, stored.Key)
		}
	}
	return keys, nil
}

// DeleteOldestRecords removes one record of each key. The writes of one key must fit
// in a store transaction, and each record of a long key repeats that key.
func DeleteOldestRecords(writer mvcc.Writer, keys [][]byte) error {
	if err := writer.Prefetch(keys, mvcc.PrefetchRecords); err != nil {
		return err
	}
	for _, key := range keys {
		if oldest, err := findOldestRecord(writer, key); err != nil {
			return err
		} else if oldest != nil {
			writer.DeleteRecord(key, oldest.CommitTS)
		}
	}
	return nil
}

func findOldestRecord(reader mvcc.KeyReader, key []byte) (oldest *mvcc.Record, err error) {
	err = visitRecords(reader, key, 0, func(record *mvcc.Record) bool { oldest = record; return true })
	return oldest, err
}
