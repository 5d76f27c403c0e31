// Package sentinel proves the absence of the records that no other record refers to.
//
// From format 4, each commit that stores a lock, an intent, a log header, an adoption, an ingest or a staged run
// also stores its sentinel: an empty value under "z" and the record's key. A read takes both at one version, and
// returns a record that only has its sentinel with an empty value. That is all of an adoption, and the decoders
// of the others refuse it. A record without a sentinel is valid, so older data needs no conversion.
// See journal/bugs/lost-records-read-as-absent.md.
package sentinel

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const table = 'z'

// isGuarded reports whether key, or a range that begins at it, is in a table with sentinels.
func isGuarded(key []byte) bool {
	if len(key) == 0 {
		return false
	}
	switch key[0] {
	case 'g', 'i', 'l', 'x':
		return true
	case 'u':
		return len(key) > 1 && (key[1] == 'i' || key[1] == 'r')
	}
	return false
}

// MakeKey returns the store key of the sentinel of key.
func MakeKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), table), key...)
}

// MakeRange returns the store keys of the sentinels of keys.
func MakeRange(keys kv.Range) kv.Range {
	return kv.Range{Begin: MakeKey(keys.Begin), End: MakeKey(keys.End)}
}

// MakeMutation returns the mutation that stores the sentinel of key.
func MakeMutation(key []byte) kv.Mutation {
	return kv.Mutation{Type: kv.Set, Key: MakeKey(key), Value: []byte{}}
}

// AppendMutations appends what a commit of mutations must do to their sentinels. Without canSet it only clears
// them, because an adapter can get a region before it learns of the format in which the previous owner wrote.
func AppendMutations(mutations []kv.Mutation, canSet bool) []kv.Mutation {
	for _, mutation := range mutations {
		switch {
		case !isGuarded(mutation.Key):
		case mutation.Type == kv.ClearRange:
			mutations = append(mutations, kv.Mutation{Type: kv.ClearRange, Key: MakeKey(mutation.Key), Value: MakeKey(mutation.Value)})
		case mutation.Type == kv.Clear:
			mutations = append(mutations, kv.Mutation{Type: kv.Clear, Key: MakeKey(mutation.Key)})
		case canSet:
			mutations = append(mutations, MakeMutation(mutation.Key))
		}
	}
	return mutations
}

// CountBytes bounds the size that AppendMutations adds to mutations.
func CountBytes(mutations ...kv.Mutation) (byteCount int) {
	for _, mutation := range mutations {
		if isGuarded(mutation.Key) {
			if mutation.Type == kv.Set {
				mutation.Value = nil
			}
			byteCount += mutation.Size() + 2 // Each of two bounds has one more byte.
		}
	}
	return byteCount
}

// Read answers queries with one call of read, which must use one version.
func Read(read func([]kv.Query) ([]kv.Result, error), queries []kv.Query) ([]kv.Result, error) {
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
