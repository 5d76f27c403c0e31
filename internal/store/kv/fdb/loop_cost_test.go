//go:build fdb

package fdb

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/prefixkv"
)

// BenchmarkLoopCost reports this process's CPU time and context switches for each iteration of a loop that sleeps
// for 500 µs. An iteration starts two point reads, and every sixth one a commit of 8 KB.
func BenchmarkLoopCost(b *testing.B) {
	cluster, ctx := openCluster(b), b.Context()
	client := &costClient{db: prefixkv.Wrap(cluster, reservePrefix(b, cluster))}
	require.NoError(b, client.refreshVersion(ctx))
	require.NoError(b, client.commitMutations(ctx, newSequentialRows(0, 1000, costValueBytes)))
	record := newSequentialRows(costRowCount, 1, 8000)
	for name, db := range map[string]kv.DB{"empty": nil, "goroutines": struct{ kv.DB }{client.db}, "asynchronous": client.db} {
		b.Run(name, func(b *testing.B) {
			require.NoError(b, client.refreshVersion(ctx))
			events, pendingCount := eventqueue.New(), 0
			events.Attach(func() {})
			// Reads follow the commits by at least 250 ms, as an adapter's do.
			latest := kv.Version(client.version.Load())
			readVersion, nextReadVersion := latest, latest
			onRead := func(results []kv.Result, err error) {
				if pendingCount--; err != nil || len(results[0].Pairs) != 1 {
					b.Fatalf("read returned %v, %v", results, err)
				}
			}
			onCommitted := func(version kv.Version, err error) {
				require.NoError(b, err)
				pendingCount, latest = pendingCount-1, max(latest, version)
			}
			var initial, final syscall.Rusage
			require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &initial))
			initialCPUTime := getProcessCPUTime(b)
			for index := 0; index < b.N || pendingCount > 0; index++ {
				if events.Poll(time.Now()); index%500 == 0 {
					readVersion, nextReadVersion = nextReadVersion, latest
				}
				for readIndex := 0; readIndex < 2 && db != nil && index < b.N; readIndex++ {
					pendingCount++
					kv.StartRead(ctx, db, events, readVersion, []kv.Query{{Begin: getSequentialKey(rand.IntN(1000))}}, onRead)
				}
				if index%6 == 0 && db != nil && index < b.N {
					pendingCount++
					kv.StartCommit(ctx, db, events, &kv.Commit{ReadVersion: latest, Mutations: record}, onCommitted)
				}
				events.Flush(time.Now())
				_ = syscall.Nanosleep(&syscall.Timespec{Nsec: 500_000}, nil) // A signal only shortens the sleep.
			}
			require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &final))
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64((getProcessCPUTime(b)-initialCPUTime).Microseconds())/float64(b.N), "cpu-us/op")
			b.ReportMetric(float64(final.Nvcsw-initial.Nvcsw)/float64(b.N), "switches/op")
		})
	}
}
