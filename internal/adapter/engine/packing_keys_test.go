package engine

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// drawBinaryKeys returns ascending keys that are prefixes of each other, end in 0x00 or 0xff, and cross the groups of
// the memcomparable encoding. With hasLongKeys, some are near the length limits of a split key and of a stored key.
func (c *packedCluster) drawBinaryKeys(hasLongKeys bool) (keys []string) {
	prefixes := []string{"", "\x00", "\x00\x00\x00\x00\x00\x00", "abcdefg", "\xff\xff\xff\xff\xff\xff"}
	if hasLongKeys {
		prefixes = append(prefixes, strings.Repeat("k", mvcc.MaxSplitKeyBytes-4), strings.Repeat("k", mvcc.ShortenedKeyBytes-5))
	}
	for _, prefix := range prefixes {
		for range 40 {
			key := prefix
			for range 1 + c.random.IntN(4) {
				key += []string{"\x00", "\x01", "\xf7", "\xff"}[c.random.IntN(4)]
			}
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// ingestRows stages those of the ascending keys that are in the region of the first, calls beforeIngest, and ingests them.
func (c *packedCluster) ingestRows(keys []string, beforeIngest func()) {
	index := c.findRegion(keys[0])
	commitTS := c.latestTS + testTSStep
	var rows []upload.Row
	for _, key := range keys {
		if c.findRegion(key) == index && len(key) <= mvcc.GetMaxRowKeyBytes(c.store.Limits()) {
			rows = append(rows, upload.Row{Key: []byte(key), Value: []byte(c.drawValue()), CommitTS: commitTS})
		}
	}
	if len(rows) == 0 {
		return
	}
	file := c.regions[index].stageFile(rows)
	beforeIngest()
	if err := c.regions[index].ingest(file); err != nil {
		require.ErrorIs(c.t, err, ErrFilesChanged)
		return
	}
	c.snapshots[commitTS], c.latestTS = maps.Clone(c.snapshots[c.latestTS]), commitTS
	for _, row := range rows {
		c.snapshots[commitTS][string(row.Key)] = string(row.Value)
	}
}

func (c *packedCluster) runRandomStepOnKeys(allKeys []string) {
	drawKeys := func() (keys []string) {
		start, step := c.random.IntN(len(allKeys)), 1+c.random.IntN(2)*c.random.IntN(6)
		for index, end := start, min(start+1+c.random.IntN(60), len(allKeys)); index < end; index += step {
			keys = append(keys, allKeys[index])
		}
		return keys
	}
	deleteRange := func() {
		keys := drawKeys()
		c.deleteRange(keys[0], keys[len(keys)-1])
	}
	switch choice := c.random.IntN(100); {
	case choice < 25:
		c.putRows(drawKeys())
	case choice < 35:
		c.deleteRows(drawKeys())
	case choice < 47:
		c.ingestRows(drawKeys(), []func(){func() {}, c.checkpoint, c.crash, deleteRange}[c.random.IntN(4)])
	case choice < 60:
		c.checkpoint()
	case choice < 63:
		time.Sleep(time.Duration(c.random.IntN(200)) * time.Millisecond)
	case choice < 69:
		c.skipGenerations(c.random.Uint64N(2))
		c.collectGarbage()
	case choice < 76:
		deleteRange()
	case choice < 80:
		c.split(string(mvcc.TruncateSplitKey([]byte(drawKeys()[0]))))
	case choice < 84 && len(c.regions) > 1:
		c.merge(c.random.IntN(len(c.regions) - 1))
	case choice < 86:
		c.crash()
	case choice < 91:
		_, err := c.regions[c.random.IntN(len(c.regions))].PackPlainHeads(c.t.Context())
		require.NoError(c.t, err)
	default:
		c.verifyRows()
		for _, key := range drawKeys() {
			require.Equal(c.t, c.snapshots[c.latestTS][key], strings.TrimPrefix(c.regions[c.findRegion(key)].getAt(key, c.latestTS), "absent"))
		}
	}
}

func TestPackedRegionsWithBinaryKeysAndIngestsMatchTheirModel(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				config, store, hasLongKeys := newTestConfig(), newSmallStore(), seed%4 == 3
				config.CacheBytes, config.Packing = []int{0, 1, 1 << 20}[seed%3], tinyPacking
				if config.Packing.TailBytes = 200; hasLongKeys {
					// The longest key prefix leaves this much.
					store = memkv.NewWithOptions(memkv.Options{Limits: kv.Limits{KeyBytes: 10_000 - kv.MaxKeyPrefixBytes}})
					config.Packing.SegmentBytes = 60_000
				}
				if seed&4 != 0 {
					config.LogBytes, config.CheckpointDelay = 10*config.Packing.SegmentBytes, 100*time.Millisecond
				}
				c := newPackedCluster(t, store, config, seed)
				keys := c.drawBinaryKeys(hasLongKeys)
				for range 200 {
					if seed&8 != 0 {
						c.regions[0].faults.SetFaults(faultkv.NewErrorFaults(c.random.Uint64()))
					}
					c.runRandomStepOnKeys(keys)
				}
				c.verifyRows()
				c.move()
				c.verifyStore()
				c.verifyRows()
			})
		})
	}
}

// A backup can be restored under another key prefix.
func TestStoreKeysOfPackedRowsFitUnderTheLongestKeyPrefix(t *testing.T) {
	makeKeys := func(keyBytes int) (keys []string) {
		for _, suffix := range listRowKeys(0, 20, 1) {
			keys = append(keys, strings.Repeat("k", keyBytes-len(suffix))+suffix)
		}
		return keys
	}
	longestKeys := makeKeys(mvcc.ShortenedKeyBytes - 1)
	for name, run := range map[string]func(c *packedCluster){
		"archive segment": func(c *packedCluster) {
			c.putRows(makeKeys(7860))
			c.putRows(makeKeys(7860))
		},
		"segment at the end of a range deletion": func(c *packedCluster) {
			c.putRows(longestKeys)
			c.deleteRange("a", longestKeys[4]+strings.Repeat("x", 20))
		},
		"staging record": func(c *packedCluster) {
			c.regions[0].closeArchive()
			c.putRows(longestKeys)
			c.putRows(longestKeys)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := newTestConfig()
				config.Packing.SegmentBytes = 30_000
				c := newPackedCluster(t, memkv.NewWithOptions(memkv.Options{Limits: kv.Limits{TransactionBytes: 200_000}}), config, 1)
				longestBytes := 0
				c.regions[0].faults.FailCommit(func(commit *kv.Commit) bool {
					for _, mutation := range commit.Mutations {
						if mutation.Type == kv.Set {
							longestBytes = max(longestBytes, len(mutation.Key))
						}
					}
					return false
				}, nil)
				run(c)
				c.verifyNowAndAfterCheckpoint()
				require.LessOrEqual(t, longestBytes, 10_000-kv.MaxKeyPrefixBytes)
			})
		})
	}
}
