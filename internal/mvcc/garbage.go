package mvcc

import (
	"bytes"

	"github.com/parvane/kvbridge/internal/kv"
)

// garbagePageRecords bounds the history records that one pass removes from a key.
const garbagePageRecords = 64

// FindGarbage returns up to maxKeys keys of span that may have garbage at
// safePoint, and the rest of the span, which is nil at its end. It reads only
// the history table, which has no entry for a key with a single Put.
func FindGarbage(store StoreReader, span Span, safePoint uint64, maxKeys int) (keys [][]byte, rest *Span, err error) {
	history := makeEncodedRange(historyTable, span)
	results, err := store.ReadStore([]kv.Query{{Begin: history.Begin, End: history.End, Limit: 4 * maxKeys, ByteLimit: ScanPageBytes}})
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
			if keys = append(keys, key); len(keys) == maxKeys {
				break
			}
		}
	}
	if next := (Span{Start: kv.KeyAfter(key), End: span.End}); (results[0].More || len(keys) == maxKeys) && !next.IsEmpty() {
		rest = &next
	}
	return keys, rest, nil
}

// RemoveGarbage buffers the deletion of the records that no read at or above
// safePoint can see: at or below it, all but the latest Put or Delete, and that
// one too if it is a Delete. It returns the keys that need another pass. The
// heads must be set and the keys latched.
func RemoveGarbage(store StoreReader, states []*KeyState, safePoint uint64) (unfinished [][]byte, err error) {
	var withHistory []*KeyState
	for _, state := range states {
		if state.head.history.isSet {
			withHistory = append(withHistory, state)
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
