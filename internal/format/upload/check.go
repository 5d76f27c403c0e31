package upload

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/packed"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// CheckReport is the result of Check.
type CheckReport struct {
	// FileCount counts the files that hold staged data, and IngestCount the ingests in progress.
	FileCount, IngestCount int
	Problems               []string
}

// Check verifies that each ingest has its files, each complete file its runs and frames, and all staged data a file. It can run beside a live cluster.
func Check(ctx context.Context, db kv.DB) (report CheckReport, err error) {
	// Data that exists before and after the scan of the files had a record during it.
	unlisted, err := listAttemptsWithData(ctx, db)
	if err != nil {
		return report, err
	}
	err = ScanFiles(ctx, db, func(files []*File) error {
		for _, file := range files {
			if file.State == Ingested {
				continue
			}
			report.FileCount++
			unlisted = slices.DeleteFunc(unlisted, func(attempt AttemptID) bool { return attempt == file.Attempt })
			if err := report.addIfCorrupt(file.checkRows(ctx, db)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return report, report.addIfCorrupt(err)
	}
	remaining, err := listAttemptsWithData(ctx, db)
	for _, attempt := range unlisted {
		if slices.Contains(remaining, attempt) {
			report.Problems = append(report.Problems, fmt.Sprintf("staged data of attempt %v has no file", attempt))
		}
	}
	if err != nil {
		return report, err
	}
	err = report.addIfCorrupt(transact(ctx, db, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
		report.IngestCount, err = checkIngests(ctx, db, transaction)
		return err
	}))
	return report, err
}

// addIfCorrupt returns err unless that describes a problem.
func (r *CheckReport) addIfCorrupt(err error) error {
	if errors.Is(err, mvcc.ErrCorrupt) {
		r.Problems = append(r.Problems, err.Error())
		return nil
	}
	return err
}

func listAttemptsWithData(ctx context.Context, db kv.DB) (attempts []AttemptID, _ error) {
	for _, keys := range []kv.Range{kv.PrefixRange([]byte(dataPrefix)), mvcc.StagedRunRange()} {
		for prefixBytes := len(keys.Begin); ; {
			results, err := freshReader{ctx, db}.ReadStore([]kv.Query{{Begin: keys.Begin, End: keys.End, Limit: 1}})
			if err != nil {
				return nil, err
			} else if len(results[0].Pairs) == 0 {
				break
			}
			key := results[0].Pairs[0].Key
			reader := binaryreader.Reader{Rest: key[prefixBytes:]}
			attempts = append(attempts, readAttemptID(&reader))
			keys.Begin = kv.PrefixEnd(key[:len(key)-len(reader.Rest)])
		}
	}
	return attempts, nil
}

// checkRows ignores a file that has changed meanwhile.
func (f *File) checkRows(ctx context.Context, db kv.DB) error {
	if f.State == Writing {
		return nil
	}
	problem := f.verifyRuns(ctx, db)
	if problem == nil {
		problem = f.verifyFrames(ctx, db)
	}
	if !errors.Is(problem, mvcc.ErrCorrupt) {
		return problem
	}
	switch stored, err := ReadFiles(ctx, db, []FileID{f.ID}); {
	case errors.Is(err, ErrMissing):
		return nil
	case err != nil || stored[0].Attempt != f.Attempt || stored[0].State == Ingested || stored[0].FrameCount != f.FrameCount:
		return err
	}
	return problem
}

func (f *File) verifyRuns(ctx context.Context, db kv.DB) error {
	runs, err := f.ReadRuns(ctx, db)
	store := freshReader{ctx, db}
	for index := 0; index < len(runs) && err == nil; index++ {
		run := &runs[index]
		keys := kv.Range{Begin: run.FirstKey, End: kv.KeyAfter(run.LastKey)}
		if err = packed.ScanRuns(store.ReadStore, nil, runs[index:index+1], keys, func(_, _ []byte) error { return nil }); !errors.Is(err, mvcc.ErrCorrupt) {
			continue
		}
		// An ingest can have taken the run meanwhile. Before that, a range deletion can clear it, which HasAllRuns detects.
		results, readErr := store.ReadStore([]kv.Query{{Begin: f.makeRunKey(run.Prefix)}, {Begin: run.MakeValueKey(0)}})
		if readErr != nil || len(results[0].Pairs) == 0 || f.State == Staged && len(results[1].Pairs) == 0 {
			err = readErr
		}
	}
	return err
}

func (f *File) verifyFrames(ctx context.Context, db kv.DB) error {
	rowCount := 0
	for frameIndex := range f.FrameCount {
		rows, err := f.ReadFrame(ctx, db, frameIndex)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(rows, func(row Row) bool { return !f.Span.Contains(row.Key) }) {
			return fmt.Errorf("%w: file %x has a row outside its span", mvcc.ErrCorrupt, f.ID.UUID)
		}
		rowCount += len(rows)
	}
	if rowCount != f.FrameRowCount {
		return fmt.Errorf("%w: file %x has %d rows in frames, expected %d", mvcc.ErrCorrupt, f.ID.UUID, rowCount, f.FrameRowCount)
	}
	return nil
}

func checkIngests(ctx context.Context, db kv.DB, transaction *kv.Transaction) (ingestCount int, _ error) {
	var pairs []kv.Pair
	err := mvcc.ScanStore(versionReader{ctx, db, transaction.ReadVersion()}, IngestRange(), func(pair kv.Pair) (bool, error) {
		pairs = append(pairs, pair)
		return true, nil
	})
	if err != nil {
		return 0, err
	}
	for _, pair := range pairs {
		ingest, err := decodeIngest(pair)
		if err != nil {
			return 0, err
		}
		files, err := getFiles(ctx, transaction, ingest.FileIDs)
		if errors.Is(err, ErrMissing) || slices.ContainsFunc(files, func(file *File) bool { return file.State != Published }) {
			return 0, fmt.Errorf("%w: ingest %x lists a file that is not published", mvcc.ErrCorrupt, pair.Key)
		} else if err != nil {
			return 0, err
		}
	}
	return len(pairs), nil
}
