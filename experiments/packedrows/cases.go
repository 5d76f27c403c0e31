package main

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// The writes of freight that do not depend on the layout.
const (
	logBytesPerTransaction  = 1000
	transactionsPerDocument = 100
	documentChunkBytes      = 13_500
)

const (
	longScanRowCount = 2000
	maxInFlightCount = 2000
)

// benchmarkCase runs once and returns its count of operations.
type benchmarkCase struct {
	run func(*model) (int, error)
	// isWrite means that storage's work continues after run.
	isWrite bool
}

var benchmarkCases = map[string]benchmarkCase{
	"import":      {(*model).runImport, true},
	"freight":     {(*model).runFreight, true},
	"checkpoints": {func(m *model) (int, error) { return m.runCheckpoints(0) }, true},
	"paced":       {func(m *model) (int, error) { return m.runCheckpoints(m.getSweepDuration()) }, true},
	"log":         {func(m *model) (int, error) { return m.sweepTransactions, m.runCommitLog() }, true},
	"reads":       {func(m *model) (int, error) { return m.sweepTransactions, m.runFreightReads() }, false},
	"idle":        {func(m *model) (int, error) { time.Sleep(m.getSweepDuration()); return m.sweepTransactions, nil }, false},

	"scattered-wide":   newPartialSweep(func(space int, isTail bool) bool { return space == shipments && !isTail }),
	"scattered-narrow": newPartialSweep(func(space int, isTail bool) bool { return space != shipments && !isTail }),
	"tails":            newPartialSweep(func(_ int, isTail bool) bool { return isTail }),
	"update-range":     {(*model).runRangeUpdate, true},

	"get-wide":   newReadLoop(1, func(m *model) error { return m.readRow(shipments, m.drawUniformID(shipments)) }),
	"get-narrow": newReadLoop(1, func(m *model) error { return m.readRow(events, m.drawUniformID(events)) }),
	"reverse":    newReadLoop(1, func(m *model) error { return m.readNewestEvents(m.drawUniformID(shipments)) }),
	"statement":  newReadLoop(1, func(m *model) error { return m.readRows(lines, 100) }),
	"scan":       newReadLoop(longScanRowCount, func(m *model) error { return m.readRows(lines, longScanRowCount) }),
	"scan-wide":  newReadLoop(longScanRowCount, func(m *model) error { return m.readRows(shipments, longScanRowCount) }),
	"old-scan":   newReadLoop(longScanRowCount, (*model).readOldRows),
	"verify":     {(*model).verifyAll, false},
}

func (m *model) runImport() (int, error) {
	if m.sweep != 0 {
		return 0, errors.New("import must be the first case, and run once")
	}
	initial := m.generateInitialData()
	if err := m.createRegions(&initial); err != nil {
		return 0, err
	}
	return m.rowCount, m.runSweep(initial, 0)
}

func (m *model) getSweepDuration() time.Duration {
	return time.Duration(m.sweepTransactions) * time.Second / time.Duration(m.transactionRate)
}

func (m *model) runCheckpoints(duration time.Duration) (int, error) {
	return m.sweepTransactions, m.runSweep(m.generateFreight(m.sweepTransactions), duration)
}

func (m *model) runFreight() (int, error) {
	var group errgroup.Group
	group.Go(m.runCommitLog)
	group.Go(m.runFreightReads)
	count, err := m.runCheckpoints(m.getSweepDuration())
	return count, cmp.Or(err, group.Wait())
}

// newPartialSweep returns a case that stores only the selected writes of a sweep. Its operations are those writes.
func newPartialSweep(isSelected func(space int, isTail bool) bool) benchmarkCase {
	return benchmarkCase{isWrite: true, run: func(m *model) (count int, err error) {
		var selected writeSet
		for space, versions := range m.generateFreight(m.sweepTransactions) {
			for _, v := range versions {
				if isSelected(space, keySpaces[space].rowBytes > 0 && v.high > m.initialCounts[space]) {
					selected[space], count = append(selected[space], v), count+1
				}
			}
		}
		return count, m.runSweep(selected, m.getSweepDuration())
	}}
}

// runRangeUpdate updates the first half of the invoice lines, which old-scan then reads.
func (m *model) runRangeUpdate() (int, error) {
	var writes writeSet
	m.number++
	for id := range m.initialCounts[lines] / 2 {
		m.addPut(&writes, lines, id+1, 0)
	}
	return len(writes[lines]), m.runSweep(writes, 0)
}

// sendAtRate makes countPerTransaction calls for each transaction of one sweep, in an open loop.
func (m *model) sendAtRate(name string, countPerTransaction float64, send func() error) error {
	var group errgroup.Group
	group.SetLimit(maxInFlightCount)
	startTime, count := time.Now(), int(countPerTransaction*float64(m.sweepTransactions))
	for index := range count {
		dueTime := startTime.Add(m.getSweepDuration() * time.Duration(index) / time.Duration(count))
		time.Sleep(time.Until(dueTime))
		group.Go(func() error {
			defer m.latencies.record(name, dueTime)
			return send()
		})
	}
	return group.Wait()
}

var randomBytes = func() []byte {
	buffer := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(buffer)
	return buffer
}()

func drawBytes(count int) []byte { return randomBytes[rand.IntN(len(randomBytes)-count):][:count] }

// runCommitLog appends the records of one sweep to 8 stripes, and then clears those of the previous sweep.
func (m *model) runCommitLog() error {
	const stripeCount, slotCount = 8, 8
	encodeKey := func(sequence uint64, prefix ...byte) []byte { return binary.BigEndian.AppendUint64(prefix, sequence) }
	firstSequence := m.logSequence
	err := m.sendAtRate("commit", m.commitShare, func() error {
		sequence := atomic.AddUint64(&m.logSequence, 1)
		mutations := []kv.Mutation{{Key: encodeKey(sequence, 'w', byte(sequence%stripeCount)), Value: drawBytes(int(logBytesPerTransaction / m.commitShare))},
			{Key: encodeKey(sequence%slotCount, 'm'), Value: drawBytes(8)}, {Key: encodeKey(sequence%slotCount, 'Q'), Value: drawBytes(8)}}
		if sequence%uint64(max(1, transactionsPerDocument*m.commitShare)) == 0 {
			mutations = append(mutations, kv.Mutation{Key: encodeKey(2*sequence, 'c'), Value: drawBytes(documentChunkBytes)},
				kv.Mutation{Key: encodeKey(2*sequence+1, 'c'), Value: drawBytes(documentChunkBytes)})
		}
		_, err := m.store.commitSteps(mutations)
		return err
	})
	var clears []kv.Mutation
	for stripe := range byte(stripeCount) {
		clears = append(clears, kv.Mutation{Type: kv.ClearRange, Key: encodeKey(0, 'w', stripe), Value: encodeKey(firstSequence+1, 'w', stripe)})
	}
	_, clearErr := m.store.commitSteps(clears)
	return cmp.Or(err, clearErr)
}

type globalSource struct{}

func (globalSource) Uint64() uint64 { return rand.Uint64() }

// runFreightReads sends the reads that miss an adapter's caches. Those hold the most popular keys, so the skew is that of the writes.
func (m *model) runFreightReads() error {
	random := rand.New(globalSource{})
	return m.sendAtRate("read", m.readShare, func() error {
		switch shipmentID, share := m.shipmentSkew.DrawID(random), rand.IntN(60); {
		case share < 20:
			return m.readRow(shipments, shipmentID)
		case share < 25:
			return m.readRow(accounts, m.accountSkew.DrawID(random))
		case share < 40:
			return m.readRow(events, 2*shipmentID)
		case share < 57:
			return m.readNewestEvents(shipmentID)
		}
		return m.readRows(lines, 100)
	})
}

func (m *model) drawUniformID(space int) int64 { return 1 + rand.Int64N(m.initialCounts[space]) }

func (m *model) readRow(space int, id int64) error { return m.findRegion(space, id).checkGet(id) }

func (m *model) readNewestEvents(shipmentID int64) error {
	return m.findRegion(eventIndex, shipmentID).checkScan(shipmentID, shipmentID+1, 10)
}

// scanRegions calls scan for each region that has some of count rows from a random id, all at most lastID.
func (m *model) scanRegions(space int, count, lastID int64, scan func(g *region, begin, end int64) error) error {
	count = min(count, lastID)
	begin := 1 + rand.Int64N(lastID-count+1)
	for last := begin + count - 1; last >= begin; {
		g := m.findRegion(space, last)
		if err := scan(g, begin, last+1); err != nil {
			return err
		}
		last = g.first.high - 1
	}
	return nil
}

func (m *model) readRows(space int, count int64) error {
	return m.scanRegions(space, count, m.initialCounts[space], func(g *region, begin, end int64) error { return g.checkScan(begin, end, 0) })
}

func (m *model) readOldRows() error {
	return m.scanRegions(lines, longScanRowCount, m.initialCounts[lines]/2, (*region).checkOldScan)
}

// newReadLoop returns a case that calls read in a closed loop. Each call counts as operationCount operations.
func newReadLoop(operationCount int, read func(*model) error) benchmarkCase {
	return benchmarkCase{run: func(m *model) (int, error) {
		var group errgroup.Group
		var callCount atomic.Int64
		deadline := time.Now().Add(m.readDuration)
		for range m.readerCount {
			group.Go(func() (err error) {
				for isDone := false; !isDone; isDone = err != nil || time.Now().After(deadline) {
					startTime := time.Now()
					err = read(m)
					m.latencies.record("read", startTime)
					callCount.Add(1)
				}
				return err
			})
		}
		err := group.Wait()
		return int(callCount.Load()) * operationCount, err
	}}
}

// verifyAll compares every region with its expected rows.
func (m *model) verifyAll() (count int, err error) {
	for _, regions := range m.regions {
		for _, g := range regions {
			count, err = count+len(g.view.Load().expected), cmp.Or(err, g.checkScan(0, math.MaxInt64, 0))
		}
	}
	return count, err
}
