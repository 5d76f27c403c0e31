package standintest_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/client"
	"github.com/parvane/kvbridge/internal/store/standin/discovery"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/standintest"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const (
	testTimeout   = 2 * time.Minute
	writerCount   = 3
	keysPerWriter = 300
)

// newFastOptions shrinks the intervals so that a short test reaches Pebble and truncates the log.
func newFastOptions() standintest.Options {
	options := standintest.Options{Limits: kv.DefaultLimits()}
	options.Limits.VersionWindow = kv.VersionsPerSecond
	options.Log.SegmentBytes = 128 << 10
	options.Log.CheckpointInterval = 100 * time.Millisecond
	options.Storage.FlushInterval = 200 * time.Millisecond
	options.Storage.SampleBytes = 512
	return options
}

// fixture is a cluster under a workload whose exact result is known: each writer
// owns a key range and mirrors its acknowledged commits in a map.
type fixture struct {
	*standintest.Cluster
	t           *testing.T
	ctx         context.Context
	db          *client.DB
	expected    [writerCount]map[string]string
	commitCount atomic.Int64
	isStopping  atomic.Bool
	writers     *errgroup.Group
	// addsWideRow makes each transaction also overwrite one incompressible row.
	addsWideRow bool
	hasFailed   atomic.Bool
}

func newFixture(t *testing.T, options standintest.Options) *fixture {
	t.Parallel()
	return newSubtestFixture(t, options)
}

func newSubtestFixture(t *testing.T, options standintest.Options) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{Cluster: standintest.Start(t, options), t: t, ctx: ctx}
	f.db = f.Open()
	for writer := range f.expected {
		f.expected[writer] = map[string]string{}
	}
	return f
}

func formatKey(writer, index int) []byte { return fmt.Appendf(nil, "%d/%04d", writer, index) }

func (f *fixture) startWriters() {
	f.isStopping.Store(false)
	f.writers = &errgroup.Group{}
	seed := uint64(f.commitCount.Load())
	for writer := range writerCount {
		f.writers.Go(func() error {
			for random := rand.New(rand.NewPCG(seed, uint64(writer))); !f.isStopping.Load(); time.Sleep(3 * time.Millisecond) {
				if err := f.runTransaction(writer, random); err != nil {
					f.hasFailed.Store(true)
					return err
				}
			}
			return nil
		})
	}
	f.waitForCommits()
}

func (f *fixture) stopWriters() {
	f.isStopping.Store(true)
	require.NoError(f.t, f.writers.Wait())
}

// runTransaction commits random mutations, then compares a random range with the model.
func (f *fixture) runTransaction(writer int, random *rand.Rand) error {
	newRange := func(maxLength int) kv.Range {
		begin := random.IntN(keysPerWriter)
		return kv.Range{Begin: formatKey(writer, begin), End: formatKey(writer, begin+1+random.IntN(maxLength))}
	}
	cleared, values := newRange(3), map[string]string{}
	for range 4 {
		values[string(newRange(1).Begin)] = strings.Repeat(fmt.Sprint(random.Uint64()), random.IntN(30))
	}
	if f.addsWideRow {
		values[string(formatKey(writer, 30*random.IntN(10)))] = string(newRandomValue(random, 9000))
	}
	version, err := kv.Transact(f.ctx, f.db, kv.TransactOptions{RetryUnknown: true}, func(tx *kv.Transaction) error {
		tx.ClearRange(cleared)
		for key, value := range values {
			tx.Set([]byte(key), []byte(value))
		}
		return nil
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(f.expected[writer], func(key, _ string) bool { return cleared.Contains([]byte(key)) })
	maps.Copy(f.expected[writer], values)
	f.commitCount.Add(1)

	keys := newRange(60)
	pairs, err := kv.ReadRange(f.ctx, f.db, version, kv.Query{Begin: keys.Begin, End: keys.End, Reverse: random.IntN(2) == 0})
	if kv.IsRetryable(err) {
		return nil
	} else if err != nil {
		return err
	}
	return comparePairs(f.expected[writer], keys, pairs)
}

func newRandomValue(random *rand.Rand, byteCount int) (value []byte) {
	for len(value) < byteCount {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return value
}

func comparePairs(model map[string]string, keys kv.Range, pairs []kv.Pair) error {
	expected, actual := maps.Clone(model), map[string]string{}
	maps.DeleteFunc(expected, func(key, _ string) bool { return !keys.Contains([]byte(key)) })
	for _, pair := range pairs {
		actual[string(pair.Key)] = string(pair.Value)
	}
	if len(pairs) != len(expected) || !maps.Equal(expected, actual) {
		return fmt.Errorf("range %q differs from the acknowledged commits: expected %d pairs, read %d", keys, len(expected), len(pairs))
	}
	return nil
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for !condition() {
		if f.hasFailed.Load() {
			f.stopWriters()
		}
		require.NoError(f.t, clock.Sleep(f.ctx, 20*time.Millisecond), "waiting until %s", description)
	}
}

func (f *fixture) waitForCommits() {
	f.t.Helper()
	target := f.commitCount.Load() + 40
	f.waitUntil("commits succeed", func() bool { return f.commitCount.Load() >= target })
}

func (f *fixture) getStatus() protocol.Status {
	status, err := f.db.GetStatus(f.ctx)
	require.NoError(f.t, err)
	return status
}

func (f *fixture) waitForStatus(description string, condition func(protocol.Status) bool) {
	f.t.Helper()
	f.waitUntil(description, func() bool { return condition(f.getStatus()) })
}

// waitForTruncation returns once the log has dropped everything committed so far.
func (f *fixture) waitForTruncation() {
	f.t.Helper()
	index := f.getStatus().CommitIndex
	f.waitForStatus("the log is truncated", func(status protocol.Status) bool { return status.FirstIndex > index })
}

func (f *fixture) getModel() map[string]string {
	model := map[string]string{}
	for _, expected := range f.expected {
		maps.Copy(model, expected)
	}
	return model
}

func (f *fixture) compareStore() error {
	keys := kv.PrefixRange(nil)
	var pairs []kv.Pair
	if _, err := kv.Transact(f.ctx, f.db, kv.TransactOptions{}, func(tx *kv.Transaction) (err error) {
		pairs, err = tx.GetRange(f.ctx, keys, 0)
		return err
	}); err != nil {
		return err
	}
	return comparePairs(f.getModel(), keys, pairs)
}

// verifyReplicas stops the writers and compares each replica of each shard with the model.
func (f *fixture) verifyReplicas() {
	f.stopWriters()
	require.NoError(f.t, f.compareStore())
	tracker, err := discovery.Start(f.Network.NewDialer("client"), f.GetLogAddresses())
	require.NoError(f.t, err)
	defer tracker.Close()
	f.waitUntil("every replica answers", func() bool {
		clusterMap := tracker.GetView().Map
		for index := 0; clusterMap != nil && index < len(clusterMap.Shards); index++ {
			if slices.ContainsFunc(clusterMap.Shards[index].Replicas[:], func(id protocol.NodeID) bool {
				return !f.verifyReplica(clusterMap, clusterMap.FindNode(id).Address, clusterMap.GetShardRange(index))
			}) {
				return false
			}
		}
		return clusterMap != nil
	})
}

// verifyReplica reports whether the node answered. A wrong answer fails the test.
func (f *fixture) verifyReplica(clusterMap *protocol.ClusterMap, address string, keys kv.Range) bool {
	version, err := f.db.GetReadVersion(f.ctx, kv.PriorityImmediate)
	require.NoError(f.t, err)
	endpoint := wire.NewEndpoint(f.Network.NewDialer("client"), address)
	defer endpoint.Close()
	request := protocol.AppendQuery(protocol.AppendReadHeader(nil, clusterMap.ClusterID, version), &kv.Query{Begin: keys.Begin, End: keys.End})
	reply, err := endpoint.Call(f.ctx, protocol.KindRead, request)
	if err != nil || reply.Kind != protocol.StatusOK {
		return false
	}
	result, _, err := protocol.DecodeResult(reply.Payload, nil)
	require.NoError(f.t, err)
	require.NoError(f.t, comparePairs(f.getModel(), keys, result.Pairs), "replica %s", address)
	return true
}

func (f *fixture) crash(process *standintest.Process) { require.NoError(f.t, process.Crash()) }

// getRoles returns the log's leader and its two followers.
func (f *fixture) getRoles() (leader, first, second *standintest.Process) {
	for _, process := range f.Logs {
		f.waitUntil("the log node has joined", process.Server.IsReady)
	}
	index := f.FindLeader(f.ctx, f.db)
	return f.Logs[index], f.Logs[(index+1)%3], f.Logs[(index+2)%3]
}

func (f *fixture) restartAll() {
	f.CrashAll()
	for _, process := range slices.Concat(f.Logs, f.Storage) {
		process.Start()
	}
}
