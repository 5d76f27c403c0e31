package storage

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

// maxSplitPointCount bounds the split points of one shard. Later ones are omitted.
const maxSplitPointCount = 4096

// sizeSampler keeps a sample of the stored keys in sampleSpace. A pair of s
// bytes is sampled with probability s/unitBytes and then stands for
// max(s, unitBytes) bytes, so sums over the sample are unbiased.
type sizeSampler struct {
	unitBytes int
	// hashes holds the sampled keys, so that writing any other key needs no lookup in Pebble.
	hashes         map[uint64]struct{}
	keyBuffer      []byte
	lastBatchBytes int
}

func (s *sizeSampler) load(db *pebble.DB, unitBytes int) error {
	s.unitBytes, s.hashes = unitBytes, map[uint64]struct{}{}
	return visitSamples(db, kv.Range{End: protocol.KeySpaceEnd}, func(key []byte, _ int64) { s.hashes[hashKey(key)] = struct{}{} })
}

func (s *sizeSampler) newBatch(db *pebble.DB) *pebble.Batch {
	return db.NewBatchWithSize(s.lastBatchBytes * 9 / 8)
}

// update records that key now takes byteCount bytes, which is 0 if it is deleted.
func (s *sizeSampler) update(batch *pebble.Batch, key []byte, byteCount int) error {
	hash := hashKey(key)
	if int(uint32(hash)%uint32(s.unitBytes)) < byteCount {
		s.hashes[hash] = struct{}{}
		return batch.Set(sampleSpace.encodeKey(&s.keyBuffer, key), binary.AppendUvarint(nil, uint64(max(byteCount, s.unitBytes))), nil)
	}
	if _, isSampled := s.hashes[hash]; !isSampled {
		return nil
	}
	delete(s.hashes, hash)
	return batch.Delete(sampleSpace.encodeKey(&s.keyBuffer, key), nil)
}

func (s *sizeSampler) removeRange(db *pebble.DB, batch *pebble.Batch, keys kv.Range) error {
	var begin, end []byte
	return errors.Join(
		visitSamples(db, keys, func(key []byte, _ int64) { delete(s.hashes, hashKey(key)) }),
		batch.DeleteRange(sampleSpace.encodeKey(&begin, keys.Begin), sampleSpace.encodeKey(&end, keys.End), nil))
}

// visitSamples calls visit in key order. The key is valid only during the call.
func visitSamples(db *pebble.DB, keys kv.Range, visit func(key []byte, byteCount int64)) error {
	var iterator spaceIterator
	if err := iterator.open(db, sampleSpace, keys); err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		byteCount, _ := binary.Uvarint(iterator.Value())
		visit(iterator.getKey(), int64(byteCount))
	}
	return iterator.release()
}

// sampleRange answers from Pebble, so it lags by the version window.
func (n *Node) sampleRange(request protocol.SampleRequest) (protocol.SampleResponse, error) {
	response := protocol.SampleResponse{CarryBytes: request.CarryBytes}
	if err := kv.ValidateRange(request.Keys); err != nil || request.Keys.IsEmpty() {
		return response, err
	}
	if !n.readable.Load().covers(&kv.Query{Begin: request.Keys.Begin, End: request.Keys.End}, kv.Version(n.appliedVersion.Load())) {
		return response, protocol.ErrStaleMap
	}
	err := visitSamples(n.db, request.Keys, func(key []byte, byteCount int64) {
		if request.PartBytes > 0 && response.CarryBytes >= request.PartBytes && len(response.SplitPoints) < maxSplitPointCount {
			response.SplitPoints, response.CarryBytes = append(response.SplitPoints, bytes.Clone(key)), 0
		}
		response.Bytes, response.CarryBytes = response.Bytes+byteCount, response.CarryBytes+byteCount
	})
	return response, err
}
