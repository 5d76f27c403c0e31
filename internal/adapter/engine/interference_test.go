package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// lockReadObserver counts the bytes of the locks that are read, and calls afterRead, if set, after each such read.
type lockReadObserver struct {
	kv.DB
	byteCount atomic.Int64
	afterRead atomic.Pointer[func()]
}

func (s *lockReadObserver) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	results, err := s.DB.Read(ctx, version, queries)
	for index, result := range results {
		if mvcc.GetTableClass(queries[index].Begin) != mvcc.LockClass {
			continue
		}
		for _, pair := range result.Pairs {
			s.byteCount.Add(int64(len(pair.Value)))
		}
		if afterRead := s.afterRead.Load(); afterRead != nil {
			(*afterRead)()
		}
	}
	return results, err
}

// writeRows applies rule to rowCount keys in bulk writes.
func (o *owner) writeRows(rowCount int, rule func(w mvcc.Writer, key []byte)) {
	keys := make([][]byte, rowCount)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "row%06d", index)
	}
	for batch := range slices.Chunk(keys, 100) {
		require.NoError(o.t, o.Write(o.t.Context(), WriteOptions{Keys: batch, IsBulk: true}, func(w mvcc.Writer) error {
			for _, key := range batch {
				rule(w, key)
			}
			return nil
		}))
	}
}

func TestReadsFinishWhileChunkedSharedLockChanges(t *testing.T) {
	store := &lockReadObserver{DB: newSmallStore()}
	o := startOwner(t, store, newTestConfig())
	firstTS := uint64(100)
	replaceMember := func() {
		firstTS++
		require.NoError(t, o.write("parent", func(w mvcc.Writer, key []byte) { w.PutLock(key, makeSharedLock(firstTS)) }))
	}
	replaceMember()
	store.afterRead.Store(&replaceMember)
	scanSpans := func(s mvcc.Snapshot, spans ...mvcc.Span) (lock *mvcc.Lock, err error) {
		s.AnnounceScans(spans)
		for _, span := range spans {
			if row, err := s.Scan(mvcc.ScanOptions{Start: span.Start, End: span.End, Timestamp: 10}).Next(); err != nil {
				return nil, err
			} else if row != nil {
				lock = row.Lock
			}
		}
		return lock, nil
	}
	for name, readLock := range map[string]func(mvcc.Snapshot) (*mvcc.Lock, error){
		"get":  func(s mvcc.Snapshot) (*mvcc.Lock, error) { return s.GetLock([]byte("parent")) },
		"scan": func(s mvcc.Snapshot) (*mvcc.Lock, error) { return scanSpans(s, mvcc.Span{}) },
		"batched scans": func(s mvcc.Snapshot) (*mvcc.Lock, error) {
			return scanSpans(s, mvcc.Span{End: []byte("a")}, mvcc.Span{Start: []byte("a"), End: []byte("b")}, mvcc.Span{Start: []byte("b")})
		},
	} {
		var lock *mvcc.Lock
		expectedTS := firstTS
		require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: 10, Atomic: true}, func(s mvcc.Snapshot) (err error) {
			lock, err = readLock(s)
			return err
		}), name)
		require.Len(t, lock.Members, sharedLockMemberCount, name)
		require.Equal(t, expectedTS, lock.Members[0].StartTS, name)
	}
}

func TestLoadReadsBoundedPartOfLargeTransaction(t *testing.T) {
	store := &lockReadObserver{DB: memkv.New()}
	o := startOwner(t, store, newTestConfig())
	const rowCount = 5000
	o.writeRows(rowCount, func(w mvcc.Writer, key []byte) {
		w.PutLock(key, &mvcc.Lock{Type: mvcc.LockPut, Primary: []byte("row"), StartTS: 7, Value: mvcc.NewValue(make([]byte, 4000))})
	})
	o = o.reopen("", "", false)
	store.byteCount.Store(0)
	require.NoError(t, o.Load(t.Context()))
	require.Less(t, store.byteCount.Load(), int64(11<<20))
	require.Equal(t, rowCount, o.countLocks())
}

func TestCollectionOfLongHistoriesBatchesItsReads(t *testing.T) {
	for name, test := range map[string]struct{ rowCount, versionCount, valueBytes, maxReadCount int }{
		"wide rows": {rowCount: 100, versionCount: 70, valueBytes: 4000, maxReadCount: 100},
		"hot row":   {rowCount: 1, versionCount: 4000, valueBytes: 10, maxReadCount: 50},
	} {
		t.Run(name, func(t *testing.T) {
			// Virtual time excludes the engine's periodic reads from the count.
			synctest.Test(t, func(t *testing.T) {
				o := startOwner(t, memkv.New(), newTestConfig())
				commitTS, value := uint64(10), strings.Repeat("v", test.valueBytes)
				for range test.versionCount {
					o.writeRows(test.rowCount, func(w mvcc.Writer, key []byte) { w.PutRecord(key, makePut(commitTS, value)) })
					commitTS += 10
				}
				o.writeRows(test.rowCount, func(w mvcc.Writer, key []byte) {
					w.PutRecord(key, &mvcc.Record{Type: mvcc.RecordDelete, StartTS: commitTS - 1, CommitTS: commitTS})
				})
				initialCount := o.faults.GetStats().ReadCount
				require.NoError(t, o.CollectGarbage(t.Context(), commitTS))
				require.Less(t, o.faults.GetStats().ReadCount-initialCount, test.maxReadCount)
				require.NoError(t, o.Checkpoint(t.Context()))
				require.Zero(t, o.checkStore().RecordCount)
			})
		})
	}
}

// slowRangeStore delays each read that starts with a range query.
type slowRangeStore struct {
	kv.DB
	delay time.Duration
}

func (s slowRangeStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	if queries[0].End != nil {
		time.Sleep(s.delay)
	}
	return s.DB.Read(ctx, version, queries)
}

func TestBusyKeyIsWrittenBetweenCollectionPasses(t *testing.T) {
	const readDelay, writeInterval = 100 * time.Millisecond, time.Millisecond
	runWithOwner(t, func() kv.DB { return slowRangeStore{memkv.New(), readDelay} }, func(t *testing.T, o *owner) {
		o.closeArchive()
		const safePoint = 8000
		for commitTS := uint64(10); commitTS < safePoint; commitTS += 2 {
			require.NoError(t, o.put("key", commitTS, "old"))
		}
		collected := startAsync(func() error { return o.CollectGarbage(t.Context(), safePoint) })
		// A write that waits for a pass takes virtual time.
		blockedCount, wasBlocked := 0, false
		for commitTS := uint64(2 * safePoint); len(collected) == 0; commitTS += 2 {
			startTime := time.Now()
			require.NoError(t, o.put("key", commitTS, "new"))
			isBlocked := time.Since(startTime) > readDelay/2
			require.False(t, wasBlocked && isBlocked, "only one write ran between two passes")
			if wasBlocked = isBlocked; isBlocked {
				blockedCount++
			}
			time.Sleep(writeInterval)
		}
		require.NoError(t, <-collected)
		require.Greater(t, blockedCount, 1)
	})
}
