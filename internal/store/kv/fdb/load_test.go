//go:build fdb

package fdb

import (
	"context"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/prefixkv"
)

var overloadDurationFlag = flag.Duration("fdb-overload", 0, "duration of the overload test; 0 skips it")

const (
	rowCount      = 1 << 20
	rowValueBytes = 100
	rowsPerCommit = 128
)

func getRowKey(index int) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(index)*0x9e3779b97f4a7c15>>1)
}

// commitRows writes rows at version, or at a fresh version if that is 0. It
// returns the version for the next call.
func commitRows(ctx context.Context, db kv.DB, version kv.Version, getIndex func() int) (_ kv.Version, err error) {
	if version == 0 {
		if version, err = db.GetReadVersion(ctx, kv.PriorityDefault); err != nil {
			return 0, err
		}
	}
	commit := &kv.Commit{ReadVersion: version}
	for range rowsPerCommit {
		key := getRowKey(getIndex())
		commit.Mutations = append(commit.Mutations, kv.Mutation{Key: key, Value: append(make([]byte, rowValueBytes-len(key)), key...)})
	}
	return db.Commit(ctx, commit)
}

// TestOverloadKeepsQueuesBounded commits as fast as possible without read
// versions, which the ratekeeper cannot throttle.
func TestOverloadKeepsQueuesBounded(t *testing.T) {
	db := openCluster(t)
	if *overloadDurationFlag == 0 {
		t.Skip("needs -fdb-overload")
	}
	view := prefixkv.Wrap(db, reservePrefix(t, db))
	ctx, cancel := context.WithTimeout(t.Context(), *overloadDurationFlag)
	var keyCount, errorCount atomic.Int64
	var group errgroup.Group
	defer func() {
		cancel()
		require.NoError(t, group.Wait())
	}()
	for range 32 {
		group.Go(func() (err error) {
			for version := kv.Version(0); ctx.Err() == nil; {
				if version, err = commitRows(ctx, view, version, func() int { return rand.IntN(8 * rowCount) }); err == nil {
					keyCount.Add(rowsPerCommit)
				} else if errorCount.Add(1); !kv.IsRetryable(err) && ctx.Err() == nil {
					return err
				}
			}
			return nil
		})
	}
	const sampleSeconds = 10
	for range *overloadDurationFlag / (sampleSeconds * time.Second) {
		time.Sleep(sampleSeconds * time.Second)
		document, err := db.readKeyWithTimeout(healthKey, time.Minute)
		require.NoError(t, err)
		state, err := decodeHealth(document)
		require.NoError(t, err)
		t.Logf("%d keys/s, %d errors, %s", keyCount.Swap(0)/sampleSeconds, errorCount.Swap(0), document)
		require.Less(t, state.StorageQueueBytes, 1000e6, "the ratekeeper's target is exceeded")
	}
}

// BenchmarkRead measures point reads, 32 in each request, from four callers per core.
func BenchmarkRead(b *testing.B) {
	const storedRowCount, queryCount = 100 * rowsPerCommit, 32
	db := openCluster(b)
	view := prefixkv.Wrap(db, reservePrefix(b, db))
	for index := 0; index < storedRowCount; {
		_, err := commitRows(b.Context(), view, 0, func() int { index++; return index - 1 })
		require.NoError(b, err)
	}
	version, err := view.GetReadVersion(b.Context(), kv.PriorityDefault)
	require.NoError(b, err)
	b.SetParallelism(4)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		queries := make([]kv.Query, queryCount)
		for iterations.Next() {
			for index := range queries {
				queries[index].Begin = getRowKey(rand.IntN(storedRowCount))
			}
			results, err := view.Read(b.Context(), version, queries)
			require.NoError(b, err)
			for index, result := range results {
				if len(result.Pairs) != 1 || string(result.Pairs[0].Value[rowValueBytes-8:]) != string(queries[index].Begin) {
					b.Error("a read returned a wrong value")
				}
			}
		}
	})
	b.ReportMetric(float64(b.N*queryCount)/b.Elapsed().Seconds(), "keys/s")
}
