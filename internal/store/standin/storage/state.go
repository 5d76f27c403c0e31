package storage

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/files"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

const identityFileName = "IDENTITY"

// identity is assigned by the log leader and never changes.
type identity struct {
	ClusterID uint64          `json:"cluster_id"`
	Node      protocol.NodeID `json:"node"`
}

// logState is a function of the log through Index.
type logState struct {
	Index    uint64     `json:"index"`
	Version  kv.Version `json:"version"`
	MapEpoch uint64     `json:"map_epoch"`
	// HasShards is false until the cluster's first shard exists.
	HasShards bool `json:"has_shards"`
	// Assigned holds the ranges of which this node has received every mutation
	// since the range's version.
	Assigned rangeSet `json:"assigned"`
}

// diskState describes Pebble's content. It is written in the same batch as that
// content, so whatever a crash leaves is consistent.
//
// In a range of Held, Pebble holds the keys as of the later of Version and the
// range's version. Replaying the log from Index then yields every snapshot from
// the range's version on, because mutations are blind writes.
type diskState struct {
	logState
	Held rangeSet `json:"held"`
}

// getReadable returns the held ranges that have missed no mutation since they were copied.
func getReadable(held, assigned rangeSet) (readable rangeSet) {
	for _, assignment := range assigned {
		for _, part := range held.clip(assignment.Range) {
			if part.Version >= assignment.Version {
				readable = append(readable, part)
			}
		}
	}
	return readable
}

// getMissing returns the assigned ranges that must be copied from another replica.
func (s *diskState) getMissing() rangeSet {
	return s.Assigned.subtract(getReadable(s.Held, s.Assigned))
}

// advanceTo returns the state after Pebble has received the mutations through next.
func (s *diskState) advanceTo(next logState) *diskState {
	held := getReadable(s.Held, next.Assigned)
	for _, copied := range s.Held {
		if copied.Version > next.Version {
			held = held.overlay(rangeSet{copied})
		}
	}
	return &diskState{logState: next, Held: held.replaceOldVersions(next.Version, next.Version)}
}

// assign returns the state after the entry with clusterMap. Assignments through
// diskVersion lose their version, which Held no longer needs, so that they merge.
func (s logState) assign(clusterMap *protocol.ClusterMap, node protocol.NodeID, diskVersion kv.Version) logState {
	var ranges []versionedRange
	for index := range clusterMap.Shards {
		if clusterMap.Shards[index].IsAssignedTo(node) {
			ranges = append(ranges, versionedRange{clusterMap.GetShardRange(index), s.Version})
		}
	}
	assigned := newRangeSet(ranges)
	kept := s.Assigned.subtract(s.Assigned.subtract(assigned)).replaceOldVersions(diskVersion, 0)
	s.Assigned, s.MapEpoch, s.HasShards = assigned.overlay(kept), clusterMap.Epoch, len(clusterMap.Shards) > 0
	return s
}

// readDurableState returns the state that a crash would leave.
func readDurableState(db *pebble.DB) (state *diskState, err error) {
	iterator, err := db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true, LowerBound: []byte{byte(stateSpace)}, UpperBound: []byte{byte(stateSpace) + 1}})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	state = &diskState{}
	if iterator.First() {
		if err := json.Unmarshal(iterator.Value(), state); err != nil {
			return nil, fmt.Errorf("%w: storage state: %w", files.ErrCorrupt, err)
		}
	}
	return state, nil
}
