package txn

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/raft_cmdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// TiKV limits a command by the size of its Raft entry. This file computes that
// size, so that the same commands are refused, whatever the store's limits are.

const (
	// maxShortValueBytes is the largest value that TiKV keeps inside a lock or record.
	maxShortValueBytes = 255
	timestampBytes     = 8
	// fixedFieldBytes is a one-byte tag and a 64-bit number.
	fixedFieldBytes = 9
	// maxHeaderBytes bounds the entry's header.
	maxHeaderBytes = 128
)

// The names of TiKV's column families in an entry, where the default one is omitted.
const (
	defaultFamily = ""
	lockFamily    = "lock"
	writeFamily   = "write"
)

// GetEncodedKeyLength returns the length of the memcomparable form of key.
func GetEncodedKeyLength(key []byte) int {
	return (len(key)/8 + 1) * 9
}

func checkEntrySize(writeBytes int, context *kvrpcpb.Context, maxEntryBytes int) error {
	if writeBytes == 0 || writeBytes+maxHeaderBytes <= maxEntryBytes {
		return nil
	}
	header := raft_cmdpb.RaftRequestHeader{
		RegionId: context.GetRegionId(), Peer: context.GetPeer(), RegionEpoch: context.GetRegionEpoch(),
		Term: context.GetTerm(), SyncLog: context.GetSyncLog(), ReplicaRead: context.GetReplicaRead(),
	}
	if size := writeBytes + computeFieldBytes(header.Size()); size > maxEntryBytes {
		return newEntryTooLargeError(context.GetRegionId(), size)
	}
	return nil
}

func (b *Batch) computeWriteBytes() int {
	size := 0
	for index := range b.locks {
		change := &b.locks[index]
		size += computeRequestBytes(lockFamily, GetEncodedKeyLength(change.Key), computeLockBytes(change.Lock))
		if change.writesValue {
			size += computeLongValueBytes(change.Key, change.Lock.Value)
		}
	}
	for _, change := range b.records {
		size += computeRequestBytes(writeFamily, GetEncodedKeyLength(change.key)+timestampBytes, computeRecordBytes(change.record))
		if change.writesValue {
			size += computeLongValueBytes(change.key, change.record.Value)
		}
	}
	return size
}

// computeRequestBytes returns the size of one put or delete in an entry.
func computeRequestBytes(family string, keyBytes, valueBytes int) int {
	const commandTypeBytes = 2
	body := computeFieldBytes(len(family)) + computeFieldBytes(keyBytes) + computeFieldBytes(valueBytes)
	return computeFieldBytes(commandTypeBytes + computeFieldBytes(body))
}

// computeFieldBytes returns the size of a length-delimited protobuf field.
func computeFieldBytes(length int) int {
	if length == 0 {
		return 0
	}
	return 1 + protowire.SizeBytes(length)
}

// computeCompactBytes returns the size of a byte string after its signed varint length.
func computeCompactBytes(length int) int {
	return protowire.SizeVarint(protowire.EncodeZigZag(int64(length))) + length
}

func computeLongValueBytes(key []byte, value mvcc.Value) int {
	if value.Len() <= maxShortValueBytes {
		return 0
	}
	return computeRequestBytes(defaultFamily, GetEncodedKeyLength(key)+timestampBytes, value.Len())
}

func computeShortValueBytes(value mvcc.Value) int {
	if value.Len() > maxShortValueBytes {
		return 0
	}
	return 2 + value.Len()
}

func computeLockBytes(lock *mvcc.Lock) int {
	if lock == nil {
		return 0
	}
	if isShared(lock) {
		size := 2 + protowire.SizeVarint(uint64(len(lock.Members)))
		for _, member := range lock.Members {
			size += computeCompactBytes(computeLockBytes(member))
		}
		return size
	}
	size := 1 + computeCompactBytes(len(lock.Primary)) + protowire.SizeVarint(lock.StartTS) + protowire.SizeVarint(lock.TTL)
	if lock.Type == mvcc.LockPut {
		size += computeShortValueBytes(lock.Value)
	}
	for _, field := range [...]uint64{lock.ForUpdateTS, lock.TxnSize, lock.MinCommitTS, lock.Generation} {
		if field != 0 {
			size += fixedFieldBytes
		}
	}
	if lock.UseAsyncCommit {
		size += 1 + protowire.SizeVarint(uint64(len(lock.Secondaries)))
		for _, secondary := range lock.Secondaries {
			size += computeCompactBytes(len(secondary))
		}
	}
	if count := len(lock.RollbackTS); count > 0 {
		size += 1 + protowire.SizeVarint(uint64(count)) + timestampBytes*count
	}
	return size + computeTxnSourceBytes(lock.TxnSource)
}

func computeRecordBytes(record *mvcc.Record) int {
	if record == nil {
		return 0
	}
	size := 1 + protowire.SizeVarint(record.StartTS) + computeTxnSourceBytes(record.TxnSource)
	if record.Type == mvcc.RecordPut {
		size += computeShortValueBytes(record.Value)
	} else if record.IsProtected {
		size += 2 + len(protectedRollbackValue)
	}
	return size
}

func computeTxnSourceBytes(source uint64) int {
	if source == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(source)
}
