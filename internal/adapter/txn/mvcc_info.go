package txn

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
	"github.com/parvane/kvbridge/internal/store/kv"
)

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
		if err := r.ReserveReply(lock.Value.Len()); err != nil {
			return nil, err
		}
		value, err := r.snapshot.LoadValue(key, lock.Value)
		if err != nil {
			return nil, err
		}
		info.Lock.ShortValue = describeValue(info, lock.StartTS, value)
	}
	records, values, err := r.loadHistory(key)
	if err != nil {
		return nil, err
	}
	for index, record := range records {
		write := &kvrpcpb.MvccWrite{
			Type: recordOperations[record.Type], StartTs: record.StartTS, CommitTs: record.CommitTS, ShortValue: describeValue(info, record.StartTS, values[index])}
		if record.IsProtected {
			write.ShortValue = []byte(sst.ProtectedRollbackValue)
		}
		if record.CommitTS <= maxTS {
			info.Writes = append(info.Writes, write)
		}
	}
	// TiKV stores long values by start timestamp.
	slices.SortStableFunc(info.Values, func(a, b *kvrpcpb.MvccValue) int { return cmp.Compare(b.StartTs, a.StartTs) })
	info.Values = slices.CompactFunc(info.Values, func(a, b *kvrpcpb.MvccValue) bool { return a.StartTs == b.StartTs })
	return info, nil
}

// loadHistory returns the records of key, newest first, and the value of each Put among them.
func (r *Reader) loadHistory(key []byte) (records []*mvcc.Record, values [][]byte, err error) {
	var reserveErr error
	err = visitRecords(r.snapshot, key, 0, func(record *mvcc.Record) bool {
		records, reserveErr = append(records, record), r.ReserveReply(record.Value.Len())
		return reserveErr == nil
	})
	if err = cmp.Or(err, reserveErr); err != nil {
		return nil, nil, err
	}
	values = make([][]byte, len(records))
	return records, values, r.snapshot.InterleaveTasks(len(records), func(index int) (err error) {
		if records[index].Type == mvcc.RecordPut {
			values[index], err = r.snapshot.LoadValue(key, records[index].Value)
		}
		return err
	})
}

// describeValue returns a short value, and adds a long one to info.
func describeValue(info *kvrpcpb.MvccInfo, startTS uint64, value []byte) []byte {
	if len(value) <= maxShortValueBytes {
		return value
	}
	info.Values = append(info.Values, &kvrpcpb.MvccValue{StartTs: startTS, Value: value})
	return nil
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
	var first KeySearch
	firstIndex := len(keys)
	err = r.snapshot.InterleaveTasks(len(keys), func(index int) error {
		return visitRecords(r.snapshot, keys[index], startTS, func(record *mvcc.Record) bool {
			if index < firstIndex && record.StartTS == startTS {
				firstIndex, first = index, KeySearch{Key: keys[index], IsFound: true, IsFinished: true, CommitTS: record.CommitTS}
			}
			return index < firstIndex
		})
	})
	if first.IsFound || err != nil {
		return first, err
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
