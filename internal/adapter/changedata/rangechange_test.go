package changedata

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

func TestFlashbackMarkHoldsTheResolvedTimestamp(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		earlier := f.subscribe(0)
		earlier.receiveAll()
		f.setFlashbackMark(true)
		region, _ := f.adapter.OpenRegion(t.Context(), f.GetRoute("").Region.Id)
		startTS, restored := region.Record.FlashbackStartTS, f.NewRecord("restored")
		require.NotZero(t, startTS)
		streams := []*testStream{earlier, f.subscribe(0)}
		for _, s := range streams {
			require.Empty(t, s.requireHeldAt(startTS))
		}
		require.NoError(t, region.Range.Write(t.Context(), engine.WriteOptions{Keys: [][]byte{[]byte("a")}}, func(writer mvcc.Writer) error {
			writer.PutRecord([]byte("a"), restored)
			return nil
		}))
		f.setFlashbackMark(false)
		for _, s := range streams {
			require.Equal(t, []string{"a=restored<"}, s.receiveAll())
		}
	})
}

// ingestKeys ingests value under the sorted keys. runBulk runs the steps that write values in chunks.
func (f *fixture) ingestKeys(value string, runBulk engine.BulkRunner, keys ...string) {
	ctx, options := f.t.Context(), f.adapter.Engine().GetUploadOptions()
	file := &upload.File{Attempt: upload.AttemptID(options.Format.NewChunkID()), RowCount: uint64(len(keys))}
	file.Span = mvcc.Span{Start: []byte(keys[0]), End: kv.KeyAfter([]byte(keys[len(keys)-1]))}
	_, err := file.Claim(ctx, f.Store, func(uint64) bool { return false })
	require.NoError(f.t, err)
	writer := file.NewWriter(options, func(part upload.Part) error { return file.Stage(ctx, f.Store, part.Encode()) })
	for _, key := range keys {
		require.NoError(f.t, writer.AddRow(&upload.Row{Key: []byte(key), CommitTS: f.NextTimestamp(), Value: []byte(value)}))
	}
	require.NoError(f.t, writer.Flush())
	require.NoError(f.t, file.Complete(ctx, f.Store))
	file.State = upload.Staged
	record, err := upload.NewIngest([]*upload.File{file}, f.NextTimestamp())
	require.NoError(f.t, err)
	require.NoError(f.t, f.RunInRegion(ctx, keys[0], 0, func(region *ownership.Region) error {
		return region.Range.Ingest(ctx, record, []*upload.File{file}, runBulk)
	}))
}

func runImmediately(_ context.Context, _ int, run func() error) error { return run() }

func TestScanSendsAllRowsOfAnIngestOrNone(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		keys := formatKeys(2 * stepVersionCount)
		f.commitKeys(f.NewRecord("old"), keys...)
		live := f.subscribe(f.NextTimestamp())
		live.receiveAll()
		stepCount := 0
		f.service.config.RunBulkRead = func(_ context.Context, _ int, read func() error) error {
			if stepCount++; stepCount == 2 {
				f.ingestKeys("ingested", runImmediately, "a", "z")
			}
			return read()
		}
		r := f.subscribe(0).receiveUntil(1)
		require.NotContains(t, r.formatRows(), "z=ingested<")
		require.NotNil(t, r.failure.GetRegionNotFound())
		require.Subset(t, f.subscribe(0).receiveAll(), []string{"a=ingested<", "z=ingested<"})
		require.Empty(t, live.receiveAll())
	})
}

func TestScanWaitsForAnIngestOutsideTheBulkReadWindow(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		var s *testStream
		var readCount atomic.Int64
		f.service.config.RunBulkRead = func(_ context.Context, _ int, read func() error) error {
			readCount.Add(1)
			defer readCount.Add(-1)
			return read()
		}
		f.ingestKeys(makeLongValue(""), func(_ context.Context, _ int, run func() error) error {
			s = f.subscribe(0)
			time.Sleep(minRoundPeriod)
			synctest.Wait()
			require.Zero(t, readCount.Load())
			return run()
		}, "a")
		require.Len(t, s.receiveAll(), 1)
	})
}

// subscribeStalled returns a stream whose rounds wait for the client.
func (f *fixture) subscribeStalled() *testStream {
	s := f.subscribe(0)
	s.receiveAll()
	time.Sleep(2 * minRoundPeriod)
	return s
}

// putLongValues returns the formatted rows.
func (f *fixture) putLongValues(keys ...string) (rows []string) {
	for _, key := range keys {
		f.Put(key, makeLongValue(key))
		rows = append(rows, key+"="+makeLongValue(key)+"<")
	}
	return rows
}

func TestRegionChangeAndRangeDeletionLoseNoQueuedRow(t *testing.T) {
	for _, change := range []func(*fixture, *ownershiptest.Adapter){
		func(f *fixture, _ *ownershiptest.Adapter) { f.Split("z") },
		func(f *fixture, other *ownershiptest.Adapter) { f.Transfer("", other) },
	} {
		runFixture(t, uncachedOptions, func(t *testing.T, f *fixture) {
			other := f.AddAdapter()
			time.Sleep(5 * time.Second) // Placement's first poll can precede the adapter's listener.
			s := f.subscribeStalled()
			expected := f.putLongValues(formatKeys(20)...)
			// The commit is published by a range that the subscription has not opened.
			f.setFlashbackMark(true)
			f.setFlashbackMark(false)
			f.Put("a", "short")
			expected = append(append(expected, "a=short<"), f.putLongValues("b")...)
			change(f, other)
			f.deleteAllKeys()
			r := s.receiveUntil(f.NextTimestamp())
			require.NotNil(t, r.failure)
			require.Equal(t, expected, r.formatRows())
		})
	}
}

func TestWritesContinueWhileARangeDeletionLoadsQueuedValues(t *testing.T) {
	runFixture(t, uncachedOptions, func(t *testing.T, f *fixture) {
		s, keys := f.subscribeStalled(), formatKeys(40)
		expected := f.putLongValues(keys...)
		require.NoError(t, f.RunInRegion(t.Context(), "", 0, func(region *ownership.Region) error { return region.Range.Checkpoint(t.Context()) }))
		hold := f.adapter.DB.HoldRead(faultkv.MatchReadKey([]byte("ckey")), faultkv.BeforeStore)
		var isDeleted atomic.Bool
		go func() {
			f.deleteAllKeys()
			isDeleted.Store(true)
		}()
		synctest.Wait()
		require.False(t, isDeleted.Load())
		expected = append(expected, f.putLongValues("later")...)
		hold.Release()
		f.WaitUntil(testTimeout, "the deletion ends", isDeleted.Load)
		require.Equal(t, expected, s.receiveAll())
	})
}

// deleteAfterLateCommits commits long values of keys between a range deletion's preload and its request of the latches.
func (f *fixture) deleteAfterLateCommits(keys ...string) (rows []string) {
	f.Put("zz", "checkpointed")
	hold := f.adapter.DB.HoldCommit(faultkv.MatchWrittenData([]byte("checkpointed")), faultkv.BeforeStore)
	var isDeleted atomic.Bool
	go func() {
		f.deleteAllKeys()
		isDeleted.Store(true)
	}()
	<-hold.Reached()
	rows = append([]string{"zz=checkpointed<"}, f.putLongValues(keys...)...)
	hold.Release()
	f.WaitUntil(testTimeout, "the deletion ends", isDeleted.Load)
	return rows
}

func TestRangeDeletionLosesNoValueThatIsQueuedAfterThePreload(t *testing.T) {
	for _, keyCount := range []int{2, 20} {
		runFixture(t, uncachedOptions, func(t *testing.T, f *fixture) {
			s := f.subscribeStalled()
			expected := f.deleteAfterLateCommits(formatKeys(keyCount)...)
			require.Equal(t, expected, s.receiveAll())
		})
	}
}

// writingObserver commits more than a batch in each preload.
type writingObserver struct {
	f            *fixture
	preloadCount int
}

func (*writingObserver) OnVersion(engine.Version) {}
func (*writingObserver) OnIngest(mvcc.Span)       {}

func (*writingObserver) OnRangeDeletion(context.Context, *engine.Range, mvcc.Span, bool) error {
	return nil
}

func (o *writingObserver) PreloadValues(context.Context, *engine.Range, mvcc.Span) error {
	time.Sleep(time.Millisecond) // The subscription's preload ends first.
	o.f.putLongValues(formatKeys(20)...)
	o.preloadCount++
	return nil
}

func TestRangeDeletionLoadsOneBatchUnderItsLatches(t *testing.T) {
	runFixture(t, uncachedOptions, func(t *testing.T, f *fixture) {
		s, writer := f.subscribeStalled(), &writingObserver{f: f}
		region, _ := f.adapter.OpenRegion(t.Context(), f.GetRoute("").Region.Id)
		defer region.Range.AddObserver(writer)()
		f.deleteAllKeys()
		require.Equal(t, 4, writer.preloadCount)
		require.NotNil(t, s.receiveUntil(f.NextTimestamp()).failure.GetCongested())
	})
}
