package log

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wal"
)

// slot is one retained entry. data is nil once evicted, which requires a position.
type slot struct {
	term     uint64
	length   int
	data     []byte
	position wal.Position
}

// entryStore is the raft.Storage of a node, guarded by the node's mutex.
//
// It holds an entry as soon as Raft emits it, before it is synced. That is safe
// because only acknowledgements and votes promise durability, and diskWriter
// holds those back.
type entryStore struct {
	file *wal.Log
	// onError receives a failed disk read, which Raft sees as a truncated entry.
	onError   func(error)
	hardState raftpb.HardState
	// checkpoint is the state before slots[0].
	checkpoint protocol.Checkpoint
	slots      []slot
	// Entries below firstCachedIndex are evicted.
	firstCachedIndex uint64
	cachedBytes      int
	// dataBytes is the total length of the slots.
	dataBytes    int64
	segmentBytes int
	// lastPosition is that of the entry that was synced last.
	lastPosition wal.Position
}

func getVoters() raftpb.ConfState { return raftpb.ConfState{Voters: []uint64{1, 2, 3}} }

func (s *entryStore) getLastIndex() uint64 { return s.checkpoint.Index + uint64(len(s.slots)) }

func (s *entryStore) getLastTerm() uint64 {
	term, _ := s.Term(s.getLastIndex())
	return term
}

// getSlot returns nil for an index that is not retained.
func (s *entryStore) getSlot(index uint64) *slot {
	if index <= s.checkpoint.Index || index > s.getLastIndex() {
		return nil
	}
	return &s.slots[index-s.checkpoint.Index-1]
}

// appendEntries replaces the log from the index of entries[0] on.
func (s *entryStore) appendEntries(entries []raftpb.Entry) {
	keptCount := entries[0].Index - s.checkpoint.Index - 1
	s.releaseSlots(s.slots[keptCount:])
	s.slots = s.slots[:keptCount]
	s.firstCachedIndex = min(s.firstCachedIndex, entries[0].Index)
	for _, entry := range entries {
		s.slots = append(s.slots, slot{term: entry.Term, length: len(entry.Data), data: entry.Data})
		s.cachedBytes += len(entry.Data)
		s.dataBytes += int64(len(entry.Data))
	}
}

func (s *entryStore) releaseSlots(slots []slot) {
	for _, released := range slots {
		s.cachedBytes -= len(released.data)
		s.dataBytes -= int64(released.length)
	}
	clear(slots)
}

// truncatePrefix drops the entries through checkpoint.Index, which is retained.
func (s *entryStore) truncatePrefix(checkpoint protocol.Checkpoint) {
	count := checkpoint.Index - s.checkpoint.Index
	s.releaseSlots(s.slots[:count])
	s.slots, s.checkpoint = s.slots[count:], checkpoint
}

// reset drops all entries and continues from checkpoint.
func (s *entryStore) reset(checkpoint protocol.Checkpoint) {
	s.releaseSlots(s.slots)
	s.slots, s.checkpoint, s.firstCachedIndex = nil, checkpoint, 0
}

// setPosition records where an entry was synced, unless it was replaced meanwhile.
func (s *entryStore) setPosition(index, term uint64, position wal.Position) {
	if synced := s.getSlot(index); synced != nil && synced.term == term {
		synced.position, s.lastPosition = position, position
	}
}

// getRetainedBytes returns the disk space that a truncation of all entries would free: what
// they span beyond one segment, and at least their data. Each sync is padded to a page, so
// small entries take many times their length.
func (s *entryStore) getRetainedBytes() int64 {
	if len(s.slots) == 0 || s.slots[0].position == (wal.Position{}) {
		return s.dataBytes
	}
	first, last := s.slots[0].position, s.lastPosition
	segmentCount := int64(last.Segment) - int64(first.Segment) - 1
	return max(s.dataBytes, segmentCount*int64(s.segmentBytes)+int64(last.Offset)-int64(first.Offset))
}

func (s *entryStore) evictEntries() {
	s.firstCachedIndex = max(s.firstCachedIndex, s.checkpoint.Index+1)
	for ; s.cachedBytes > maxCachedBytes; s.firstCachedIndex++ {
		oldest := s.getSlot(s.firstCachedIndex)
		if oldest == nil || oldest.position == (wal.Position{}) {
			return
		}
		s.cachedBytes -= len(oldest.data)
		oldest.data = nil
	}
}

// readData returns the data of a copy of a slot. It needs no lock.
func (s *entryStore) readData(entry slot) ([]byte, error) {
	if entry.data != nil || entry.length == 0 {
		return entry.data, nil
	}
	record, err := s.file.Read(entry.position)
	if err != nil {
		return nil, err
	}
	return record[entryRecordHeaderBytes:], nil
}

// InitialState implements raft.Storage.
func (s *entryStore) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	return raftpb.HardState{Term: s.hardState.Term, Vote: s.hardState.Vote, Commit: s.checkpoint.Index}, getVoters(), nil
}

// Entries implements raft.Storage.
func (s *entryStore) Entries(low, high, maxBytes uint64) ([]raftpb.Entry, error) {
	if low <= s.checkpoint.Index {
		return nil, raft.ErrCompacted
	}
	var entries []raftpb.Entry
	for index, totalBytes := low, uint64(0); index < high; index++ {
		stored := s.getSlot(index)
		if stored == nil {
			return nil, raft.ErrUnavailable
		}
		if totalBytes += uint64(stored.length) + entryRecordHeaderBytes; totalBytes > maxBytes && len(entries) > 0 {
			break
		}
		data, err := s.readData(*stored)
		if err != nil {
			s.onError(err)
			return nil, raft.ErrCompacted
		}
		entries = append(entries, raftpb.Entry{Index: index, Term: stored.term, Data: data})
	}
	return entries, nil
}

// Term implements raft.Storage.
func (s *entryStore) Term(index uint64) (uint64, error) {
	switch {
	case index < s.checkpoint.Index:
		return 0, raft.ErrCompacted
	case index == s.checkpoint.Index:
		return s.checkpoint.Term, nil
	case index > s.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.getSlot(index).term, nil
}

// LastIndex implements raft.Storage.
func (s *entryStore) LastIndex() (uint64, error) { return s.getLastIndex(), nil }

// FirstIndex implements raft.Storage.
func (s *entryStore) FirstIndex() (uint64, error) { return s.checkpoint.Index + 1, nil }

// Snapshot implements raft.Storage. It returns the oldest state and not the
// newest, so that its receiver also gets every entry that storage may need.
func (s *entryStore) Snapshot() (raftpb.Snapshot, error) {
	return raftpb.Snapshot{
		Data:     protocol.EncodeJSON(s.checkpoint),
		Metadata: raftpb.SnapshotMetadata{Index: s.checkpoint.Index, Term: s.checkpoint.Term, ConfState: getVoters()},
	}, nil
}
