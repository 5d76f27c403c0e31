package log

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/parvane/kvbridge/internal/store/standin/files"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wal"
)

// The first byte of a record in the write-ahead file.
const (
	// recordEntry holds a term, an index and data. It replaces the log from that index on.
	recordEntry = iota + 1
	// recordVote holds a term and the vote in it.
	recordVote
	// recordTruncation holds a checkpoint, which replaces the entries through its index.
	recordTruncation
	// recordSnapshot holds a checkpoint, which replaces all entries.
	recordSnapshot
)

const entryRecordHeaderBytes = 17

func encodeRecordHeader(recordType byte, term, indexOrVote uint64) (header [entryRecordHeaderBytes]byte) {
	header[0] = recordType
	binary.LittleEndian.PutUint64(header[1:], term)
	binary.LittleEndian.PutUint64(header[9:], indexOrVote)
	return header
}

// replay accumulates the records of a write-ahead file. The file can begin at
// any entry, and the checkpoint that covers the removed ones comes later.
type replay struct {
	hardState  raftpb.HardState
	checkpoint protocol.Checkpoint
	firstIndex uint64
	slots      []slot
}

func (r *replay) visitRecord(position wal.Position, record []byte) (err error) {
	if len(record) < entryRecordHeaderBytes {
		return fmt.Errorf("%w: record of %d bytes", files.ErrCorrupt, len(record))
	}
	term, indexOrVote := binary.LittleEndian.Uint64(record[1:]), binary.LittleEndian.Uint64(record[9:])
	body := record[entryRecordHeaderBytes:]
	switch record[0] {
	case recordEntry:
		return r.appendSlot(indexOrVote, slot{term: term, length: len(body), position: position})
	case recordVote:
		r.hardState = raftpb.HardState{Term: term, Vote: indexOrVote}
	case recordSnapshot:
		r.slots = nil
		fallthrough
	case recordTruncation:
		r.checkpoint, err = protocol.DecodeCheckpoint(body)
	default:
		err = fmt.Errorf("%w: record type %d", files.ErrCorrupt, record[0])
	}
	return err
}

func (r *replay) appendSlot(index uint64, entry slot) error {
	if len(r.slots) == 0 || index < r.firstIndex {
		r.firstIndex, r.slots = index, nil
	}
	if next := r.firstIndex + uint64(len(r.slots)); index > next {
		return fmt.Errorf("%w: entries %d to %d are missing", files.ErrCorrupt, next, index-1)
	}
	r.slots = append(r.slots[:index-r.firstIndex], entry)
	return nil
}

// openEntryStore loads the log of a data directory.
func openEntryStore(directory *files.Directory, segmentBytes int) (*entryStore, error) {
	loaded := replay{
		hardState:  raftpb.HardState{Term: 1},
		checkpoint: protocol.Checkpoint{Index: 1, Term: 1, Map: &protocol.ClusterMap{}},
	}
	file, err := wal.Open(directory, wal.Options{SegmentBytes: segmentBytes, PreparesSegments: true}, loaded.visitRecord)
	if err != nil {
		return nil, err
	}
	store := &entryStore{file: file, segmentBytes: segmentBytes, hardState: loaded.hardState, checkpoint: loaded.checkpoint}
	if next := store.checkpoint.Index + 1; len(loaded.slots) > 0 {
		if loaded.firstIndex > next {
			_ = file.Close()
			return nil, fmt.Errorf("%w: %s lacks entries %d to %d", files.ErrCorrupt, directory.Path, next, loaded.firstIndex-1)
		}
		store.slots = loaded.slots[min(next-loaded.firstIndex, uint64(len(loaded.slots))):]
	}
	for _, entry := range store.slots {
		store.dataBytes += int64(entry.length)
		store.lastPosition = entry.position
	}
	return store, nil
}
