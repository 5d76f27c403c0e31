package txn

import "github.com/parvane/kvbridge/internal/format/mvcc"

// TiKV uses a Lock record's reference to the last change to skip records when it
// reads. Here the head record serves that purpose, and the reference only appears
// in MvccGetByKey, in entry sizes and in total_versions.

// minSkippedVersionCount is the distance from which TiKV follows a reference instead of walking.
const minSkippedVersionCount = 8

// noLastChange is the reference of a key without a row.
var noLastChange = mvcc.LastChange{VersionCount: 1}

// findLastChange returns the reference for a new lock on key.
func (b *Batch) findLastChange(key []byte) mvcc.LastChange {
	return b.searchKey(key, searchLastChange, 0).lastChange
}

func computeLastChange(reader mvcc.KeyReader, key []byte) (mvcc.LastChange, error) {
	newest, err := reader.SeekRecord(key, 0, mvcc.MaxTimestamp)
	switch {
	case err != nil || newest == nil || newest.LastChange == noLastChange:
		return noLastChange, err
	case newest.IsVersion():
		return mvcc.LastChange{CommitTS: newest.CommitTS, VersionCount: 1}, nil
	case newest.LastChange.VersionCount > 0:
		return mvcc.LastChange{CommitTS: newest.LastChange.CommitTS, VersionCount: newest.LastChange.VersionCount + 1}, nil
	}
	version, err := reader.GetVersion(key, mvcc.MaxTimestamp)
	if err != nil || version == nil || version.Type != mvcc.RecordPut {
		return noLastChange, err
	}
	lastChange := mvcc.LastChange{CommitTS: version.CommitTS, VersionCount: 1}
	for record := newest; err == nil && record != nil && record.LastChange.VersionCount < minSkippedVersionCount; {
		if record.LastChange == noLastChange {
			return noLastChange, nil
		}
		if lastChange.VersionCount++; record.CommitTS-1 == version.CommitTS {
			break
		}
		record, err = reader.SeekRecord(key, version.CommitTS+1, record.CommitTS-1)
	}
	return lastChange, err
}

// countStepsToVersion returns the iterator steps that TiKV's get at ts takes after its
// seek, as far as the key's newest record determines them. The result is a lower bound
// if newest is a Rollback or is above ts.
func countStepsToVersion(newest *mvcc.Record, ts uint64) uint64 {
	switch {
	case newest == nil || newest.IsVersion() || newest.CommitTS > ts || newest.LastChange == noLastChange:
		return 0
	case newest.LastChange.VersionCount >= minSkippedVersionCount:
		return 1
	}
	return max(newest.LastChange.VersionCount, 1)
}
