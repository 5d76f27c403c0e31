package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// emptyStore finds no key.
type emptyStore struct{}

func (emptyStore) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	return make([]kv.Result, len(queries)), nil
}

func makeChunkedValue() Value {
	return Value{length: 70_000, chunks: ChunkID{3, 4}, chunkBytes: maxChunkBytes}
}

func makeSampleLocks() []*Lock {
	return []*Lock{
		{Type: LockPut, UseAsyncCommit: true, Primary: []byte("p"), StartTS: MaxTimestamp, TTL: 2, ForUpdateTS: 3, TxnSize: 4,
			MinCommitTS: 5, Generation: 6, TxnSource: 7, Secondaries: [][]byte{[]byte("s")}, RollbackTS: []uint64{8, 9},
			Value: NewValue([]byte("value"))},
		{Type: LockPessimistic, IsLockedWithConflict: true, Primary: []byte("p"), Value: makeChunkedValue()},
		{Type: LockPut, Primary: []byte("p"), Value: Value{length: 9, chunks: ChunkID{1, 2}, chunkBytes: 3, excerpt: []byte("excerpt")}},
		{Type: LockShared, IsShrinkOnly: true, Primary: []byte{}, Value: NewValue([]byte{}),
			Members: []*Lock{{Type: LockLock, Primary: []byte("m"), StartTS: 1, Value: NewValue([]byte{})}}},
	}
}

func makeSampleHead() Head {
	return Head{
		Newest:    &Record{Type: RecordRollback, IsProtected: true, StartTS: 9, CommitTS: 9},
		Version:   &Record{Type: RecordPut, HasOverlappedRollback: true, StartTS: 8, CommitTS: 5, TxnSource: 1, Value: makeChunkedValue()},
		history:   upperBound{0, true},
		rollbacks: upperBound{9, true},
	}
}

func TestEncodingsRoundTripAndRefuseTruncation(t *testing.T) {
	for _, lock := range makeSampleLocks() {
		data := appendLock(nil, lock)
		decoded, err := DecodeLock(emptyStore{}, nil, data)
		require.NoError(t, err)
		require.Equal(t, lock, decoded)
		for length := range data {
			_, err := DecodeLock(emptyStore{}, nil, data[:length])
			require.ErrorIs(t, err, ErrCorrupt)
		}
	}
	head := makeSampleHead()
	data := head.encode()
	decoded, err := decodeHead(data, new(Record))
	require.NoError(t, err)
	require.Equal(t, head, decoded)
	for length := 1; length < len(data); length++ {
		_, err := decodeHead(data[:length], new(Record))
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func FuzzDecodeLock(f *testing.F) {
	for _, lock := range makeSampleLocks() {
		f.Add(appendLock(nil, lock))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if lock, err := DecodeLock(emptyStore{}, nil, data); err == nil && data[0] != lockOverflowHeader {
			again, err := DecodeLock(emptyStore{}, nil, appendLock(nil, lock))
			require.NoError(t, err)
			require.Equal(t, lock, again)
		}
	})
}

func FuzzDecodeHead(f *testing.F) {
	head := makeSampleHead()
	f.Add(head.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if head, err := decodeHead(data, new(Record)); err == nil {
			again, err := decodeHead(head.encode(), new(Record))
			require.NoError(t, err)
			require.Equal(t, head, again)
		}
	})
}

func FuzzDecodeIntent(f *testing.F) {
	sample := intent{key: []byte("key"), steps: makeChunkedValue()}
	f.Add(sample.makeKey(), appendValue(nil, sample.steps))
	f.Add([]byte{}, encodeSteps([]Step{{{Type: kv.Set, Key: []byte("k"), Value: []byte("v")}}}))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if decoded, err := decodeIntent(kv.Pair{Key: key, Value: value}); err == nil {
			require.True(t, decoded.steps.isChunked())
		}
		if steps, err := decodeSteps(value); err == nil {
			again, err := decodeSteps(encodeSteps(steps))
			require.NoError(t, err)
			require.Equal(t, steps, again)
		}
	})
}
