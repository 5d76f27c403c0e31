package engine

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func describeKeyState(key []byte, lock *mvcc.Lock, version *mvcc.Record) (descriptions []string) {
	if lock != nil {
		descriptions = append(descriptions, fmt.Sprintf("%s locked by %d", key, lock.StartTS))
	}
	if version != nil && version.Type == mvcc.RecordPut {
		descriptions = append(descriptions, fmt.Sprintf("%s at %d", key, version.CommitTS))
	}
	return descriptions
}

// describeScans returns the locks and Puts of the scans, and calls onRow after each row.
func describeScans(s mvcc.Snapshot, onRow func(), scans ...mvcc.ScanOptions) (descriptions []string, err error) {
	for _, options := range scans {
		for iterator := s.Scan(options); ; onRow() {
			row, err := iterator.Next()
			if err != nil {
				return nil, err
			} else if row == nil {
				break
			}
			descriptions = append(descriptions, describeKeyState(row.Key, row.Lock, row.Version)...)
		}
	}
	return descriptions, nil
}

func TestAtomicReadIsOneSnapshotOverAllPagesRangesAndKeys(t *testing.T) {
	for seed := range uint64(12) {
		random, store, config, keys := rand.New(rand.NewPCG(seed, 0)), memkv.New(), newTestConfig(), makeKeys(24)
		if seed%3 == 0 {
			config.LockTableBytes = 0
		}
		o, commitTS := startOwner(t, store, config), uint64(10)
		writeRandomKeys := func() {
			written := [][]byte{keys[random.IntN(12)], keys[12+random.IntN(12)]}
			commitTS += 2
			require.NoError(t, o.Write(t.Context(), WriteOptions{Keys: written, IsBulk: random.IntN(2) == 0}, func(w mvcc.Writer) error {
				for _, key := range written {
					switch w.DeleteLock(key); random.IntN(3) {
					case 0:
						w.PutLock(key, &mvcc.Lock{Type: mvcc.LockDelete, StartTS: commitTS, Primary: key})
					case 1:
						w.PutRecord(key, &mvcc.Record{Type: mvcc.RecordDelete, StartTS: commitTS - 1, CommitTS: commitTS})
					default:
						w.PutRecord(key, makePut(commitTS, strings.Repeat("v", random.IntN(8000))))
					}
				}
				return nil
			}))
			if random.IntN(8) == 0 {
				require.NoError(t, o.Checkpoint(t.Context()))
				store.AdvanceVersion(6 * kv.VersionsPerSecond)
			}
		}
		readAll := func(onRow func()) (descriptions []string) {
			attemptCount := 0
			require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: mvcc.MaxTimestamp, Atomic: true}, func(s mvcc.Snapshot) (err error) {
				attemptCount++
				descriptions, err = describeScans(s, onRow, mvcc.ScanOptions{End: keys[12], Timestamp: mvcc.MaxTimestamp, ExpectedRowCount: 1},
					mvcc.ScanOptions{Start: keys[12], Reverse: true, Timestamp: mvcc.MaxTimestamp, ExpectedRowCount: 1})
				for _, key := range keys {
					lock, lockErr := s.GetLock(key)
					version, versionErr := s.GetVersion(key, mvcc.MaxTimestamp)
					descriptions, err = append(descriptions, describeKeyState(key, lock, version)...), errors.Join(err, lockErr, versionErr)
					onRow()
				}
				return err
			}))
			require.Equal(t, 1, attemptCount)
			return descriptions
		}
		for range 3 {
			require.Equal(t, readAll(func() {}), readAll(writeRandomKeys), "seed %d", seed)
		}
		require.Zero(t, o.engine.tables.GetUsage().UndoBytes)
	}
}

func TestAtomicScanThatOutlivesItsRangeKeepsItsSnapshot(t *testing.T) {
	for _, test := range []struct {
		name             string
		maxTS, safePoint uint64
		// inheritedTS is the commit timestamp of a version that the previous owner wrote.
		inheritedTS   uint64
		expectedError error
	}{
		{name: "continues", maxTS: 30},
		{name: "max_ts is ahead of placement", maxTS: 100},
		{name: "previous owner has committed ahead of placement", maxTS: 30, inheritedTS: 35, expectedError: ErrRangeClosed},
		{name: "snapshot has a commit above max_ts", maxTS: 9, expectedError: ErrRangeClosed},
		{name: "safe point has passed a lock", maxTS: 30, safePoint: 25, expectedError: ErrRangeClosed},
	} {
		t.Run(test.name, func(t *testing.T) {
			config := newTestConfig()
			config.GetSafePoint = func(context.Context) (uint64, error) { return test.safePoint, nil }
			config.GetIssuedTimestamp = func() uint64 { return 30 }
			o := startOwner(t, memkv.New(), config)
			if test.inheritedTS != 0 {
				require.NoError(t, o.write("d", func(w mvcc.Writer, key []byte) {
					record := makePut(test.inheritedTS, "inherited")
					record.StartTS = 1
					w.PutRecord(key, record)
				}))
				o = o.moveToNewOwner()
				o.engine.RaiseMaxTS(2)
				o.Range = o.engine.OpenRange(o.Bounds(), nil, o.engine.store.Versions.Latest.Load())
			}
			require.NoError(t, errors.Join(o.put("a", 10, "old"), o.put("b", 10, "old"), o.put("c", 10, "old"),
				o.write("c", func(w mvcc.Writer, key []byte) {
					w.PutLock(key, &mvcc.Lock{Type: mvcc.LockPut, StartTS: 19, Primary: key})
				})))
			o.engine.RaiseMaxTS(test.maxTS)
			moveAndWrite := sync.OnceFunc(func() {
				successor := o.moveToNewOwner()
				require.NoError(t, errors.Join(successor.put("b", 40, "new"), successor.put("d", 40, "new"), successor.put("c", 20, "new"),
					successor.write("c", mvcc.Writer.DeleteLock), successor.put("c", 40, "newer"), successor.Checkpoint(t.Context()),
					o.engine.store.RefreshVersion(t.Context())))
				o.engine.store.Versions.Applied.Raise(o.engine.store.Versions.Latest.Load())
			})
			options := ReadOptions{Timestamp: mvcc.MaxTimestamp, Atomic: true, CanOutliveRange: true}
			var descriptions []string
			err := o.Read(t.Context(), options, func(s mvcc.Snapshot) (err error) {
				descriptions, err = describeScans(s, moveAndWrite, mvcc.ScanOptions{Timestamp: mvcc.MaxTimestamp, ExpectedRowCount: 1})
				return err
			})
			if require.ErrorIs(t, err, test.expectedError); err == nil {
				require.Equal(t, []string{"a at 10", "b at 10", "c locked by 19", "c at 10"}, descriptions)
			}
		})
	}
}

func (o *owner) moveToNewOwner() *owner {
	require.NoError(o.t, o.Close(o.t.Context()))
	o.Release()
	return startOwner(o.t, o.store, o.engine.config)
}
