package main

import (
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

const (
	// The rows exceed the adapter's cache and the storage nodes' caches.
	rowCount = 100_000
	rowBytes = 1000
	// largeKeyCount is the key count of a large command.
	largeKeyCount    = 256
	largeValueBytes  = 1 << 20
	deepVersionCount = 1000
	deepRowCount     = 100
	deepRowBytes     = 200
	// lockTTL outlasts a run.
	lockTTL = 3_600_000
)

// dataset is what a session knows of the loaded data.
type dataset struct {
	// usedRowCount rows have been accessed since the load. They are taken in load
	// order, and more than the adapter's cache holds was loaded after each.
	usedRowCount int
	newKeyCount  int
	// middleTS has half of each deep row's versions above it.
	middleTS      uint64
	oldTimestamps []uint64
}

func makeKeys(prefix string, first, count int) [][]byte {
	keys := make([][]byte, count)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "%s%09d", prefix, first+index)
	}
	return keys
}

// keySource returns count consecutive keys in one state.
type keySource func(s *session, count int) [][]byte

func takeColdKeys(s *session, count int) [][]byte {
	s.usedRowCount += count
	return makeKeys("row", s.usedRowCount-count, count)
}

func takeNewKeys(s *session, count int) [][]byte {
	s.newKeyCount += count
	return makeKeys("new", s.newKeyCount-count, count)
}

func takeCachedKeys(s *session, count int) [][]byte {
	keys := makeKeys("row", rowCount-count, count)
	s.execute(&kvrpcpb.BatchGetRequest{Keys: keys, Version: s.getTimestamp()})
	return keys
}

func takeDeepKeys(_ *session, count int) [][]byte { return makeKeys("deep", 0, count) }

func takeLargeValueKeys(_ *session, count int) [][]byte { return makeKeys("large", 0, count) }

func takeRawKeys(_ *session, count int) [][]byte { return makeKeys("raw", 0, count) }

// makeValue returns a value that compresses about 2:1.
func (s *session) makeValue(size int) []byte {
	value := make([]byte, size)
	_, _ = s.random.Read(value[:size/2]) // never fails
	return value
}

func (s *session) buildPrewrite(keys [][]byte, valueBytes int) *kvrpcpb.PrewriteRequest {
	request := &kvrpcpb.PrewriteRequest{PrimaryLock: keys[0], StartVersion: s.getTimestamp(), LockTtl: lockTTL, TxnSize: uint64(len(keys))}
	for _, key := range keys {
		request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Key: key, Value: s.makeValue(valueBytes)})
	}
	return request
}

func (s *session) buildOnePhaseCommit(keys [][]byte, valueBytes int) *kvrpcpb.PrewriteRequest {
	request := s.buildPrewrite(keys, valueBytes)
	request.TryOnePc = true
	return request
}

func (s *session) buildLock(keys [][]byte) *kvrpcpb.PessimisticLockRequest {
	startTS := s.getTimestamp()
	request := &kvrpcpb.PessimisticLockRequest{PrimaryLock: keys[0], StartVersion: startTS, ForUpdateTs: startTS, LockTtl: lockTTL, ReturnValues: true}
	for _, key := range keys {
		request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Op: kvrpcpb.Op_PessimisticLock, Key: key})
	}
	return request
}

func (s *session) buildRawPut(keys [][]byte) *kvrpcpb.RawBatchPutRequest {
	request := &kvrpcpb.RawBatchPutRequest{}
	for _, key := range keys {
		request.Pairs = append(request.Pairs, &kvrpcpb.KvPair{Key: key, Value: s.makeValue(rowBytes)})
	}
	return request
}

// takeOldTimestamp returns an unused timestamp below half of each deep row's versions.
func (s *session) takeOldTimestamp() (ts uint64) {
	ts, s.oldTimestamps = s.oldTimestamps[0], s.oldTimestamps[1:]
	return ts
}

func (s *session) loadData() {
	for round := 1; round <= deepVersionCount; round++ {
		s.execute(s.buildOnePhaseCommit(takeDeepKeys(s, deepRowCount), deepRowBytes))
		if round == deepVersionCount/2 {
			for range smallOperationCount + largeOperationCount {
				s.oldTimestamps = append(s.oldTimestamps, s.getTimestamp())
			}
			s.middleTS = s.getTimestamp()
		}
	}
	s.execute(s.buildOnePhaseCommit(takeLargeValueKeys(s, 1), largeValueBytes))
	s.execute(s.buildRawPut(takeRawKeys(s, largeKeyCount)))
	const batchRowCount = 1000
	for first := 0; first < rowCount; first += batchRowCount {
		s.execute(s.buildOnePhaseCommit(makeKeys("row", first, batchRowCount), rowBytes))
	}
}
