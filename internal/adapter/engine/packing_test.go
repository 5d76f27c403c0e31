package engine

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

// runPacked runs test in virtual time, on a store with small limits.
func runPacked(t *testing.T, test func(c *packedCluster)) {
	t.Helper()
	config := newTestConfig()
	config.Packing = tinyPacking
	synctest.Test(t, func(t *testing.T) { test(newPackedCluster(t, newSmallStore(), config, 1)) })
}

// setFormat2 makes the incarnation write plain heads, until SetClusterFormat.
func (o *owner) setFormat2() {
	format := *o.engine.format.Load()
	format.Version = 2
	o.engine.format.Store(&format)
	o.hasNoPlainKeys.Store(false) // The load took place in format 3.
}

func (c *packedCluster) runRandomStep() {
	drawKeys := func() []string {
		start := c.random.IntN(300)
		return listRowKeys(start, min(start+1+c.random.IntN(120), 300), 1+c.random.IntN(3)*c.random.IntN(10))
	}
	switch choice := c.random.IntN(100); {
	case choice < 35:
		c.putRows(drawKeys())
	case choice < 45:
		c.deleteRows(drawKeys())
	case choice < 65:
		c.checkpoint()
	case choice < 70:
		time.Sleep(time.Duration(c.random.IntN(200)) * time.Millisecond)
	case choice < 75:
		c.collectGarbage()
	case choice < 78:
		keys := drawKeys()
		c.deleteRange(keys[0], keys[len(keys)-1]+"0")
	case choice < 81:
		keys := drawKeys()
		c.split(keys[:min(len(keys), 3)]...)
	case choice < 86 && len(c.regions) > 1:
		c.merge(c.random.IntN(len(c.regions) - 1))
	case choice == 86:
		c.flashBack()
	case choice == 87:
		c.move()
	case choice < 90:
		c.crash()
	case choice < 93:
		c.regions[0].engine.SetClusterFormat(mvcc.FormatVersion3)
		region := c.regions[c.random.IntN(len(c.regions))]
		_, err := region.PackPlainHeads(c.t.Context())
		require.NoError(c.t, err)
		_, err = region.JoinSegments(c.t.Context())
		require.NoError(c.t, err)
	default:
		c.verifyRows()
	}
}

func TestPackedRegionsMatchTheirModel(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				config := newTestConfig()
				config.CacheBytes = []int{0, 1, 1 << 20}[seed%3]
				if config.Packing = tinyPacking; seed&8 != 0 {
					// Bulk writes append.
					config.Packing.TailBytes = 200
				}
				if seed&2 != 0 {
					config.LogBytes, config.CheckpointDelay = 30_000, 100*time.Millisecond
				}
				c := newPackedCluster(t, newSmallStore(), config, seed)
				if seed&4 != 0 {
					c.regions[0].setFormat2()
				}
				for range 250 {
					if seed&1 != 0 {
						c.regions[0].faults.SetFaults(faultkv.NewErrorFaults(c.random.Uint64()))
					}
					c.runRandomStep()
				}
				c.verifyRows()
				c.move()
				c.verifyStore()
				c.verifyRows()
			})
		})
	}
}

// packingOperation is a change of segments that takes several commits.
type packingOperation struct {
	prepare func(c *packedCluster)
	run     func(o *owner) error
	// runCounts is packedCluster.countRuns after an undisturbed run.
	runCounts []int
}

func runCheckpoint(o *owner) error { return o.Checkpoint(o.t.Context()) }

// writeBaseAndRun leaves one segment with two runs.
func (c *packedCluster) writeBaseAndRun() {
	c.putRows(listRowKeys(0, 100, 2))
	c.checkpoint()
	c.deleteRows(listRowKeys(20, 100, 20))
	c.putRows(listRowKeys(1, 100, 50))
	c.checkpoint()
	require.Equal(c.t, []int{2}, c.countRuns())
}

const deletedStart, deletedEnd = "key0031", "key0061"

var packingOperations = map[string]packingOperation{
	"first run": {func(c *packedCluster) { c.putRows(listRowKeys(0, 100, 1)) }, runCheckpoint, []int{1, 1}},
	"newer run": {func(c *packedCluster) {
		c.putRows(listRowKeys(0, 100, 2))
		c.checkpoint()
		c.putRows(listRowKeys(0, 100, 11))
	}, runCheckpoint, []int{2}},
	"merge of newer runs": {func(c *packedCluster) {
		c.writeBaseAndRun()
		c.putRows(listRowKeys(3, 100, 17))
	}, runCheckpoint, []int{2}},
	"merge of all runs": {func(c *packedCluster) {
		c.writeBaseAndRun()
		c.putRows(listRowKeys(3, 98, 2))
	}, runCheckpoint, []int{1, 1}},
	"tail": {func(c *packedCluster) {
		c.writeBaseAndRun()
		c.putRows(listRowKeys(100, 140, 1))
	}, runCheckpoint, []int{2, 1}},
	"cut": {(*packedCluster).writeBaseAndRun, func(o *owner) error {
		return o.PrepareSplit(o.t.Context(), [][]byte{[]byte("key0030"), []byte("key0075")})
	}, []int{1, 1, 1}},
	"join": {func(c *packedCluster) {
		c.putRows(listRowKeys(0, 100, 2))
		c.deleteRange("key0030", "key0032")
		c.deleteRange("key0074", "key0075")
		c.deleteRows(listRowKeys(20, 21, 1))
		c.checkpoint()
		require.Equal(c.t, []int{2, 1, 1}, c.countRuns())
	}, joinAllSegments, []int{1}},
	"conversion of plain locks": {func(c *packedCluster) {
		c.putLocks(listRowKeys(1, 100, 20))
		c.checkpoint()
		c.releaseLocks(listRowKeys(21, 22, 1))
		c.putLocks(listRowKeys(0, 100, 2))
	}, runCheckpoint, nil},
	"release of most packed locks": {func(c *packedCluster) {
		c.writeLockSegment()
		c.releaseLocks(listRowKeys(4, 100, 2))
	}, runCheckpoint, nil},
	"cut of locks": {(*packedCluster).writeLockSegment, func(o *owner) error {
		return o.PrepareSplit(o.t.Context(), [][]byte{[]byte("key0003"), []byte("key0075")})
	}, nil},
	"conversion of format 2": {func(c *packedCluster) {
		c.regions[0].setFormat2()
		c.putRows(listRowKeys(0, 100, 2))
		c.checkpoint()
		c.regions[0].engine.SetClusterFormat(mvcc.FormatVersion3)
		c.deleteRows(listRowKeys(20, 100, 20))
	}, func(o *owner) error {
		_, err := o.PackPlainHeads(o.t.Context())
		return errors.Join(err, runCheckpoint(o))
	}, []int{2}},
}

// disturbances can run while an operation is in progress, or after it has been interrupted.
var disturbances = map[string]func(c *packedCluster){
	"nothing":        func(*packedCluster) {},
	"split":          func(c *packedCluster) { c.split("key0050") },
	"move":           (*packedCluster).move,
	"range deletion": func(c *packedCluster) { c.deleteRange(deletedStart, deletedEnd) },
	"flashback":      (*packedCluster).flashBack,
	"collection":     (*packedCluster).collectGarbage,
	"writes": func(c *packedCluster) {
		c.putRows(listRowKeys(0, 100, 7))
		c.deleteRows(listRowKeys(0, 100, 6))
	},
}

func (c *packedCluster) verifyNowAndAfterCheckpoint() {
	c.t.Helper()
	c.verifyRows()
	c.move()
	c.verifyStore()
	c.verifyRows()
}

func TestPackingOperationsHaveTheirEffect(t *testing.T) {
	for name, operation := range packingOperations {
		runPacked(t, func(c *packedCluster) {
			operation.prepare(c)
			require.NoError(c.t, operation.run(c.regions[0]))
			require.Equal(c.t, operation.runCounts, c.countRuns(), name)
			c.verifyNowAndAfterCheckpoint()
		})
	}
}

// forEachCommit calls test with 1, 2 and so on, for each operation and disturbance, until it reports that the operation has fewer commits.
func forEachCommit(t *testing.T, test func(c *packedCluster, operation packingOperation, commitCount int, disturb func(*packedCluster)) (isComplete bool)) {
	for _, name := range slices.Sorted(maps.Keys(packingOperations)) {
		for disturbanceName, disturb := range disturbances {
			t.Run(name+"/"+disturbanceName, func(t *testing.T) {
				t.Parallel()
				for commitCount, isComplete := 1, false; !isComplete && !t.Failed(); commitCount++ {
					runPacked(t, func(c *packedCluster) {
						packingOperations[name].prepare(c)
						isComplete = test(c, packingOperations[name], commitCount, disturb)
						require.False(c.t, isComplete && commitCount == 1)
						c.verifyNowAndAfterCheckpoint()
					})
				}
			})
		}
	}
}

func TestRowsSurviveCrashAfterEveryCommitOfPacking(t *testing.T) {
	forEachCommit(t, func(c *packedCluster, operation packingOperation, commitCount int, disturb func(*packedCluster)) bool {
		o := c.regions[0]
		o.faults.CutOffAfterCommits(commitCount)
		result := startAsync(func() error { return operation.run(o) })
		synctest.Wait()
		isComplete := len(result) > 0
		o.checkStore()
		c.crash()
		disturb(c)
		return isComplete
	})
}

// matchNthCommit selects the commit with that number, counted from 1.
func matchNthCommit(number int) faultkv.CommitMatcher {
	return func(*kv.Commit) bool { number--; return number == 0 }
}

// The commit stays in flight for a second, and the disturbance runs as far as it can meanwhile.
func TestRowsSurviveDisturbanceDuringEveryCommitOfPacking(t *testing.T) {
	for name, holdCommit := range map[string]func(*faultkv.DB, faultkv.CommitMatcher) *faultkv.Hold{
		"before the store": func(db *faultkv.DB, matches faultkv.CommitMatcher) *faultkv.Hold {
			return db.HoldCommit(matches, faultkv.BeforeStore)
		},
		"after the store": func(db *faultkv.DB, matches faultkv.CommitMatcher) *faultkv.Hold {
			return db.HoldCommit(matches, faultkv.AfterStore)
		},
		"unknown result": (*faultkv.DB).TimeOutCommit,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachCommit(t, func(c *packedCluster, operation packingOperation, commitCount int, disturb func(*packedCluster)) bool {
				o, seenCount := c.regions[0], 0
				matches := matchNthCommit(commitCount)
				hold := holdCommit(o.faults, func(commit *kv.Commit) bool { seenCount++; return matches(commit) })
				time.AfterFunc(time.Second, hold.Release)
				result := startAsync(func() error { return operation.run(o) })
				synctest.Wait()
				isComplete := seenCount < commitCount
				// The next read uses a version at which the held commit may be visible.
				require.NoError(c.t, o.engine.ConfirmFence(c.t.Context()))
				o.engine.store.Versions.Applied.Raise(o.engine.store.Versions.Latest.Load())
				c.verifyRows()
				o.checkStore()
				disturb(c)
				if err := receive(c.t, result); !errors.Is(err, ErrRangeClosed) {
					require.NoError(c.t, err)
				}
				time.Sleep(2 * time.Second)
				return isComplete
			})
		})
	}
}

func TestRangeDeletionOfPackedRowsIsAtomicAtEveryCrashPoint(t *testing.T) {
	outcomes := map[bool]int{}
	for commitCount, isComplete := 1, false; !isComplete && !t.Failed(); commitCount++ {
		runPacked(t, func(c *packedCluster) {
			const start, end = "key0031", "key0961"
			c.putRows(listRowKeys(0, 1000, 1))
			c.checkpoint()
			c.putRows(listRowKeys(0, 1000, 25))
			c.checkpoint()
			o := c.regions[0]
			o.faults.CutOffAfterCommits(commitCount)
			result := startAsync(func() error { return o.DeleteRange(c.t.Context(), mvcc.Transactional, []byte(start), []byte(end)) })
			synctest.Wait()
			isComplete = len(result) > 0
			c.crash()
			isApplied := c.regions[0].getAt(start, c.latestTS) == "absent"
			if outcomes[isApplied]++; isApplied {
				c.forgetRange(start, end)
			}
			c.verifyNowAndAfterCheckpoint()
		})
	}
	require.Equal(t, 2, outcomes[true], "one commit removes all segments")
	require.Greater(t, outcomes[false], 1)
}
