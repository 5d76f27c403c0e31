// Package sentinelkv distinguishes a record that the store has lost from one that does not exist.
//
// The commit that stores a guarded record also stores its sentinel: an empty value under "z" and the record's key.
// A read takes both at one version, and returns a record that only has its sentinel with an empty value. A record
// without a sentinel is valid, so older data needs no conversion.
package sentinelkv

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const table = 'z'

// MakeKey returns the store key of the sentinel of key.
func MakeKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), table), key...)
}

// Read answers queries with one call of read, which must use one version. It also reads the sentinels
// of each query whose Begin satisfies isGuarded.
func Read(read func([]kv.Query) ([]kv.Result, error), queries []kv.Query, isGuarded func(key []byte) bool) ([]kv.Result, error) {
	extended := slices.Clip(queries)
	for _, query := range queries {
		if isGuarded(query.Begin) {
			if query.Begin = MakeKey(query.Begin); query.End != nil {
				query.End = MakeKey(query.End)
			}
			extended = append(extended, query)
		}
	}
	results, err := read(extended)
	if err != nil || len(extended) == len(queries) {
		return results, err
	}
	results, sentinels := results[:len(queries):len(queries)], results[len(queries):]
	for index := range queries {
		if isGuarded(queries[index].Begin) {
			results[index], sentinels = addLostRecords(&queries[index], results[index], sentinels[0]), sentinels[1:]
		}
	}
	return results, nil
}

// addLostRecords returns the part of page that sentinels cover, with an empty value for each lost record.
func addLostRecords(query *kv.Query, page, sentinels kv.Result) kv.Result {
	order, count := -1, 0
	if query.Reverse {
		order = 1
	}
	for _, sentinel := range sentinels.Pairs {
		key := sentinel.Key[1:]
		for count < len(page.Pairs) && bytes.Compare(page.Pairs[count].Key, key) == order {
			count++
		}
		if count == len(page.Pairs) && page.More {
			break
		} else if count == len(page.Pairs) || !bytes.Equal(page.Pairs[count].Key, key) {
			page.Pairs = slices.Insert(page.Pairs, count, kv.Pair{Key: key, Value: []byte{}})
		}
		count++
	}
	if sentinels.More {
		page = kv.Result{Pairs: page.Pairs[:count], More: true}
	}
	if query.Limit > 0 && len(page.Pairs) > query.Limit {
		page = kv.Result{Pairs: page.Pairs[:query.Limit], More: true}
	}
	return page
}
