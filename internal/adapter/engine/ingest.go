package engine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/engine/latch"
	"github.com/parvane/kvbridge/internal/adapter/engine/writelog"
	"github.com/parvane/kvbridge/internal/base/retry"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxIngestStepBytes bounds the frames that all ingests of an engine apply at a time.
const maxIngestStepBytes = 8 << 20

// minIngestRowBytes is the least that a row counts towards maxIngestStepBytes, because it can displace a head of several KiB.
const minIngestRowBytes = 512

// silentAttemptCount is how often a step fails, over a few seconds, before its error is logged.
const silentAttemptCount = 10

var ingestBackoff = retry.Backoff{InitialDelay: 5 * time.Millisecond, MaxDelay: time.Second}

// ErrFilesChanged means that an ingest was not applied because one of its files was ingested, replaced or removed after it was read.
var ErrFilesChanged = errors.New("a file of the ingest has changed")

// ErrIngestAborted means that an operator has ended an ingest whose data is damaged. Any part of its rows can be visible.
var ErrIngestAborted = errors.New("the ingest was aborted, and only a part of its rows may be applied")

// BulkRunner calls run, which writes about byteCount bytes, when foreground work leaves room for that.
type BulkRunner func(ctx context.Context, byteCount int, run func() error) error

// ingestion is an ingest in progress. It passes these stages:
//
//  1. Its gate closes.
//  2. One fenced transaction stores its record. From then on it counts as applied.
//  3. Idempotent steps attach its runs and write its other rows.
//  4. The last step deletes the record and the staged rows, and the gate opens.
//
// The next owner closes the gate of each record before it serves, and repeats stages 3 and 4.
// See journal/import.md.
type ingestion struct {
	region  *Range
	record  *upload.Ingest
	gate    ingestGate
	runBulk BulkRunner
}

func (r *Range) newIngestion(record *upload.Ingest, runBulk BulkRunner) *ingestion {
	return &ingestion{region: r, record: record, gate: ingestGate{keyspace: record.Keyspace, span: record.Span}, runBulk: runBulk}
}

// Ingest atomically adds the rows of files, with their own timestamps and regardless of locks. A row replaces a record
// with the same key and timestamp. record is upload.NewIngest of files, which were staged for this region's bounds.
// ctx bounds the waits before stage 2.
func (r *Range) Ingest(ctx context.Context, record *upload.Ingest, files []*upload.File, runBulk BulkRunner) error {
	if err := r.Load(ctx); err != nil {
		return err
	}
	in := r.newIngestion(record, runBulk)
	if err := r.closeGate(ctx, &in.gate); err != nil {
		return err
	}
	go func() {
		err := in.publish(files)
		if err == nil {
			err = in.rollForward()
		}
		r.endIngest(&in.gate, err)
	}()
	return r.engine.store.WaitForCommit(&in.gate.outcome)
}

// resumeIngests takes all stored records, when the range's first load ends. The caller holds r.mutex.
func (r *Range) resumeIngests(records []*upload.Ingest) {
	for _, record := range records {
		if r.bounds.Contains(record.Keyspace, record.Span.Start) {
			// The span is unavailable, so its steps do not yield to foreground work.
			in := r.newIngestion(record, func(_ context.Context, _ int, run func() error) error { return run() })
			r.addGate(&in.gate)
			go func() { r.endIngest(&in.gate, in.rollForward()) }()
		}
	}
}

func (in *ingestion) publish(files []*upload.File) error {
	store, isPublished := in.region.engine.store, false
	for _, file := range files {
		if hasRuns, err := file.HasAllRuns(store.Lifetime, store.DB); err != nil {
			return store.TranslateReadError(err)
		} else if !hasRuns {
			_ = file.Remove(store.Lifetime, store.GetFencedDB()) // After a failure the next attempt repeats it.
			return ErrFilesChanged
		}
	}
	err := in.runFenced(func(transaction *kv.Transaction) (err error) {
		isPublished, err = in.record.Publish(store.Lifetime, transaction, files)
		return err
	})
	switch {
	case errors.Is(err, kv.ErrUnknownResult):
		// The gate stays closed until a successor has read whether the record exists.
		store.Lease.OnFenced()
		return fmt.Errorf("%w: %s", ErrUnknownOutcome, err.Error())
	case errors.Is(err, mvcc.ErrCorrupt):
		return err
	case err != nil:
		return store.TranslateReadError(err)
	case !isPublished:
		return ErrFilesChanged
	}
	return nil
}

// runFenced runs an idempotent transaction that conflicts on the fence.
func (in *ingestion) runFenced(run func(*kv.Transaction) error) error {
	store := in.region.engine.store
	_, err := kv.Transact(store.Lifetime, store.DB, kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
		fence, err := transaction.GetRange(store.Lifetime, kv.KeyRange(store.Lease.Fence().Key), 1)
		if err == nil {
			err = store.VerifyFence(transaction.ReadVersion(), kv.Result{Pairs: fence})
		}
		if err != nil {
			return err
		}
		return run(transaction)
	})
	return err
}

// rollForward returns nil, ErrIngestAborted, or ErrUnknownOutcome once the range can take no more writes.
func (in *ingestion) rollForward() error {
	store := in.region.engine.store
	var files []*upload.File
	err := in.repeatStep(store.Lifetime, func() (err error) {
		files, err = upload.ReadFiles(store.Lifetime, store.DB, in.record.FileIDs)
		return err
	})
	for index := 0; index < len(files) && err == nil; index++ {
		file := files[index]
		err = in.repeatStep(store.Lifetime, func() error {
			runs, err := file.ReadRuns(store.Lifetime, store.DB)
			if err != nil {
				return err
			}
			return in.applyRuns(store.Lifetime, file, runs)
		})
		if err == nil {
			err = in.applyFrames(file)
		}
		if err == nil && file.FrameCount > 0 && index+1 < len(files) {
			// A successor must not write these frames again over the rows of a later file.
			err = in.repeatStep(store.Lifetime, func() error {
				return in.runCommit(func() error { return in.region.log.CommitStep(writelog.Foreground, file.MakeFrameRemoval(), true) })
			})
		}
	}
	if err == nil {
		err = in.repeatStep(store.Lifetime, func() error {
			return in.runCommit(func() error {
				return in.region.log.CommitStep(writelog.Foreground, in.record.MakeFinalStep(files), true)
			})
		})
	}
	if errors.Is(err, ErrIngestAborted) {
		if err = in.repeatStep(store.Lifetime, in.discard); err == nil {
			slog.Warn("ingest was aborted", "region_id", in.record.FileIDs[0].RegionID)
			return ErrIngestAborted
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %s", ErrUnknownOutcome, err.Error())
	}
	return nil
}

// discard leaves no marker, so a repeated request makes its client send the files again.
func (in *ingestion) discard() error {
	return in.runCommit(func() error {
		err := in.runFenced(func(transaction *kv.Transaction) error {
			return in.record.Discard(in.region.engine.store.Lifetime, transaction)
		})
		if err != nil {
			// No row depends on the outcome.
			return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
		}
		return nil
	})
}

// repeatStep calls step until it succeeds, ctx ends, the range is released or, after damage, the ingest is aborted.
// An outage, a lapsed lease and an abandoned transition all pass.
func (in *ingestion) repeatStep(ctx context.Context, step func() error) error {
	r := in.region
	for attempt, hasLogged := 0, false; ; attempt++ {
		err := step()
		if err == nil {
			return nil
		}
		r.mutex.Lock()
		isEnded := r.hasUnknownOutcome || r.isClosed && !r.isLoaded.Load()
		if r.mutex.Unlock(); isEnded || ingestBackoff.Sleep(ctx, attempt) != nil {
			return err
		}
		// A successor that has finished the ingest also explains missing data.
		isDamage := errors.Is(err, mvcc.ErrCorrupt) || errors.Is(err, upload.ErrMissing)
		if !isDamage && attempt == silentAttemptCount {
			slog.Warn("ingest repeats a step, and its keys are unavailable meanwhile", "region_id", in.record.FileIDs[0].RegionID, "error", err)
		}
		if !isDamage || r.engine.store.RefreshVersion(ctx) != nil {
			continue
		} else if isAborted, _ := in.record.ReadIsAborted(ctx, r.engine.store.DB); isAborted { // The next attempt repeats a failed read.
			return ErrIngestAborted
		} else if !hasLogged {
			hasLogged = true
			slog.Error("ingest cannot be completed, and its keys stay unavailable until `kvbridge abort-ingest`", "region_id", in.record.FileIDs[0].RegionID, "error", err)
		}
	}
}

// applyFrames writes the frames concurrently. A file has each pair of key and timestamp once, so their order does not matter.
func (in *ingestion) applyFrames(file *upload.File) error {
	e := in.region.engine
	steps, ctx := errgroup.WithContext(e.store.Lifetime)
	meanRowCount := file.FrameRowCount / max(file.FrameCount, 1)
	weight := int64(min(max(file.MaxFrameBytes, meanRowCount*minIngestRowBytes, 1), maxIngestStepBytes))
	steps.SetLimit(int(maxIngestStepBytes / weight))
	for frameIndex := range file.FrameCount {
		steps.Go(func() error {
			return in.repeatStep(ctx, func() error {
				if err := e.ingestSteps.Acquire(ctx, weight); err != nil {
					return err
				}
				defer e.ingestSteps.Release(nil, weight)
				rows, err := file.ReadFrame(ctx, e.store.DB, frameIndex)
				if err != nil {
					return err
				}
				return in.writeRows(ctx, rows)
			})
		})
	}
	return steps.Wait()
}

func (in *ingestion) writeRows(ctx context.Context, rows []upload.Row) error {
	options := WriteOptions{Keyspace: in.record.Keyspace, Keys: make([][]byte, len(rows)), IsBulk: true, BypassesCache: true, gate: &in.gate}
	byteCount := 0
	for index := range rows {
		// Only a restored raw row can have a long key.
		if options.Keys[index] = rows[index].Key; mvcc.IsLongKey(rows[index].Key) {
			options.Keys[index] = in.region.engine.format.Load().ShortenKey(rows[index].Key)
		}
		byteCount += rows[index].GetBytes()
	}
	return in.runBulk(ctx, byteCount, func() error {
		return in.region.Write(ctx, options, func(writer mvcc.Writer) error {
			records := make([]mvcc.Record, len(rows))
			for index, row := range rows {
				if records[index] = row.MakeRecord(); row.IsDelete && options.Keyspace != mvcc.Transactional {
					writer.DeleteRecord(options.Keys[index], mvcc.RawTimestamp)
				} else {
					writer.PutRecord(options.Keys[index], mvcc.AttachKey(row.Key, &records[index]))
				}
			}
			return nil
		})
	})
}

// runCommit runs commit under a latch request without keys, which makes a region transfer wait and ends the range's data version.
func (in *ingestion) runCommit(commit func() error) error {
	r := in.region
	request := &latch.Request{}
	if err := r.requestLatches(request); err != nil {
		return err
	}
	err := commit()
	r.releaseLatches(request, err, nil)
	return err
}
