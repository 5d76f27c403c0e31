package storage

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parvane/kvbridge/internal/kv"
	"github.com/parvane/kvbridge/internal/standin/protocol"
)

// maxSplitPointCount bounds the split points of one shard. Later ones are omitted.
const maxSplitPointCount = 4096

// sizeSampler keeps a sample of the stored keys under samplePrefix. A pair of s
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

func getSampleKey(buffer, key []byte) []byte { return append(append(buffer, samplePrefix...), key...) }

// update records that key now takes byteCount bytes, which is 0 if it is deleted.
func (s *sizeSampler) update(batch *pebble.Batch, key []byte, byteCount int) error {
	hash := hashKey(key)
	if int(uint32(hash)%uint32(s.unitBytes)) < byteCount {
		s.hashes[hash] = struct{}{}
		s.keyBuffer = getSampleKey(s.keyBuffer[:0], key)
		return batch.Set(s.keyBuffer, binary.AppendUvarint(nil, uint64(max(byteCount, s.unitBytes))), nil)
	}
	if _, isSampled := s.hashes[hash]; !isSampled {
		return nil
	}
	delete(s.hashes, hash)
	s.keyBuffer = getSampleKey(s.keyBuffer[:0], key)
	return batch.Delete(s.keyBuffer, nil)
}

func (s *sizeSampler) removeRange(batch *pebble.Batch, iterator *pebble.Iterator, keys kv.Range) error {
	end := getSampleKey(nil, keys.End)
	for isValid := iterator.SeekGE(getSampleKey(nil, keys.Begin)); isValid && bytes.Compare(iterator.Key(), end) < 0; isValid = iterator.Next() {
		delete(s.hashes, hashKey(iterator.Key()[len(samplePrefix):]))
		if err := batch.Delete(iterator.Key(), nil); err != nil {
			return err
		}
	}
	return iterator.Error()
}

// visitSamples calls visit in key order. The key is valid only during the call.
func visitSamples(db *pebble.DB, keys kv.Range, visit func(key []byte, byteCount int64)) error {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: getSampleKey(nil, keys.Begin), UpperBound: getSampleKey(nil, keys.End)})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		byteCount, _ := binary.Uvarint(iterator.Value())
		visit(iterator.Key()[len(samplePrefix):], int64(byteCount))
	}
	return errors.Join(iterator.Error(), iterator.Close())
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
