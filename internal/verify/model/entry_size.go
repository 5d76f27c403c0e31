package model

import (
	"encoding/binary"
	"fmt"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/raft_cmdpb"
)

const (
	// MaxEntryBytes bounds the Raft entry of one atomic write.
	MaxEntryBytes = 8 << 20
	// maxShortValueBytes is the longest value that TiKV stores inside a record.
	maxShortValueBytes = 255
	maxEncodedKeyBytes = 8192
	timestampBytes     = 8
	// taggedNumberBytes is the size of an optional 64-bit field with its tag.
	taggedNumberBytes = 1 + 8
	// assumedTerm stands for any Raft term below 128, which takes one byte.
	assumedTerm = 1

	defaultFamily, lockFamily, writeFamily = "default", "lock", "write"
)

func measureVarint[Number int | uint64](number Number) int {
	var buffer [binary.MaxVarintLen64]byte
	return binary.PutUvarint(buffer[:], uint64(number))
}

// measureCompactBytes returns the size of a string behind a zigzag length.
func measureCompactBytes(length int) int { return measureVarint(2*length) + length }

// measureField returns the size of a length-delimited protobuf field.
func measureField(length int) int { return countIf(length > 0, 1+measureVarint(length)+length) }

func measureKey(key string) int { return (len(key)/8 + 1) * 9 }

func countIf(isPresent bool, size int) int {
	if isPresent {
		return size
	}
	return 0
}

func (c lastChange) measure() int {
	return countIf(c.isKnown(), taggedNumberBytes+measureVarint(c.versionCount))
}

// measure returns the size of the lock in TiKV's lock column family.
func (l lock) measure() int {
	size := 1 + measureCompactBytes(len(l.primary)) + measureVarint(l.startTS) + measureVarint(l.ttl) + l.lastChange.measure() +
		countIf(isShortPut(l.kind, l.value), 2+len(l.value)) + countIf(l.conflict == unconfirmedConflict, 1) + countIf(l.txnSource != 0, 1+measureVarint(l.txnSource))
	for _, number := range []uint64{l.forUpdateTS, l.txnSize, l.minCommitTS, l.generation} {
		size += countIf(number != 0, taggedNumberBytes)
	}
	size += countIf(l.usesAsyncCommit, 1+measureVarint(len(l.secondaries)))
	for _, secondary := range l.secondaries {
		size += measureCompactBytes(len(secondary))
	}
	count := len(l.rollbackTimestamps)
	return size + countIf(count > 0, 1+measureVarint(count)+count*timestampBytes)
}

// measure returns 0 for an empty set, which TiKV deletes.
func (s lockSet) measure() int {
	if l, isLocked := s.getExclusive(); isLocked {
		return l.measure()
	}
	size := 2 + countIf(s.isShrinkOnly, 2) + measureVarint(len(s.members))
	for _, member := range s.members {
		size += measureCompactBytes(member.measure())
	}
	return countIf(!s.isEmpty(), size)
}

// measure returns the size of the record in TiKV's write column family, without a GC fence.
func (r record) measure() int {
	return 1 + measureVarint(r.startTS) + countIf(isShortPut(r.kind, r.value), 2+len(r.value)) + countIf(r.isProtected, 3) +
		countIf(r.hasOverlappedRollback, 1) + r.lastChange.measure() + countIf(r.txnSource != 0, 1+measureVarint(r.txnSource))
}

// countWrite adds a put, or a delete with valueBytes 0, to the Raft entry. It
// returns the size without framing, by which TiKV ends a step of a long command.
func (b *batch) countWrite(columnFamily string, keyBytes, valueBytes int) int {
	const commandTypeBytes = 2
	familyBytes := countIf(columnFamily != defaultFamily, len(columnFamily))
	b.entryBytes += measureField(commandTypeBytes + measureField(measureField(familyBytes)+measureField(keyBytes)+measureField(valueBytes)))
	return familyBytes + keyBytes + valueBytes
}

// checkEntrySize refuses a batch that exceeds MaxEntryBytes. The entry of a
// command that holds latches also carries the Raft term.
func (e *execution) checkEntrySize(holdsLatches bool) *failure {
	header := raft_cmdpb.RaftRequestHeader{
		RegionId: e.context.RegionId, Peer: e.context.Peer, RegionEpoch: e.context.RegionEpoch,
		SyncLog: e.context.SyncLog, ReplicaRead: e.context.ReplicaRead, ResourceGroupName: e.context.ResourceControlContext.GetResourceGroupName(),
		Term: max(e.context.Term, uint64(countIf(holdsLatches, assumedTerm))), Flags: uint64(countIf(e.isOnePhase, 1)),
	}
	size, regionID := uint64(measureField(header.Size())+e.entryBytes), e.region.Meta.GetId()
	if size <= MaxEntryBytes {
		return nil
	}
	return &failure{regionError: &errorpb.Error{
		Message:           fmt.Sprintf("raft entry is too large, region %d, entry size %d", regionID, size),
		RaftEntryTooLarge: &errorpb.RaftEntryTooLarge{RegionId: regionID, EntrySize: size},
	}}
}
