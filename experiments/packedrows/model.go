package main

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	checkpointConcurrency = 4
	// minBatchWriteCount lets regions with few writes share a commit.
	minBatchWriteCount = 200
	// pairOverheadBytes is about the size of a key and a record without a row.
	pairOverheadBytes = 50
)

// modelConfig is the dataset, the traffic and the layouts. main.go describes the fields.
type modelConfig struct {
	// wide applies to shipments, and narrow to all other key spaces.
	narrow, wide                             layoutConfig
	rowCount, regionBytes, sweepTransactions int
	transactionRate, readerCount             int
	// Each is for one transaction.
	commitShare, readShare float64
	readDuration           time.Duration
	seed                   uint64
}

// model is freight's data in one layout.
type model struct {
	*modelConfig
	*generator
	store   *store
	regions [spaceCount][]*region
	// sweep numbers the next sweep. The import is sweep 0.
	sweep       uint32
	logSequence uint64
	latencies   latencyRecorder
}

// createRegions divides the initial data into regions. Each table also gets an empty one for its tail.
func (m *model) createRegions(initial *writeSet) error {
	for spaceIndex, versions := range initial {
		space, config := &keySpaces[spaceIndex], &m.narrow
		if spaceIndex == shipments {
			config = &m.wide
		}
		firsts, rowsPerRegion := []version{{}}, m.regionBytes/(space.rowBytes+pairOverheadBytes)
		for index := rowsPerRegion; index < len(versions); index += rowsPerRegion {
			firsts = append(firsts, versions[index])
		}
		if space.rowBytes > 0 {
			firsts = append(firsts, version{high: int64(len(versions)) + 1})
		}
		firsts = append(firsts, version{high: math.MaxInt64})
		for index, first := range firsts[:len(firsts)-1] {
			g := &region{store: m.store, space: space, config: config, first: first,
				bounds: kv.Range{Begin: space.encodeKey(first), End: space.encodeKey(firsts[index+1])}}
			empty, err := newLayout(config, g.bounds)
			if err != nil {
				return err
			}
			g.view.Store(&regionView{layout: empty})
			m.regions[spaceIndex] = append(m.regions[spaceIndex], g)
		}
	}
	return nil
}

// findRegion returns the region of the last key whose version.high is at most high.
func (m *model) findRegion(space int, high int64) *region {
	regions := m.regions[space]
	return regions[sort.Search(len(regions), func(index int) bool { return regions[index].first.high > high })-1]
}

// runSweep checkpoints the written regions at an even rate over duration, and clears the archive of an older sweep.
func (m *model) runSweep(writes writeSet, duration time.Duration) error {
	totalCount := 0
	for _, versions := range writes {
		slices.SortFunc(versions, func(a, b version) int { return cmp.Or(compareKeys(a, b), cmp.Compare(b.number, a.number)) })
		totalCount += len(versions)
	}
	var group errgroup.Group
	group.SetLimit(checkpointConcurrency)
	startTime, sweep, doneCount := time.Now(), m.sweep, 0
	var batch []*checkpoint
	batchCount := 0
	for space, versions := range writes {
		for index, g := range m.regions[space] {
			count := len(versions)
			if index+1 < len(m.regions[space]) {
				count, _ = slices.BinarySearchFunc(versions, m.regions[space][index+1].first, compareKeys)
			}
			if count == 0 {
				continue
			}
			batch, versions = append(batch, &checkpoint{region: g, writes: versions[:count]}), versions[count:]
			if batchCount += count; batchCount >= minBatchWriteCount || doneCount+batchCount == totalCount {
				time.Sleep(time.Until(startTime.Add(duration * time.Duration(doneCount) / time.Duration(totalCount))))
				checkpoints := batch
				group.Go(func() error { return m.store.writeCheckpoints(sweep, checkpoints) })
				batch, batchCount, doneCount = nil, 0, doneCount+batchCount
			}
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	m.sweep++
	_, err := m.store.commitSteps([]kv.Mutation{{Type: kv.ClearRange, Key: encodeSweepPrefix('a', 0), Value: encodeSweepPrefix('a', max(sweep, 1)-1)}})
	return err
}
