package main

import (
	"encoding/binary"
	"slices"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
)

// The tables of freight, and one whose rows have deepVersionCount versions.
const (
	shipmentTable = iota + 1
	eventTable
	eventIndex
	statusIndex
	accountTable
	lineTable
	deepTable
	tableCount
)

const (
	deepRowCount     = 20
	deepVersionCount = 1000
	loadBatchRows    = 200
)

var rowBytes = [tableCount]int{shipmentTable: 1000, eventTable: 200, eventIndex: 1, statusIndex: 1, accountTable: 200, lineTable: 300, deepTable: 200}

// driver generates freight-shaped traffic for one session.
type driver struct {
	*session
	shipmentCount, nextID int64
	reads, writes         *dataset.Zipf
	statuses              map[int64]int64
	// middleTS has half of each deep row's versions above it.
	middleTS uint64
}

func newDriver(s *session, shipmentCount int64) *driver {
	return &driver{session: s, shipmentCount: shipmentCount, nextID: 2 * shipmentCount, statuses: map[int64]int64{},
		reads: dataset.NewZipf(shipmentCount, 0.99), writes: dataset.NewZipf(shipmentCount, 0.6)}
}

// makeKey returns a key as long as TiDB's: 19 bytes for a row.
func makeKey(table int64, columns ...int64) []byte {
	key := append(binary.BigEndian.AppendUint64([]byte{'t'}, uint64(table)), "_r"...)
	for _, column := range columns {
		key = binary.BigEndian.AppendUint64(key, uint64(column))
	}
	return key
}

func makeTableSpan(table, firstID int64) mvcc.Span {
	return mvcc.Span{Start: makeKey(table, firstID), End: makeKey(table + 1)}
}

// makeRow returns a new value that compresses about 2:1.
func (d *driver) makeRow(table int64, columns ...int64) kv.Pair {
	value := make([]byte, rowBytes[table])
	for index := range len(value) / 2 {
		value[index] = byte(d.random.Uint32())
	}
	return kv.Pair{Key: makeKey(table, columns...), Value: value}
}

func (d *driver) takeID() int64 {
	d.nextID++
	return d.nextID
}

func (d *driver) load() error {
	var rows []kv.Pair
	for id := int64(1); id <= d.shipmentCount; id++ {
		rows = append(rows, d.makeRow(shipmentTable, id), d.makeRow(statusIndex, 0, id), d.makeRow(accountTable, id), d.makeRow(lineTable, id))
		for _, eventID := range []int64{2*id - 1, 2 * id} {
			rows = append(rows, d.makeRow(eventTable, eventID), d.makeRow(eventIndex, id, eventID))
		}
	}
	for batch := range slices.Chunk(rows, loadBatchRows) {
		if err := d.write(batch...); err != nil {
			return err
		}
	}
	return nil
}

// loadDeepRows groups the commits of many versions, which only shortens the set-up.
func (d *driver) loadDeepRows() error {
	var mutations []kv.Mutation
	for round := 1; round <= deepVersionCount; round++ {
		var rows []kv.Pair
		for id := range int64(deepRowCount) {
			rows = append(rows, d.makeRow(deepTable, id))
		}
		next, err := d.prepareWrite(rows)
		if mutations = append(mutations, next...); err == nil && round%50 == 0 {
			err, mutations = d.commit(mutations), nil
		}
		if err != nil {
			return err
		}
		if round == deepVersionCount/2 {
			d.middleTS = d.ts
		}
	}
	return nil
}

func (d *driver) track() error {
	id := d.reads.DrawID(d.random)
	if err := d.checkGet(d.ts, makeKey(shipmentTable, id)); err != nil {
		return err
	}
	entries, err := d.checkScan(mvcc.Span{Start: makeKey(eventIndex, id), End: makeKey(eventIndex, id+1)}, d.ts, 10, true)
	if err != nil {
		return err
	}
	var keys [][]byte
	for _, entry := range entries {
		keys = append(keys, makeKey(eventTable, int64(binary.BigEndian.Uint64(entry.Key[len(entry.Key)-8:]))))
	}
	return d.checkGet(d.ts, keys...)
}

func (d *driver) runFreight() error {
	id, newID := d.writes.DrawID(d.random), d.takeID()
	switch percentile := d.random.IntN(100); {
	case percentile < 40:
		return d.track()
	case percentile < 65:
		status := d.statuses[id]
		d.statuses[id] = (status + 1) % 8
		return d.write(d.makeRow(shipmentTable, id), d.makeRow(eventTable, newID), d.makeRow(eventIndex, id, newID),
			kv.Pair{Key: makeKey(statusIndex, status, id)}, d.makeRow(statusIndex, d.statuses[id], id))
	case percentile < 85:
		return d.write(d.makeRow(accountTable, id), d.makeRow(accountTable, id%d.shipmentCount+1), d.makeRow(lineTable, newID))
	case percentile < 95:
		return d.write(d.makeRow(shipmentTable, newID), d.makeRow(statusIndex, 0, newID))
	}
	return d.scanTable(lineTable, id, d.ts, 100, false)
}

func (d *driver) scanTable(table, firstID int64, ts uint64, limit int, isReverse bool) error {
	_, err := d.checkScan(makeTableSpan(table, firstID), ts, limit, isReverse)
	return err
}

var allTables = mvcc.Span{Start: makeKey(0), End: makeKey(tableCount)}

func (d *driver) collectGarbage(span mvcc.Span) error {
	return d.layout.CollectGarbage(span, d.ts, d.commit)
}

func (d *driver) drawID() int64 { return 1 + d.random.Int64N(d.shipmentCount) }

// phase is one measured operation, repeated operationCount times by each session.
type phase struct {
	name           string
	operationCount int
	// isCold drops the cache before each operation.
	isCold bool
	run    func(*driver) error
}

var phases = []phase{
	{"get, cold", 1000, true, func(d *driver) error { return d.checkGet(d.ts, makeKey(shipmentTable, d.drawID())) }},
	{"get, absent key", 1000, true, func(d *driver) error { return d.checkGet(d.ts, makeKey(shipmentTable, d.drawID(), 0)) }},
	{"get, cached", 100_000, false, func(d *driver) error { return d.checkGet(d.ts, makeKey(shipmentTable, 1)) }},
	{"get, 1,000 versions, old", 500, true, func(d *driver) error {
		return d.checkGet(d.middleTS, makeKey(deepTable, d.drawID()%deepRowCount))
	}},
	{"scan 100, 1 version", 200, true, func(d *driver) error { return d.scanTable(lineTable, 1+d.drawID()/2, d.ts, 100, false) }},
	{"scan 20, 1,000 versions", 50, true, func(d *driver) error { return d.scanTable(deepTable, 0, d.ts, deepRowCount, false) }},
	{"scan 20, 1,000 versions, reverse", 50, true, func(d *driver) error { return d.scanTable(deepTable, 0, d.ts, deepRowCount, true) }},
	{"scan 20, 1,000 versions, old", 50, true, func(d *driver) error { return d.scanTable(deepTable, 0, d.middleTS, deepRowCount, false) }},
	{"insert 1 KB", 100, true, func(d *driver) error { return d.write(d.makeRow(shipmentTable, d.takeID())) }},
	{"update 1 KB, cold", 100, true, func(d *driver) error { return d.write(d.makeRow(shipmentTable, d.drawID())) }},
	{"freight", 400, false, (*driver).runFreight},
	{"GC after freight", 1, false, func(d *driver) error {
		return d.collectGarbage(mvcc.Span{Start: allTables.Start, End: makeKey(deepTable)})
	}},
	{"GC of 20 x 1,000 versions", 1, false, func(d *driver) error { return d.collectGarbage(makeTableSpan(deepTable, 0)) }},
	{"GC without garbage", 1, false, func(d *driver) error { return d.collectGarbage(allTables) }},
	{"scan everything", 1, true, func(d *driver) error {
		_, err := d.checkScan(allTables, d.ts, d.expected.Len(), false)
		return err
	}},
}

func (d *driver) runPhase(p phase) error {
	d.cost = storeCost{}
	for range p.operationCount {
		if p.isCold {
			d.layout.DropCache()
		}
		if err := p.run(d); err != nil {
			return err
		}
	}
	return nil
}
