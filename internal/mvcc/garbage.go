package mvcc

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/kv"
)

const (
	// garbageKeysPerStep bounds the result of FindGarbage, and so the keys latched at once.
	garbageKeysPerStep = 128
	// garbagePageRecords bounds the history records that one pass removes from a key.
	garbagePageRecords = 64
	// garbageSearchPairs bounds the page in which FindGarbage looks for keys.
	garbageSearchPairs = 4 * garbageKeysPerStep
	// minSpanKeyCount is the key count from which one range read of all their
	// histories is cheaper than one for each key.
	minSpanKeyCount = 4
)

// FindGarbage returns the first keys of span that may have garbage at
// safePoint, and the rest of the span, which is nil at its end. It reads only
// the history table, which has no entry for a key with a single Put.
func FindGarbage(store StoreReader, span Span, safePoint uint64) (keys [][]byte, rest *Span, err error) {
	history := makeEncodedRange(historyTable, span)
	results, err := store.ReadStore([]kv.Query{{Begin: history.Begin, End: history.End, Limit: garbageSearchPairs, ByteLimit: ScanPageBytes}})
	if err != nil {
		return nil, nil, err
	}
	var key []byte
	for index, pair := range results[0].Pairs {
		var suffix []byte
		if key, suffix, err = parseEncodedKey(pair.Key); err != nil {
			return nil, nil, err
		}
		d := newDecoder(suffix)
		// The page may end among the last key's newer records.
		isCandidate := len(suffix) == 0 || ^d.ReadBigEndian() <= safePoint || results[0].More && index == len(results[0].Pairs)-1
		if isCandidate && (len(keys) == 0 || !bytes.Equal(keys[len(keys)-1], key)) {
			if keys = append(keys, key); len(keys) == garbageKeysPerStep {
				break
			}
		}
	}
	if next := (Span{Start: kv.KeyAfter(key), End: span.End}); (results[0].More || len(keys) == garbageKeysPerStep) && !next.IsEmpty() {
		rest = &next
	}
	return keys, rest, nil
}

// RemoveGarbage buffers the deletion of the records that no read at or above
// safePoint can see: at or below it, all but the latest Put or Delete, and that
// one too if it is a Delete. It returns the keys that need another pass. The
// heads must be set, and the keys latched and in ascending order.
func RemoveGarbage(store StoreReader, states []*KeyState, safePoint uint64) (unfinished [][]byte, err error) {
	var withHistory []*KeyState
	for _, state := range states {
		if state.head.history.isSet {
			withHistory = append(withHistory, state)
		}
	}
	if len(withHistory) >= minSpanKeyCount {
		if withHistory, err = loadHistorySpan(store, withHistory, safePoint); err != nil {
			return nil, err
		}
	}
	if err := loadHistories(store, withHistory, safePoint, garbagePageRecords); err != nil {
		return nil, err
	}
	for _, state := range states {
		isFinished, err := state.removeGarbage(store, safePoint)
		if err != nil {
			return nil, err
		}
		if !isFinished {
			unfinished = append(unfinished, state.Key)
		}
	}
	return unfinished, nil
}

// loadHistorySpan loads the records at or before maxTS of the states, which are in
// ascending order, with one query. It returns the states that the page did not cover.
func loadHistorySpan(store StoreReader, states []*KeyState, maxTS uint64) (uncovered []*KeyState, err error) {
	first, last := states[0].makeHistoryQuery(0, maxTS, 0), states[len(states)-1].makeHistoryQuery(0, maxTS, 0)
	// The limits leave room for the writes since FindGarbage read the same span.
	span := kv.Query{Begin: first.Begin, End: last.End, Limit: 2 * garbageSearchPairs, ByteLimit: 2 * ScanPageBytes}
	results, err := store.ReadStore([]kv.Query{span})
	if err != nil {
		return nil, err
	}
	pairs := results[0].Pairs
	for index, state := range states {
		query := state.makeHistoryQuery(0, maxTS, 0)
		begin, _ := slices.BinarySearchFunc(pairs, query.Begin, comparePairKey)
		end, _ := slices.BinarySearchFunc(pairs, query.End, comparePairKey)
		if end == len(pairs) && results[0].More {
			return states[index:], nil
		}
		if err := state.setHistory(0, maxTS, kv.Result{Pairs: pairs[begin:end]}); err != nil {
			return nil, err
		}
		pairs = pairs[end:]
	}
	return nil, nil
}

func comparePairKey(pair kv.Pair, key []byte) int {
	return bytes.Compare(pair.Key, key)
}

func (k *KeyState) removeGarbage(store StoreReader, safePoint uint64) (isFinished bool, err error) {
	var latestVersion *Record
	for maxTS := safePoint; ; {
		record, err := k.seekStored(store, 0, maxTS, false)
		switch {
		case err != nil:
			return false, err
		case record == nil:
		case latestVersion == nil && record.IsVersion():
			latestVersion = record
		case len(k.changes) == garbagePageRecords-2:
			return false, nil
		default:
			k.PushChange(Change{CommitTS: record.CommitTS})
		}
		if record == nil || record.CommitTS == 0 {
			break
		}
		maxTS = record.CommitTS - 1
	}
	// A Delete goes last, so that an interrupted collection exposes no older Put.
	if latestVersion != nil && latestVersion.Type == RecordDelete {
		k.PushChange(Change{CommitTS: latestVersion.CommitTS})
	}
	return true, nil
}
