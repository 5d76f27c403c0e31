package protocol

import (
	"encoding/binary"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// CommitRequest is a decoded KindCommit request. Its slices alias the payload.
type CommitRequest struct {
	ClusterID      uint64
	MapEpoch       uint64
	ReadVersion    kv.Version
	Priority       kv.Priority
	ReadConflicts  []kv.Range
	WriteConflicts []kv.Range
	// Entry ends the payload, so that the leader proposes it without a copy.
	Entry Entry
	// StagedBytes is the size of the blocks to which Entry refers.
	StagedBytes int
}

// AppendCommitHeader starts a KindCommit request. The caller appends its blocks.
func AppendCommitHeader(buffer []byte, clusterMap *ClusterMap, commit *kv.Commit) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, clusterMap.ClusterID)
	buffer = binary.AppendUvarint(buffer, clusterMap.Epoch)
	buffer = append(AppendVersion(buffer, commit.ReadVersion), byte(commit.Priority))
	for _, ranges := range [...][]kv.Range{commit.ReadConflicts, commit.WriteConflicts} {
		buffer = binary.AppendUvarint(buffer, uint64(len(ranges)))
		for _, keys := range ranges {
			buffer = binaryreader.AppendPrefixed(binaryreader.AppendPrefixed(buffer, keys.Begin), keys.End)
		}
	}
	return AppendEntryHeader(buffer, EntryCommit)
}

// Decode fills the request from payload and reuses its conflict slices.
func (r *CommitRequest) Decode(payload []byte) error {
	input := newDecoder(payload)
	r.ClusterID = input.ReadLittleEndian()
	r.MapEpoch = input.ReadUvarint()
	r.ReadVersion = kv.Version(input.ReadLittleEndian())
	r.Priority = kv.Priority(input.ReadUint8())
	r.ReadConflicts = input.readRanges(r.ReadConflicts[:0])
	r.WriteConflicts = input.readRanges(r.WriteConflicts[:0])
	r.Entry = input.Rest
	if r.Entry.IsEmpty() || r.Entry.Type() != EntryCommit {
		return ErrMalformed
	}
	return r.validateBlocks()
}

func (r *CommitRequest) validateBlocks() error {
	r.StagedBytes = 0
	for body := r.Entry.Body(); len(body) > 0; {
		block, rest, err := DecodeBlock(body)
		if err != nil {
			return err
		}
		byteCount := 0
		if block.Encoding == EncodingReference {
			_, byteCount, err = block.DecodeReference()
		} else {
			_, err = block.GetDecodedLength()
		}
		if err != nil {
			return err
		}
		body, r.StagedBytes = rest, r.StagedBytes+byteCount
	}
	return nil
}

func (d *decoder) readRanges(ranges []kv.Range) []kv.Range {
	for count := d.ReadCount(); count > 0 && !d.IsInvalid; count-- {
		if keys := (kv.Range{Begin: d.ReadPrefixed(), End: d.ReadPrefixed()}); !keys.IsEmpty() {
			ranges = append(ranges, keys)
		}
	}
	return ranges
}
