package protocol

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"sort"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// ReplicaCount is the number of storage nodes that hold a shard.
const ReplicaCount = 3

// maxLeaderSubscriberCount is the largest number of storage nodes that follow
// the log leader. More nodes follow its followers, to spare the leader's link.
const maxLeaderSubscriberCount = 4

// KeySpaceEnd is the exclusive upper bound of all keys. It must not be modified.
var KeySpaceEnd = []byte{0xff}

// NodeID identifies a storage node. Zero means none.
type NodeID uint32

// StorageNode is a registered storage process.
type StorageNode struct {
	ID            NodeID `json:"id"`
	Address       string `json:"address"`
	FailureDomain string `json:"failure_domain"`
	// IsExcluded is set while an operator wants the node's shards moved away.
	IsExcluded bool `json:"is_excluded,omitempty"`
}

// Shard is the key range from Begin to the next shard's Begin.
type Shard struct {
	Begin    []byte               `json:"begin"`
	Replicas [ReplicaCount]NodeID `json:"replicas"`
	// Move is the zero value unless a replica is being replaced.
	Move Move `json:"move,omitzero"`
}

// Move replaces Source by Target, which receives the shard's mutations while it
// copies the shard.
type Move struct {
	Source NodeID `json:"source"`
	Target NodeID `json:"target"`
	// Epoch is that of the map that started the move.
	Epoch uint64 `json:"epoch"`
	// IsPaced limits the rate of the copy. It is set unless the move repairs or drains.
	IsPaced bool `json:"is_paced,omitempty"`
}

// Team is the sorted set of nodes that receive a shard's mutations, padded with zeros.
type Team [ReplicaCount + 1]NodeID

// GetTeam returns the shard's replicas and the target of its move.
func (s *Shard) GetTeam() Team {
	team := Team{s.Replicas[0], s.Replicas[1], s.Replicas[2], s.Move.Target}
	slices.Sort(team[:])
	return team
}

// IsAssignedTo reports whether node receives the shard's mutations.
func (s *Shard) IsAssignedTo(node NodeID) bool {
	return node != 0 && (s.Move.Target == node || slices.Contains(s.Replicas[:], node))
}

// ClusterMap assigns the key space to storage nodes. It changes only through log
// entries, and a published map is immutable.
type ClusterMap struct {
	ClusterID uint64 `json:"cluster_id"`
	Epoch     uint64 `json:"epoch"`
	// MinWriteEpoch is the last epoch that assigned a key to an additional node.
	// A commit routed with an older map would miss that node and is refused.
	MinWriteEpoch uint64        `json:"min_write_epoch"`
	LastNodeID    NodeID        `json:"last_node_id"`
	Nodes         []StorageNode `json:"nodes"`
	// Shards is sorted and covers the key space. It is empty until three failure
	// domains have registered.
	Shards []Shard `json:"shards"`
}

// DecodeClusterMap decodes and validates a map.
func DecodeClusterMap(encoded []byte) (*ClusterMap, error) {
	clusterMap := &ClusterMap{}
	if err := json.Unmarshal(encoded, clusterMap); err != nil {
		return nil, fmt.Errorf("%w: cluster map: %w", ErrMalformed, err)
	}
	for index, shard := range clusterMap.Shards {
		isOrdered := index == 0 && len(shard.Begin) == 0 ||
			index > 0 && bytes.Compare(clusterMap.Shards[index-1].Begin, shard.Begin) < 0
		if !isOrdered {
			return nil, fmt.Errorf("%w: shard %d is out of order", ErrMalformed, index)
		}
	}
	return clusterMap, nil
}

// Clone returns a copy with the next epoch, for the caller to modify.
func (m *ClusterMap) Clone() *ClusterMap {
	next := *m
	next.Epoch++
	next.Nodes, next.Shards = slices.Clone(m.Nodes), slices.Clone(m.Shards)
	return &next
}

// FindShard returns the index of the shard that holds key.
func (m *ClusterMap) FindShard(key []byte) int {
	return sort.Search(len(m.Shards), func(index int) bool { return bytes.Compare(m.Shards[index].Begin, key) > 0 }) - 1
}

// FindShardBefore returns the index of the shard that holds the keys just below
// end, which must not be empty.
func (m *ClusterMap) FindShardBefore(end []byte) int {
	return sort.Search(len(m.Shards), func(index int) bool { return bytes.Compare(m.Shards[index].Begin, end) >= 0 }) - 1
}

// GetShardRange returns the keys of the shard at index.
func (m *ClusterMap) GetShardRange(index int) kv.Range {
	if index+1 < len(m.Shards) {
		return kv.Range{Begin: m.Shards[index].Begin, End: m.Shards[index+1].Begin}
	}
	return kv.Range{Begin: m.Shards[index].Begin, End: KeySpaceEnd}
}

// FindNode returns the node with the given ID, or nil.
func (m *ClusterMap) FindNode(id NodeID) *StorageNode {
	for index := range m.Nodes {
		if m.Nodes[index].ID == id {
			return &m.Nodes[index]
		}
	}
	return nil
}

// IsStreamedFromLeader reports whether storage nodes should follow the log leader.
func (m *ClusterMap) IsStreamedFromLeader() bool {
	return len(m.Nodes) <= maxLeaderSubscriberCount
}

// IntersectRanges returns the keys that lie in both ranges. It may be inverted,
// which kv.Range.IsEmpty reports as empty.
func IntersectRanges(first, second kv.Range) kv.Range {
	if bytes.Compare(second.Begin, first.Begin) > 0 {
		first.Begin = second.Begin
	}
	if bytes.Compare(second.End, first.End) < 0 {
		first.End = second.End
	}
	return first
}

// CountFailureDomains counts the failure domains of the nodes that are not excluded.
func (m *ClusterMap) CountFailureDomains() int {
	domains := map[string]bool{}
	for _, node := range m.Nodes {
		if !node.IsExcluded {
			domains[node.FailureDomain] = true
		}
	}
	return len(domains)
}
