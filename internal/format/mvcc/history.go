package mvcc

import "github.com/parvane/kvbridge/internal/store/kv"

// maxHistoryPageRecords bounds the records of one history read.
const maxHistoryPageRecords = 256

// historyPage is the result of a key's latest history read: all records with a
// commit timestamp in [minTS, maxTS], newest first.
type historyPage struct {
	records      []*Record
	minTS, maxTS uint64
}

func (p *historyPage) covers(ts uint64) bool {
	return p != nil && p.minTS <= ts && ts <= p.maxTS
}

func (k *KeyState) makeHistoryQuery(minTS, maxTS uint64, limit int) kv.Query {
	return kv.Query{Begin: makeHistoryKey(k.Key, maxTS), End: append(makeHistoryKey(k.Key, minTS), 0), Limit: limit}
}

func (k *KeyState) setHistory(minTS, maxTS uint64, result kv.Result) error {
	page := &historyPage{records: make([]*Record, len(result.Pairs)), minTS: minTS, maxTS: maxTS}
	for index, pair := range result.Pairs {
		record, err := decodeRecord(pair.Value)
		if err != nil {
			return err
		}
		page.records[index] = record
	}
	if result.More {
		page.minTS = page.records[len(page.records)-1].CommitTS
	}
	k.history = page
	return nil
}

// seekHistory returns the newest history record in [minTS, maxTS], or nil.
func (k *KeyState) seekHistory(store StoreReader, minTS, maxTS uint64, versionsOnly bool) (*Record, error) {
	if !k.head.history.reaches(minTS) {
		return nil, nil
	}
	maxTS = min(maxTS, k.head.history.ts)
	for minTS <= maxTS {
		if !k.history.covers(maxTS) {
			limit := 1
			if k.history != nil {
				limit = min(4*len(k.history.records)+1, maxHistoryPageRecords)
			}
			results, err := store.ReadStore([]kv.Query{k.makeHistoryQuery(minTS, maxTS, limit)})
			if err != nil {
				return nil, err
			}
			if err := k.setHistory(minTS, maxTS, results[0]); err != nil {
				return nil, err
			}
		}
		for _, record := range k.history.records {
			if minTS <= record.CommitTS && record.CommitTS <= maxTS && (!versionsOnly || record.IsVersion()) {
				return record, nil
			}
		}
		if k.history.minTS <= minTS {
			break
		}
		maxTS = k.history.minTS - 1
	}
	return nil, nil
}

// loadHistories reads up to limit records at or before maxTS for each state, in
// one store read.
func loadHistories(store StoreReader, states []*KeyState, maxTS uint64, limit int) error {
	if len(states) == 0 {
		return nil
	}
	queries := make([]kv.Query, len(states))
	for index, state := range states {
		queries[index] = state.makeHistoryQuery(0, maxTS, limit)
	}
	results, err := store.ReadStore(queries)
	if err != nil {
		return err
	}
	for index, state := range states {
		if err := state.setHistory(0, maxTS, results[index]); err != nil {
			return err
		}
	}
	return nil
}

// recentHistoryRecords covers a key that a few transactions have written since
// the one that looks for its own record.
const recentHistoryRecords = 4

// LoadRecentHistories implements KeyReader.PrefetchHistory for the states.
func LoadRecentHistories(store StoreReader, states []*KeyState, ts uint64) error {
	var newer []*KeyState
	for _, state := range states {
		if newest := state.head.Newest; newest != nil && newest.CommitTS > ts && state.head.history.isSet && state.history == nil {
			newer = append(newer, state)
		}
	}
	return loadHistories(store, newer, MaxTimestamp, recentHistoryRecords)
}

// LoadVersions prepares GetVersion(ts) for the states whose newest version is
// newer than ts, with one store read for all of them. The heads must be set.
func LoadVersions(store StoreReader, states []*KeyState, ts uint64) error {
	var newer []*KeyState
	for _, state := range states {
		if version := state.head.Version; version != nil && version.CommitTS > ts &&
			state.head.history.isSet && !state.history.covers(ts) {
			newer = append(newer, state)
		}
	}
	return loadHistories(store, newer, ts, 1)
}
