package upload

import (
	"context"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func (f *File) makeRunKey(runPrefix []byte) []byte {
	return mvcc.MakeStagedRunKey(mvcc.ChunkID(f.Attempt), runPrefix)
}

// ReadRuns returns, in key order, the runs that a complete file still lists.
func (f *File) ReadRuns(ctx context.Context, db kv.DB) (runs []sortedrun.Run, _ error) {
	if f.RunCount == 0 {
		return nil, nil
	}
	err := mvcc.ScanStore(freshReader{ctx, db}, kv.PrefixRange(f.makeRunKey(nil)), func(pair kv.Pair) (bool, error) {
		reader := binaryreader.Reader{Rest: pair.Value}
		if runs = append(runs, sortedrun.ReadRun(&reader, mvcc.GetStagedRunPrefix(pair.Key))); reader.IsInvalid || len(reader.Rest) > 0 {
			return false, fmt.Errorf("%w: file %x has a missing or invalid description of a run", mvcc.ErrCorrupt, f.ID.UUID)
		}
		return true, nil
	})
	return runs, err
}

// HasAllRuns reports false if a range deletion has cleared one of the runs, or the file is no longer Staged.
func (f *File) HasAllRuns(ctx context.Context, db kv.DB) (bool, error) {
	runs, err := f.ReadRuns(ctx, db)
	if err != nil || len(runs) == 0 || len(runs) != f.RunCount {
		return len(runs) == f.RunCount, err
	}
	queries := make([]kv.Query, len(runs))
	for index := range runs {
		queries[index].Begin = runs[index].MakeValueKey(0)
	}
	results, err := freshReader{ctx, db}.ReadStore(queries)
	return !slices.ContainsFunc(results, func(result kv.Result) bool { return len(result.Pairs) == 0 }), err
}

// UnlistRun returns the mutation that goes with the manifest which takes run over.
func (f *File) UnlistRun(run *sortedrun.Run) kv.Mutation {
	return kv.Mutation{Type: kv.Clear, Key: f.makeRunKey(run.Prefix)}
}

// RemoveRun returns the mutations that remove a run whose rows were copied.
func (f *File) RemoveRun(run *sortedrun.Run) mvcc.Step {
	return mvcc.Step{f.UnlistRun(run), {Type: kv.ClearRange, Key: run.Prefix, Value: kv.PrefixEnd(run.Prefix)}}
}

// DecodeRow returns the row of a staged run's entry.
func DecodeRow(key, head []byte) (Row, error) {
	var state mvcc.KeyState
	if err := state.SetHead(head); err != nil {
		return Row{}, err
	} else if put := state.GetStoredNewest(); put != nil && put.Type == mvcc.RecordPut {
		if row, isInline := NewRow(mvcc.UserKey(key), put); isInline {
			return row, nil
		}
	}
	return Row{}, fmt.Errorf("%w: a staged run has a head that is no inline Put", mvcc.ErrCorrupt)
}
