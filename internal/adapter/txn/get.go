package txn

import (
	"bytes"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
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
	pairs := r.newPairList(len(request.Keys))
	for _, key := range request.Keys {
		pair, found, err := r.get(key, request.NeedCommitTs)
		if !request.NeedCommitTs {
			pair.CommitTS = 0
		}
		if found {
			err = pairs.add(pair)
		} else {
			err = pairs.addError(err)
		}
		if err != nil {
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
	pairs := r.newPairList(len(keys))
	for _, key := range keys {
		if !r.Region.Contains(key) {
			if err := pairs.addKeyError(&r.Region.newKeyOutsideRegionError(key).Wire); err != nil {
				return nil, err
			}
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
		if err == nil {
			err = pairs.add(Pair{Key: key, Value: value})
		}
		if err != nil {
			return nil, err
		}
	}
	return pairs.pairs, nil
}

// replyElementBytes estimates the memory of a reply's element without its byte strings.
const replyElementBytes = 128

// pairList builds the pairs of a response with one allocation for each block,
// and accounts for them in the reply budget.
type pairList struct {
	reader    *Reader
	pairs     []*kvrpcpb.KvPair
	block     []kvrpcpb.KvPair
	blockSize int
}

func (r *Reader) newPairList(expectedCount int) pairList {
	const maxBlockSize = 128
	return pairList{reader: r, blockSize: min(max(expectedCount, 1), maxBlockSize)}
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

func (l *pairList) add(pair Pair) error {
	*l.allocate() = kvrpcpb.KvPair{Key: pair.Key, Value: pair.Value, CommitTs: pair.CommitTS}
	return l.reader.ReserveReply(len(pair.Key) + len(pair.Value))
}

// addKeyError adds a pair with an error and, as in TiKV, no key.
func (l *pairList) addKeyError(keyError *kvrpcpb.KeyError) error {
	l.allocate().Error = keyError
	return l.reader.ReserveReply(4*replyElementBytes + keyError.Size())
}

// addError adds err if it concerns one key, and otherwise returns it.
func (l *pairList) addError(err error) error {
	regionError, keyError, err := SplitError(err)
	if regionError != nil {
		keyError = convertToAbort(regionError)
	}
	if keyError != nil {
		return l.addKeyError(keyError)
	}
	return err
}
