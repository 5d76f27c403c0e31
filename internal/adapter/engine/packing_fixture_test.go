package engine

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// tinyPacking gives blocks of a few rows, and segments of a few blocks.
var tinyPacking = PackingConfig{BlockBytes: 150, SegmentBytes: 3000, TailBytes: 1200, ArchiveRowCount: 3, FanOut: 2}

// packedCluster has regions that cover all keys, and a model of their rows.
type packedCluster struct {
	t      *testing.T
	store  kv.DB
	config Config
	random *rand.Rand
	// regions[i] has the keys from bounds[i] up to bounds[i+1]. All belong to one incarnation.
	bounds  []string
	regions []*owner
	// snapshots has the rows at each commit timestamp since the last garbage collection.
	snapshots map[uint64]map[string]string
	latestTS  uint64
	// locks has the start timestamp of each locked key.
	locks map[string]uint64
}

func newPackedCluster(t *testing.T, store kv.DB, config Config, seed uint64) *packedCluster {
	return &packedCluster{t: t, store: store, config: config, random: rand.New(rand.NewPCG(seed, 2)), bounds: []string{"", ""},
		regions: []*owner{startOwner(t, store, config)}, snapshots: map[uint64]map[string]string{0: {}}, locks: map[string]uint64{}}
}

func formatRowKey(index int) string { return fmt.Sprintf("key%04d", index) }

// listRowKeys returns every step-th key from start up to end.
func listRowKeys(start, end, step int) (keys []string) {
	for index := start; index < end; index += step {
		keys = append(keys, formatRowKey(index))
	}
	return keys
}

// drawValue returns a value that does not compress.
func (c *packedCluster) drawValue() string {
	return fmt.Sprintf("%x%x", c.random.Uint64(), c.random.Uint64())
}

func (c *packedCluster) findRegion(key string) int {
	index, isBound := slices.BinarySearch(c.bounds[:len(c.regions)], key)
	if isBound {
		return index
	}
	return index - 1
}

// commit writes one version of each key, a Delete if its value is empty.
func (c *packedCluster) commit(values map[string]string) {
	rows := maps.Clone(c.snapshots[c.latestTS])
	c.latestTS += testTSStep
	batches := make([][][]byte, len(c.regions))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		index := c.findRegion(key)
		if batches[index], rows[key] = append(batches[index], []byte(key)), values[key]; values[key] == "" {
			delete(rows, key)
		}
	}
	for index, keys := range batches {
		require.NoError(c.t, c.regions[index].Write(c.t.Context(), WriteOptions{Keys: keys, IsBulk: c.random.IntN(2) == 0}, func(w mvcc.Writer) error {
			for _, key := range keys {
				record := makePut(c.latestTS, values[string(key)])
				if values[string(key)] == "" {
					record.Type = mvcc.RecordDelete
				}
				w.PutRecord(key, record)
			}
			return nil
		}))
	}
	c.snapshots[c.latestTS] = rows
}

func (c *packedCluster) putRows(keys []string) {
	values := map[string]string{}
	for _, key := range keys {
		values[key] = c.drawValue()
	}
	c.commit(values)
}

func (c *packedCluster) deleteRows(keys []string) {
	values := map[string]string{}
	for _, key := range keys {
		values[key] = ""
	}
	c.commit(values)
}

// flashBack restores the oldest rows as a flashback does: it scans two snapshots and commits their difference.
func (c *packedCluster) flashBack() {
	values := c.scanRows(slices.Min(slices.Collect(maps.Keys(c.snapshots))), false)
	for key := range c.scanRows(c.latestTS, false) {
		if _, isKept := values[key]; !isKept {
			values[key] = ""
		}
	}
	c.commit(values)
}

func (c *packedCluster) checkpoint() {
	for _, region := range c.regions {
		require.NoError(c.t, region.Checkpoint(c.t.Context()))
	}
}

func (c *packedCluster) collectGarbage() {
	for _, region := range c.regions {
		require.NoError(c.t, region.CollectGarbage(c.t.Context(), c.latestTS))
	}
	c.snapshots = map[uint64]map[string]string{c.latestTS: c.snapshots[c.latestTS]}
}

func (c *packedCluster) deleteRange(start, end string) {
	for _, region := range c.regions {
		require.NoError(c.t, region.DeleteRange(c.t.Context(), mvcc.Transactional, []byte(start), []byte(end)))
	}
	c.forgetRange(start, end)
}

// forgetRange applies a range deletion to the model.
func (c *packedCluster) forgetRange(start, end string) {
	span := mvcc.Span{Start: []byte(start), End: []byte(end)}
	for _, rows := range c.snapshots {
		maps.DeleteFunc(rows, func(key, _ string) bool { return span.Contains([]byte(key)) })
	}
	maps.DeleteFunc(c.locks, func(key string, _ uint64) bool { return span.Contains([]byte(key)) })
}

// split takes the steps of ownership.Manager, for ascending keys of one region.
func (c *packedCluster) split(keys ...string) {
	index := c.findRegion(keys[0])
	keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key == c.bounds[index] || c.findRegion(key) != index })
	var splitKeys [][]byte
	for _, key := range keys {
		splitKeys = append(splitKeys, []byte(key))
	}
	whole, ctx := c.regions[index], c.t.Context()
	require.NoError(c.t, errors.Join(whole.Load(ctx), whole.PrepareSplit(ctx, splitKeys), whole.Close(ctx), whole.CutForSplit(splitKeys)))
	c.bounds = slices.Insert(c.bounds, index+1, keys...)
	var parts []*owner
	for offset := range len(keys) + 1 {
		parts = append(parts, whole.openRange(c.bounds[index+offset], c.bounds[index+offset+1], whole.Range))
	}
	whole.Release()
	c.regions = slices.Replace(c.regions, index, index+1, parts...)
}

// merge joins the region at index with the next.
func (c *packedCluster) merge(index int) {
	left, right, ctx := c.regions[index], c.regions[index+1], c.t.Context()
	require.NoError(c.t, errors.Join(left.Load(ctx), right.Load(ctx), left.Close(ctx), right.Close(ctx)))
	c.bounds = slices.Delete(c.bounds, index+1, index+2)
	c.regions = slices.Replace(c.regions, index, index+2, left.openRange(c.bounds[index], c.bounds[index+1], nil))
	left.Release()
	right.Release()
}

// move hands all regions to a new incarnation. The old one keeps running.
func (c *packedCluster) move() {
	for _, region := range c.regions {
		require.NoError(c.t, region.Close(c.t.Context()))
		region.Release()
	}
	successor := startUnloadedOwner(c.t, c.store, c.config)
	for index := range c.regions {
		c.regions[index] = successor.openRange(c.bounds[index], c.bounds[index+1], nil)
	}
}

func (c *packedCluster) crash() {
	c.regions, _ = c.regions[0].replaceEngine(c.bounds...)
}

func (c *packedCluster) scanRows(ts uint64, isReverse bool) map[string]string {
	rows := map[string]string{}
	for index, region := range c.regions {
		options := mvcc.ScanOptions{Start: []byte(c.bounds[index]), End: []byte(c.bounds[index+1]), Timestamp: ts, Reverse: isReverse}
		require.NoError(c.t, region.Read(c.t.Context(), ReadOptions{Timestamp: ts}, func(s mvcc.Snapshot) error {
			for iterator := s.Scan(options); ; {
				row, err := iterator.Next()
				if row == nil {
					return err
				} else if row.Version == nil || row.Version.Type != mvcc.RecordPut {
					continue
				}
				value, err := s.LoadValue(row.Key, row.Version.Value)
				if rows[string(row.Key)] = string(value); err != nil {
					return err
				}
			}
		}))
	}
	return rows
}

// verifyRows compares the locks, the newest rows and those of one older snapshot with the model.
func (c *packedCluster) verifyRows() {
	c.t.Helper()
	c.verifyLocks()
	timestamps := slices.Sorted(maps.Keys(c.snapshots))
	for _, ts := range []uint64{c.latestTS, timestamps[c.random.IntN(len(timestamps))]} {
		require.Equal(c.t, c.snapshots[ts], c.scanRows(ts, c.random.IntN(2) == 0), "at %d", ts/testTSStep)
		for range 10 {
			key := formatRowKey(c.random.IntN(300))
			require.Equal(c.t, c.snapshots[ts][key], strings.TrimPrefix(c.regions[c.findRegion(key)].getAt(key, ts), "absent"), key)
		}
	}
}

// readManifests returns the segments of the transactional heads.
func (o *owner) readManifests() []*segment.Manifest { return o.readTableManifests("h", "i") }

func (o *owner) readTableManifests(begin, end string) []*segment.Manifest {
	pairs, err := kv.ReadRange(o.t.Context(), o.store, o.getReadVersion(), segment.MakeQuery(kv.Range{Begin: []byte(begin), End: []byte(end)}))
	require.NoError(o.t, err)
	manifests, err := segment.DecodeManifests(pairs)
	require.NoError(o.t, err)
	return manifests
}

// countRuns returns the run count of each stored segment.
func (c *packedCluster) countRuns() (runCounts []int) {
	for _, m := range c.regions[0].readManifests() {
		runCounts = append(runCounts, len(m.Runs))
	}
	return runCounts
}

// verifyStore requires that no write is in progress. It also finds leaked runs.
func (c *packedCluster) verifyStore() {
	c.t.Helper()
	o := c.regions[0]
	require.NoError(c.t, o.engine.CollectAbandoned(c.t.Context(), o.lease.IsRevoked))
	o.checkStore()
	var listedKeys []string
	for _, m := range o.readTableManifests("0", "z") {
		require.True(c.t, m.Keys.Contains(m.Keys.Begin))
		for _, bound := range c.bounds[1:len(c.regions)] {
			for _, key := range mvcc.ListCutKeys([][]byte{[]byte(bound)}) {
				require.False(c.t, m.Keys.Contains(key) && !slices.Equal(m.Keys.Begin, key), "segment %q spans the region bound %q", m.Keys, bound)
			}
		}
		for _, run := range m.Runs {
			for index := range run.ValueCount {
				listedKeys = append(listedKeys, string(run.MakeValueKey(index)))
			}
		}
	}
	slices.Sort(listedKeys)
	require.Equal(c.t, listedKeys, o.listStoredKeys(segment.RunTable))
	require.Empty(c.t, o.listStoredKeys('s'))
}
