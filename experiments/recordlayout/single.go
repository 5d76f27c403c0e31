package main

import (
	"bytes"
	"encoding/binary"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	versionTable   = 'w'
	timestampBytes = 8
	// seekPageRecords is the page size once a page has held only one key, so that
	// a scan over long histories pays round trips and not also bytes.
	seekPageRecords = 8
	// garbageBatchKeys bounds one commit of garbage collection.
	garbageBatchKeys = 256
)

// singleLayout is TiKV's layout: every version under encode(key) + ^commitTS,
// with the start timestamp and the value. A deletion has no value.
type singleLayout struct {
	store mvcc.StoreReader
	// newest holds the zero version for a key without records.
	newest map[string]version
}

type version struct {
	commitTS uint64
	value    []byte
}

func (l *singleLayout) DropCache() { clear(l.newest) }

func makeVersionPrefix(key []byte) []byte {
	return codec.EncodeBytes([]byte{versionTable}, key)
}

func makeVersionKey(key []byte, commitTS uint64) []byte {
	return binary.BigEndian.AppendUint64(makeVersionPrefix(key), ^commitTS)
}

func makeSeekQuery(key []byte, ts uint64) kv.Query {
	return kv.Query{Begin: makeVersionKey(key, ts), End: kv.KeyAfter(makeVersionKey(key, 0)), Limit: 1}
}

func decodeVersion(pair kv.Pair) (key []byte, decoded version, err error) {
	suffix, key, err := codec.DecodeBytes(pair.Key[1:], nil)
	if err != nil || len(suffix) != timestampBytes || len(pair.Value) < timestampBytes {
		return nil, version{}, mvcc.ErrCorrupt
	}
	decoded.commitTS = ^binary.BigEndian.Uint64(suffix)
	if len(pair.Value) > timestampBytes {
		decoded.value = pair.Value[timestampBytes:]
	}
	return key, decoded, nil
}

// seekVersions returns the newest version at or before ts of each key, in one store read.
func (l *singleLayout) seekVersions(keys [][]byte, ts uint64) ([]version, error) {
	queries := make([]kv.Query, len(keys))
	for index, key := range keys {
		queries[index] = makeSeekQuery(key, ts)
	}
	results, err := l.store.ReadStore(queries)
	versions := make([]version, len(keys))
	for index := 0; index < len(results) && err == nil; index++ {
		if pairs := results[index].Pairs; len(pairs) > 0 {
			_, versions[index], err = decodeVersion(pairs[0])
		}
	}
	return versions, err
}

func (l *singleLayout) loadNewest(keys [][]byte) error {
	var missing [][]byte
	for _, key := range keys {
		if _, isCached := l.newest[string(key)]; !isCached {
			missing = append(missing, key)
		}
	}
	versions, err := l.seekVersions(missing, mvcc.MaxTimestamp)
	if err != nil {
		return err
	}
	for index, key := range missing {
		l.newest[string(key)] = versions[index]
	}
	return nil
}

// Get seeks the newest version first, because only that can fill the cache.
func (l *singleLayout) Get(keys [][]byte, ts uint64) ([][]byte, error) {
	if err := l.loadNewest(keys); err != nil {
		return nil, err
	}
	values := make([][]byte, len(keys))
	var newerKeys [][]byte
	var positions []int
	for index, key := range keys {
		if newest := l.newest[string(key)]; newest.commitTS <= ts {
			values[index] = newest.value
		} else {
			newerKeys, positions = append(newerKeys, key), append(positions, index)
		}
	}
	versions, err := l.seekVersions(newerKeys, ts)
	for index, position := range positions {
		values[position] = versions[index].value
	}
	return values, err
}

// Scan reads pages of records and seeks past the rest of a page's last key.
func (l *singleLayout) Scan(span mvcc.Span, ts uint64, limit int, isReverse bool) (rows []kv.Pair, err error) {
	for pageRecords := limit; len(rows) < limit && !span.IsEmpty(); {
		results, err := l.store.ReadStore([]kv.Query{
			{Begin: makeVersionPrefix(span.Start), End: makeVersionPrefix(span.End), Limit: pageRecords, Reverse: isReverse}})
		if err != nil {
			return nil, err
		}
		keys, visible, err := l.resolvePage(results[0], ts, isReverse)
		if err != nil {
			return nil, err
		}
		for index, key := range keys {
			if visible[index].value != nil && len(rows) < limit {
				rows = append(rows, kv.Pair{Key: key, Value: visible[index].value})
			}
		}
		if !results[0].More {
			break
		}
		span = continueSpan(span, keys[len(keys)-1], isReverse)
		if pageRecords = min(2*pageRecords, limit); len(keys) == 1 {
			pageRecords = seekPageRecords
		}
	}
	return rows, nil
}

// resolvePage returns the distinct keys of a page and their versions at ts.
func (l *singleLayout) resolvePage(page kv.Result, ts uint64, isReverse bool) (keys [][]byte, visible []version, err error) {
	for _, pair := range page.Pairs {
		key, decoded, err := decodeVersion(pair)
		if err != nil {
			return nil, nil, err
		}
		if len(keys) == 0 || !bytes.Equal(keys[len(keys)-1], key) {
			keys, visible = append(keys, key), append(visible, version{})
		}
		if best := &visible[len(visible)-1]; best.commitTS < decoded.commitTS && decoded.commitTS <= ts {
			*best = decoded
		}
	}
	// The visible version of the last key may lie behind the page. A reverse page
	// has the oldest versions first, so it never proves otherwise.
	if last := len(keys) - 1; page.More && (isReverse || visible[last].commitTS == 0) {
		versions, err := l.seekVersions(keys[last:], ts)
		if err != nil {
			return nil, nil, err
		}
		visible[last] = versions[0]
	}
	return keys, visible, nil
}

func (l *singleLayout) PrepareWrite(rows []kv.Pair, startTS, commitTS uint64) ([]kv.Mutation, error) {
	if err := l.loadNewest(listKeys(rows)); err != nil {
		return nil, err
	}
	for _, row := range rows {
		if l.newest[string(row.Key)].commitTS > startTS {
			return nil, errWriteConflict
		}
	}
	mutations := make([]kv.Mutation, len(rows))
	for index, row := range rows {
		value := append(binary.BigEndian.AppendUint64(nil, startTS), row.Value...)
		mutations[index] = kv.Mutation{Key: makeVersionKey(row.Key, commitTS), Value: value}
		l.newest[string(row.Key)] = version{commitTS: commitTS, value: row.Value}
	}
	return mutations, nil
}

// CollectGarbage reads the whole span: nothing else tells which keys have garbage.
func (l *singleLayout) CollectGarbage(span mvcc.Span, safePoint uint64, commit func([]kv.Mutation) error) error {
	var mutations []kv.Mutation
	var decidedKey []byte
	hasClear := false
	keys := kv.Range{Begin: makeVersionPrefix(span.Start), End: makeVersionPrefix(span.End)}
	err := mvcc.ScanStore(l.store, keys, func(pair kv.Pair) (bool, error) {
		key, decoded, err := decodeVersion(pair)
		if err != nil || decoded.commitTS > safePoint {
			return err == nil, err
		}
		isLatest := !bytes.Equal(key, decidedKey)
		if isLatest {
			decidedKey, hasClear = key, false
		}
		if hasClear || isLatest && decoded.value != nil {
			return true, nil
		}
		hasClear = true
		mutations = append(mutations, kv.Mutation{Type: kv.ClearRange, Key: pair.Key, Value: kv.KeyAfter(makeVersionKey(key, 0))})
		if len(mutations) == garbageBatchKeys {
			err, mutations = commit(mutations), nil
		}
		return err == nil, err
	})
	if err != nil {
		return err
	}
	return commit(mutations)
}
