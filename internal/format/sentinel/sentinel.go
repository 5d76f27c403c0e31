// Package sentinel proves the absence of the records that no other record refers to.
//
// From format 4, each commit that stores a lock, an intent, a log header, an adoption, a registration, an ingest
// or a staged run also stores its sentinel, as package sentinelkv defines it. A lost record reads with an empty
// value. That is all of an adoption, a registration then applies to every region, and the decoders of the others
// refuse it. Package connect does the same for the control records.
// See journal/bugs/lost-records-read-as-absent.md.
package sentinel

import (
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/sentinelkv"
)

// isGuarded reports whether key, or a range that begins at it, is in a table with sentinels.
func isGuarded(key []byte) bool {
	if len(key) == 0 {
		return false
	}
	switch key[0] {
	case 'g', 'i', 'l', 'x', 'y':
		return true
	case 'u':
		return len(key) > 1 && (key[1] == 'i' || key[1] == 'r')
	}
	return false
}

// MakeKey returns the store key of the sentinel of key.
func MakeKey(key []byte) []byte {
	return sentinelkv.MakeKey(key)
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
	return sentinelkv.Read(read, queries, isGuarded)
}
