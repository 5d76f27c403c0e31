package mvcc

import (
	"bytes"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// garbageSearchPairs bounds the page of FindGarbage, and so the keys latched at once.
	garbageSearchPairs = 320
	// The keys of one pass share garbagePassRecords history records, but each gets at least garbagePageRecords.
	garbagePassRecords = 512
	garbagePageRecords = 64
	// garbagePassBytes bounds the history that one pass reads under its latches.
	garbagePassBytes = 8 << 20
)

// GarbageCandidates is one page of FindGarbage.
type GarbageCandidates struct {
	// Keys may have garbage.
	Keys [][]byte
	// Rest is the remainder of the span, or nil at its end.
	Rest *Span

	safePoint uint64
	// histories has the pairs at or below safePoint of each key that ends within the page.
	histories [][]kv.Pair
}

// FindGarbage returns the first keys of span that may have garbage at safePoint.
// It reads only the history table, which has no entry for a key with a single Put.
func FindGarbage(store StoreReader, span Span, safePoint uint64) (*GarbageCandidates, error) {
	history := makeEncodedRange(historyTable, span)
	results, err := store.ReadStore([]kv.Query{{Begin: history.Begin, End: history.End, Limit: garbageSearchPairs, ByteLimit: ScanPageBytes}})
	if err != nil {
		return nil, err
	}
	c := &GarbageCandidates{safePoint: safePoint}
	var key []byte
	addKey := func() {
		if len(c.Keys) == 0 || !bytes.Equal(c.Keys[len(c.Keys)-1], key) {
			c.Keys, c.histories = append(c.Keys, key), append(c.histories, nil)
		}
	}
	for _, pair := range results[0].Pairs {
		var suffix []byte
		if key, suffix, err = parseEncodedKey(pair.Key); err != nil {
			return nil, err
		}
		if d := newDecoder(suffix); len(suffix) == 0 {
			addKey()
		} else if ^d.ReadBigEndian() <= safePoint {
			addKey()
			last := &c.histories[len(c.histories)-1]
			*last = append(*last, pair)
		}
	}
	if results[0].More {
		// The last key's records may continue after the page.
		addKey()
		c.histories = c.histories[:len(c.histories)-1]
		if rest := (Span{Start: kv.KeyAfter(key), End: span.End}); !rest.IsEmpty() {
			c.Rest = &rest
		}
	}
	return c, nil
}

// SupplyHistories saves RemoveGarbage the reading of the histories that the page
// holds. states are those of Keys. isUnchanged must be false for a key whose
// records may have changed since FindGarbage.
func (c *GarbageCandidates) SupplyHistories(states []*KeyState, isUnchanged func(key []byte) bool) error {
	for index, pairs := range c.histories {
		if isUnchanged(c.Keys[index]) {
			if err := states[index].setHistory(0, c.safePoint, kv.Result{Pairs: pairs}); err != nil {
				return err
			}
		}
	}
	return nil
}

// RemoveGarbage buffers the deletion of the records that no read at or above
// safePoint can see: at or below it, all but the latest Put or Delete, and that
// one too if it is a Delete. It returns the keys that need another pass. The
// heads must be set and the keys latched.
func RemoveGarbage(store StoreReader, states []*KeyState, safePoint uint64) (unfinished [][]byte, err error) {
	var read historyRead
	keyCount := max(len(states), 1)
	recordLimit := max(garbagePageRecords, garbagePassRecords/keyCount)
	for _, state := range states {
		read.addRecords(state, safePoint, recordLimit, min(garbagePassBytes/keyCount, ScanPageBytes))
	}
	if err := read.run(store); err != nil {
		return nil, err
	}
	for _, state := range states {
		isFinished, err := state.removeGarbage(store, safePoint, recordLimit)
		if err != nil {
			return nil, err
		}
		if !isFinished {
			unfinished = append(unfinished, state.Key)
		}
	}
	return unfinished, nil
}

func (k *KeyState) removeGarbage(store StoreReader, safePoint uint64, recordLimit int) (isFinished bool, err error) {
	var latestVersion *Record
	for maxTS := safePoint; ; {
		record, err := k.seekStored(store, 0, maxTS, false)
		switch {
		case err != nil:
			return false, err
		case record == nil:
		case latestVersion == nil && record.IsVersion():
			latestVersion = record
		case len(k.changes) == recordLimit-2:
			return false, nil
		case len(k.changes) > 0 && k.history != nil && record.CommitTS == k.history.minTS:
			// The next pass reads the next pages of all keys in one round trip.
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
