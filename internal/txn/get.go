package txn

import (
	"bytes"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/mvcc"
)

// Get reads one key.
func Get(r *Reader, request *kvrpcpb.GetRequest) (*kvrpcpb.GetResponse, error) {
	pair, found, err := r.get(request.Key, request.NeedCommitTs)
	if err != nil {
		return nil, err
	}
	response := &kvrpcpb.GetResponse{Value: pair.Value, NotFound: !found}
	if request.NeedCommitTs {
		response.CommitTs = pair.CommitTS
	}
	return response, nil
}

// BatchGet returns a pair for each key that has a row or an error, in request order.
func BatchGet(r *Reader, request *kvrpcpb.BatchGetRequest) ([]*kvrpcpb.KvPair, error) {
	if err := r.Prefetch(request.Keys); err != nil {
		return nil, err
	}
	pairs := newPairList(len(request.Keys))
	for _, key := range request.Keys {
		pair, found, err := r.get(key, request.NeedCommitTs)
		if !request.NeedCommitTs {
			pair.CommitTS = 0
		}
		if found {
			pairs.add(pair)
		} else if err := pairs.addError(err); err != nil {
			return nil, err
		}
	}
	return pairs.pairs, nil
}

// BufferBatchGet returns the values that the reading transaction has flushed, in
// key order. A flushed deletion is a pair without a value.
func BufferBatchGet(r *Reader, request *kvrpcpb.BufferBatchGetRequest) ([]*kvrpcpb.KvPair, error) {
	keys := slices.CompactFunc(slices.SortedFunc(slices.Values(request.Keys), bytes.Compare), bytes.Equal)
	if err := r.snapshot.Prefetch(r.Region.SelectKeys(keys), mvcc.PrefetchLocks); err != nil {
		return nil, err
	}
	pairs := newPairList(len(keys))
	for _, key := range keys {
		if !r.Region.Contains(key) {
			pairs.addKeyError(&r.Region.newKeyOutsideRegionError().Wire)
			continue
		}
		lock, err := r.snapshot.GetLock(key)
		if err != nil {
			return nil, err
		} else if lock == nil || isShared(lock) || lock.StartTS != r.ts {
			continue
		} else if lock.Type != mvcc.LockPut && lock.Type != mvcc.LockDelete {
			return nil, NewInvalidRequestError("transaction %d holds a lock of type %s, which has no value", r.ts, lockOperations[lock.Type])
		}
		value, err := r.snapshot.LoadValue(key, lock.Value)
		if err != nil {
			return nil, err
		}
		pairs.add(Pair{Key: key, Value: value})
	}
	return pairs.pairs, nil
}

// pairList builds the pairs of a response with one allocation for each block.
type pairList struct {
	pairs     []*kvrpcpb.KvPair
	block     []kvrpcpb.KvPair
	blockSize int
}

func newPairList(expectedCount int) pairList {
	const maxBlockSize = 128
	return pairList{blockSize: min(max(expectedCount, 1), maxBlockSize)}
}

func (l *pairList) allocate() *kvrpcpb.KvPair {
	if len(l.block) == 0 {
		l.block = make([]kvrpcpb.KvPair, l.blockSize)
		l.pairs = slices.Grow(l.pairs, l.blockSize)
	}
	pair := &l.block[0]
	l.block, l.pairs = l.block[1:], append(l.pairs, pair)
	return pair
}

func (l *pairList) add(pair Pair) {
	*l.allocate() = kvrpcpb.KvPair{Key: pair.Key, Value: pair.Value, CommitTs: pair.CommitTS}
}

// addKeyError adds a pair with an error and, as in TiKV, no key.
func (l *pairList) addKeyError(keyError *kvrpcpb.KeyError) {
	l.allocate().Error = keyError
}

// addError adds err if it concerns one key, and otherwise returns it.
func (l *pairList) addError(err error) error {
	regionError, keyError, err := SplitError(err)
	if regionError != nil {
		keyError = ConvertToAbort(regionError)
	}
	if keyError != nil {
		l.addKeyError(keyError)
	}
	return err
}
