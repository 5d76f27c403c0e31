package protocol

import (
	"encoding/json"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// MemberCount is the number of log nodes.
const MemberCount = 3

// Member is one log node. Its Raft ID is its index in Members plus one.
type Member struct {
	Address string `json:"address"`
	// Generation counts the replacements of this member.
	Generation uint64 `json:"generation"`
}

// Members lists the log nodes.
type Members [MemberCount]Member

// Merge returns, for each index, the member with the higher generation.
func (m Members) Merge(other Members) Members {
	for index, member := range other {
		if member.Generation > m[index].Generation || m[index].Address == "" {
			m[index] = member
		}
	}
	return m
}

// IsOtherCluster reports whether two cluster IDs are both known and differ.
func IsOtherCluster(first, second uint64) bool { return first != 0 && second != 0 && first != second }

// Checkpoint is the log's replicated state after the entry at Index.
type Checkpoint struct {
	Index   uint64      `json:"index"`
	Term    uint64      `json:"term"`
	Version kv.Version  `json:"version"`
	Map     *ClusterMap `json:"map"`
}

// DecodeCheckpoint decodes and validates a checkpoint.
func DecodeCheckpoint(encoded []byte) (Checkpoint, error) {
	var fields struct {
		Checkpoint
		Map json.RawMessage `json:"map"`
	}
	err := json.Unmarshal(encoded, &fields)
	if err == nil {
		fields.Checkpoint.Map, err = DecodeClusterMap(fields.Map)
	}
	return fields.Checkpoint, err
}

// DiscoverRequest asks a log node for its role and for a map newer than MapEpoch.
type DiscoverRequest struct {
	MapEpoch uint64 `json:"map_epoch"`
	// ClusterID and LeaderlessNode identify a storage node whose report the leader did not answer.
	ClusterID      uint64 `json:"cluster_id,omitempty"`
	LeaderlessNode NodeID `json:"leaderless_node,omitempty"`
	// ClientID is random, and is set if the log node has recently answered the sender.
	ClientID uint64 `json:"client_id,omitempty"`
	// IsLeaderless means that no leader has answered the sender for seconds.
	IsLeaderless bool `json:"is_leaderless,omitempty"`
	// ListsClients asks for DiscoverResponse.Clients.
	ListsClients bool `json:"lists_clients,omitempty"`
}

// DiscoverResponse describes one log node.
type DiscoverResponse struct {
	// ClusterID is 0 until the node has applied its cluster's first entry.
	ClusterID   uint64  `json:"cluster_id,omitempty"`
	Members     Members `json:"members"`
	MemberIndex int     `json:"member_index"`
	Term        uint64  `json:"term"`
	IsLeader    bool    `json:"is_leader"`
	// AppliedVersion is the newest version that the node can stream.
	AppliedVersion kv.Version `json:"applied_version"`
	// RetainedBytes is the size of the node's log.
	RetainedBytes int64 `json:"retained_bytes,omitempty"`
	// LeaderlessNodes are the storage nodes that recently reported to this follower,
	// because the leader did not answer them.
	LeaderlessNodes []NodeID `json:"leaderless_nodes,omitempty"`
	// Clients maps the ClientID of recent requests to IsLeaderless. It is empty unless one is leaderless.
	Clients map[uint64]bool `json:"clients,omitempty"`
	// PrefersStaging asks clients to keep large blocks off the log.
	PrefersStaging bool   `json:"prefers_staging,omitempty"`
	Release        string `json:"release,omitempty"`
	// Map is an encoded ClusterMap. Only the leader sets it.
	Map json.RawMessage `json:"map,omitempty"`
}

// SubscribeRequest starts a stream of the committed entries after Index.
type SubscribeRequest struct {
	ClusterID uint64 `json:"cluster_id"`
	Node      NodeID `json:"node"`
	Index     uint64 `json:"index"`
}

// Report is a storage node's registration and heartbeat.
type Report struct {
	// ClusterID and Node.ID are zero until the node has registered.
	ClusterID      uint64      `json:"cluster_id"`
	Node           StorageNode `json:"node"`
	AppliedVersion kv.Version  `json:"applied_version"`
	// DurableIndex is the last log entry that the node will not need again.
	DurableIndex uint64 `json:"durable_index"`
	// DurableEpoch is the map's epoch at DurableIndex.
	DurableEpoch uint64 `json:"durable_epoch"`
	// Missing holds the ranges assigned at DurableEpoch whose data is not on disk.
	Missing []kv.Range `json:"missing,omitempty"`
	// IsReady is set while the node is up to date and serves all its shards.
	IsReady bool `json:"is_ready,omitempty"`
	// IsCompactionBehind asks for batch commits to be delayed.
	IsCompactionBehind bool `json:"is_compaction_behind,omitempty"`
	// CopyFailureDuration is the time for which every attempt to copy a missing range has failed.
	CopyFailureDuration time.Duration `json:"copy_failure_duration,omitempty"`
	// Disk is absent if the file system does not report its free space.
	Disk    Disk   `json:"disk,omitzero"`
	Release string `json:"release,omitempty"`
	// Shards is set in about one report a second.
	Shards []ShardStatistics `json:"shards,omitempty"`
}

// ShardStatistics is one replica's sampled view of a shard.
type ShardStatistics struct {
	Keys  kv.Range `json:"keys"`
	Bytes int64    `json:"bytes"`
	// ReadLoad and WriteLoad are in operations a second, where a KiB counts as one more.
	ReadLoad  float64 `json:"read_load"`
	WriteLoad float64 `json:"write_load"`
	// SizeMedian and LoadMedian halve the shard. They are empty if no key does.
	SizeMedian []byte `json:"size_median,omitempty"`
	LoadMedian []byte `json:"load_median,omitempty"`
}

// ReportResponse tells a storage node its identity. Node is zero until the
// registration is committed.
type ReportResponse struct {
	ClusterID uint64     `json:"cluster_id"`
	Node      NodeID     `json:"node"`
	Version   kv.Version `json:"version"`
}

// ExcludeRequest starts or cancels moving all shards off a storage node.
type ExcludeRequest struct {
	Address    string `json:"address"`
	IsExcluded bool   `json:"is_excluded"`
}

// ReplaceMemberRequest tells a surviving log node about a replacement.
type ReplaceMemberRequest struct {
	Members Members `json:"members"`
}

// RecoveryState is what log nodes exchange when one of them starts.
type RecoveryState struct {
	ClusterID   uint64  `json:"cluster_id"`
	Members     Members `json:"members"`
	MemberIndex int     `json:"member_index"`
	Term        uint64  `json:"term"`
	LastIndex   uint64  `json:"last_index"`
	LastTerm    uint64  `json:"last_term"`
}

// SampleRequest asks a storage node about the size of a range.
type SampleRequest struct {
	Keys kv.Range `json:"keys"`
	// PartBytes, if positive, asks for split points at this distance.
	PartBytes int64 `json:"part_bytes"`
	// CarryBytes is the size of the current part before Keys.Begin.
	CarryBytes int64 `json:"carry_bytes"`
}

// SampleResponse answers a SampleRequest.
type SampleResponse struct {
	Bytes       int64    `json:"bytes"`
	SplitPoints [][]byte `json:"split_points"`
	CarryBytes  int64    `json:"carry_bytes"`
}

// Status is the log leader's view of the store.
type Status struct {
	ClusterID uint64     `json:"cluster_id"`
	Leader    string     `json:"leader"`
	Term      uint64     `json:"term"`
	Version   kv.Version `json:"version"`
	// FirstIndex and CommitIndex delimit the retained log, which takes LogBytes.
	FirstIndex  uint64 `json:"first_index"`
	CommitIndex uint64 `json:"commit_index"`
	LogBytes    int64  `json:"log_bytes"`
	// Throttled is "none", "batch" or "default": the highest priority being delayed.
	Throttled        string `json:"throttled"`
	IsStaging        bool   `json:"is_staging"`
	MapEpoch         uint64 `json:"map_epoch"`
	ShardCount       int    `json:"shard_count"`
	MovingShardCount int    `json:"moving_shard_count"`
	// DegradedShardCount counts shards with fewer than three live, complete replicas.
	DegradedShardCount int             `json:"degraded_shard_count"`
	Members            []MemberStatus  `json:"members"`
	StorageNodes       []StorageStatus `json:"storage_nodes"`
}

// MemberStatus describes a log node.
type MemberStatus struct {
	Address    string `json:"address"`
	IsLive     bool   `json:"is_live"`
	LagEntries uint64 `json:"lag_entries"`
	// Release is not known to the leader. A client can set it from the member's DiscoverResponse.
	Release string `json:"release,omitempty"`
}

// StorageStatus describes a storage node.
type StorageStatus struct {
	StorageNode
	IsLive       bool    `json:"is_live"`
	LagSeconds   float64 `json:"lag_seconds"`
	DurableIndex uint64  `json:"durable_index"`
	ShardCount   int     `json:"shard_count"`
	Bytes        int64   `json:"bytes"`
	Load         float64 `json:"load"`
	Disk         Disk    `json:"disk,omitzero"`
	Release      string  `json:"release,omitempty"`
}
