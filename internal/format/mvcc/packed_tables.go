package mvcc

import (
	"bytes"
	"slices"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// PackableRanges returns, in order, those of the DataRanges that can have segments.
func PackableRanges(keyspace Keyspace, span Span) []kv.Range {
	if keyspace == Transactional {
		return []kv.Range{HeadRange(keyspace, span), LockRange(span), makeEncodedRange(historyTable, span)}
	}
	return []kv.Range{HeadRange(keyspace, span)}
}

// ListPackableRanges returns the PackableRanges of all keyspaces, in order.
func (b Bounds) ListPackableRanges() (ranges []kv.Range) {
	for keyspace := range KeyspaceCount {
		ranges = append(ranges, PackableRanges(keyspace, b.GetSpan(keyspace))...)
	}
	slices.SortFunc(ranges, func(a, b kv.Range) int { return bytes.Compare(a.Begin, b.Begin) })
	return ranges
}

// ListCutKeys returns, in order, the store keys that no segment may span once a region starts at each of splitKeys.
func ListCutKeys(splitKeys [][]byte) (storeKeys [][]byte) {
	for _, key := range splitKeys {
		for _, keys := range (Bounds{decoded: Span{Start: key}, encoded: Span{Start: codec.EncodeBytes(nil, key)}}).ListPackableRanges() {
			storeKeys = append(storeKeys, keys.Begin)
		}
	}
	slices.SortFunc(storeKeys, bytes.Compare)
	return storeKeys
}

// coverStoreKeys returns a span with every user key that has a store key in keys, which lie in one of the PackableRanges.
func coverStoreKeys(keys kv.Range) Span {
	span := Span{Start: parseSplitPoint(keys.Begin)}
	if keys.End[0] != keys.Begin[0] {
		return span
	}
	if span.End = parseSplitPoint(keys.End); keys.End[0] == historyTable && !bytes.Equal(keys.End, makeEncodedKey(historyTable, span.End, 0)) {
		span.End = kv.KeyAfter(span.End)
	}
	return span
}
