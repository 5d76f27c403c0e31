package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
	"github.com/tikv/client-go/v2/txnkv/txnsnapshot"
)

const (
	maxStatementCount = 4
	longLockTTL       = 3000
	// maxThinkTime lets other transactions, splits and moves fall inside a transaction.
	maxThinkTime = 60 * time.Millisecond
)

// session runs random transactions on the keys of a round.
type session struct {
	checker          *Checker
	round            *round
	store            *tikv.KVStore
	random           *rand.Rand
	usesReplicaReads bool
	delaysRequests   bool

	txn    *transaction.KVTxn
	record *transactionRecord
}

func choose[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (s *session) runTransaction() {
	record := &transactionRecord{mode: choose(s.random, optimistic, optimistic, optimistic, pessimistic, pessimistic, fair, fair, fair, pipelined)}
	// A lock with a short TTL expires while its owner is still committing.
	record.lockTTL, record.remainingWriteCount = choose[uint64](s.random, 1, 20, longLockTTL, longLockTTL), -1
	if s.random.IntN(12) == 0 {
		record.lockTTL, record.remainingWriteCount = choose[uint64](s.random, 1, 20, 100), s.random.IntN(3)
	}
	if s.delaysRequests {
		record.delayPercent = choose(s.random, 0, 0, 0, 0, 0, 0, 20, 70)
	}
	if s.delaysRequests && record.mode == fair && s.random.IntN(4) == 0 {
		// The lock of a delayed fair request matters only if the transaction has lost its own.
		record.delayPercent, record.lockTTL = 70, choose(s.random, 1, record.lockTTL)
	}
	if s.begin(record) != nil {
		return
	}
	usesAsyncCommit, usesOnePhase := s.random.IntN(3) > 0, s.random.IntN(2) == 0
	s.txn.SetEnableAsyncCommit(usesAsyncCommit && record.mode != pipelined)
	s.txn.SetEnable1PC(usesOnePhase && record.mode != pipelined)
	// Without a fresh timestamp before the prewrite, only max_ts keeps the commit above earlier reads.
	s.txn.SetCausalConsistency(s.random.IntN(2) == 0)
	isReadOnly := s.random.IntN(4) == 0
	var err error
	for count := 1 + s.random.IntN(maxStatementCount); count > 0 && err == nil; count-- {
		if isReadOnly || s.random.IntN(3) == 0 {
			err = s.runReadStatement()
		} else {
			err = s.runWriteStatement()
		}
	}
	if err == nil && record.mode == optimistic && len(record.writes) > 0 && !s.round.isTiKV && s.random.IntN(3) == 0 {
		err = s.insertKey(choose(s.random, s.round.listRows()...))
	}
	if s.random.IntN(4) == 0 || record.delayPercent > 0 {
		time.Sleep(time.Duration(s.random.Int64N(int64(maxThinkTime))))
	}
	if err == nil && isReadOnly {
		// A commit that is still running must not appear below the snapshot.
		err = s.readSnapshot(s.round.keys)
	}
	s.commitOrRollBack(err)
}

func (s *session) begin(record *transactionRecord) (err error) {
	if record.startTS, err = s.checker.getTimestamp(context.Background(), s.store); err != nil {
		return err
	}
	options := []tikv.TxnOption{tikv.WithStartTS(record.startTS)}
	if record.mode == pipelined {
		options = append(options, tikv.WithPipelinedMemDB())
	}
	if s.txn, err = s.store.Begin(options...); err != nil {
		return err
	}
	if record.mode == pessimistic || record.mode == fair {
		s.txn.SetPessimistic(true)
	}
	record.outcome, record.writes, record.lockTimestamps = aborted, map[string]string{}, map[string]uint64{}
	s.record = record
	s.round.update(func() { s.round.transactions[record.startTS] = record })
	return nil
}

// commitOrRollBack commits, unless a statement failed with statementError, and records the outcome.
func (s *session) commitOrRollBack(statementError error) {
	record := s.record
	if statementError != nil {
		record.errorText = statementError.Error()
		_ = s.txn.Rollback() // the locks that remain expire
		return
	}
	err := s.txn.Commit(context.Background())
	hasCrashed := false
	s.round.update(func() { hasCrashed = record.hasCrashed })
	if err != nil {
		record.errorText = err.Error()
		if hasCrashed || tikverr.IsErrorUndetermined(err) {
			record.outcome = undetermined
		}
		return
	}
	probe := transaction.TxnProbe{KVTxn: s.txn}
	record.outcome, record.commitTS, record.protocol = committed, probe.GetCommitTS(), "2pc"
	if committer := probe.GetCommitter(); !committer.IsNil() && committer.IsOnePC() {
		record.protocol = "1pc"
	} else if !committer.IsNil() && committer.IsAsyncCommit() {
		record.protocol = "async"
	}
	s.checker.timestamps.observeCommit(record.commitTS)
}

func (s *session) drawKeys(maxCount int) (keys []string) {
	for _, index := range s.random.Perm(rowCount)[:1+s.random.IntN(maxCount)] {
		keys = append(keys, s.round.keys[index])
	}
	return keys
}

func toBytes(keys []string) (encoded [][]byte) {
	for _, key := range keys {
		encoded = append(encoded, []byte(key))
	}
	return encoded
}

func (s *session) recordRead(key string, value []byte, timestamp uint64) {
	s.record.reads = append(s.record.reads, read{key, string(abbreviate(value)), timestamp})
}

func (s *session) runReadStatement() error {
	if s.random.IntN(3) == 0 {
		return s.scanSnapshot(s.random.IntN(2) == 0)
	}
	return s.readSnapshot(s.drawKeys(3))
}

func (s *session) openSnapshot() *txnsnapshot.KVSnapshot {
	snapshot := s.store.GetSnapshot(s.record.startTS)
	if s.usesReplicaReads {
		DrawReadMode(s.random, snapshot)
	}
	return snapshot
}

// DrawReadMode makes one in five snapshots use follower reads, and one in five stale reads.
func DrawReadMode(random *rand.Rand, snapshot *txnsnapshot.KVSnapshot) {
	switch random.IntN(5) {
	case 0:
		snapshot.SetReplicaRead(kv.ReplicaReadFollower)
	case 1:
		// The pause lets the safe timestamp pass a new timestamp.
		time.Sleep(time.Duration(random.Int64N(int64(2 * maxThinkTime))))
		snapshot.SetIsStalenessReadOnly(true)
	}
}

// readSnapshot uses a new snapshot, so client-go's cache cannot hide a read that does not repeat.
func (s *session) readSnapshot(keys []string) error {
	if s.record.mode == pipelined && len(s.record.writes) > 0 {
		return nil // the read would meet the transaction's own flushed locks
	}
	snapshot := s.openSnapshot()
	if len(keys) == 1 {
		value, err := snapshot.Get(context.Background(), []byte(keys[0]))
		if err != nil && !tikverr.IsErrNotFound(err) {
			return err
		}
		s.recordRead(keys[0], value.Value, s.record.startTS)
		return nil
	}
	values, err := snapshot.BatchGet(context.Background(), toBytes(keys))
	if err != nil {
		return err
	}
	for _, key := range keys {
		s.recordRead(key, values[key].Value, s.record.startTS)
	}
	return nil
}

func (s *session) scanSnapshot(isReverse bool) error {
	if s.record.mode == pipelined && len(s.record.writes) > 0 {
		return nil
	}
	snapshot, start, end := s.openSnapshot(), []byte(s.round.prefix), getLimit(s.round.prefix)
	open := snapshot.Iter
	if isReverse {
		open, start, end = snapshot.IterReverse, end, start
	}
	values := map[string][]byte{}
	iterator, err := open(start, end)
	for ; err == nil && iterator.Valid(); err = iterator.Next() {
		values[string(iterator.Key())] = iterator.Value()
	}
	if err != nil {
		return err
	}
	for _, key := range s.round.keys {
		s.recordRead(key, values[key], s.record.startTS)
	}
	return nil
}

func (s *session) runWriteStatement() (err error) {
	keys := s.drawKeys(choose(s.random, 1, 1, 3))
	if s.txn.IsPessimistic() {
		if keys, err = s.lockKeys(s.newKeySelector(keys)); err != nil || s.random.IntN(8) == 0 {
			return err
		}
	}
	// As in TiDB, an index entry has no pessimistic lock. That of its row protects it.
	if row, entry := s.round.keys[0], s.round.keys[rowCount]; slices.Contains(keys, row) && !s.round.isTiKV && s.random.IntN(2) == 0 {
		keys, s.record.lockTimestamps[entry] = append(keys, entry), s.record.lockTimestamps[row]
	}
	for _, key := range keys {
		if err := s.writeKey(key); err != nil {
			return err
		}
	}
	if s.record.mode != pipelined {
		return nil
	}
	if _, err := s.txn.GetMemBuffer().Flush(true); err != nil {
		return err
	}
	return s.txn.GetMemBuffer().FlushWait()
}

// insertKey is an INSERT whose uniqueness check is left to the prewrite. If a DELETE follows,
// only that check remains, and the key gets no lock.
func (s *session) insertKey(key string) error {
	if _, isWritten := s.record.writes[key]; isWritten {
		return nil
	}
	s.record.absentKeys = append(s.record.absentKeys, key)
	value := fmt.Sprint(s.record.startTS)
	if err := s.txn.GetMemBuffer().SetWithFlags([]byte(key), []byte(value), kv.SetPresumeKeyNotExists); err != nil {
		return err
	}
	if s.random.IntN(4) > 0 {
		return s.txn.Delete([]byte(key))
	}
	s.record.writes[key] = value
	return nil
}

func (s *session) writeKey(key string) error {
	if s.random.IntN(10) == 0 {
		s.record.writes[key] = ""
		return s.txn.Delete([]byte(key))
	}
	value := fmt.Appendf(nil, "%d.%04x", s.record.startTS, s.random.Uint32()>>16)
	// The lengths straddle the limits of inline values and of one store value.
	length := choose(s.random, 0, 0, 0, 300, 2000)
	if s.random.IntN(60) == 0 {
		length = choose(s.random, 20_000, 250_000)
	}
	for len(value) < length {
		value = fmt.Appendf(value, "%016x", s.random.Uint64())
	}
	s.record.writes[key] = string(abbreviate(value))
	return s.txn.Set([]byte(key), value)
}
