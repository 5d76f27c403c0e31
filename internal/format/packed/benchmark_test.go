package packed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// BenchmarkReads reads a segment of narrow rows under five newer runs, with all blocks cached.
func BenchmarkReads(b *testing.B) {
	const rowCount = 100_000
	f, cache, runs := newFixture(b), NewCache(1<<30), []rowMap{makeRows(0, rowCount, 1, 8)}
	for _, stride := range []int{7, 23, 29, 97, 101} {
		runs = append(runs, makeRows(0, rowCount, stride, 8))
	}
	_, written := f.writeSegment(allKeys, runs...)
	for _, run := range written {
		cache.AddRun(run)
	}
	layout, keys := f.readLayout(), make([][]byte, rowCount)
	for index := range keys {
		keys[index] = formatKey(index * 7919 % rowCount)
	}
	for name, makeQuery := range map[string]func(key []byte) kv.Query{
		"Get":       func(key []byte) kv.Query { return kv.Query{Begin: key} },
		"Reverse10": func(key []byte) kv.Query { return kv.Query{Begin: allKeys.Begin, End: key, Limit: 10, Reverse: true} },
		"Scan8192":  func([]byte) kv.Query { return makeScan(0, rowCount, 8192, false) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if _, err := (Source{layout, cache, f}).Read(f.read, []kv.Query{makeQuery(keys[index%rowCount])}); err != nil {
					require.NoError(b, err)
				}
			}
		})
	}
}
