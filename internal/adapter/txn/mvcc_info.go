package txn

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// protectedRollbackValue is the short value that marks a protected Rollback in TiKV.
const protectedRollbackValue = "p"

var recordOperations = [...]kvrpcpb.Op{
	mvcc.RecordPut:      kvrpcpb.Op_Put,
	mvcc.RecordDelete:   kvrpcpb.Op_Del,
	mvcc.RecordLock:     kvrpcpb.Op_Lock,
	mvcc.RecordRollback: kvrpcpb.Op_Rollback,
}

// GetMvccInfo lists the lock and the long values of key, and its records up to maxTS, newest first.
func GetMvccInfo(r *Reader, key []byte, maxTS uint64) (*kvrpcpb.MvccInfo, error) {
	if !r.Region.Contains(key) {
		return nil, r.Region.newKeyOutsideRegionError(key)
	}
	info := &kvrpcpb.MvccInfo{}
	lock, err := r.snapshot.GetLock(key)
	if err != nil {
		return nil, err
	}
	if members := listMembers(lock); len(members) > 0 {
		lock = members[0]
		info.Lock = &kvrpcpb.MvccLock{
			Type: lockOperations[lock.Type], StartTs: lock.StartTS, Primary: lock.Primary,
			LastChangeTs: lock.LastChange.CommitTS, VersionsToLastChange: lock.LastChange.VersionCount,
		}
		if info.Lock.ShortValue, err = r.describeValue(info, key, lock.StartTS, lock.Value); err != nil {
			return nil, err
		}
	}
	var records []*mvcc.Record
	if err := visitRecords(r.snapshot, key, 0, func(record *mvcc.Record) bool { records = append(records, record); return true }); err != nil {
		return nil, err
	}
	for _, record := range records {
		value := record.Value
		if record.Type != mvcc.RecordPut {
			value = mvcc.Value{}
		}
		if record.CommitTS > maxTS {
			if _, err := r.describeValue(info, key, record.StartTS, value); err != nil {
				return nil, err
			}
			continue
		}
		write := &kvrpcpb.MvccWrite{Type: recordOperations[record.Type], StartTs: record.StartTS, CommitTs: record.CommitTS}
		info.Writes = append(info.Writes, write)
		if record.IsProtected {
			write.ShortValue = []byte(protectedRollbackValue)
		} else if write.ShortValue, err = r.describeValue(info, key, record.StartTS, value); err != nil {
			return nil, err
		}
	}
	// TiKV stores long values by start timestamp.
	slices.SortStableFunc(info.Values, func(a, b *kvrpcpb.MvccValue) int { return cmp.Compare(b.StartTs, a.StartTs) })
	info.Values = slices.CompactFunc(info.Values, func(a, b *kvrpcpb.MvccValue) bool { return a.StartTs == b.StartTs })
	return info, nil
}

// describeValue returns a short value, and adds a long one to info.
func (r *Reader) describeValue(info *kvrpcpb.MvccInfo, key []byte, startTS uint64, value mvcc.Value) ([]byte, error) {
	if err := r.ReserveReply(value.Len()); err != nil {
		return nil, err
	}
	data, err := r.snapshot.LoadValue(key, value)
	if len(data) <= maxShortValueBytes {
		return data, err
	}
	info.Values = append(info.Values, &kvrpcpb.MvccValue{StartTs: startTS, Value: data})
	return nil, nil
}

// visitRecords calls visit for the records of key from the newest down to minTS,
// until it returns false.
func visitRecords(reader mvcc.KeyReader, key []byte, minTS uint64, visit func(*mvcc.Record) bool) error {
	for maxTS := mvcc.MaxTimestamp; ; {
		record, err := reader.SeekRecord(key, minTS, maxTS)
		if record == nil || err != nil {
			return err
		}
		if !visit(record) || record.CommitTS == minTS {
			return nil
		}
		maxTS = record.CommitTS - 1
	}
}

// searchStepKeyCount bounds the keys whose records one step of FindKeyByStartTS holds.
const searchStepKeyCount = 1024

// KeySearch is the result of one step of FindKeyByStartTS.
type KeySearch struct {
	// Key is the key that was found or, unless IsFinished is set, the start of the next step.
	Key                 []byte
	IsFound, IsFinished bool
	// CommitTS is the timestamp of the record that was found.
	CommitTS uint64
}

// FindKeyByStartTS searches from start for the first key of the region that has a
// record of the transaction startTS.
func FindKeyByStartTS(r *Reader, startTS uint64, start []byte) (KeySearch, error) {
	keys, err := listKeysWrittenSince(r, startTS, start)
	if err == nil {
		err = r.snapshot.Prefetch(keys, mvcc.PrefetchRecords)
	}
	if err != nil {
		return KeySearch{}, err
	}
	for _, key := range keys {
		search := KeySearch{Key: key, IsFinished: true}
		err := visitRecords(r.snapshot, key, startTS, func(record *mvcc.Record) bool {
			search.IsFound, search.CommitTS = record.StartTS == startTS, record.CommitTS
			return !search.IsFound
		})
		if search.IsFound || err != nil {
			return search, err
		}
	}
	if len(keys) < searchStepKeyCount {
		return KeySearch{IsFinished: true}, nil
	}
	return KeySearch{Key: kv.KeyAfter(keys[len(keys)-1])}, nil
}

// listKeysWrittenSince returns up to searchStepKeyCount keys from start that have
// a record at or above startTS. It stops at one whose newest record has that start timestamp.
func listKeysWrittenSince(r *Reader, startTS uint64, start []byte) (keys [][]byte, err error) {
	rows := scanWholeKeys(r.snapshot, ScanOptions{Start: start, KeyOnly: true, ExpectedRowCount: searchStepKeyCount}, mvcc.MaxTimestamp)
	for len(keys) < searchStepKeyCount {
		row, err := rows.Next()
		if row == nil || err != nil {
			return keys, err
		}
		if row.Newest != nil && row.Newest.CommitTS >= startTS && r.Region.Contains(row.Key) {
			// The key would otherwise keep its whole page in memory.
			keys = append(keys, bytes.Clone(row.Key))
			if row.Newest.StartTS == startTS {
				break
			}
		}
	}
	return keys, nil
}
