package safets_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// setManyLocks writes lock to 17,000 keys of the first region, or removes their locks if it is nil.
func (f *fixture) setManyLocks(lock *mvcc.Lock) {
	var keys [][]byte
	for index := range 17_000 {
		keys = append(keys, fmt.Appendf(nil, "a%05d", index))
	}
	for batch := range slices.Chunk(keys, 1000) {
		require.NoError(f.t, f.RunInRegion(f.t.Context(), "a", 1, func(region *ownership.Region) error {
			return region.Range.Write(f.t.Context(), engine.WriteOptions{Keys: batch}, func(writer mvcc.Writer) error {
				for _, key := range batch {
					if lock == nil {
						writer.DeleteLock(key)
					} else {
						writer.PutLock(key, new(*lock))
					}
				}
				return nil
			})
		}))
	}
}

// reportSafeTS runs one round of the first adapter and returns the stored value for the region of key.
func (f *fixture) reportSafeTS(key string) uint64 {
	require.NoError(f.t, f.reporters[0].Report(f.t.Context()))
	records, err := topology.ReadSafeTSRecords(f.t.Context(), f.Store)
	require.NoError(f.t, err)
	return records.GetSafeTS(f.ReadTopology().FindRegion(topology.EncodeKey([]byte(key))))
}

func TestManyPessimisticLocksDoNotHoldTheSafeTS(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		runRound := func() uint64 {
			f.reportSafeTS("a")
			require.NoError(t, f.reporters[0].RunLongScans(t.Context()))
			return f.reportSafeTS("a")
		}
		f.setManyLocks(&mvcc.Lock{Type: mvcc.LockPessimistic, StartTS: f.NextTimestamp(), Primary: []byte("a")})
		for range 2 {
			require.Less(t, f.NextTimestamp(), runRound())
		}
		prewriteTS := f.NextTimestamp()
		f.setLock("b", prewriteTS)
		for range 2 {
			require.Equal(t, prewriteTS, runRound())
		}
		f.setLock("b", 0)
		f.setManyLocks(nil)
		runRound()
		require.Less(t, f.NextTimestamp(), f.reportSafeTS("a"))
	})
}

func TestReportDoesNotScanAllLocksOfALargeTransaction(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setManyLocks(&mvcc.Lock{Type: mvcc.LockDelete, StartTS: f.NextTimestamp(), Primary: []byte("a"), Generation: 1})
		minCommitTS, visitedLockCount := f.NextTimestamp()+1, 0
		f.reporters[0].GetMinCommitTS = func(uint64) uint64 { visitedLockCount++; return minCommitTS }
		f.reportSafeTS("a")
		visitedLockCount = 0
		require.Less(t, f.NextTimestamp(), f.reportSafeTS("z"))
		require.Zero(t, visitedLockCount)
		require.NoError(t, f.reporters[0].RunLongScans(t.Context()))
		require.Equal(t, minCommitTS-1, f.reportSafeTS("a"))
	})
}
