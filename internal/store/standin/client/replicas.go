package client

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const (
	probeInterval = 50 * time.Millisecond
	probeTimeout  = time.Second
	// maxProbeLag is the lag below which a suspect node is used again.
	maxProbeLag = kv.VersionsPerSecond / 50

	// The preferred replica is skipped while it is slower than another by both this
	// ratio and this margin. One read in slowReplicaSampleCount still measures it.
	slowReplicaRatio       = 3
	slowReplicaMargin      = 5 * time.Millisecond
	slowReplicaSampleCount = 32
	// maxTimedQueryCount is the largest request whose latency describes the node.
	maxTimedQueryCount = 16
)

// storageNode is the client's state for one storage process.
type storageNode struct {
	// endpoint carries short reads, and bulkEndpoint those with large replies.
	endpoint, bulkEndpoint *wire.Endpoint
	stagingEndpoint        *wire.Endpoint
	// isSuspect is set from a failure until a probe finds the node up to date.
	isSuspect atomic.Bool
	isRemoved atomic.Bool
	// meanLatency is a moving average in nanoseconds. Concurrent updates can be lost.
	meanLatency atomic.Int64
}

func (n *storageNode) observeLatency(latency time.Duration) {
	mean := n.meanLatency.Load()
	n.meanLatency.Store(mean + (int64(latency)-mean)/16)
}

func newStorageNode(dial wire.DialFunc, address string) *storageNode {
	return &storageNode{
		endpoint: wire.NewEndpoint(dial, address), bulkEndpoint: wire.NewEndpoint(dial, address), stagingEndpoint: wire.NewEndpoint(dial, address),
	}
}

func (n *storageNode) close() {
	n.isRemoved.Store(true)
	n.endpoint.Close()
	n.bulkEndpoint.Close()
	n.stagingEndpoint.Close()
}

// shardRoute lists a shard's replicas.
type shardRoute struct {
	replicas [protocol.ReplicaCount]*storageNode
	// preferredIndex is the replica tried first. All clients derive the same one,
	// so that each replica caches a third of its data.
	preferredIndex int
}

// routes is a cluster map resolved to connections.
type routes struct {
	clusterMap *protocol.ClusterMap
	// nodes is keyed by address.
	nodes     map[string]*storageNode
	nodesByID map[protocol.NodeID]*storageNode
	shards    []shardRoute
}

// getRoutes returns routes that are at least as new as clusterMap.
func (db *DB) getRoutes(clusterMap *protocol.ClusterMap) *routes {
	if current := db.routes.Load(); current.clusterMap == clusterMap {
		return current
	}
	db.routesMutex.Lock()
	defer db.routesMutex.Unlock()
	current := db.routes.Load()
	if current.clusterMap != nil && current.clusterMap.Epoch >= clusterMap.Epoch {
		return current
	}
	next := db.buildRoutes(clusterMap, current.nodes)
	db.routes.Store(next)
	for address, node := range current.nodes {
		if next.nodes[address] == nil {
			node.close()
		}
	}
	return next
}

func (db *DB) buildRoutes(clusterMap *protocol.ClusterMap, existing map[string]*storageNode) *routes {
	built := &routes{clusterMap: clusterMap, nodes: map[string]*storageNode{}, shards: make([]shardRoute, len(clusterMap.Shards))}
	nodesByID := map[protocol.NodeID]*storageNode{}
	built.nodesByID = nodesByID
	for _, registered := range clusterMap.Nodes {
		address := registered.Address
		if built.nodes[address] == nil {
			built.nodes[address] = existing[address]
		}
		if built.nodes[address] == nil {
			built.nodes[address] = newStorageNode(db.config.Dial, address)
		}
		if nodesByID[registered.ID] = built.nodes[address]; db.ctx.Err() != nil {
			built.nodes[address].close()
		}
	}
	for index, shard := range clusterMap.Shards {
		for replica, id := range shard.Replicas {
			built.shards[index].replicas[replica] = nodesByID[id]
		}
		built.shards[index].preferredIndex = int(crc32.ChecksumIEEE(shard.Begin) % protocol.ReplicaCount)
	}
	return built
}

// chooseReplica skips skipCount replicas, and then suspect ones unless all are.
func (r *shardRoute) chooseReplica(skipCount int) *storageNode {
	first := r.preferredIndex + skipCount
	for offset := range protocol.ReplicaCount {
		switch node := r.replicas[(first+offset)%protocol.ReplicaCount]; {
		case node.isSuspect.Load():
		case skipCount > 0:
			return node
		default:
			return r.avoidSlowReplica(node)
		}
	}
	return r.replicas[first%protocol.ReplicaCount]
}

// avoidSlowReplica returns preferred, unless another replica is much faster.
func (r *shardRoute) avoidSlowReplica(preferred *storageNode) *storageNode {
	latency := preferred.meanLatency.Load()
	best, bestLatency := preferred, min(latency/slowReplicaRatio, latency-int64(slowReplicaMargin))
	for _, node := range r.replicas {
		if other := node.meanLatency.Load(); other < bestLatency && !node.isSuspect.Load() {
			best, bestLatency = node, other
		}
	}
	if best != preferred && rand.IntN(slowReplicaSampleCount) == 0 {
		return preferred
	}
	return best
}

// markSuspect diverts reads from node until it answers a probe and is up to date.
func (db *DB) markSuspect(node *storageNode) {
	if node.isSuspect.Swap(true) {
		return
	}
	failoverCount.Inc()
	go func() {
		for !node.isRemoved.Load() && clock.Sleep(db.ctx, probeInterval) == nil {
			if db.probeNode(node) {
				node.isSuspect.Store(false)
				return
			}
		}
	}()
}

func (db *DB) probeNode(node *storageNode) bool {
	ctx, cancel := context.WithTimeout(db.ctx, probeTimeout)
	defer cancel()
	highestVersion := db.highestVersion.Load()
	reply, err := node.endpoint.Call(ctx, protocol.KindProbe, nil)
	if err != nil {
		return false
	}
	appliedVersion, err := protocol.DecodeVersion(reply.Payload)
	return err == nil && appliedVersion >= highestVersion-maxProbeLag
}
