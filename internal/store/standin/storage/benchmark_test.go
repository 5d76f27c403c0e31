package storage

import (
	"encoding/binary"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/process"
)

const (
	benchmarkRowCount      = 5_000_000
	transactionsPerSecond  = 20_000
	transactionsPerCommit  = 10
	commitsPerSecond       = transactionsPerSecond / transactionsPerCommit
	benchmarkFrontEndCount = 4
)

// The tables of the freight workload.
const (
	shipmentTable = iota
	eventTable
	accountTable
	lineTable
	indexTable
	documentTable
)

var (
	tableRowCounts = [...]int{benchmarkRowCount / 5, benchmarkRowCount * 2 / 5, benchmarkRowCount / 10, benchmarkRowCount * 3 / 10, benchmarkRowCount}
	tableRowBytes  = [...]int{1000, 200, 200, 300, 30, 27_000}
)

// freightShape produces the mutations and queries that one of three replicas
// receives under the freight workload.
type freightShape struct {
	offlineNode
	random    *rand.Rand
	lastID    int
	mutations []kv.Mutation
	unlocks   []kv.Mutation
	context   readContext
}

func encodeRowKey(space byte, table, id int) []byte {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 40), "kb/"+string(space)+"t"...), uint64(table)|1<<63)
	return binary.BigEndian.AppendUint64(append(key, "_r"...), uint64(id)|1<<63)
}

// newValue compresses 2:1, except for a document.
func (f *freightShape) newValue(table int) []byte {
	value := make([]byte, tableRowBytes[table]+64)
	for offset := 0; offset < tableRowBytes[table]; offset += 8 {
		if table == documentTable || offset%64 < 32 {
			binary.LittleEndian.PutUint64(value[offset:], f.random.Uint64())
		}
	}
	return value[:tableRowBytes[table]]
}

func (f *freightShape) writeRow(table, id int) {
	value, lockKey := f.newValue(table), encodeRowKey('l', table, id)
	f.mutations = append(f.mutations, kv.Mutation{Key: lockKey, Value: value})
	f.unlocks = append(f.unlocks, kv.Mutation{Type: kv.Clear, Key: lockKey}, kv.Mutation{Key: encodeRowKey('h', table, id), Value: value})
}

func (f *freightShape) updateRow(table int) {
	id := f.random.IntN(tableRowCounts[table])
	f.query(kv.Query{Begin: encodeRowKey('h', table, id)})
	f.writeRow(table, id)
	f.lastID++
	f.unlocks = append(f.unlocks, kv.Mutation{Key: binary.BigEndian.AppendUint64(encodeRowKey('v', table, id), ^uint64(f.lastID)), Value: f.newValue(table)})
}

func (f *freightShape) insertRow(table int) {
	f.lastID++
	f.writeRow(table, (1+f.random.IntN(benchmarkFrontEndCount))<<40|f.lastID)
	f.writeRow(indexTable, f.random.IntN(4*tableRowCounts[indexTable]))
}

func (f *freightShape) query(query kv.Query) {
	if f.random.IntN(3) == 0 {
		f.context.request.ClusterID, f.context.request.Version = 1, f.applied.Version
		f.context.request.Queries = append(f.context.request.Queries[:0], query)
		f.executeRead(&f.context)
	}
}

func (f *freightShape) runTransaction() {
	switch choice := f.random.IntN(100); {
	case choice < 40:
		id := f.random.IntN(4 * tableRowCounts[indexTable])
		f.query(kv.Query{Begin: encodeRowKey('h', indexTable, id), End: encodeRowKey('h', indexTable, id+10), Limit: 10, Reverse: true})
		for _, table := range [...]int{shipmentTable, eventTable, eventTable} {
			f.query(kv.Query{Begin: encodeRowKey('h', table, f.random.IntN(tableRowCounts[table]))})
		}
	case choice < 65:
		f.updateRow(shipmentTable)
		f.updateRow(indexTable)
		f.insertRow(eventTable)
	case choice < 85:
		f.updateRow(accountTable)
		f.updateRow(accountTable)
		f.insertRow(lineTable)
	case choice < 94:
		f.insertRow(shipmentTable)
	case choice < 95:
		f.insertRow(documentTable)
	default:
		f.query(kv.Query{Begin: encodeRowKey('h', lineTable, f.random.IntN(tableRowCounts[lineTable])), End: encodeRowKey('h', lineTable+1, 0), Limit: 100})
	}
}

func (f *freightShape) loadRows() {
	for table, rowCount := range tableRowCounts {
		stride := 1
		if table == indexTable {
			stride = 4
		}
		for id := range rowCount {
			if f.mutations = append(f.mutations, kv.Mutation{Key: encodeRowKey('h', table, stride*id), Value: f.newValue(table)}); len(f.mutations) == 100 {
				f.commit(f.mutations...)
				f.mutations = f.mutations[:0]
			}
		}
	}
	for range 6 * commitsPerSecond {
		f.commit()
	}
	require.NoError(f.t, f.db.Compact(f.t.Context(), []byte{0}, []byte{0xff}, true))
}

func measureUsage(b *testing.B) (cpuTime time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512
}

// BenchmarkFreightShape reports one replica's CPU time and disk writes for each
// transaction, the generator included. Use -benchtime 1500000x, so that compactions count.
func BenchmarkFreightShape(b *testing.B) {
	f := &freightShape{random: rand.New(rand.NewPCG(1, 2))}
	f.offlineNode = newOfflineNode(b, Config{Environment: process.Environment{DataDirectory: b.TempDir()}, VersionWindow: 5 * commitsPerSecond})
	f.engine.isCompactionUrgent.Store(true)
	f.loadRows()
	f.Tasks.Go(func() { f.Fail(f.runEngineMonitor()) })
	startCPU, startBytes := measureUsage(b)
	startCompacted := f.db.Metrics().Total().TableBytesCompacted
	startTime, count := time.Now(), 0
	for ; b.Loop(); count++ {
		if f.runTransaction(); count%transactionsPerCommit == 0 {
			f.commit(f.mutations...)
			f.mutations, f.unlocks = f.unlocks, f.mutations[:0]
		}
		if count%1000 == 0 {
			time.Sleep(time.Until(startTime.Add(time.Duration(count) * time.Second / transactionsPerSecond)))
		}
	}
	endCPU, endBytes := measureUsage(b)
	b.ReportMetric(float64(endCPU-startCPU)/float64(count), "cpu-ns/op")
	b.ReportMetric(float64(endBytes-startBytes)/float64(count), "disk-B/op")
	b.ReportMetric(float64(f.db.Metrics().Total().TableBytesCompacted-startCompacted)/float64(count), "compacted-B/op")
	b.ReportMetric(float64(f.db.Metrics().DiskSpaceUsage())/1e6, "stored-MB")
}
