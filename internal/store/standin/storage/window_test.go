package storage

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/process"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const testWindow = 50

// offlineNode is a node without background tasks, fed with log entries by the test.
type offlineNode struct {
	*Node
	t testing.TB
}

func newOfflineNode(t testing.TB, config Config) offlineNode {
	config.LogAddresses = []string{"unused"}
	config.Dial = refuseDial
	node := newNode(config)
	require.NoError(t, node.open())
	node.identity = identity{ClusterID: 1, Node: 1}
	node.CloseAfterStop(node.closeResources)
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	offline := offlineNode{node, t}
	offline.applyMapOf(protocol.Shard{Replicas: [3]protocol.NodeID{1, 2, 3}})
	return offline
}

func newSmallConfig() Config {
	return Config{
		Environment:   process.Environment{DataDirectory: "/data", FS: vfs.NewMem()},
		VersionWindow: testWindow, CacheBytes: 1 << 20, MemTableBytes: 1 << 20, SampleBytes: 64,
	}
}

func (n offlineNode) applyEntry(entry protocol.Entry) kv.Version {
	entry.SetVersion(n.applied.Version + 1)
	require.NoError(n.t, n.applyFrame(wire.Frame{Kind: protocol.KindEntry, ID: n.applied.Index + 1, Payload: entry}))
	n.publishApplied()
	_, err := n.expireGeneration()
	require.NoError(n.t, err)
	return n.applied.Version
}

func (n offlineNode) applyMapOf(shards ...protocol.Shard) kv.Version {
	clusterMap := protocol.ClusterMap{Epoch: n.applied.MapEpoch + 1, Shards: shards}
	return n.applyEntry(append(protocol.AppendEntryHeader(nil, protocol.EntryMap), protocol.EncodeJSON(clusterMap)...))
}

func (n offlineNode) commit(mutations ...kv.Mutation) kv.Version {
	var records, scratch []byte
	for _, mutation := range mutations {
		records = protocol.AppendMutation(records, mutation)
	}
	return n.applyEntry(protocol.AppendBlock(protocol.AppendEntryHeader(nil, protocol.EntryCommit), protocol.CompressBlock(protocol.Team{1}, records, &scratch)))
}

func (n offlineNode) expireWindow() {
	for range 2 * testWindow {
		n.commit()
	}
}

func (n offlineNode) read(version kv.Version, query kv.Query) (kv.Result, wire.Kind) {
	context := &readContext{request: protocol.ReadRequest{ClusterID: 1, Version: version, Queries: []kv.Query{query}}}
	if status := n.executeRead(context); status != protocol.StatusOK {
		return kv.Result{}, status
	}
	result, _, err := protocol.DecodeResult(context.reply, nil)
	require.NoError(n.t, err)
	return result, protocol.StatusOK
}

// newRandomKey returns keys with long common prefixes, zero bytes and prefixes of one another.
func newRandomKey(random *rand.Rand) []byte {
	key := []byte([]string{"", "a", "table_000000001_row_", "table_000000001_row_\x00", "table_000000001_index_00000002_value_000000003_"}[random.IntN(5)])
	for range random.IntN(7) {
		key = append(key, "\x00\x01m\xfe"[random.IntN(4)])
	}
	return key
}

func newRandomRange(random *rand.Rand) kv.Range {
	begin, end := newRandomKey(random), newRandomKey(random)
	if random.IntN(4) > 0 {
		end = append(bytes.Clone(begin), "\x00\x01m\xfe"[random.IntN(4)])
	}
	if bytes.Compare(begin, end) > 0 {
		begin, end = end, begin
	}
	return kv.Range{Begin: begin, End: append(end, 0)}
}

func addRandomMutation(random *rand.Rand, model map[string][]byte) kv.Mutation {
	key := newRandomKey(random)
	switch choice := random.IntN(100); {
	case choice == 0:
		keys := newRandomRange(random)
		maps.DeleteFunc(model, func(key string, _ []byte) bool { return keys.Contains([]byte(key)) })
		return kv.Mutation{Type: kv.ClearRange, Key: keys.Begin, Value: keys.End}
	case choice < 30:
		delete(model, string(key))
		return kv.Mutation{Type: kv.Clear, Key: key}
	}
	value := fmt.Append(nil, random.Uint32())
	model[string(key)] = value[:random.IntN(len(value))]
	return kv.Mutation{Key: key, Value: model[string(key)]}
}

func readModel(model map[string][]byte, query kv.Query) (pairs []kv.Pair) {
	keys := kv.Range{Begin: query.Begin, End: query.End}
	if query.End == nil {
		keys = kv.KeyRange(query.Begin)
	}
	for key, value := range model {
		if keys.Contains([]byte(key)) {
			pairs = append(pairs, kv.Pair{Key: []byte(key), Value: value})
		}
	}
	slices.SortFunc(pairs, func(first, second kv.Pair) int { return bytes.Compare(first.Key, second.Key) })
	if query.Reverse {
		slices.Reverse(pairs)
	}
	if query.Limit > 0 {
		pairs = pairs[:min(query.Limit, len(pairs))]
	}
	return pairs
}

func TestSnapshotsMatchModel(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		node := newOfflineNode(t, newSmallConfig())
		model, snapshots := map[string][]byte{}, map[kv.Version]map[string][]byte{}
		for step := range 300 {
			var mutations []kv.Mutation
			for range random.IntN(150) {
				mutations = append(mutations, addRandomMutation(random, model))
			}
			version := node.commit(mutations...)
			snapshots[version] = maps.Clone(model)
			for range 10 {
				readVersion := version - kv.Version(random.IntN(min(step, testWindow)+1))
				query := kv.Query{Begin: newRandomKey(random)}
				if keys := newRandomRange(random); random.IntN(3) > 0 {
					query = kv.Query{Begin: keys.Begin, End: keys.End, Limit: random.IntN(200), Reverse: random.IntN(2) == 0}
				}
				result, status := node.read(readVersion, query)
				require.Equal(t, protocol.StatusOK, status)
				require.Equal(t, readModel(snapshots[readVersion], query), result.Pairs, "seed %d, step %d, query %+v", seed, step, query)
			}
		}
		require.Greater(t, node.getDiskState().Version, kv.Version(200))
	}
}

func TestDenseRunOfPointReads(t *testing.T) {
	node := newOfflineNode(t, newSmallConfig())
	random, model := rand.New(rand.NewPCG(1, 2)), map[string][]byte{}
	context := &readContext{}
	for index := range 200 {
		context.request.Queries = append(context.request.Queries, kv.Query{Begin: []byte{'k', byte(index)}})
	}
	context.request.Queries = append(context.request.Queries, context.request.Queries[:50]...)
	for step := range 200 {
		mutation := kv.Mutation{Key: []byte{'k', byte(random.IntN(200))}, Value: []byte{byte(step)}}
		model[string(mutation.Key)] = mutation.Value
		context.request.ClusterID, context.request.Version = 1, node.commit(mutation)
		require.Equal(t, protocol.StatusOK, node.executeRead(context))
		reply := context.reply
		for _, query := range context.request.Queries {
			result, rest, err := protocol.DecodeResult(reply, nil)
			require.NoError(t, err)
			require.Equal(t, readModel(model, query), result.Pairs)
			reply = rest
		}
	}
}

func TestShortLivedKeysNeverReachPebble(t *testing.T) {
	node := newOfflineNode(t, newSmallConfig())
	node.commit(kv.Mutation{Key: []byte("stored"), Value: []byte("1")})
	node.expireWindow()
	var mutations []kv.Mutation
	for _, key := range []string{"lock1", "lock2", "stored"} {
		mutations = append(mutations, kv.Mutation{Key: []byte(key), Value: []byte("2")}, kv.Mutation{Type: kv.Clear, Key: []byte(key)})
	}
	node.commit(mutations...)
	node.expireWindow()
	require.NoError(t, node.db.Flush())
	statistics, err := node.db.ScanStatistics(t.Context(), []byte("dlock"), []byte("dlock9"), pebble.ScanStatisticsOptions{})
	require.NoError(t, err)
	require.Zero(t, statistics.Accumulated)
	result, _ := node.read(node.applied.Version, kv.Query{Begin: []byte{}, End: protocol.KeySpaceEnd})
	require.Empty(t, result.Pairs)
}

func TestWindowShrinksAtMemoryBound(t *testing.T) {
	config := newSmallConfig()
	config.WindowBytes = 1 << 20
	node := newOfflineNode(t, config)
	node.Tasks.Go(func() { node.Fail(node.runExpiry()) })
	first := node.commit(kv.Mutation{Key: []byte("key"), Value: []byte("old")})
	for range testWindow / 2 {
		node.commit(kv.Mutation{Key: []byte("key"), Value: make([]byte, 90_000)})
		require.LessOrEqual(t, node.getSealedBytes(), config.WindowBytes)
	}
	_, status := node.read(first, kv.Query{Begin: []byte("key")})
	require.Equal(t, protocol.StatusTooOld, status)
}

func TestRangeThatWasLostAndRegainedIsCopiedAgain(t *testing.T) {
	node := newOfflineNode(t, newSmallConfig())
	own, other := [3]protocol.NodeID{1, 2, 3}, [3]protocol.NodeID{2, 3, 4}
	node.commit(kv.Mutation{Key: []byte("a"), Value: []byte("1")}, kv.Mutation{Key: []byte("n"), Value: []byte("1")})
	node.expireWindow()
	node.applyMapOf(protocol.Shard{Replicas: own}, protocol.Shard{Begin: []byte("m"), Replicas: other})
	node.applyMapOf(protocol.Shard{Replicas: own})
	require.Empty(t, node.getFetchable(), "the window can still hold mutations of the first assignment")
	for range 2 {
		_, status := node.read(node.applied.Version, kv.Query{Begin: []byte("n")})
		require.Equal(t, protocol.StatusStaleMap, status)
		_, status = node.read(node.applied.Version, kv.Query{Begin: []byte("a"), End: []byte("z")})
		require.Equal(t, protocol.StatusStaleMap, status)
		result, _ := node.read(node.applied.Version, kv.Query{Begin: []byte("a"), End: []byte("m")})
		require.Len(t, result.Pairs, 1)
		node.expireWindow()
	}
	require.Len(t, node.getFetchable(), 1)
	require.Equal(t, "m", string(node.getFetchable()[0].Begin))
}

func TestSizeSampleFollowsWritesAndDeletes(t *testing.T) {
	node := newOfflineNode(t, newSmallConfig())
	estimate := func() float64 {
		node.expireWindow()
		response, err := node.sampleRange(protocol.SampleRequest{Keys: kv.PrefixRange(nil)})
		require.NoError(t, err)
		return float64(response.Bytes)
	}
	writeAll := func(valueBytes int) {
		var mutations []kv.Mutation
		for index := range 10_000 {
			mutations = append(mutations, kv.Mutation{Key: fmt.Appendf(nil, "%05d", index), Value: make([]byte, valueBytes)})
		}
		node.commit(mutations...)
	}
	writeAll(95)
	require.InEpsilon(t, 1_000_000, estimate(), 0.01)
	writeAll(15)
	require.InEpsilon(t, 200_000, estimate(), 0.15)
	node.commit(kv.Mutation{Type: kv.ClearRange, Key: []byte("0"), Value: []byte("1")})
	require.Zero(t, estimate())
	require.Empty(t, node.sampler.hashes)
}

func refuseDial(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
