package simulation

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	tikvkv "github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
	"github.com/tikv/client-go/v2/txnkv/txnsnapshot"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/verify/history"
)

const (
	initialRowCount = 64
	// maxSpanRowCount bounds the rows of one read, update or range deletion.
	maxSpanRowCount = 64
	// minBulkLoadRowCount is the size from which TiKV checks whether a prewrite's key span is empty.
	minBulkLoadRowCount = 13
	// bulkCommandRowCount exceeds the key count from which the adapter treats a command as bulk work.
	bulkCommandRowCount = 150
)

// tableSession is the writer or a reader of a table.
type tableSession struct {
	simulation *simulation
	table      *table
	client     *tikv.KVStore
	random     *rand.Rand
}

func (s *tableSession) waitThinkTime(ctx context.Context) error {
	return clock.Sleep(ctx, drawDuration(s.random, s.simulation.settings.maxTableThinkTime))
}

// drawSpan returns a range of row indexes. Half of the spans start in the first
// rows, which so collect many versions.
func (s *tableSession) drawSpan() (startIndex, endIndex int) {
	rowCount := s.table.getRowCount()
	startIndex = s.random.IntN(choose(s.random, initialRowCount/4, rowCount))
	return startIndex, min(rowCount, startIndex+1+s.random.IntN(choose(s.random, 4, maxSpanRowCount)))
}

// drawValue returns a unique value of at least 16 bytes, and of about maxLength at most.
func (s *tableSession) drawValue(maxLength int) string {
	var value []byte
	for length := s.random.IntN(maxLength); len(value) <= length; {
		value = fmt.Appendf(value, "%016x", s.random.Uint64())
	}
	return string(value)
}

func (s *tableSession) runWriter(ctx context.Context) {
	placement := s.simulation.cluster.placement
	for s.waitThinkTime(ctx) == nil {
		// Garbage collection rolls back the transactions that started below its safe point.
		placement.setServiceSafePoint(s.table.prefix, placement.allocateTimestamp())
		switch percentile := s.random.IntN(100); {
		case percentile < 5:
			s.deleteRange()
		case percentile < 35:
			s.loadRows()
		default:
			s.updateRows()
		}
	}
}

func (s *tableSession) updateRows() {
	startIndex, endIndex := s.drawSpan()
	values := map[int]string{startIndex: s.drawValue(choose(s.random, 100, 100, 5000, 5000, 40_000))}
	maxLength := choose(s.random, 16, 16, 400)
	for rowIndex := startIndex + 1; rowIndex < endIndex; rowIndex += 1 + s.random.IntN(3) {
		if values[rowIndex] = s.drawValue(maxLength); s.random.IntN(5) == 0 {
			values[rowIndex] = ""
		}
	}
	s.writeRows(values, s.random.IntN(3) == 0, nil)
}

// loadRows writes every second row of a span that has no record, while another
// transaction holds a lock inside the span. The first row has a false assertion,
// which TiKV ignores on an empty span, so the prewrite must scan its span.
func (s *tableSession) loadRows() {
	rowCount := minBulkLoadRowCount + s.random.IntN(8)
	if s.random.IntN(16) == 0 {
		rowCount = bulkCommandRowCount
	}
	firstIndex, values := s.table.addRows(2*rowCount), map[int]string{}
	for offset := range rowCount {
		values[firstIndex+2*offset] = s.drawValue(16)
	}
	if holder, err := s.client.Begin(); err == nil {
		// The load is valid without the lock, and a lock that remains expires.
		_ = s.lockKeys(holder, s.table.formatKey(firstIndex+1))
		defer func() { _ = holder.Rollback() }()
	}
	s.writeRows(values, false, s.table.formatKey(firstIndex))
}

func (s *tableSession) lockKeys(txn *transaction.KVTxn, keys ...[]byte) error {
	const lockWaitMilliseconds = 1000
	txn.SetPessimistic(true)
	return txn.LockKeys(context.Background(), tikvkv.NewLockCtx(txn.StartTS(), lockWaitMilliseconds, time.Now()), keys...)
}

// writeRows repeats a transaction that writes values until one is acknowledged. The
// first attempt asserts that assertedKey exists, unless that is nil.
func (s *tableSession) writeRows(values map[int]string, isPessimistic bool, assertedKey []byte) {
	s.table.beginWrite(values, s.simulation.cluster.placement.allocateTimestamp())
	attemptCount := 0
	retryUntilSuccess("write rows of "+s.table.prefix, func(ctx context.Context) error {
		attemptCount++
		txn, err := s.client.Begin()
		if err != nil {
			return err
		}
		triesOnePhase := s.random.IntN(3) == 0
		txn.SetEnable1PC(triesOnePhase)
		txn.SetEnableAsyncCommit(s.random.IntN(2) == 0)
		if err := s.bufferWrites(txn, values, isPessimistic); err != nil {
			_ = txn.Rollback() // The locks that remain expire.
			return err
		}
		if assertedKey != nil && attemptCount == 1 {
			txn.SetAssertionLevel(kvrpcpb.AssertionLevel_Fast)
			txn.GetMemBuffer().UpdateFlags(assertedKey, tikvkv.SetAssertExist)
		}
		if err := txn.Commit(ctx); err != nil {
			return err
		}
		// After a lost reply and a split, client-go repeats a one-phase commit with two phases and reports a later timestamp.
		probe := transaction.TxnProbe{KVTxn: txn}
		isExact := attemptCount == 1 && (!triesOnePhase || probe.GetCommitter().IsOnePC())
		requireNoError("violation of snapshot read", s.table.endWrite(values, probe.GetCommitTS(), isExact))
		return nil
	})
	s.simulation.addCount("table_writes", 1)
}

func (s *tableSession) bufferWrites(txn *transaction.KVTxn, values map[int]string, isPessimistic bool) error {
	var keys [][]byte
	for rowIndex, value := range values {
		key := s.table.formatKey(rowIndex)
		if keys = append(keys, key); value == "" {
			requireNoError("buffer a deletion", txn.Delete(key))
		} else {
			requireNoError("buffer a write", txn.Set(key, []byte(value)))
		}
	}
	if !isPessimistic {
		return nil
	}
	return s.lockKeys(txn, keys...)
}

func (s *tableSession) deleteRange() {
	startIndex, endIndex := s.drawSpan()
	// The deletion may remove the primary record of a transaction, so its locks must be resolved first.
	retryUntilSuccess("resolve the locks of "+s.table.prefix, func(ctx context.Context) error {
		_, err := tikv.ResolveLocksForRange(ctx, tikv.NewRegionLockResolver("simulation", s.client), s.simulation.cluster.placement.allocateTimestamp(),
			s.table.formatKey(0), s.table.formatKey(s.table.getRowCount()), tikv.NewGcResolveLockMaxBackoffer, tikv.GCScanLockLimit)
		return err
	})
	s.table.beginDeletion(startIndex, endIndex)
	retryUntilSuccess("delete a range of "+s.table.prefix, func(ctx context.Context) error {
		_, err := s.client.DeleteRange(ctx, s.table.formatKey(startIndex), s.table.formatKey(endIndex), 1)
		return err
	})
	s.table.endDeletion()
	s.simulation.addCount("range_deletions", 1)
	s.verifyRows(startIndex, endIndex, s.simulation.cluster.placement.allocateTimestamp())
}

// runReader reads at new timestamps, at the safe point, and at and just below commit timestamps.
func (s *tableSession) runReader(ctx context.Context) {
	placement := s.simulation.cluster.placement
	for s.waitThinkTime(ctx) == nil {
		startIndex, endIndex := s.drawSpan()
		timestamp := placement.allocateTimestamp()
		if commits := s.table.listCommitTimestamps(startIndex); len(commits) > 0 && s.random.IntN(2) == 0 {
			timestamp = max(choose(s.random, commits...)-s.random.Uint64N(2), placement.getGCSafePoint())
		}
		s.verifyRows(startIndex, endIndex, timestamp)
	}
}

// verifyAllRows reads the whole table at timestamp.
func (s *tableSession) verifyAllRows(timestamp uint64) {
	for startIndex, rowCount := 0, s.table.getRowCount(); startIndex < rowCount; startIndex += maxSpanRowCount {
		s.verifyRows(startIndex, min(startIndex+maxSpanRowCount, rowCount), timestamp)
	}
}

// verifyRows reads the rows in [startIndex, endIndex), and fails the run on an unexpected value.
func (s *tableSession) verifyRows(startIndex, endIndex int, timestamp uint64) {
	read := tableRead{startIndex: startIndex, endIndex: endIndex, timestamp: timestamp, deletionSequence: s.table.getDeletionSequence()}
	retryUntilSuccess("read rows of "+s.table.prefix, func(context.Context) error {
		read.values = map[string]string{}
		return choose(s.random, s.getRows, s.scanRows)(s.openSnapshot(timestamp), read)
	})
	if timestamp < s.simulation.cluster.placement.getGCSafePoint() {
		return // The versions may have been collected during the read.
	}
	isChecked, err := s.table.checkRead(read)
	if requireNoError("violation of snapshot read", err); isChecked {
		s.simulation.addCount("table_reads", 1)
	}
}

// openSnapshot returns a snapshot that reads from the owner, from a follower, or by stale reads.
func (s *tableSession) openSnapshot(timestamp uint64) *txnsnapshot.KVSnapshot {
	snapshot := s.client.GetSnapshot(timestamp)
	if s.simulation.settings.usesReplicaReads {
		history.DrawReadMode(s.random, snapshot)
	}
	return snapshot
}

// getRows fills read.values by a Get or a BatchGet.
func (s *tableSession) getRows(snapshot *txnsnapshot.KVSnapshot, read tableRead) error {
	var keys [][]byte
	for rowIndex := read.startIndex; rowIndex < read.endIndex; rowIndex++ {
		keys = append(keys, s.table.formatKey(rowIndex))
	}
	if len(keys) == 1 {
		entry, err := snapshot.Get(context.Background(), keys[0])
		if tikverr.IsErrNotFound(err) {
			return nil
		}
		read.values[string(keys[0])] = string(entry.Value)
		return err
	}
	entries, err := snapshot.BatchGet(context.Background(), keys)
	for key, entry := range entries {
		read.values[key] = string(entry.Value)
	}
	return err
}

// scanRows fills read.values by a scan in a random direction.
func (s *tableSession) scanRows(snapshot *txnsnapshot.KVSnapshot, read tableRead) error {
	snapshot.SetScanBatchSize(choose(s.random, 5, 256))
	openIterator, from, to, direction := snapshot.Iter, s.table.formatKey(read.startIndex), s.table.formatKey(read.endIndex), 1
	if s.random.IntN(2) == 0 {
		openIterator, from, to, direction = snapshot.IterReverse, to, from, -1
	}
	var previousKey []byte
	iterator, err := openIterator(from, to)
	for ; err == nil && iterator.Valid(); err = iterator.Next() {
		if previousKey != nil && bytes.Compare(iterator.Key(), previousKey) != direction {
			failRun("violation of scan order: a scan with direction %d returned key %s after %s", direction, iterator.Key(), previousKey)
		}
		previousKey = iterator.Key()
		read.values[string(iterator.Key())] = string(iterator.Value())
	}
	return err
}
