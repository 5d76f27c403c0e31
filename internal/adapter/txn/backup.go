package txn

import "github.com/parvane/kvbridge/internal/format/mvcc"

// backupRowBytes is the work of visiting a row, in bytes of keys and values.
const backupRowBytes = 64

// BackupScanner returns the records that a backup copies: each key's newest version at the
// read's timestamp. An incremental backup has only those above its start, and has Deletes too.
type BackupScanner struct {
	reader  *Reader
	rows    mvcc.Iterator
	startTS uint64
	record  mvcc.Record
}

// NewBackupScanner takes a span within the region. startTS is 0 for a full or raw backup.
func NewBackupScanner(r *Reader, span mvcc.Span, startTS uint64, isRaw bool) *BackupScanner {
	// Most rows of an incremental backup are unchanged, so their long values are not loaded ahead.
	options := ScanOptions{Start: span.Start, End: span.End, KeyOnly: startTS != 0, reusesRows: !isRaw}
	if isRaw {
		return &BackupScanner{reader: r, rows: scanWholeKeys(r.snapshot, options, r.ts)}
	}
	return &BackupScanner{reader: r, rows: scanRows(r.snapshot, options, r.ts), startTS: startTS}
}

// VisitRecords continues the scan for about stepBytes. visit must not keep the record, whose value is in memory.
// As in TiKV, a lock of a transaction in committed_locks still blocks: its commit timestamp is unknown.
func (s *BackupScanner) VisitRecords(stepBytes int, visit func(key []byte, record *mvcc.Record) error) (isFinished bool, _ error) {
	for stepBytes > 0 {
		row, err := s.rows.Next()
		if row == nil || err != nil {
			return true, err
		} else if s.reader.isBlockedBy(row.Key, row.Lock) {
			return true, NewLockedError(BuildLockInfo(row.Key, row.Lock))
		}
		stepBytes -= backupRowBytes + len(row.Key)
		if row.Version == nil {
			continue
		} else if s.startTS != 0 && row.Version.CommitTS <= s.startTS {
			stepBytes -= row.Version.Value.Len()
			continue
		}
		s.record = *row.Version
		pair, isPut, err := s.reader.readVersion(row.Key, &s.record, false)
		if s.record.Value, stepBytes = mvcc.NewValue(pair.Value), stepBytes-len(pair.Value); err == nil && (isPut || s.startTS != 0) {
			err = visit(row.Key, &s.record)
		}
		if err != nil {
			return true, err
		}
	}
	return false, nil
}
