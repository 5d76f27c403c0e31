package tables

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// minSpanQueryCount point reads cost enough to justify one more round trip. A client's batch of 16 KiB has about a hundred short rows.
const minSpanQueryCount = 64

// readRecords answers point queries. A large write of keys without locks is usually
// an insert into an empty span, which one range read proves for all of its keys.
func (r *Reader) readRecords(queries []kv.Query, expectsEmptySpan bool) ([]kv.Result, error) {
	if len(queries) < minSpanQueryCount || !expectsEmptySpan {
		return r.ReadStore(queries)
	}
	compareKeys := func(a, b kv.Query) int { return bytes.Compare(a.Begin, b.Begin) }
	firstKey, lastKey := slices.MinFunc(queries, compareKeys).Begin, slices.MaxFunc(queries, compareKeys).Begin
	pairs, pageEndKey, err := r.readRange(kv.Query{Begin: firstKey, End: kv.KeyAfter(lastKey), Limit: 1})
	if err != nil {
		return nil, err
	}
	if len(pairs) == 0 && pageEndKey == nil {
		return make([]kv.Result, len(queries)), nil
	}
	return r.ReadStore(queries)
}
