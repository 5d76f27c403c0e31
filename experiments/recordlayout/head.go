package main

import (
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// headFormat keeps every value inline, as singleLayout does.
var headFormat = mvcc.Format{Limits: kv.DefaultLimits(), InlineValueBytes: 16 << 10}

// headLayout is the production layout of package mvcc: one head a key, and a history table.
type headLayout struct {
	store mvcc.StoreReader
	heads map[string][]byte
}

func (l *headLayout) DropCache() { clear(l.heads) }

func (l *headLayout) loadStates(keys [][]byte) ([]*mvcc.KeyState, error) {
	var queries []kv.Query
	for _, key := range keys {
		if _, isCached := l.heads[string(key)]; !isCached {
			queries = append(queries, kv.Query{Begin: mvcc.HeadKey(mvcc.Transactional, key)})
		}
	}
	results, err := l.store.ReadStore(queries)
	if err != nil {
		return nil, err
	}
	for index, result := range results {
		var head []byte
		if len(result.Pairs) > 0 {
			head = result.Pairs[0].Value
		}
		l.heads[string(mvcc.UserKey(queries[index].Begin))] = head
	}
	states := make([]*mvcc.KeyState, len(keys))
	for index, key := range keys {
		states[index] = &mvcc.KeyState{Key: key}
		if err := states[index].SetHead(l.heads[string(key)]); err != nil {
			return nil, err
		}
	}
	return states, nil
}

func (l *headLayout) readValues(states []*mvcc.KeyState, ts uint64) ([][]byte, error) {
	if err := mvcc.LoadVersions(l.store, states, ts, nil); err != nil {
		return nil, err
	}
	values := make([][]byte, len(states))
	for index, state := range states {
		record, err := state.GetVersion(l.store, ts)
		if err != nil {
			return nil, err
		}
		if record != nil && record.Type == mvcc.RecordPut {
			values[index], _ = record.Value.Bytes()
		}
	}
	return values, nil
}

func (l *headLayout) Get(keys [][]byte, ts uint64) ([][]byte, error) {
	states, err := l.loadStates(keys)
	if err != nil {
		return nil, err
	}
	return l.readValues(states, ts)
}

func (l *headLayout) Scan(span mvcc.Span, ts uint64, limit int, isReverse bool) (rows []kv.Pair, err error) {
	for len(rows) < limit && !span.IsEmpty() {
		keys := mvcc.HeadRange(mvcc.Transactional, span)
		results, err := l.store.ReadStore([]kv.Query{{Begin: keys.Begin, End: keys.End, Limit: limit, Reverse: isReverse}})
		if err != nil {
			return nil, err
		}
		states := make([]*mvcc.KeyState, len(results[0].Pairs))
		for index, pair := range results[0].Pairs {
			states[index] = &mvcc.KeyState{Key: mvcc.UserKey(pair.Key)}
			if err := states[index].SetHead(pair.Value); err != nil {
				return nil, err
			}
		}
		values, err := l.readValues(states, ts)
		if err != nil {
			return nil, err
		}
		for index, value := range values {
			if value != nil && len(rows) < limit {
				rows = append(rows, kv.Pair{Key: states[index].Key, Value: value})
			}
		}
		if !results[0].More {
			break
		}
		span = continueSpan(span, states[len(states)-1].Key, isReverse)
	}
	return rows, nil
}

func (l *headLayout) PrepareWrite(rows []kv.Pair, startTS, commitTS uint64) ([]kv.Mutation, error) {
	states, err := l.loadStates(listKeys(rows))
	if err != nil {
		return nil, err
	}
	for index, state := range states {
		if newest := state.GetStoredNewest(); newest != nil && newest.CommitTS > startTS {
			return nil, errWriteConflict
		}
		record := &mvcc.Record{StartTS: startTS, CommitTS: commitTS, Value: mvcc.NewValue(rows[index].Value)}
		if rows[index].Value == nil {
			record.Type = mvcc.RecordDelete
		}
		state.PushChange(mvcc.Change{CommitTS: commitTS, Record: record})
	}
	return l.encodeChanges(states)
}

func (l *headLayout) encodeChanges(states []*mvcc.KeyState) (mutations []kv.Mutation, err error) {
	batch := mvcc.Batch{Format: &headFormat}
	for _, state := range states {
		if err := batch.AddKey(l.store, state); err != nil {
			return nil, err
		}
	}
	for _, update := range batch.Updates {
		if update.HasHeadChange {
			l.heads[string(update.Key)] = update.Head
		}
	}
	return batch.MakePlan(mvcc.Transactional, headFormat.Limits.TransactionBytes).Steps[0], nil
}

func (l *headLayout) CollectGarbage(span mvcc.Span, safePoint uint64, commit func([]kv.Mutation) error) error {
	for rest := &span; rest != nil; {
		candidates, err := mvcc.FindGarbage(l.store, *rest, safePoint)
		if err != nil {
			return err
		}
		rest = candidates.Rest
		for keys := candidates.Keys; err == nil && len(keys) > 0; {
			keys, err = l.removeGarbage(keys, safePoint, commit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *headLayout) removeGarbage(keys [][]byte, safePoint uint64, commit func([]kv.Mutation) error) (unfinished [][]byte, err error) {
	states, err := l.loadStates(keys)
	if err != nil {
		return nil, err
	}
	if unfinished, err = mvcc.RemoveGarbage(l.store, states, safePoint); err != nil {
		return nil, err
	}
	mutations, err := l.encodeChanges(states)
	if err != nil {
		return nil, err
	}
	return unfinished, commit(mutations)
}
