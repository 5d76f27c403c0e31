package txn

import (
	"cmp"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/raft_cmdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst"
)

// TiKV limits a command by the size of its Raft entry. This file computes that
// size, so that the same commands are refused, whatever the store's limits are.

const (
	maxShortValueBytes = sst.MaxShortValueBytes
	timestampBytes     = 8
	// fixedFieldBytes is a one-byte tag and a 64-bit number.
	fixedFieldBytes = 9
	// maxHeaderBytes bounds the entry's header without its resource group name.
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

// entryHeader holds the header fields that do not come from the request.
type entryHeader struct {
	// term is set for the commands that read a snapshot.
	term, flags uint64
}

// onePhaseFlag marks the entry of a one-phase commit.
const onePhaseFlag = 1

func checkEntrySize(writeBytes int, context *kvrpcpb.Context, fields entryHeader, maxEntryBytes int) error {
	group := context.GetResourceControlContext().GetResourceGroupName()
	if writeBytes == 0 || writeBytes+maxHeaderBytes+len(group) <= maxEntryBytes {
		return nil
	}
	header := raft_cmdpb.RaftRequestHeader{
		RegionId: context.GetRegionId(), Peer: context.GetPeer(), RegionEpoch: context.GetRegionEpoch(),
		Term: cmp.Or(fields.term, context.GetTerm()), Flags: fields.flags,
		SyncLog: context.GetSyncLog(), ReplicaRead: context.GetReplicaRead(), ResourceGroupName: group,
	}
	if size := writeBytes + computeFieldBytes(header.Size()); size > maxEntryBytes {
		return regionerror.NewEntryTooLarge(context.GetRegionId(), size)
	}
	return nil
}

// minEstimatedKeyCount is the key count from which a command's size is checked before its keys are
// read. A smaller command gets TiKV's exact size, and any key error that precedes the size check.
const minEstimatedKeyCount = 32 << 10

// EstimateEntryBytes returns a lower bound on the entry of a command that changes each of keys, or 0 for few keys.
func EstimateEntryBytes(keyspace mvcc.Keyspace, keys [][]byte) (size int) {
	if len(keys) < minEstimatedKeyCount {
		return 0
	}
	for _, key := range keys {
		if keyspace == mvcc.Transactional {
			size += computeRequestBytes(lockFamily, GetEncodedKeyLength(key), 0)
		} else {
			size += computeRequestBytes(defaultFamily, len(key), 0)
		}
	}
	return size
}

// measureWrites sums measure over the puts and deletes that TiKV makes for the writes from start on.
func (b *Batch) measureWrites(start position, measure func(family string, keyBytes, valueBytes int) int) int {
	size := 0
	var sizes lockSizer
	for index := start.lockCount; index < len(b.locks); index++ {
		change := &b.locks[index]
		keyBytes := GetEncodedKeyLength(change.Key)
		size += measure(lockFamily, keyBytes, sizes.computeLockBytes(change.Lock))
		if change.writesValue && change.Lock.Value.Len() > maxShortValueBytes {
			size += measure(defaultFamily, keyBytes+timestampBytes, change.Lock.Value.Len())
		} else if change.removesValue {
			size += measure(defaultFamily, keyBytes+timestampBytes, 0)
		}
	}
	for _, change := range b.records[start.recordCount:] {
		keyBytes := GetEncodedKeyLength(change.key) + timestampBytes
		size += measure(writeFamily, keyBytes, computeRecordBytes(change.record))
		if change.writesValue && change.record.Value.Len() > maxShortValueBytes {
			size += measure(defaultFamily, keyBytes, change.record.Value.Len())
		}
	}
	return size
}

// computeModificationBytes returns the size of one put or delete toward stepBytes.
func computeModificationBytes(family string, keyBytes, valueBytes int) int {
	return len(family) + keyBytes + valueBytes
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

func computeShortValueBytes(value mvcc.Value) int {
	if value.Len() > maxShortValueBytes {
		return 0
	}
	return 2 + value.Len()
}

// lockSizer keeps the sizes of member and secondary lists, which all writes of a
// repeated key share.
type lockSizer struct {
	sets        map[*mvcc.Lock]int
	secondaries map[*[]byte]int
}

func (s *lockSizer) computeSetBytes(set *mvcc.Lock) int {
	size, found := s.sets[set]
	if found {
		return size
	}
	if size = 2 + protowire.SizeVarint(uint64(len(set.Members))); set.IsShrinkOnly {
		size += 2
	}
	for _, member := range set.Members {
		size += computeCompactBytes(s.computeLockBytes(member))
	}
	setLazily(&s.sets, set, size)
	return size
}

func (s *lockSizer) computeSecondariesBytes(secondaries [][]byte) int {
	// client-go sends fewer secondaries than this.
	const minCachedCount = 256
	isCached := len(secondaries) >= minCachedCount
	if isCached && s.secondaries[&secondaries[0]] != 0 {
		return s.secondaries[&secondaries[0]]
	}
	size := 1 + protowire.SizeVarint(uint64(len(secondaries)))
	for _, secondary := range secondaries {
		size += computeCompactBytes(len(secondary))
	}
	if isCached {
		setLazily(&s.secondaries, &secondaries[0], size)
	}
	return size
}

func (s *lockSizer) computeLockBytes(lock *mvcc.Lock) int {
	if lock == nil {
		return 0
	} else if isShared(lock) {
		return s.computeSetBytes(lock)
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
		size += s.computeSecondariesBytes(lock.Secondaries)
	}
	if lock.IsLockedWithConflict {
		size++
	}
	if count := len(lock.RollbackTS); count > 0 {
		size += 1 + protowire.SizeVarint(uint64(count)) + timestampBytes*count
	}
	return size + computeTxnSourceBytes(lock.TxnSource) + computeLastChangeBytes(lock.LastChange)
}

func computeRecordBytes(record *mvcc.Record) int {
	if record == nil {
		return 0
	}
	size := 1 + protowire.SizeVarint(record.StartTS) + computeTxnSourceBytes(record.TxnSource) + computeLastChangeBytes(record.LastChange)
	if record.Type == mvcc.RecordPut {
		size += computeShortValueBytes(record.Value)
	} else if record.IsProtected {
		size += 2 + len(sst.ProtectedRollbackValue)
	}
	if record.HasOverlappedRollback {
		// The flag and the gc_fence.
		size += 1 + fixedFieldBytes
	}
	return size
}

func computeTxnSourceBytes(source uint64) int {
	if source == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(source)
}

func computeLastChangeBytes(lastChange mvcc.LastChange) int {
	if lastChange.VersionCount == 0 {
		return 0
	}
	return fixedFieldBytes + protowire.SizeVarint(lastChange.VersionCount)
}
