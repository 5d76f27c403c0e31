package main

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// The key spaces of freight.
const (
	trackingIndex = iota
	statusIndex
	shipments
	eventIndex
	events
	accounts
	lineIndex
	lines
	spaceCount
)

const statusCount = 8

// version is one version of a row or an index entry. It determines the key and the value.
type version struct {
	// high is a row's id or an index's first column. low has an index's second column above its row id.
	high, low int64
	// number is that of the writing transaction, or 0 for the import.
	number   uint32
	isDelete bool
}

func compareKeys(a, b version) int {
	return cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.low, b.low))
}

// keySpace is the rows of table, or the entries of index if rowBytes is 0.
type keySpace struct {
	table    table.Table
	index    table.Index
	rowBytes int
}

var keySpaces = [spaceCount]keySpace{
	trackingIndex: {index: table.Index{TableID: 1, ID: 1, Columns: []int{0}, Unique: true}},
	statusIndex:   {index: table.Index{TableID: 1, ID: 2, Columns: []int{0}}},
	shipments:     {table: table.Table{ID: 1, ColumnCount: 5}, rowBytes: 1000},
	eventIndex:    {index: table.Index{TableID: 2, ID: 1, Columns: []int{0, 1}}},
	events:        {table: table.Table{ID: 2, ColumnCount: 3}, rowBytes: 200},
	accounts:      {table: table.Table{ID: 3, ColumnCount: 2}, rowBytes: 200},
	lineIndex:     {index: table.Index{TableID: 4, ID: 1, Columns: []int{0}}},
	lines:         {table: table.Table{ID: 4, ColumnCount: 3}, rowBytes: 300},
}

func (s *keySpace) encodeIndexEntry(v version) (key, value []byte) {
	return s.index.EncodeEntry(&table.Row{ID: int64(uint32(v.low)), Columns: [table.MaxColumnCount]int64{v.high, v.low >> 32}})
}

func (s *keySpace) encodeKey(v version) []byte {
	if s.rowBytes > 0 {
		return s.table.EncodeKey(v.high)
	}
	key, _ := s.encodeIndexEntry(v)
	return key
}

// getCommitTimestamp has 12 transactions in each millisecond, with arbitrary logical parts.
func (v version) getCommitTimestamp() uint64 {
	return (1_800_000_000_000+uint64(v.number/12))<<18 + uint64(v.number%12)*5 + table.Mix(uint64(v.number))%5
}

// encodePair returns the key and the record: kind, commit timestamp, distance to the start timestamp and value.
func (s *keySpace) encodePair(v version) kv.Pair {
	record := binary.BigEndian.AppendUint64(make([]byte, 1, 24+s.rowBytes), v.getCommitTimestamp())
	record = binary.AppendUvarint(record, table.Mix(uint64(v.number))%16<<18+uint64(v.number%61))
	if v.isDelete {
		record[0] = deleteKind
		return kv.Pair{Key: s.encodeKey(v), Value: record}
	} else if s.rowBytes == 0 {
		key, value := s.encodeIndexEntry(v)
		return kv.Pair{Key: key, Value: append(record, value...)}
	}
	row := table.Row{ID: v.high, Size: s.rowBytes, Columns: [table.MaxColumnCount]int64{int64(v.number), v.high / 2}}
	return kv.Pair{Key: s.encodeKey(v), Value: s.table.EncodeRow(record, &row)}
}

// writeSet has the versions that one sweep writes in each key space.
type writeSet [spaceCount][]version

// generator produces the writes of freight's transactions.
type generator struct {
	random                    *rand.Rand
	initialCounts, lastIDs    [spaceCount]int64
	number                    uint32
	statuses                  []uint8
	eventCounts               []int32
	shipmentSkew, accountSkew *dataset.Zipf
}

func newGenerator(rowCount int64, seed uint64) *generator {
	g, tenth := &generator{random: rand.New(rand.NewPCG(seed, 0))}, rowCount/10
	g.initialCounts = [spaceCount]int64{shipments: 2 * tenth, events: 4 * tenth, accounts: tenth, lines: 3 * tenth}
	g.lastIDs, g.statuses, g.eventCounts = g.initialCounts, make([]uint8, 2*tenth+1), make([]int32, 2*tenth+1)
	g.shipmentSkew, g.accountSkew = dataset.NewZipf(2*tenth, dataset.WriteSkew), dataset.NewZipf(tenth, dataset.WriteSkew)
	return g
}

func (g *generator) addPut(writes *writeSet, space int, high, low int64) {
	writes[space] = append(writes[space], version{high: high, low: low, number: g.number})
}

func (g *generator) addInsert(writes *writeSet, space int) int64 {
	g.lastIDs[space]++
	g.addPut(writes, space, g.lastIDs[space], 0)
	return g.lastIDs[space]
}

func (g *generator) generateInitialData() (writes writeSet) {
	for space, count := range g.initialCounts {
		for id := int64(1); id <= count; id++ {
			g.addPut(&writes, space, id, 0)
			switch space {
			case shipments:
				g.statuses[id], g.eventCounts[id] = uint8((id-1)*statusCount/count), 2
				g.addPut(&writes, trackingIndex, 2*id*(1<<61/count), id)
				g.addPut(&writes, statusIndex, int64(g.statuses[id]), id)
			case events:
				g.addPut(&writes, eventIndex, (id+1)/2, (2-id%2)<<32|id)
			case lines:
				g.addPut(&writes, lineIndex, (id+2)/3, id)
			}
		}
	}
	return writes
}

func (g *generator) generateFreight(transactionCount int) (writes writeSet) {
	for range transactionCount {
		g.number++
		switch percentile := g.random.IntN(100); {
		case percentile < 25: // scan_event
			id := g.shipmentSkew.DrawID(g.random)
			writes[statusIndex] = append(writes[statusIndex], version{int64(g.statuses[id]), id, g.number, true})
			g.statuses[id] = (g.statuses[id] + 1) % statusCount
			g.eventCounts[id]++
			g.addPut(&writes, shipments, id, 0)
			g.addPut(&writes, statusIndex, int64(g.statuses[id]), id)
			g.addPut(&writes, eventIndex, id, int64(g.eventCounts[id])<<32|g.addInsert(&writes, events))
		case percentile < 45: // bill
			payerID := g.accountSkew.DrawID(g.random)
			g.addPut(&writes, accounts, payerID, 0)
			g.addPut(&writes, accounts, g.accountSkew.DrawID(g.random), 0)
			g.addPut(&writes, lineIndex, payerID, g.addInsert(&writes, lines))
		case percentile < 55: // book
			id := g.addInsert(&writes, shipments)
			g.addPut(&writes, trackingIndex, int64(uint64(id)*0x9e3779b97f4a7c15%(1<<61))*2+1, id)
			g.addPut(&writes, statusIndex, 0, id)
		}
	}
	return writes
}
