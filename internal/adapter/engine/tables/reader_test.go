package tables

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/overlay"
	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/mutation"
)

// heldLease never lapses. The tables call none of its other methods.
type heldLease struct{ fencedstore.Lease }

func (heldLease) IsValid() bool            { return true }
func (heldLease) Context() context.Context { return context.Background() }
func (heldLease) Fence() kv.Pair           { return kv.Pair{Key: []byte("Rfence"), Value: []byte("held")} }

// deadShardStore answers no read of a key that contains "dead".
type deadShardStore struct{ kv.DB }

func (s deadShardStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	if bytes.Contains(queries[0].Begin, []byte("dead")) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.DB.Read(ctx, version, queries)
}

// fixture is one region over all keys.
type fixture struct {
	*Region
	t  *testing.T
	db *faultkv.DB
}

// runWithRows runs test in virtual time. The tables have rowCount heads of headBytes, which cannot be decoded.
func runWithRows(t *testing.T, rowCount, headBytes int, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		db := faultkv.Wrap(deadShardStore{memkv.New()})
		_, err := kv.Transact(t.Context(), db, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
			transaction.Set(heldLease{}.Fence().Key, heldLease{}.Fence().Value)
			for index := range rowCount {
				transaction.Set(mvcc.HeadKey(mvcc.Transactional, formatKey("key", index)), make([]byte, headBytes))
			}
			return nil
		})
		require.NoError(t, err)
		store := fencedstore.Open(db, heldLease{}, 10*time.Second)
		defer store.Close()
		require.NoError(t, store.RefreshVersion(t.Context()))
		store.Versions.Applied.Raise(store.Versions.Latest.Load())
		tables := New(store, Config{CacheBytes: 1})
		defer tables.Close()
		region := tables.OpenRegion(mvcc.Bounds{}, &overlay.Overlay{})
		firstPages, err := region.tables.ReadStore(AppendManifestQueries(nil, []*Region{region}))
		require.NoError(t, errors.Join(err, region.tables.LoadManifests([]*Region{region}, firstPages)[0]))
		test(t, &fixture{Region: region, t: t, db: db})
	})
}

func formatKey(prefix string, index int) []byte { return fmt.Appendf(nil, "%s%06d", prefix, index) }

func (f *fixture) newReader(purpose Purpose) *Reader {
	return new(f.NewReader(f.t.Context(), ReaderOptions{Purpose: purpose, CacheFill: FillNone}))
}

// readRows reads the rows from startIndex to endIndex as one page.
func readRows(reader *Reader, startIndex, endIndex int) (rowCount int, err error) {
	page := Page{Span: mvcc.Span{Start: formatKey("key", startIndex), End: formatKey("key", endIndex)}, NeedsHeads: true, RowLimit: DefaultPageRows}
	err = reader.ReadPage(&page)
	return len(page.Heads), err
}

func loadAbsentKeys(reader *Reader, prefix string, keyCount int) error {
	states := make([]*mvcc.KeyState, keyCount)
	for index := range states {
		states[index] = &mvcc.KeyState{Key: formatKey(prefix, index)}
		states[index].SetLock(nil)
	}
	return reader.LoadRows(states, true, false)
}

func TestHeldPagesAreBounded(t *testing.T) {
	runWithRows(t, 100, 4000, func(t *testing.T, f *fixture) {
		f.tables.readBudget.heldBytes.Add(nil, maxHeldBytes+1)
		_, err := readRows(f.newReader(ForRead), 0, 100)
		require.ErrorIs(t, err, replybudget.ErrExhausted)
		_, err = readRows(f.newReader(ForRead), 0, 10)
		require.NoError(t, err)
	})
}

func TestReadOfFewRowsDoesNotWaitBehindLargeReads(t *testing.T) {
	runWithRows(t, 2*DefaultPageRows, 10, func(t *testing.T, f *fixture) {
		require.True(t, f.tables.readBudget.largeReads.TryAcquire(largePoolWeight))
		reader := f.newReader(ForRead)
		for _, startIndex := range []int{0, 7} {
			rowCount, err := readRows(reader, startIndex, startIndex+3)
			require.NoError(t, err)
			require.Equal(t, 3, rowCount)
		}
		require.NoError(t, loadAbsentKeys(reader, "absent", 100))

		reader = f.newReader(ForRead)
		_, err := readRows(reader, 0, DefaultPageRows)
		require.NoError(t, err)
		_, err = readRows(reader, DefaultPageRows, 2*DefaultPageRows)
		require.ErrorIs(t, err, fencedstore.ErrUnavailable)
	})
}

func TestOnlyWaitsOfSmallReadsAreReadDelay(t *testing.T) {
	for keyCount, expectedDelay := range map[int]time.Duration{1: time.Second, 100: 0} {
		runWithRows(t, 0, 0, func(t *testing.T, f *fixture) {
			budget, weight := f.tables.readBudget, int64(keyCount*minQueryWeight)
			require.True(t, budget.smallReads.TryAcquire(smallPoolWeight) && budget.overflowReads.TryAcquire(smallPoolWeight) &&
				budget.mediumReads.TryAcquire(largePoolWeight))
			var readers sync.WaitGroup
			for range 3 {
				readers.Go(func() { _ = loadAbsentKeys(f.newReader(ForRead), "dead", keyCount) })
			}
			time.Sleep(time.Second)
			budget.overflowReads.Release(weight)
			budget.mediumReads.Release(weight)
			synctest.Wait()
			require.Zero(t, f.tables.TakeReadDelay())
			require.Equal(t, expectedDelay, f.tables.TakeReadDelay())
			readers.Wait()
			require.Zero(t, f.tables.TakeReadDelay())
		})
	}
}

func TestStalledWritesCauseNoRefusalOfReadsInTheirRegion(t *testing.T) {
	runWithRows(t, 0, 0, func(t *testing.T, f *fixture) {
		const keyCount = 64
		var writers sync.WaitGroup
		defer writers.Wait()
		// The writes have twice the weight of a pool, so half of them wait for it.
		for range 2 * largePoolWeight / (keyCount * minQueryWeight) {
			writers.Go(func() { _ = loadAbsentKeys(f.newReader(ForWrite), "dead", keyCount) })
		}
		time.Sleep(3 * sharedPoolTimeout)
		require.NotNil(t, f.lastStallTime.Load())
		require.NoError(t, loadAbsentKeys(f.newReader(ForRead), "absent", keyCount))
		require.True(t, f.tables.readBudget.largeWrites.TryAcquire(largePoolWeight), "stalled writes must leave the pool of other regions' writes")
	})
}

// A query whose first page the overlay has cleared is continued alone. It must stay
// in the snapshot of the other queries.
func TestReadOfSeveralQueriesUsesNoCachedPage(t *testing.T) {
	runWithRows(t, 2, 100, func(t *testing.T, f *fixture) {
		removal := kv.Mutation{Type: kv.Clear, Key: mvcc.HeadKey(mvcc.Transactional, formatKey("key", 0))}
		f.overlay.Publish(&commitlog.Entry{Sequence: 1, Mutations: []kv.Mutation{removal}}, 0, nil)
		countReads := func() int {
			initialCount := f.db.GetStats().ReadCount
			_, err := f.NewBackgroundReader(t.Context()).readThrough(f.tables.pages, []kv.Query{
				{Begin: []byte("h"), End: []byte("i"), Limit: 10, ByteLimit: 100}, {Begin: []byte("l"), End: []byte("m"), Limit: 10}}, nil)
			require.NoError(t, err)
			return f.db.GetStats().ReadCount - initialCount
		}
		require.GreaterOrEqual(t, min(countReads(), countReads()), 2)
	})
}

func TestReaderTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "cached page joins a read of several queries", File: "reader.go", Test: "TestReadOfSeveralQueriesUsesNoCachedPage",
			Original:    "queryCount == 1",
			Replacement: "queryCount > 0",
		},
	})
}
