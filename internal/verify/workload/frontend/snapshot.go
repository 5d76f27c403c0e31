package frontend

import (
	"context"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/txnkv/txnsnapshot"

	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// Snapshot is a read-only transaction. Every row that it returns has a verified
// payload. It is not safe for concurrent use.
type Snapshot struct {
	*txnsnapshot.KVSnapshot
	Timestamp uint64
	frontend  *Frontend
}

// BeginSnapshot starts a read-only transaction at a fresh timestamp.
func (f *Frontend) BeginSnapshot(ctx context.Context) (*Snapshot, error) {
	timestamp, err := f.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	return f.GetSnapshot(timestamp), nil
}

// GetSnapshot returns a read-only transaction at timestamp.
func (f *Frontend) GetSnapshot(timestamp uint64) *Snapshot {
	return &Snapshot{KVSnapshot: f.Store.GetSnapshot(timestamp), Timestamp: timestamp, frontend: f}
}

func decodeExistingRow(tbl *table.Table, rowID int64, value []byte, startTS uint64) (table.Row, error) {
	if len(value) == 0 {
		return table.Row{}, measure.Violationf("%s %d is missing for start_ts %d", tbl.Name, rowID, startTS)
	}
	row, err := tbl.DecodeRow(rowID, value)
	if err != nil {
		return row, measure.Violationf("read by start_ts %d: %v", startTS, err)
	}
	return row, nil
}

// GetRow reads a row that must exist.
func (s *Snapshot) GetRow(ctx context.Context, tbl *table.Table, rowID int64) (table.Row, error) {
	entry, err := s.Get(ctx, tbl.EncodeKey(rowID))
	if err != nil && !tikverr.IsErrNotFound(err) {
		return table.Row{}, err
	}
	return decodeExistingRow(tbl, rowID, entry.Value, s.Timestamp)
}

// GetRows reads, in one batch, the rows that index entries refer to. All must exist.
func (s *Snapshot) GetRows(ctx context.Context, tbl *table.Table, entries []table.Row) ([]table.Row, error) {
	keys := make([][]byte, len(entries))
	for i := range entries {
		keys[i] = tbl.EncodeKey(entries[i].ID)
	}
	values, err := s.BatchGet(ctx, keys)
	if err != nil {
		return nil, err
	}
	rows := make([]table.Row, len(entries))
	for i := range entries {
		if rows[i], err = decodeExistingRow(tbl, entries[i].ID, values[string(tbl.EncodeKey(entries[i].ID))].Value, s.Timestamp); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// ScanRows appends to rows up to limit rows, in order, from handle firstRowID on.
func (s *Snapshot) ScanRows(ctx context.Context, rows []table.Row, tbl *table.Table, firstRowID int64, limit int) ([]table.Row, error) {
	keys := table.KeyRange{Start: tbl.EncodeKey(firstRowID), End: tbl.GetRange().End}
	if s.frontend.UseCoprocessor {
		return s.runQuery(ctx, rows, table.NewTablePlan(tbl), keys, limit)
	}
	return s.ScanRange(rows, keys, false, limit, tbl.DecodePair)
}

// ScanIndexDescending appends to entries the last limit entries, last first, whose first column equals value.
func (s *Snapshot) ScanIndexDescending(ctx context.Context, entries []table.Row, index *table.Index, value int64, limit int) ([]table.Row, error) {
	keys := index.GetPrefixRange(value)
	if s.frontend.UseCoprocessor {
		return s.runQuery(ctx, entries, table.NewIndexPlan(index), keys, limit)
	}
	return s.ScanRange(entries, keys, true, limit, index.DecodeEntry)
}

// ScanRange appends to rows the first, or with isReverse the last, limit entries of keys, by Scan requests.
func (s *Snapshot) ScanRange(rows []table.Row, keys table.KeyRange, isReverse bool, limit int, decode func(key, value []byte) (table.Row, error)) ([]table.Row, error) {
	s.SetScanBatchSize(limit)
	iterate, from, to := s.Iter, keys.Start, keys.End
	if isReverse {
		iterate, from, to = s.IterReverse, keys.End, keys.Start
	}
	cursor, err := iterate(from, to)
	if err != nil {
		return nil, err
	}
	for cursor.Valid() {
		row, err := decode(cursor.Key(), cursor.Value())
		if err != nil {
			return nil, measure.Violationf("scan by start_ts %d: %v", s.Timestamp, err)
		}
		rows = append(rows, row)
		// Advancing past the last row would fetch another batch.
		if limit--; limit == 0 {
			break
		}
		if err := cursor.Next(); err != nil {
			return nil, err
		}
	}
	return rows, nil
}
