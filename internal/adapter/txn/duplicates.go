package txn

import (
	"bytes"
	"fmt"

	"github.com/pingcap/kvproto/pkg/import_sstpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// One step of a DuplicateSearch ends at the first of these bounds.
const (
	duplicateStepRowCount    = 16384
	duplicateStepKeyCount    = 256
	duplicateStepRecordCount = 4096
	duplicateStepBytes       = 1 << 20
)

var recordTypeNames = map[mvcc.RecordType]string{mvcc.RecordDelete: "Delete", mvcc.RecordLock: "Lock", mvcc.RecordRollback: "Rollback"}

// DuplicateSearch is the position of a DuplicateDetect request between two of its steps.
type DuplicateSearch struct {
	Key []byte
	// lastTS, if isInsideKey is set, belongs to the last record of Key that was examined.
	lastTS      uint64
	isInsideKey bool
	// unreportedTS, unless 0, belongs to the newest Put of Key, which is reported with the second.
	unreportedTS uint64
	IsFinished   bool
}

// duplicateFinder runs one step.
type duplicateFinder struct {
	DuplicateSearch
	snapshot               mvcc.Snapshot
	request                *import_sstpb.DuplicateDetectRequest
	response               import_sstpb.DuplicateDetectResponse
	recordCount, byteCount int
}

// FindDuplicates continues search, and returns its next position. It reports the Puts of each key whose newest
// record is above min_commit_ts, newest first, if there are several before the first Delete. They end with the
// first Put at or below min_commit_ts. Such a newest record that is no Put ends the search with a key error.
func FindDuplicates(reader *Reader, request *import_sstpb.DuplicateDetectRequest, search DuplicateSearch) (*import_sstpb.DuplicateDetectResponse, DuplicateSearch, error) {
	f := &duplicateFinder{DuplicateSearch: search, snapshot: reader.snapshot, request: request}
	keys, next, err := f.listCandidates()
	if err == nil {
		err = f.snapshot.Prefetch(keys, mvcc.PrefetchRecords)
	}
	if err == nil {
		err = f.snapshot.PrefetchHistory(request.MinCommitTs)
	}
	for index := 0; index < len(keys) && err == nil; index++ {
		if !bytes.Equal(keys[index], f.Key) {
			f.DuplicateSearch = DuplicateSearch{Key: keys[index]}
		}
		if err = f.searchKey(); f.isInsideKey || f.IsFinished {
			return &f.response, f.DuplicateSearch, err
		}
	}
	return &f.response, DuplicateSearch{Key: next, IsFinished: next == nil}, err
}

// listCandidates returns the next keys that are not a single Put or entirely old. next is nil at the end of the request's range.
func (f *duplicateFinder) listCandidates() (keys [][]byte, next []byte, _ error) {
	rows := f.snapshot.Scan(mvcc.ScanOptions{Start: f.Key, End: f.request.EndKey, Timestamp: mvcc.MaxTimestamp, KeyOnly: true, ReusesRows: true})
	for rowCount := 0; ; rowCount++ {
		switch row, err := rows.Next(); {
		case row == nil:
			return keys, nil, err
		case rowCount == duplicateStepRowCount || len(keys) == duplicateStepKeyCount:
			return keys, bytes.Clone(row.Key), nil
		case row.Newest != nil && row.Newest.CommitTS > f.request.MinCommitTs && (row.HasOlderRecords || row.Newest.Type != mvcc.RecordPut):
			keys = append(keys, bytes.Clone(row.Key))
		}
	}
}

// searchKey leaves isInsideKey set if the step has reached a bound.
func (f *duplicateFinder) searchKey() error {
	if !f.isInsideKey {
		newest, err := f.snapshot.SeekRecord(f.Key, f.request.MinCommitTs+1, mvcc.MaxTimestamp)
		if newest == nil {
			return err
		} else if newest.Type != mvcc.RecordPut {
			f.IsFinished, f.response.Pairs = true, nil
			f.response.KeyError = &import_sstpb.Error{Message: fmt.Sprintf(
				"[src/import/duplicate_detect.rs:88]: found a %s key with commits ts %d larger than min_commit_ts of importer %d",
				recordTypeNames[newest.Type], newest.CommitTS, f.request.MinCommitTs)}
			return nil
		}
		f.isInsideKey, f.lastTS, f.unreportedTS = true, newest.CommitTS, newest.CommitTS
	}
	for ; f.recordCount < duplicateStepRecordCount && f.byteCount < duplicateStepBytes; f.recordCount++ {
		version, err := f.snapshot.GetVersion(f.Key, f.lastTS-1)
		if err == nil && version != nil && version.Type == mvcc.RecordPut {
			err = f.addVersion(version)
		}
		if err != nil || version == nil || version.Type != mvcc.RecordPut || version.CommitTS <= f.request.MinCommitTs {
			f.isInsideKey = false
			return err
		}
		f.lastTS = version.CommitTS
	}
	return nil
}

func (f *duplicateFinder) addVersion(version *mvcc.Record) error {
	// With key_only, TiKV omits the newest Put. With Titan, its default, it fails instead.
	if ts := f.unreportedTS; ts != 0 && !f.request.KeyOnly {
		newest, err := f.snapshot.SeekRecord(f.Key, ts, ts)
		if newest != nil {
			err = f.addPair(newest)
		}
		if err != nil {
			return err
		}
	}
	f.unreportedTS = 0
	return f.addPair(version)
}

func (f *duplicateFinder) addPair(put *mvcc.Record) (err error) {
	pair := &import_sstpb.KvPair{Key: f.Key, CommitTs: put.CommitTS}
	if !f.request.KeyOnly {
		if pair.Value, err = f.snapshot.LoadValue(f.Key, put.Value); err != nil {
			return err
		}
	}
	f.response.Pairs, f.byteCount = append(f.response.Pairs, pair), f.byteCount+pair.Size()
	return f.snapshot.ReserveReply(pair.Size())
}
