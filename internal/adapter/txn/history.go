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
	// minTS is the lowest commit timestamp that searchTransaction and searchPastRollbacks read.
	minTS uint64
}

type searchKind uint8

const (
	// searchTransaction ends at the record of the transaction ts, or where none can follow.
	searchTransaction searchKind = iota
	// searchPastRollbacks skips the Rollback records above ts.
	searchPastRollbacks
	// searchRollback is mvcc.KeyReader.HasRollback at ts.
	searchRollback
	// searchLastChange is computeLastChange.
	searchLastChange
	searchKindCount
)

// searchResult has the field of its search's kind set.
type searchResult struct {
	// record is the newest record at which the search ends, or nil.
	record      *mvcc.Record
	hasRollback bool
	lastChange  mvcc.LastChange
}

// runSearch also returns the count of records that it has skipped.
func runSearch(reader mvcc.KeyReader, key []byte, kind searchKind, ts, minTS uint64) (result searchResult, length int, err error) {
	switch kind {
	case searchRollback:
		result.hasRollback, err = reader.HasRollback(key, ts)
	case searchLastChange:
		result.lastChange, err = computeLastChange(reader, key)
	default:
		for maxTS := mvcc.MaxTimestamp; ; length++ {
			record, err := reader.SeekRecord(key, minTS, maxTS)
			if err != nil || record == nil || record.CommitTS <= ts ||
				(kind == searchTransaction && record.StartTS == ts) || (kind == searchPastRollbacks && record.Type != mvcc.RecordRollback) {
				return searchResult{record: record}, length, err
			}
			maxTS = record.CommitTS - 1
		}
	}
	return result, 0, err
}

// runTrimmedSearch is runSearch that lets a command of several keys discard the records that it has skipped.
func (b *Batch) runTrimmedSearch(key []byte, kind searchKind, ts, minTS uint64) (searchResult, int, error) {
	result, length, err := runSearch(b.reader, key, kind, ts, minTS)
	if len(b.keys) > maxSerialSearchCount && b.reader.TrimHistory(key, ts) {
		result.record = result.record.Clone()
	}
	return result, length, err
}

// maxSerialSearchCount is the count of searches of one kind that read the store one after another, before
// the command searches all its keys together. A command often ends at the first key that needs the store.
const maxSerialSearchCount = 2

// searchKey runs a search in the stored records of key.
func (b *Batch) searchKey(key []byte, kind searchKind, ts uint64) searchResult {
	return b.searchKeyFromTS(key, kind, ts, 0)
}

// searchKeyFromTS is searchKey with a recordSearch.minTS.
func (b *Batch) searchKeyFromTS(key []byte, kind searchKind, ts, minTS uint64) searchResult {
	const minCachedLength = 8
	if result, found := b.searches[recordSearch{string(key), kind, ts, minTS}]; found || !b.prefetch(mvcc.PrefetchRecords) {
		return result
	}
	readCount := b.reader.GetStoreReadCount()
	result, length, err := b.runTrimmedSearch(key, kind, ts, minTS)
	if b.err = err; err != nil {
		return searchResult{}
	}
	hasRead := b.reader.GetStoreReadCount() > readCount
	if length >= minCachedLength || hasRead && len(b.keys) > 1 {
		setLazily(&b.searches, recordSearch{string(key), kind, ts, minTS}, result)
	}
	if hasRead {
		serialCount := &b.serialSearchCounts[kind]
		if minTS > 0 {
			serialCount = &b.boundedSearchCount
		}
		if *serialCount++; *serialCount == maxSerialSearchCount && len(b.keys) > maxSerialSearchCount {
			b.searchAllKeys(kind, ts, minTS)
		}
	}
	return result
}

// searchAllKeys adds a search of each key of the command to b.searches.
func (b *Batch) searchAllKeys(kind searchKind, ts, minTS uint64) {
	// Each search enlarges the key's history page, so those of later holders seldom read the store.
	const maxSearchedHolderCount = 4
	var searches []recordSearch
	var holderTimestamps map[string][]uint64
	isListed := make(map[string]bool, len(b.keys))
	for _, key := range b.keys {
		search := recordSearch{string(key), kind, ts, minTS}
		if b.isSwept != nil {
			lock := b.getLock(key)
			if lock == nil {
				continue
			} else if !isShared(lock) {
				search.ts = lock.StartTS
			}
			for _, member := range lock.Members {
				if b.isSwept(member.StartTS) && len(holderTimestamps[search.key]) < maxSearchedHolderCount {
					setLazily(&holderTimestamps, search.key, append(holderTimestamps[search.key], member.StartTS))
				}
			}
		}
		if _, found := b.searches[search]; !found && !isListed[search.key] {
			searches, isListed[search.key] = append(searches, search), true
		}
	}
	if b.err != nil {
		return
	}
	b.err = b.reader.InterleaveTasks(len(searches), func(index int) error {
		search := searches[index]
		for _, search.ts = range append([]uint64{search.ts}, holderTimestamps[search.key]...) {
			result, _, err := b.runTrimmedSearch([]byte(search.key), kind, search.ts, minTS)
			if err != nil {
				return err
			}
			setLazily(&b.searches, search, result)
		}
		return nil
	})
}

// searchRecords returns the newest record of key at which the search ends, or nil.
func (b *Batch) searchRecords(key []byte, kind searchKind, ts uint64) *mvcc.Record {
	return b.searchKey(key, kind, ts).record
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
