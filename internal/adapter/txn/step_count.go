package txn

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// maxStepCount bounds the records that a get reads only for total_versions, and so its store round trips.
const maxStepCount = 100

// stepSearch counts the iterator steps that TiKV's get of key takes over Lock and Rollback records.
type stepSearch struct {
	key []byte
	// minTS is the lowest timestamp above the version that the get has found.
	minTS uint64
	// getCount is the number of occurrences of key in the request.
	getCount, stepCount uint64
}

// deferStepCount queues a search unless version, which may be nil, is the key's newest record.
func (r *Reader) deferStepCount(key []byte, version *mvcc.Record) error {
	if !r.countsSteps {
		return nil
	}
	// GetVersion has loaded the head, so this call needs no store read.
	newest, err := r.snapshot.SeekRecord(key, 0, mvcc.MaxTimestamp)
	if err != nil || newest == nil || version != nil && version.CommitTS >= min(newest.CommitTS, r.ts) {
		return err
	}
	search := stepSearch{key: key, getCount: 1}
	if version != nil {
		search.minTS = version.CommitTS + 1
	}
	r.stepSearches = append(r.stepSearches, search)
	return nil
}

// addStepCounts runs the queued searches, which share their store reads, and adds the steps to GetStatistics.
func (r *Reader) addStepCounts() (err error) {
	searches := mergeStepSearches(r.stepSearches)
	r.stepSearches = nil
	if snapshot, ts := r.snapshot, r.ts; len(searches) == 1 {
		err = searches[0].countSteps(snapshot, ts)
	} else if len(searches) > 1 {
		err = snapshot.InterleaveTasks(len(searches), func(index int) error { return searches[index].countSteps(snapshot, ts) })
	}
	for _, search := range searches {
		r.GetStatistics.SeekCount += search.getCount * search.stepCount
	}
	return err
}

// mergeStepSearches leaves one search for each key, as InterleaveTasks requires.
func mergeStepSearches(searches []stepSearch) []stepSearch {
	slices.SortFunc(searches, func(left, right stepSearch) int { return bytes.Compare(left.key, right.key) })
	merged := searches[:0]
	for _, search := range searches {
		if last := len(merged) - 1; last >= 0 && bytes.Equal(merged[last].key, search.key) {
			merged[last].getCount++
		} else {
			merged = append(merged, search)
		}
	}
	return merged
}

func (s *stepSearch) countSteps(reader mvcc.KeyReader, maxTS uint64) error {
	for s.stepCount < maxStepCount {
		record, err := reader.SeekRecord(s.key, s.minTS, maxTS)
		if err != nil || record == nil || record.IsVersion() || record.LastChange == noLastChange {
			return err
		}
		if s.stepCount++; record.LastChange.VersionCount >= minSkippedVersionCount || record.CommitTS == s.minTS {
			break
		}
		maxTS = record.CommitTS - 1
	}
	return nil
}
