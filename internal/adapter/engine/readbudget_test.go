package engine

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

const versionWindow = 5 * time.Second

// slowStore takes queryDuration for each query of a read, and fails one that outlasts the version window.
type slowStore struct {
	kv.DB
	queryDuration time.Duration
	// pageDuration is added for a read of a scan's page.
	pageDuration time.Duration

	mutex                    sync.Mutex
	inFlightCount, peakCount int
}

func (s *slowStore) addInFlight(queryCount int) (peakCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.inFlightCount += queryCount
	s.peakCount = max(s.peakCount, s.inFlightCount)
	return s.peakCount
}

func (s *slowStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	s.addInFlight(len(queries))
	defer s.addInFlight(-len(queries))
	results, err := s.DB.Read(ctx, version, queries)
	// One key takes no time, also with the manifests that a read of the archive needs.
	duration := time.Duration(max(len(queries)-1-segment.OverlapQueryCount, 0)) * s.queryDuration
	if len(queries) > 0 && queries[0].Limit > 1 && queries[0].ByteLimit == mvcc.ScanPageBytes {
		duration += s.pageDuration
	}
	if time.Sleep(duration); duration > versionWindow {
		return nil, kv.ErrTooOld
	}
	return results, err
}

func newSlowStore() kv.DB { return &slowStore{DB: memkv.New(), queryDuration: time.Millisecond} }

func TestCommandsWithManyKeysOutlastTheVersionWindow(t *testing.T) {
	runWithOwner(t, newSlowStore, func(t *testing.T, o *owner) {
		o.setFormat2() // Each plain head takes a query.
		keys := makeKeys(12_000)
		require.NoError(t, errors.Join(o.putAll(keys, 10, "old"), o.putAll(keys, 20, "new"), o.Checkpoint(t.Context())))
		startTime := time.Now()
		require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: 15}, func(s mvcc.Snapshot) error {
			require.NoError(t, s.Prefetch(keys, mvcc.PrefetchValues))
			version, err := s.GetVersion(keys[len(keys)-1], 15)
			require.EqualValues(t, 10, version.CommitTS)
			return err
		}))
		require.Greater(t, time.Since(startTime), versionWindow)
	})
}

func TestConcurrentScansOfOldSnapshotAreBoundedAndBlockNoSmallCommand(t *testing.T) {
	const scanCount = 300
	store := &slowStore{DB: memkv.New(), queryDuration: time.Millisecond, pageDuration: 10 * time.Millisecond}
	runWithOwner(t, func() kv.DB { return store }, func(t *testing.T, o *owner) {
		o.setFormat2() // Scans of cached blocks do not read the store.
		keys := makeKeys(2000)
		require.NoError(t, errors.Join(o.putAll(keys, 10, "old"), o.putAll(keys, 20, "new"), o.Checkpoint(t.Context())))
		var scans errgroup.Group
		var rowCount atomic.Int64
		for range scanCount {
			scans.Go(func() error {
				scanned, err := o.scanKeys(mvcc.ScanOptions{Timestamp: 15}, func() {})
				rowCount.Add(int64(len(scanned)))
				return err
			})
		}
		synctest.Wait()
		require.Zero(t, rowCount.Load(), "rows of finished scans")
		require.Less(t, store.addInFlight(0), scanCount/2)
		value := startAsync(func() string { return o.getAt(string(keys[0]), 15) })
		written := startAsync(func() error { return o.put(string(keys[1]), 30, "newer") })
		synctest.Wait()
		require.Equal(t, 2, len(value)+len(written), "commands that finished without a wait")
		require.NoError(t, scans.Wait())
		require.EqualValues(t, scanCount*len(keys), rowCount.Load())
		require.Less(t, store.addInFlight(0), 4200)
	})
}

func TestReadHoldsItsPageUntilItEnds(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	require.NoError(t, o.putAll(makeKeys(100), 10, strings.Repeat("v", 4000)))
	require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: 10}, func(s mvcc.Snapshot) error {
		_, err := s.Scan(mvcc.ScanOptions{Timestamp: 10}).Next()
		require.Greater(t, o.engine.tables.GetUsage().HeldBytes, int64(100*4000))
		return err
	}))
	require.Zero(t, o.engine.tables.GetUsage().HeldBytes)
}

func TestOldVersionsBelowLockRecordsAreReadInBatchedRounds(t *testing.T) {
	o, keys := startOwner(t, memkv.New(), newTestConfig()), makeKeys(200)
	require.NoError(t, o.putAll(keys, 10, "old"))
	for commitTS := uint64(12); commitTS < 40; commitTS += 2 {
		require.NoError(t, o.Write(t.Context(), WriteOptions{Keys: keys}, func(w mvcc.Writer) error {
			for _, key := range keys {
				w.PutRecord(key, &mvcc.Record{Type: mvcc.RecordLock, StartTS: commitTS - 1, CommitTS: commitTS})
			}
			return nil
		}))
	}
	require.NoError(t, errors.Join(o.putAll(keys, 50, "new"), o.Checkpoint(t.Context())))
	readCount := o.countReads()
	scanned, err := o.scanKeys(mvcc.ScanOptions{Timestamp: 45}, func() {})
	require.NoError(t, err)
	require.Len(t, scanned, len(keys))
	require.LessOrEqual(t, *readCount, 20)
}

func TestWideValuesOfManyKeysShareRoundTrips(t *testing.T) {
	o, keys := startOwner(t, memkv.New(), newTestConfig()), makeKeys(600)
	makeValue := func(key []byte, suffix string) string { return strings.Repeat(string(key), 3000) + suffix }
	require.NoError(t, o.Write(t.Context(), WriteOptions{Keys: keys}, func(w mvcc.Writer) error {
		for _, key := range keys {
			w.PutRecord(key, makePut(10, makeValue(key, "version")))
			w.PutLock(key, &mvcc.Lock{Type: mvcc.LockPut, StartTS: 30, Primary: key, Value: mvcc.NewValue([]byte(makeValue(key, "lock")))})
		}
		return nil
	}))
	readCount := o.countReads()
	for source, depth := range map[string]mvcc.PrefetchDepth{"version": mvcc.PrefetchValues, "lock": mvcc.PrefetchLocks} {
		*readCount = 0
		require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: 20}, func(s mvcc.Snapshot) error {
			require.NoError(t, s.Prefetch(keys, depth))
			for _, key := range keys {
				lock, err := s.GetLock(key)
				require.NoError(t, err)
				value := lock.Value
				if source == "version" {
					version, err := s.GetVersion(key, 20)
					require.NoError(t, err)
					value = version.Value
				}
				data, err := s.LoadValue(key, value)
				require.NoError(t, err)
				require.Equal(t, makeValue(key, source), string(data))
			}
			return nil
		}))
		require.LessOrEqual(t, *readCount, 12, source)
	}
}

func TestAnnouncedScansShareRoundTripsAndReturnTheSameRows(t *testing.T) {
	o, keys := startOwner(t, memkv.New(), newTestConfig()), makeKeys(2100)
	require.NoError(t, errors.Join(o.putAll(keys, 10, "old"), o.putAll(keys[500:1500], 20, strings.Repeat("v", 5000)),
		o.lockPessimistically(string(keys[700])), o.lockPessimistically(string(keys[901])+"x"), o.Checkpoint(t.Context())))
	var spans []mvcc.Span
	for start := 0; start < 2000; start++ {
		rowCount := len(spans) % 3
		if len(spans)%400 == 399 {
			rowCount = 40
		}
		spans, start = append(spans, mvcc.Span{Start: keys[start], End: keys[start+rowCount]}), start+rowCount
	}
	readCount := o.countReads()
	for _, options := range []ReadOptions{{Timestamp: 15}, {Timestamp: 25}, {Timestamp: mvcc.MaxTimestamp, Atomic: true}} {
		for _, isReverse := range []bool{true, false} {
			slices.Reverse(spans)
			scans := make([]mvcc.ScanOptions, len(spans))
			for index, span := range spans {
				scans[index] = mvcc.ScanOptions{Start: span.Start, End: span.End, Reverse: isReverse, Timestamp: options.Timestamp, ReusesRows: true}
			}
			readSpans := func(announced []mvcc.Span) (descriptions []string) {
				*readCount = 0
				require.NoError(t, o.Read(t.Context(), options, func(s mvcc.Snapshot) (err error) {
					s.AnnounceScans(announced)
					descriptions, err = describeScans(s, func() {}, scans...)
					return err
				}))
				return descriptions
			}
			require.Equal(t, readSpans(nil), readSpans(spans))
			require.LessOrEqual(t, *readCount, 30, "%d scans", len(spans))
		}
	}
}

func TestConcurrentBatchGetsStayWithinTheReadBudget(t *testing.T) {
	runWithOwner(t, newSlowStore, func(t *testing.T, o *owner) {
		o.setFormat2() // Each plain head takes a query.
		keys := makeKeys(2000)
		require.NoError(t, errors.Join(o.putAll(keys, 10, "value"), o.Checkpoint(t.Context())))
		var reads errgroup.Group
		for range 30 {
			reads.Go(func() error {
				return o.Read(t.Context(), ReadOptions{Timestamp: 15}, func(s mvcc.Snapshot) error { return s.Prefetch(keys, mvcc.PrefetchValues) })
			})
		}
		synctest.Wait()
		value := startAsync(func() string { return o.getAt(string(keys[0]), 15) })
		synctest.Wait()
		require.Len(t, value, 1, "gets that finished without a wait")
		require.NoError(t, reads.Wait())
		require.InDelta(t, 4096, o.store.(*slowStore).addInFlight(0), 100, "the pool's 64 MiB, at 16 KiB a query")
	})
}

func TestScanReadsAdjacentOldVersionsWithRangeQueries(t *testing.T) {
	runWithOwner(t, newSlowStore, func(t *testing.T, o *owner) {
		keys := makeKeys(2000)
		for batch := range slices.Chunk(keys, 20) {
			require.NoError(t, errors.Join(o.putAll(batch, 10, "old"), o.putAll(batch, 20, "new")))
		}
		require.NoError(t, o.Checkpoint(t.Context()))
		scanned, err := o.scanKeys(mvcc.ScanOptions{Timestamp: 15}, func() {})
		require.NoError(t, err)
		require.Len(t, scanned, len(keys))
		require.Less(t, o.store.(*slowStore).addInFlight(0), 50)
	})
}
