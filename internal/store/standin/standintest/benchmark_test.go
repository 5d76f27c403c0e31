package standintest_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/client"
	"github.com/parvane/kvbridge/internal/store/standin/log"
	"github.com/parvane/kvbridge/internal/store/standin/process"
	"github.com/parvane/kvbridge/internal/store/standin/storage"
)

// startDiskCluster runs a store on the real disk and plain sockets, and returns the log's addresses.
func startDiskCluster(b *testing.B) []string {
	var listeners []net.Listener
	var addresses []string
	for range 6 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	root := b.TempDir()
	for index, listener := range listeners {
		var node interface{ Close() error }
		var err error
		environment := process.Environment{DataDirectory: filepath.Join(root, fmt.Sprint(index)), Listener: listener, Address: addresses[index]}
		if index < 3 {
			node, err = log.Start(log.Config{Environment: environment, Peers: addresses[:3]})
		} else {
			node, err = storage.Start(storage.Config{Environment: environment, LogAddresses: addresses[:3]})
		}
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, node.Close()) })
	}
	return addresses[:3]
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCommit reports the latency of a 4 KB commit and the CPU time of all
// nodes and clients, for writers that each have one commit in flight.
func BenchmarkCommit(b *testing.B) {
	addresses := startDiskCluster(b)
	var clients []*client.DB
	for range 3 {
		db, err := client.Open(client.Config{LogAddresses: addresses})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, db.Close()) })
		clients = append(clients, db)
	}
	for _, writerCount := range []int{1, 12} {
		b.Run(fmt.Sprintf("writers=%d", writerCount), func(b *testing.B) {
			var mutex sync.Mutex
			var latencies []time.Duration
			var writers errgroup.Group
			_, err := clients[0].GetReadVersion(b.Context(), kv.PriorityDefault)
			require.NoError(b, err)
			b.ResetTimer()
			startCPUTime := measureCPUTime(b)
			for writer := range writerCount {
				writers.Go(func() error {
					measured, err := measureCommits(b, clients[writer%len(clients)], writer, b.N/writerCount+1)
					mutex.Lock()
					defer mutex.Unlock()
					latencies = append(latencies, measured...)
					return err
				})
			}
			require.NoError(b, writers.Wait())
			slices.Sort(latencies)
			b.ReportMetric(float64((measureCPUTime(b)-startCPUTime).Microseconds())/float64(len(latencies)), "cpu-µs/op")
			b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
		})
	}
}

func measureCommits(b *testing.B, db *client.DB, writer, count int) (latencies []time.Duration, err error) {
	key := formatKey(writer, 0)
	commit := kv.Commit{
		ReadConflicts: []kv.Range{kv.KeyRange(key)}, WriteConflicts: []kv.Range{kv.KeyRange(key)},
		Mutations: []kv.Mutation{{Key: key, Value: newRandomValue(rand.New(rand.NewPCG(1, 2)), 4000)}},
	}
	commit.ReadVersion, err = db.GetReadVersion(b.Context(), kv.PriorityDefault)
	for ; err == nil && count > 0; count-- {
		startTime := time.Now()
		commit.ReadVersion, err = db.Commit(b.Context(), &commit)
		latencies = append(latencies, time.Since(startTime))
	}
	return latencies, err
}
