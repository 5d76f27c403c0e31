//go:build fdb

package fdb

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/prefixkv"
)

const costRowCount, costValueBytes = 40_000, 248

// costClient sends requests at its last commit version or read version, as an adapter does.
type costClient struct {
	db      kv.DB
	version atomic.Int64
}

func getSequentialKey(index int) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(index))
}

func newSequentialRows(firstIndex, count, valueBytes int) (mutations []kv.Mutation) {
	for index := range count {
		key := getSequentialKey(firstIndex + index)
		mutations = append(mutations, kv.Mutation{Key: key, Value: bytes.Repeat(key, valueBytes/len(key))})
	}
	return mutations
}

func (c *costClient) commitMutations(ctx context.Context, mutations []kv.Mutation) error {
	version, err := c.db.Commit(ctx, &kv.Commit{ReadVersion: kv.Version(c.version.Load()),
		ReadConflicts: []kv.Range{kv.KeyRange([]byte("fence"))}, Mutations: mutations})
	if err == nil {
		c.version.Store(int64(version))
	}
	return err
}

// readRows sends queryCount point reads, or range reads if pairCount is above 1, and checks the results.
func (c *costClient) readRows(ctx context.Context, queryCount, pairCount int) error {
	queries := make([]kv.Query, queryCount)
	for index := range queries {
		rowIndex := rand.IntN(costRowCount - pairCount)
		queries[index].Begin = getSequentialKey(rowIndex)
		if pairCount > 1 {
			queries[index].End = getSequentialKey(rowIndex + pairCount)
		}
	}
	results, err := c.db.Read(ctx, kv.Version(c.version.Load()), queries)
	for index, result := range results {
		if (len(result.Pairs) != pairCount && !result.More) || !bytes.HasSuffix(result.Pairs[0].Value, queries[index].Begin) {
			return fmt.Errorf("query %d returned a wrong value or %d pairs, expected %d", index, len(result.Pairs), pairCount)
		}
	}
	return err
}

func (c *costClient) refreshVersion(ctx context.Context) error {
	version, err := c.db.GetReadVersion(ctx, kv.PriorityDefault)
	c.version.Store(int64(version))
	return err
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkClientCost reports this process's CPU time and the mean latency of
// each kind of request, at a fixed rate near that of a busy adapter.
func BenchmarkClientCost(b *testing.B) {
	db, ctx := openCluster(b), b.Context()
	client := &costClient{db: prefixkv.Wrap(db, reservePrefix(b, db))}
	require.NoError(b, client.refreshVersion(ctx))
	for index := 0; index < costRowCount; index += 1000 {
		require.NoError(b, client.commitMutations(ctx, newSequentialRows(index, 1000, costValueBytes)))
	}
	record, checkpoint := newSequentialRows(costRowCount, 1, 8000), newSequentialRows(0, 4000, costValueBytes)
	for _, current := range []struct {
		name        string
		rate        int
		sendRequest func() error
	}{
		{"get", 3000, func() error { return client.readRows(ctx, 1, 1) }},
		{"get_10", 1000, func() error { return client.readRows(ctx, 10, 1) }},
		{"range_10", 2000, func() error { return client.readRows(ctx, 1, 10) }},
		{"range_100", 500, func() error { return client.readRows(ctx, 1, 100) }},
		{"commit_8KB", 500, func() error { return client.commitMutations(ctx, record) }},
		{"commit_4000_keys", 4, func() error { return client.commitMutations(ctx, checkpoint) }},
	} {
		b.Run(current.name, func(b *testing.B) {
			var group errgroup.Group
			var totalLatency atomic.Int64
			startTime, initialCPUTime := time.Now(), getProcessCPUTime(b)
			for index := range b.N {
				if index%current.rate == 0 {
					require.NoError(b, client.refreshVersion(ctx))
				}
				group.Go(func() error {
					defer func(sendTime time.Time) { totalLatency.Add(time.Since(sendTime).Microseconds()) }(time.Now())
					return current.sendRequest()
				})
				time.Sleep(time.Until(startTime.Add(time.Duration(index+1) * time.Second / time.Duration(current.rate))))
			}
			require.NoError(b, group.Wait())
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64((getProcessCPUTime(b)-initialCPUTime).Microseconds())/float64(b.N), "cpu-us/op")
			b.ReportMetric(float64(totalLatency.Load())/float64(b.N), "latency-us/op")
		})
	}
}
