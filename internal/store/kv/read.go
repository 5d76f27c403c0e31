package kv

import "context"

// ReadKey returns the value of key at version and whether the key exists.
func ReadKey(ctx context.Context, db DB, version Version, key []byte) (value []byte, found bool, err error) {
	results, err := db.Read(ctx, version, []Query{{Begin: key}})
	if err != nil || len(results[0].Pairs) == 0 {
		return nil, false, err
	}
	return results[0].Pairs[0].Value, true, nil
}

// ReadRange returns the pairs of the range query at version. It follows
// Result.More until the range ends or query.Limit pairs were read.
// query.ByteLimit sizes each batch, not the total.
func ReadRange(ctx context.Context, db DB, version Version, query Query) ([]Pair, error) {
	var pairs []Pair
	for {
		results, err := db.Read(ctx, version, []Query{query})
		if err != nil {
			return nil, err
		}
		if pairs == nil {
			pairs = results[0].Pairs
		} else {
			pairs = append(pairs, results[0].Pairs...)
		}
		var hasNext bool
		if query, hasNext = query.Resume(results[0]); !hasNext {
			return pairs, nil
		}
	}
}

// Resume returns the query for the pairs that follow result, with Limit reduced
// by those returned. It reports false when the range or Limit is exhausted.
func (q Query) Resume(result Result) (Query, bool) {
	if !result.More || (q.Limit > 0 && len(result.Pairs) >= q.Limit) {
		return Query{}, false
	}
	if q.Limit > 0 {
		q.Limit -= len(result.Pairs)
	}
	lastKey := result.Pairs[len(result.Pairs)-1].Key
	if q.Reverse {
		q.End = append([]byte{}, lastKey...) // never nil, which would mean a point read
	} else {
		q.Begin = KeyAfter(lastKey)
	}
	return q, true
}
