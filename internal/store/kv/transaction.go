package kv

import (
	"bytes"
	"context"
	"slices"
)

// Transaction is a serializable store transaction with automatic conflict
// ranges and read-your-writes. It is meant for metadata: the cost of a read is
// linear in the count of buffered mutations. It copies its arguments and is not
// safe for concurrent use.
type Transaction struct {
	db     DB
	commit Commit
}

// Begin starts a transaction at a fresh read version.
func Begin(ctx context.Context, db DB, priority Priority) (*Transaction, error) {
	version, err := db.GetReadVersion(ctx, priority)
	if err != nil {
		return nil, err
	}
	return &Transaction{db: db, commit: Commit{ReadVersion: version, Priority: priority}}, nil
}

// ReadVersion returns the version of the transaction's snapshot. DB.Read at
// this version is a snapshot read, which adds no conflict range.
func (t *Transaction) ReadVersion() Version {
	return t.commit.ReadVersion
}

// Get returns the value of key and whether it exists. The key becomes a read
// conflict range unless the transaction has already written it.
func (t *Transaction) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	if mutation, isWritten := t.findLastMutation(key); isWritten {
		if mutation.Type != Set {
			return nil, false, nil
		}
		return bytes.Clone(mutation.Value), true, nil
	}
	value, found, err = ReadKey(ctx, t.db, t.commit.ReadVersion, key)
	if err == nil {
		t.commit.ReadConflicts = append(t.commit.ReadConflicts, KeyRange(key))
	}
	return value, found, err
}

// GetRange returns the first limit pairs of keys in ascending order; a limit of
// 0 means all. The part of keys that decides the result becomes a read conflict
// range.
func (t *Transaction) GetRange(ctx context.Context, keys Range, limit int) ([]Pair, error) {
	return t.getRange(ctx, keys, limit, false)
}

// GetRangeReverse is GetRange in descending order.
func (t *Transaction) GetRangeReverse(ctx context.Context, keys Range, limit int) ([]Pair, error) {
	return t.getRange(ctx, keys, limit, true)
}

// GetRanges is GetRange without a limit for each of ranges. Those that are
// short and that the transaction has not written share one store call.
func (t *Transaction) GetRanges(ctx context.Context, ranges []Range) ([][]Pair, error) {
	queries := make([]Query, len(ranges))
	for index, keys := range ranges {
		if err := ValidateRange(keys); err != nil {
			return nil, err
		}
		queries[index] = Query{Begin: keys.Begin, End: keys.End}
	}
	results, err := t.db.Read(ctx, t.commit.ReadVersion, queries)
	if err != nil {
		return nil, err
	}
	pairs := make([][]Pair, len(ranges))
	for index, keys := range ranges {
		isWritten := slices.ContainsFunc(t.commit.Mutations, func(m Mutation) bool { return keys.Contains(m.Key) || m.covers(keys.Begin) })
		if !results[index].More && !isWritten && !keys.IsEmpty() {
			pairs[index] = results[index].Pairs
			t.AddReadConflict(keys)
		} else if pairs[index], err = t.GetRange(ctx, keys, 0); err != nil {
			return nil, err
		}
	}
	return pairs, nil
}

func (t *Transaction) getRange(ctx context.Context, keys Range, limit int, reverse bool) ([]Pair, error) {
	if err := ValidateRange(keys); err != nil || keys.IsEmpty() {
		return nil, err
	}
	pairs, err := t.readUnwrittenPairs(ctx, keys, limit, reverse)
	if err != nil {
		return nil, err
	}
	pairs = append(pairs, t.getWrittenPairs(keys)...)
	slices.SortFunc(pairs, func(a, b Pair) int { return bytes.Compare(a.Key, b.Key) })
	if reverse {
		slices.Reverse(pairs)
	}
	if limit > 0 && len(pairs) >= limit {
		pairs = pairs[:limit]
		if reverse {
			keys.Begin = pairs[limit-1].Key
		} else {
			keys.End = KeyAfter(pairs[limit-1].Key)
		}
	}
	t.AddReadConflict(keys)
	return pairs, nil
}

// readUnwrittenPairs returns at least the first limit pairs of the snapshot
// that no buffered mutation covers, or all of them if there are fewer.
func (t *Transaction) readUnwrittenPairs(ctx context.Context, keys Range, limit int, reverse bool) ([]Pair, error) {
	var pairs []Pair
	query := Query{Begin: keys.Begin, End: keys.End, Reverse: reverse}
	// Pages double, so a long run of covered pairs takes few round trips.
	for hasNext, pageLimit := true, limit; hasNext && (limit == 0 || len(pairs) < limit); {
		query.Limit = pageLimit
		results, err := t.db.Read(ctx, t.commit.ReadVersion, []Query{query})
		if err != nil {
			return nil, err
		}
		for _, pair := range results[0].Pairs {
			if _, isWritten := t.findLastMutation(pair.Key); !isWritten {
				pairs = append(pairs, pair)
			} else if limit > 0 {
				pageLimit++
			}
		}
		query.Limit = 0 // covered pairs do not count toward limit
		query, hasNext = query.Resume(results[0])
	}
	return pairs, nil
}

// getWrittenPairs returns the pairs that the buffered mutations leave in keys.
func (t *Transaction) getWrittenPairs(keys Range) []Pair {
	var pairs []Pair
	for index, mutation := range t.commit.Mutations {
		if mutation.Type != Set || !keys.Contains(mutation.Key) {
			continue
		}
		coversKey := func(later Mutation) bool { return later.covers(mutation.Key) }
		if !slices.ContainsFunc(t.commit.Mutations[index+1:], coversKey) {
			pairs = append(pairs, Pair{Key: bytes.Clone(mutation.Key), Value: bytes.Clone(mutation.Value)})
		}
	}
	return pairs
}

func (t *Transaction) findLastMutation(key []byte) (Mutation, bool) {
	for _, mutation := range slices.Backward(t.commit.Mutations) {
		if mutation.covers(key) {
			return mutation, true
		}
	}
	return Mutation{}, false
}

func (m Mutation) covers(key []byte) bool {
	if m.Type == ClearRange {
		return Range{Begin: m.Key, End: m.Value}.Contains(key)
	}
	return bytes.Equal(m.Key, key)
}

// Set stores value under key. Commit reports a violated limit.
func (t *Transaction) Set(key, value []byte) {
	keys := KeyRange(key)
	t.addMutation(Mutation{Type: Set, Key: keys.Begin, Value: append([]byte{}, value...)}, keys)
}

// Clear removes key.
func (t *Transaction) Clear(key []byte) {
	keys := KeyRange(key)
	t.addMutation(Mutation{Type: Clear, Key: keys.Begin}, keys)
}

// ClearRange removes every key in keys.
func (t *Transaction) ClearRange(keys Range) {
	keys = cloneRange(keys)
	t.addMutation(Mutation{Type: ClearRange, Key: keys.Begin, Value: keys.End}, keys)
}

func (t *Transaction) addMutation(mutation Mutation, keys Range) {
	t.commit.Mutations = append(t.commit.Mutations, mutation)
	t.commit.WriteConflicts = append(t.commit.WriteConflicts, keys)
}

// AddReadConflict makes the commit fail if keys was written after the read version.
func (t *Transaction) AddReadConflict(keys Range) {
	t.commit.ReadConflicts = append(t.commit.ReadConflicts, cloneRange(keys))
}

// AddWriteConflict makes concurrent readers of keys conflict with this transaction.
func (t *Transaction) AddWriteConflict(keys Range) {
	t.commit.WriteConflicts = append(t.commit.WriteConflicts, cloneRange(keys))
}

// Commit makes one attempt to commit, with the results of DB.Commit. A
// transaction that wrote nothing returns its read version.
func (t *Transaction) Commit(ctx context.Context) (Version, error) {
	return t.db.Commit(ctx, &t.commit)
}

func cloneRange(keys Range) Range {
	return Range{Begin: bytes.Clone(keys.Begin), End: bytes.Clone(keys.End)}
}
