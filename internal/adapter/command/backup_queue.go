package command

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	maxBackupQueueBytes = 64 << 20
	// queuedRecordBytes is about the memory of a record, besides its key and value.
	queuedRecordBytes = 128
	// backupQueueTimeout leaves the rest of maxRawExclusion for the last step of the read.
	backupQueueTimeout = maxRawExclusion - time.Second
)

// errBackupTruncated ends a read successfully, with the records of its earlier steps.
var errBackupTruncated = errors.New("the backup's queue accepts no more records")

// backupQueue is the BackupSink of a read that excludes raw writes. It feeds the real sink on a
// goroutine, so that neither the storage nor a rate limit extends the exclusion.
type backupQueue struct {
	// accepting ends after backupQueueTimeout, or when the sink fails.
	accepting                     context.Context
	cancelAccepting, cancelFeeder context.CancelFunc
	feeder                        *errgroup.Group
	batches                       chan backupBatch
	queuedBytes                   *semaphore.Weighted
	pending                       backupBatch
	// endKey follows the last key that was queued since Reset, or is nil. With isTruncated, the read has ended there.
	endKey      []byte
	isTruncated bool
}

// backupBatch holds the records of one step.
type backupBatch struct {
	followsReset bool
	keys         [][]byte
	records      []mvcc.Record
	byteCount    int64
}

func (b *backupBatch) getWeight() int64 {
	return min(max(b.byteCount, backupStepBytes), maxBackupQueueBytes)
}

// startBackupQueue must be followed by finish.
func (s *Service) startBackupQueue(ctx context.Context, sink BackupSink) *backupQueue {
	q := &backupQueue{batches: make(chan backupBatch, maxBackupQueueBytes/backupStepBytes), queuedBytes: semaphore.NewWeighted(maxBackupQueueBytes)}
	ctx, q.cancelFeeder = context.WithCancel(ctx)
	q.feeder, ctx = errgroup.WithContext(ctx)
	q.accepting, q.cancelAccepting = context.WithTimeout(ctx, backupQueueTimeout)
	q.feeder.Go(func() error {
		for batch := range q.batches {
			if err := s.writeBackupBatch(ctx, &batch, sink); err != nil {
				return err
			}
			q.queuedBytes.Release(batch.getWeight())
		}
		return nil
	})
	return q
}

func (s *Service) writeBackupBatch(ctx context.Context, batch *backupBatch, sink BackupSink) error {
	if batch.followsReset {
		sink.Reset()
	}
	err := s.runAdmitted(ctx, admission.Command{Class: admission.BulkRead, ValueBytes: backupStepBytes}, func() (err error) {
		for index := 0; index < len(batch.keys) && err == nil; index++ {
			err = sink.AddRecord(batch.keys[index], &batch.records[index])
		}
		return err
	})
	if err != nil {
		return err
	}
	return sink.Flush(ctx)
}

// Reset implements BackupSink.
func (q *backupQueue) Reset() {
	q.pending, q.endKey, q.isTruncated = backupBatch{followsReset: true}, nil, false
}

// AddRecord implements BackupSink. A raw scan does not reuse the bytes of its rows.
func (q *backupQueue) AddRecord(key []byte, record *mvcc.Record) error {
	q.pending.keys, q.pending.records = append(q.pending.keys, key), append(q.pending.records, *record)
	q.pending.byteCount += int64(queuedRecordBytes + len(key) + record.Value.Len())
	return nil
}

// Flush implements BackupSink.
func (q *backupQueue) Flush(context.Context) error {
	if q.isTruncated = q.accepting.Err() != nil || q.queuedBytes.Acquire(q.accepting, q.pending.getWeight()) != nil; q.isTruncated {
		return errBackupTruncated
	}
	if keys := q.pending.keys; len(keys) > 0 {
		q.endKey = kv.KeyAfter(keys[len(keys)-1])
	}
	q.batches <- q.pending // The least weight leaves room for it.
	q.pending = backupBatch{}
	return nil
}

// finish takes the result of the read, and waits until the sink has all records or has failed.
func (q *backupQueue) finish(readErr error) error {
	defer q.cancelFeeder()
	q.cancelAccepting()
	if close(q.batches); readErr != nil {
		q.cancelFeeder()
	}
	return cmp.Or(readErr, q.feeder.Wait())
}
