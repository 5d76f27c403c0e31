package command

import (
	"context"
	"errors"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// backupStepBytes is what a backup reads and compresses in one turn of the bulk window.
	backupStepBytes = 256 << 10
	// maxRawExclusion bounds how long a raw backup excludes its region's raw writes.
	maxRawExclusion = 5 * time.Second
)

// BackupRead describes the backup of a span within one region.
type BackupRead struct {
	Context *kvrpcpb.Context
	Span    mvcc.Span
	IsRaw   bool
	// StartTS is 0 for a full backup. A raw one has neither timestamp.
	StartTS, EndTS uint64
}

// BackupSink receives the records of ReadBackup.
type BackupSink interface {
	// Reset precedes each run of the read, and discards the records of an earlier one.
	Reset()
	// AddRecord runs within the bulk window, so it must not wait.
	AddRecord(key []byte, record *mvcc.Record) error
	// Flush follows each step, and may wait until ctx ends.
	Flush(ctx context.Context) error
}

// ReadBackup passes the records of one snapshot to sink, as bulk work. They count only if it returns no error.
// It is a single engine read, and so includes all or none of an ingest, a range deletion or a raw command.
// endKey is the end of the keys that it has covered. Only a raw backup that excludes writes can end before its span does.
func (s *Service) ReadBackup(ctx context.Context, read BackupRead, sink BackupSink) (endKey []byte, _ error) {
	endKey = read.Span.End
	if !read.IsRaw {
		if err := s.timestamps.validate(ctx, read.EndTS, maxTimestampDrift); err != nil {
			return nil, err
		}
		return endKey, s.scanBackup(ctx, read, engine.ReadOptions{Timestamp: read.EndTS, Atomic: read.EndTS == mvcc.MaxTimestamp}, sink)
	}
	var queue *backupQueue
	err := s.rawWrites.runRead(ctx, read.Context.RegionId, func(isExclusive bool) error {
		options := engine.ReadOptions{Keyspace: mvcc.Raw, Timestamp: mvcc.RawTimestamp, KeepMaxTS: true, Atomic: true, NoRetry: !isExclusive}
		if !isExclusive {
			return s.scanBackup(ctx, read, options, sink)
		}
		queue = s.startBackupQueue(ctx, sink)
		limited, cancel := context.WithTimeout(ctx, maxRawExclusion)
		defer cancel()
		err := s.scanBackup(limited, read, options, queue)
		if err != nil && errors.Is(limited.Err(), context.DeadlineExceeded) || err == nil && queue.isTruncated && queue.endKey == nil {
			return regionerror.NewUnavailable(read.Context.RegionId, "raw writes keep replacing the long values that the backup needs")
		}
		return err
	})
	if queue != nil {
		if err = queue.finish(err); queue.isTruncated {
			endKey = queue.endKey
		}
	}
	return endKey, err
}

func (s *Service) scanBackup(ctx context.Context, read BackupRead, options engine.ReadOptions, sink BackupSink) error {
	// A prepared flashback locks only one key, which can be outside the span, and can commit below EndTS. It changes no raw row.
	return s.runInRegion(ctx, read.Context, ownership.LookupOptions{ReadTS: read.EndTS, IsFlashback: read.IsRaw}, func(region *ownership.Region) error {
		if err := region.Range.Engine().ConfirmFence(ctx); err != nil {
			return err
		}
		return region.Range.Read(ctx, options, func(snapshot mvcc.Snapshot) (err error) {
			sink.Reset()
			reader := txn.NewReader(snapshot, viewRegion(region, options.Keyspace), read.Context, options.Timestamp)
			scanner := txn.NewBackupScanner(&reader, read.Span, read.StartTS, read.IsRaw)
			step := admission.Command{Class: admission.BulkRead, ValueBytes: backupStepBytes, StartTS: read.EndTS}
			for isFinished := false; !isFinished && err == nil; {
				err = s.runAdmitted(ctx, step, func() (err error) {
					isFinished, err = scanner.VisitRecords(backupStepBytes, sink.AddRecord)
					return err
				})
				if err == nil {
					err = sink.Flush(ctx)
				}
			}
			if errors.Is(err, errBackupTruncated) {
				return nil
			}
			return err
		})
	})
}
