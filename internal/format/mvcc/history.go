package mvcc

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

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

func decodeHistoryPage(minTS, maxTS uint64, result kv.Result) (*historyPage, error) {
	page := &historyPage{records: make([]*Record, len(result.Pairs)), minTS: minTS, maxTS: maxTS}
	for index, pair := range result.Pairs {
		record, err := decodeRecord(pair.Value)
		if err != nil {
			return nil, err
		}
		page.records[index] = record
	}
	if result.More {
		page.minTS = page.records[len(page.records)-1].CommitTS
	}
	return page, nil
}

func (k *KeyState) setHistory(minTS, maxTS uint64, result kv.Result) error {
	page, err := decodeHistoryPage(minTS, maxTS, result)
	// Garbage collection may have removed a loaded Put since, and then the Delete that hid it.
	k.history, k.archived = page, nil
	return err
}

// Clone returns a copy that does not keep a store's reply reachable. r can be nil.
func (r *Record) Clone() *Record {
	if r == nil {
		return nil
	}
	cloned := *r
	cloned.Value.data, cloned.Value.excerpt = bytes.Clone(r.Value.data), bytes.Clone(r.Value.excerpt)
	return &cloned
}

// TrimHistory discards the loaded older records, except for the newest at or before ts in each table.
func (k *KeyState) TrimHistory(ts uint64) {
	page, archived := k.history, k.archived
	k.history, k.archived = nil, nil
	if page != nil && page.minTS <= ts {
		k.history = &historyPage{minTS: page.minTS, maxTS: min(page.maxTS, ts)}
		if index := slices.IndexFunc(page.records, func(record *Record) bool { return record.CommitTS <= ts }); index >= 0 {
			k.history.records, k.history.minTS = []*Record{page.records[index].Clone()}, page.records[index].CommitTS
		}
	}
	if p, hasPointer := k.head.pointers.seek(0, ts); hasPointer {
		if record, isLoaded := archived[p.commitTS]; isLoaded {
			k.archived = map[uint64]*Record{p.commitTS: record.Clone()}
		}
	}
}

// seekHistory returns the newest record in [minTS, maxTS] that is not in the head, or nil.
func (k *KeyState) seekHistory(store StoreReader, minTS, maxTS uint64, versionsOnly bool) (*Record, error) {
	for {
		p, isFound := k.head.pointers.seek(minTS, maxTS)
		if !isFound {
			return k.seekHistoryTable(store, minTS, maxTS, versionsOnly)
		}
		if record, err := k.seekHistoryTable(store, p.commitTS+1, maxTS, versionsOnly); record != nil || err != nil {
			return record, err
		}
		var read historyRead
		read.addArchived(k, p)
		if err := read.run(store); err != nil || k.archived[p.commitTS] != nil || p.commitTS == minTS {
			return k.archived[p.commitTS], err
		}
		maxTS = p.commitTS - 1
	}
}

func (k *KeyState) seekHistoryTable(store StoreReader, minTS, maxTS uint64, versionsOnly bool) (*Record, error) {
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

// historyRead reads older records of several keys in one round trip.
type historyRead struct {
	queries  []kv.Query
	handlers []func(kv.Result) error
	// references lists the requested archived records.
	references []archiveReference
	// isCoalesced selects readCoalesced.
	isCoalesced bool
}

func (r *historyRead) add(query kv.Query, handle func(kv.Result) error) {
	r.queries, r.handlers = append(r.queries, query), append(r.handlers, handle)
}

// addRecords requests up to limit records at or before maxTS from each of the archive and the history table.
// byteLimit is the kv.Query.ByteLimit for the latter.
func (r *historyRead) addRecords(state *KeyState, maxTS uint64, limit, byteLimit int) {
	if state.head.history.isSet && !state.history.covers(maxTS) {
		query := state.makeHistoryQuery(0, maxTS, limit)
		query.ByteLimit = byteLimit
		r.add(query, func(result kv.Result) error { return state.setHistory(0, maxTS, result) })
	}
	for count, ts := 0, maxTS; count < limit; count++ {
		p, isFound := state.head.pointers.seek(0, ts)
		if isFound {
			r.addArchived(state, p)
		}
		if !isFound || p.commitTS == 0 {
			break
		}
		ts = p.commitTS - 1
	}
}

func (r *historyRead) run(store StoreReader) error {
	if len(r.queries) == 0 {
		return nil
	}
	readQueries := StoreReader.ReadStore
	if r.isCoalesced {
		readQueries = readCoalesced
	}
	results, err := readQueries(store, r.queries)
	for index := 0; err == nil && index < len(results); index++ {
		err = r.handlers[index](results[index])
	}
	if live, isLive := store.(LiveReader); err == nil && isLive {
		if err = verifyMissingRecords(live, r.references); err == nil && live.CanMissDeletion() {
			err = verifyPointers(store, r.references)
		}
	}
	finishMissingRecords(r.references, err != nil)
	return err
}

// recentHistoryRecords covers a key that a few transactions have written since
// the one that looks for its own record.
const recentHistoryRecords = 4

// LoadRecentHistories implements KeyReader.PrefetchHistory for the states, until isOverLimit returns true.
func LoadRecentHistories(store StoreReader, states []*KeyState, ts uint64, isOverLimit func() bool) error {
	var read historyRead
	for _, state := range states {
		if len(read.queries)+recentHistoryRecords >= maxRoundQueries {
			if err := read.run(store); err != nil || isOverLimit() {
				return err
			}
			read = historyRead{}
		}
		if newest := state.head.Newest; newest != nil && newest.CommitTS > ts {
			read.addRecords(state, MaxTimestamp, recentHistoryRecords, 0)
		}
	}
	return read.run(store)
}
