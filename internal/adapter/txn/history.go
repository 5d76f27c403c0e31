package txn

import "github.com/parvane/kvbridge/internal/format/mvcc"

// txnState is what the records of one key say about one transaction.
type txnState struct {
	isCommitted, isRolledBack bool
	commitTS                  uint64
	// overlapped is another transaction's commit record at the start timestamp of
	// an undecided transaction. A rollback must not overwrite it.
	overlapped *mvcc.Record
}

func (s txnState) isDecided() bool {
	return s.isCommitted || s.isRolledBack
}

// recordSearch identifies a search in the records of a key.
type recordSearch struct {
	key  string
	kind searchKind
	ts   uint64
}

type searchKind uint8

const (
	// searchTransaction ends at the record of the transaction ts, or where none can follow.
	searchTransaction searchKind = iota
	// searchPastRollbacks skips the Rollback records above ts.
	searchPastRollbacks
)

// searchRecords returns the newest record of key at which the search ends, or nil.
func (b *Batch) searchRecords(key []byte, kind searchKind, ts uint64) *mvcc.Record {
	const minCachedLength = 8
	if record, found := b.searches[recordSearch{string(key), kind, ts}]; found {
		return record
	}
	record, length := b.seekRecord(key, mvcc.MaxTimestamp), 0
	for ; record != nil && record.CommitTS > ts; length++ {
		if (kind == searchTransaction && record.StartTS == ts) || (kind == searchPastRollbacks && record.Type != mvcc.RecordRollback) {
			break
		}
		record = b.seekRecord(key, record.CommitTS-1)
	}
	if length >= minCachedLength {
		setLazily(&b.searches, recordSearch{string(key), kind, ts}, record)
	}
	return record
}

// findTxnState walks the records of key from the newest down to startTS.
func (b *Batch) findTxnState(key []byte, startTS uint64) txnState {
	record := b.searchRecords(key, searchTransaction, startTS)
	switch {
	case record == nil:
		return txnState{}
	case record.StartTS == startTS && record.Type != mvcc.RecordRollback:
		return txnState{isCommitted: true, commitTS: record.CommitTS}
	case record.CommitTS != startTS:
		return txnState{}
	case record.IsRollback():
		return txnState{isRolledBack: true}
	}
	return txnState{overlapped: record}
}
