package engine

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

const (
	ingestTS       = 20
	ingestRowCount = 12
)

func formatIngestKey(index int) string { return fmt.Sprintf("m%02d", index) }

// makeIngestRows returns rows with the keys of the indexes [first, end). Every fourth value is too long to be inline.
func makeIngestRows(first, end int, value string) (rows []upload.Row) {
	for index := first; index < end; index++ {
		row := upload.Row{Key: []byte(formatIngestKey(index)), CommitTS: ingestTS, Value: []byte(value)}
		if index%4 == 3 {
			row.Value = append(row.Value, strings.Repeat(" ", 5000)...)
		}
		rows = append(rows, row)
	}
	return rows
}

// newIngestConfig gives runs of four of those rows, which are attached unless a head lies between their bounds.
func newIngestConfig() Config {
	config := newTestConfig()
	config.Packing = PackingConfig{BlockBytes: 60, SegmentBytes: 60, TailBytes: 30, FanOut: 2}
	return config
}

// stageFile stages rows as any adapter can.
func (o *owner) stageFile(rows []upload.Row) *upload.File {
	ctx, options := o.t.Context(), o.engine.GetUploadOptions()
	file := &upload.File{Attempt: upload.AttemptID(options.Format.NewChunkID())}
	file.ID.RegionID, file.ID.Version, options.PartBytes = file.Attempt.Incarnation, file.Attempt.Sequence, 200
	isClaimed, err := file.Claim(ctx, o.store, o.lease.IsRevoked)
	require.NoError(o.t, err)
	require.True(o.t, isClaimed)
	file.Span, file.RowCount = mvcc.Span{Start: rows[0].Key, End: kv.KeyAfter(rows[len(rows)-1].Key)}, uint64(len(rows))
	writer := file.NewWriter(options, func(part upload.Part) error {
		for _, step := range mvcc.PackSteps(part.Encode(), o.engine.log.GetStepBytes()) {
			require.NoError(o.t, file.Stage(ctx, o.store, step))
		}
		return nil
	})
	for index := range rows {
		require.NoError(o.t, writer.AddRow(&rows[index]))
	}
	require.NoError(o.t, writer.Flush())
	require.NoError(o.t, file.Complete(ctx, o.store))
	file.State = upload.Staged
	return file
}

func (o *owner) ingest(files ...*upload.File) error {
	record, err := upload.NewIngest(files, 1)
	require.NoError(o.t, err)
	record.NeedsSentinel = true
	return o.Ingest(context.Background(), record, files, func(_ context.Context, _ int, run func() error) error { return run() })
}

// scanValues returns the trimmed values at ts, joined in key order. It repeats the scan while an ingest blocks it.
func (o *owner) scanValues(ts uint64, onRow func()) (values string, err error) {
	for err = errIngestInProgress; err == errIngestInProgress; { //nolint:errorlint // Read returns it unwrapped.
		err = o.Read(context.Background(), ReadOptions{Timestamp: ts}, func(s mvcc.Snapshot) error {
			values = ""
			for iterator := s.Scan(mvcc.ScanOptions{Timestamp: ts, ExpectedRowCount: 2}); ; onRow() {
				row, err := iterator.Next()
				if row == nil {
					return err
				} else if row.Version == nil || row.Version.Type != mvcc.RecordPut {
					continue
				}
				data, err := s.LoadValue(row.Key, row.Version.Value)
				if values += strings.TrimSpace(string(data)); err != nil {
					return err
				}
			}
		})
	}
	return values, err
}

func (o *owner) requireValues(ts uint64) string {
	o.t.Helper()
	values, err := o.scanValues(ts, func() {})
	require.NoError(o.t, err)
	return values
}

func (o *owner) checkUploads() upload.CheckReport {
	o.t.Helper()
	o.checkStore()
	report, err := upload.Check(o.t.Context(), o.store)
	require.NoError(o.t, err)
	require.Empty(o.t, report.Problems)
	return report
}

// holdIngest starts an ingest of "i" under all keys, and stops it at the step that writes the chunks of the last one.
func (o *owner) holdIngest() (file *upload.File, hold *faultkv.Hold, result <-chan error) {
	file = o.stageFile(makeIngestRows(0, ingestRowCount, "i"))
	hold = o.faults.HoldCommit(faultkv.MatchWrittenKey([]byte("c"+formatIngestKey(ingestRowCount-1))), faultkv.BeforeStore)
	result = startAsync(func() error { return o.ingest(file) })
	receive(o.t, hold.Reached())
	return file, hold, result
}

// matchCommitNumber selects the commit with the given number, counted from 1.
func matchCommitNumber(number int32) faultkv.CommitMatcher {
	var count atomic.Int32
	return func(*kv.Commit) bool { return count.Add(1) == number }
}

func TestIngestIsAtomicThroughAFaultAtEachCommit(t *testing.T) {
	t.Parallel()
	type fault func(o *owner, hold *faultkv.Hold)
	for name, test := range map[string]struct {
		point  faultkv.HoldPoint
		inject fault
	}{
		"crash before": {faultkv.BeforeStore, func(o *owner, _ *faultkv.Hold) { o.stop() }},
		"crash after":  {faultkv.AfterStore, func(o *owner, _ *faultkv.Hold) { o.stop() }},
		"revoked fence": {faultkv.BeforeStore, func(o *owner, hold *faultkv.Hold) {
			o.revoke()
			_ = hold.ReleaseCommit() // It conflicts, unless it has no fence.
			o.lease.cancel()
		}},
	} {
		for _, oldValues := range []string{"", "oo"} {
			outcomes := map[string]bool{}
			for number, isComplete := int32(1), false; !isComplete; number++ {
				o := startOwner(t, newSmallStore(), newIngestConfig())
				for index := range oldValues {
					require.NoError(t, o.put(formatIngestKey(1+8*index), 10, "o"))
				}
				files := []*upload.File{o.stageFile(makeIngestRows(0, 7, "i")), o.stageFile(makeIngestRows(7, ingestRowCount, "i"))}
				hold := o.faults.HoldCommit(matchCommitNumber(number), test.point)
				result := startAsync(func() error { return o.ingest(files...) })
				var err error
				select {
				case err = <-result:
					isComplete = true
				case <-hold.Reached():
					test.inject(o, hold)
					err = receive(t, result)
				}
				o.checkUploads()
				successor := o.failOver()
				hold.Release()
				values := successor.requireValues(ingestTS)
				outcomes[values] = true
				if err == nil {
					require.Equal(t, strings.Repeat("i", ingestRowCount), values, "%s commit %d", name, number)
				} else if values != oldValues {
					require.ErrorIs(t, err, ErrUnknownOutcome, "%s commit %d", name, number)
				}
				require.Equal(t, oldValues, successor.requireValues(ingestTS-1))
				require.Zero(t, successor.checkUploads().IngestCount)
				successor.stop()
			}
			delete(outcomes, oldValues)
			require.Equal(t, map[string]bool{strings.Repeat("i", ingestRowCount): true}, outcomes, name)
		}
	}
}

func TestIngestSettlesAnUnknownResultOfEachCommit(t *testing.T) {
	t.Parallel()
	for number, commitCount := 1, 1; number <= commitCount; number++ {
		for _, isApplied := range []bool{true, false} {
			o := startOwner(t, newSmallStore(), newIngestConfig())
			file := o.stageFile(makeIngestRows(0, ingestRowCount, "i"))
			var late *faultkv.Hold
			if isApplied {
				o.faults.LoseCommitReply(matchCommitNumber(int32(number)))
			} else {
				late = o.faults.TimeOutCommit(matchCommitNumber(int32(number)))
			}
			require.NoError(t, o.ingest(file))
			commitCount = max(commitCount, min(o.countCommits(), 30))
			require.Equal(t, strings.Repeat("i", ingestRowCount), o.requireValues(ingestTS))
			// The late commit must not bring the rows or the ingest's record back.
			require.NoError(t, o.DeleteRange(t.Context(), mvcc.Transactional, nil, nil))
			if late != nil {
				select {
				case <-late.Reached():
					_ = late.ReleaseCommit()
				default:
				}
			}
			require.Equal(t, upload.CheckReport{}, o.checkUploads())
			require.Empty(t, o.failOver().requireValues(ingestTS))
		}
	}
}

func TestDeposedOwnerPublishesNoIngest(t *testing.T) {
	t.Parallel()
	o := startOwner(t, memkv.New(), newIngestConfig())
	file := o.stageFile(makeIngestRows(0, ingestRowCount, "i"))
	hold := o.faults.HoldCommit(faultkv.MatchWrittenKey([]byte("uf")), faultkv.BeforeStore)
	result := startAsync(func() error { return o.ingest(file) })
	receive(t, hold.Reached())
	o.revoke()
	require.ErrorIs(t, hold.ReleaseCommit(), kv.ErrConflict)
	require.ErrorIs(t, receive(t, result), ErrNotOwner)
	require.NoError(t, startOwner(t, o.store, newIngestConfig()).ingest(file))
}

func TestIngestBlocksOnlyTheRecordsOfItsSpan(t *testing.T) {
	t.Parallel()
	o := startOwner(t, memkv.New(), newIngestConfig())
	_, hold, result := o.holdIngest()
	require.NoError(t, o.put("a", 30, "a"))
	require.NoError(t, o.put(formatIngestKey(ingestRowCount), 30, "z"))
	require.Equal(t, "a", o.getAt("a", 30))
	require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: 30}, func(s mvcc.Snapshot) error {
		return s.ScanLocks(mvcc.ScanLocksOptions{}, func([]byte, *mvcc.Lock) bool { return true })
	}))
	require.Equal(t, "absent", o.get(formatIngestKey(0), ReadOptions{Keyspace: mvcc.Raw, Timestamp: mvcc.RawTimestamp}))

	read := startAsync(func() string { return o.getAt(formatIngestKey(0), 30) })
	require.ErrorIs(t, o.put(formatIngestKey(1), 30, "w"), ErrUnavailable)
	require.Equal(t, errIngestInProgress.Error(), receive(t, read))
	hold.Release()
	require.NoError(t, receive(t, result))
	require.Equal(t, "a"+strings.Repeat("i", ingestRowCount)+"z", o.requireValues(30))
}

func TestSuccessorBlocksTheSpanOfAnIngestUntilItHasFinishedIt(t *testing.T) {
	t.Parallel()
	o := startOwner(t, memkv.New(), newIngestConfig())
	o.holdIngest()
	o.stop()
	o.revoke()
	successor := startUnloadedOwner(t, o.store, newIngestConfig())
	hold := successor.faults.HoldRead(faultkv.MatchReadKey([]byte("uf")), faultkv.BeforeStore)
	require.NoError(t, successor.put("a", 30, "a"))
	receive(t, hold.Reached())
	read := startAsync(func() string { return successor.requireValues(30) })
	requireBlocked(t, read)
	hold.Release()
	require.Equal(t, "a"+strings.Repeat("i", ingestRowCount), receive(t, read))
}

func TestReadThatAnIngestOverlapsSeesAllOfItsRows(t *testing.T) {
	t.Parallel()
	config := newIngestConfig()
	config.CacheBytes = 1 << 20
	o := startOwner(t, memkv.New(), config)
	for index := 0; index < ingestRowCount; index += 2 {
		require.NoError(t, o.put(formatIngestKey(index), 10, "o"))
	}
	file := o.stageFile(makeIngestRows(0, ingestRowCount, "i"))
	values, err := o.scanValues(ingestTS, func() {
		if file != nil {
			require.NoError(t, o.ingest(file))
			file = nil
		}
	})
	require.NoError(t, err)
	require.Equal(t, strings.Repeat("i", ingestRowCount), values)

	// This read uses no store: the cache or the key filter says that the first key is absent, and then has the second.
	first, second := formatIngestKey(20), formatIngestKey(21)
	require.Equal(t, "absent", o.getAt(first, ingestTS))
	file = o.stageFile(makeIngestRows(20, 22, "i"))
	require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: ingestTS}, func(s mvcc.Snapshot) error {
		version, err := s.GetVersion([]byte(first), ingestTS)
		if values = fmt.Sprint(version != nil); file != nil {
			require.NoError(t, o.ingest(file))
			require.Equal(t, "i", o.getAt(second, ingestTS))
			file = nil
		}
		return err
	}))
	require.Equal(t, "true", values)
}

func TestScanThatOutlivesItsRangeFailsIfALaterRangeIngestsItsKeys(t *testing.T) {
	t.Parallel()
	for _, isOverlapping := range []bool{true, false} {
		config, changedSpan := newIngestConfig(), mvcc.Span{Start: []byte("x"), End: []byte("y")}
		config.ReadChangedSpans = func(context.Context, uint64) ([]mvcc.Span, error) { return []mvcc.Span{changedSpan}, nil }
		o := startOwner(t, memkv.New(), config).reopen("", "n", false)
		for index := range ingestRowCount {
			require.NoError(t, o.put(formatIngestKey(index), 10, "o"))
		}
		var successor *owner
		values, err := o.scanValues(ingestTS, func() {
			if successor != nil {
				return
			} else if successor = o.reopen("", "n", true); isOverlapping {
				file := successor.stageFile(makeIngestRows(0, ingestRowCount, "i"))
				changedSpan = file.Span
				require.NoError(t, successor.ingest(file))
			}
		})
		if isOverlapping {
			require.ErrorIs(t, err, ErrRangeClosed, values)
		} else {
			require.NoError(t, err)
		}
	}
}

func TestNoRowOfAnIngestReturnsAfterARangeDeletion(t *testing.T) {
	t.Parallel()
	o := startOwner(t, memkv.New(), newIngestConfig())
	file := o.stageFile(makeIngestRows(0, ingestRowCount, "i"))
	hold := o.faults.HoldRead(faultkv.MatchReadKey([]byte("ud")), faultkv.BeforeStore)
	result := startAsync(func() error { return o.ingest(file) })
	receive(t, hold.Reached())
	require.NoError(t, o.DeleteRange(t.Context(), mvcc.Transactional, []byte("a"), []byte("b")))
	deletion := startAsync(func() (err error) {
		for err = errIngestInProgress; err == errIngestInProgress; { //nolint:errorlint // DeleteRange returns it unwrapped.
			err = o.DeleteRange(t.Context(), mvcc.Transactional, nil, nil)
		}
		return err
	})
	requireBlocked(t, deletion)
	hold.Release()
	require.NoError(t, receive(t, result))
	require.NoError(t, receive(t, deletion))
	require.Empty(t, o.failOver().requireValues(ingestTS))
}

func TestRangeServesWhileItsCloseWaitsForAnIngest(t *testing.T) {
	t.Parallel()
	o := startOwner(t, memkv.New(), newIngestConfig())
	_, hold, result := o.holdIngest()
	ctx, cancel := context.WithTimeout(t.Context(), blockedPeriod)
	defer cancel()
	require.Greater(t, o.PrepareClose(ctx), testTimeout)
	closed := startAsync(func() error { return o.Close(t.Context()) })
	requireBlocked(t, closed)
	require.NoError(t, o.put("a", 30, "a"))
	hold.Release()
	require.NoError(t, receive(t, result))
	require.NoError(t, receive(t, closed))
	require.ErrorIs(t, o.ingest(o.stageFile(makeIngestRows(20, 21, "x"))), ErrRangeClosed)
	require.Zero(t, o.checkUploads().IngestCount)
}

func TestIngestThatALoadResumesInAClosingRangePassesToTheNext(t *testing.T) {
	t.Parallel()
	o := startOwner(t, memkv.New(), newIngestConfig())
	o.holdIngest()
	o.stop()
	o.revoke()
	second := startUnloadedOwner(t, o.store, newIngestConfig())
	hold := second.faults.HoldRead(faultkv.MatchReadKey([]byte("ui")), faultkv.BeforeStore)
	second.engine.StartLoads([]*Range{second.Range})
	receive(t, hold.Reached())
	third := startAsync(func() *owner { return second.reopen("", "", true) })
	requireBlocked(t, third)
	hold.Release()
	require.Equal(t, strings.Repeat("i", ingestRowCount), receive(t, third).requireValues(ingestTS))
	require.Equal(t, upload.CheckReport{}, o.checkUploads())
}

func TestOverlappingAndDuplicateIngestsRunInTurn(t *testing.T) {
	t.Parallel()
	o := startOwner(t, memkv.New(), newIngestConfig())
	file, hold, result := o.holdIngest()
	overlapping := o.stageFile(makeIngestRows(8, 14, "j"))
	results := []<-chan error{startAsync(func() error { return o.ingest(file) }), startAsync(func() error { return o.ingest(overlapping) })}
	_, err := (&upload.File{ID: file.ID}).Claim(t.Context(), o.store, o.lease.IsRevoked)
	require.ErrorIs(t, err, upload.ErrPublished)
	require.NoError(t, file.Remove(t.Context(), o.store))
	requireBlocked(t, results[1])
	hold.Release()
	require.NoError(t, receive(t, result))
	require.ErrorIs(t, receive(t, results[0]), ErrFilesChanged)
	require.NoError(t, receive(t, results[1]))
	require.Equal(t, "iiiiiiiijjjjjj", o.requireValues(ingestTS))
}

func TestRemovalOfAFileAbortsItsPublication(t *testing.T) {
	t.Parallel()
	o := startOwner(t, memkv.New(), newIngestConfig())
	files := []*upload.File{o.stageFile(makeIngestRows(0, 6, "i")), o.stageFile(makeIngestRows(6, 9, "i"))}
	hold := o.faults.HoldCommit(faultkv.MatchWrittenKey([]byte("uf")), faultkv.BeforeStore)
	result := startAsync(func() error { return o.ingest(files...) })
	receive(t, hold.Reached())
	require.NoError(t, files[1].Remove(t.Context(), o.store))
	hold.Release()
	require.ErrorIs(t, receive(t, result), ErrFilesChanged)
	require.Empty(t, o.requireValues(ingestTS))
	require.Equal(t, upload.CheckReport{FileCount: 1}, o.checkUploads())
}

func TestIngestWithADamagedFrameShowsNoRow(t *testing.T) {
	t.Parallel()
	o := startOwner(t, memkv.New(), newIngestConfig())
	file := o.stageFile(makeIngestRows(0, ingestRowCount, "i"))
	o.changeFence(func(tx *kv.Transaction) {
		pairs, err := tx.GetRangeReverse(t.Context(), kv.PrefixRange([]byte("ud")), 1)
		require.NoError(t, err)
		tx.Clear(pairs[0].Key)
	})
	result := startAsync(func() error { return o.ingest(file) })
	require.Eventually(t, func() bool { return o.getAt(formatIngestKey(0), ingestTS) == errIngestInProgress.Error() }, testTimeout, blockedPeriod)
	require.NoError(t, o.ingest(o.stageFile(makeIngestRows(20, 21, "k"))))
	report, err := upload.Check(t.Context(), o.store)
	require.NoError(t, err)
	require.Len(t, report.Problems, 1)
	o.stop()
	require.ErrorIs(t, receive(t, result), ErrUnknownOutcome)
}

func TestIngestIntoAnEmptySpanWritesNoRowAgain(t *testing.T) {
	t.Parallel()
	config := newIngestConfig()
	config.Packing = PackingConfig{BlockBytes: 1000, SegmentBytes: 20_000, TailBytes: 1000, FanOut: 2}
	o, random := startOwner(t, memkv.New(), config), rand.New(rand.NewPCG(1, 1))
	var rows []upload.Row
	var expected strings.Builder
	for index := range 4000 {
		rows = append(rows, upload.Row{Key: fmt.Appendf(nil, "k%05d", 2*index), CommitTS: ingestTS, Value: fmt.Appendf(nil, "%x%x", random.Uint64(), random.Uint64())})
		expected.Write(rows[index].Value)
	}
	var writtenBytes, sentinelBytes atomic.Int64
	o.faults.HoldCommit(func(commit *kv.Commit) bool {
		// A sentinel has a key and no row.
		isSentinel := func(mutation kv.Mutation) bool { return bytes.HasPrefix(mutation.Key, sentinel.MakeKey(nil)) }
		otherBytes := mvcc.Step(slices.DeleteFunc(slices.Clone(commit.Mutations), isSentinel)).Size()
		writtenBytes.Add(int64(otherBytes))
		sentinelBytes.Add(int64(mvcc.Step(commit.Mutations).Size() - otherBytes))
		return false
	}, faultkv.BeforeStore)
	file := o.stageFile(rows[:2000])
	require.Equal(t, upload.CheckReport{FileCount: 1}, o.checkUploads())
	require.NoError(t, o.ingest(file))
	require.Equal(t, 3, o.countCommits(), "the publication, the manifests and the final step")
	require.Less(t, writtenBytes.Load(), int64(3000))
	require.Less(t, sentinelBytes.Swap(0), int64(1200), "a few sentinels for each run, and none for a row")

	// Only the run around this row is copied.
	require.NoError(t, o.put("k06001", 10, ""))
	writtenBytes.Store(0)
	require.NoError(t, o.ingest(o.stageFile(rows[2000:])))
	require.InDelta(t, 40_000, writtenBytes.Load(), 25_000)
	require.Less(t, sentinelBytes.Load(), int64(1200))
	require.Equal(t, expected.String(), o.requireValues(ingestTS))
	require.Equal(t, expected.String(), o.failOver().requireValues(ingestTS))
	require.Equal(t, upload.CheckReport{}, o.checkUploads())
}

func TestRangeDeletionOfAStagedRunRemovesItsFile(t *testing.T) {
	t.Parallel()
	o := startOwner(t, memkv.New(), newIngestConfig())
	require.NoError(t, o.ingest(o.stageFile(makeIngestRows(4, 7, "o"))))
	file := o.stageFile(makeIngestRows(0, ingestRowCount, "i"))
	require.NoError(t, o.DeleteRange(t.Context(), mvcc.Transactional, []byte(formatIngestKey(2)), nil))
	// A published ingest would wait for its missing run without end.
	o.faults.FailCommit(faultkv.MatchWrittenKey([]byte("ui")), kv.ErrTransactionTooLarge)
	require.ErrorIs(t, o.ingest(file), ErrFilesChanged)
	require.Empty(t, o.requireValues(ingestTS))
	require.Equal(t, upload.CheckReport{}, o.checkUploads())
}

func TestAttachedRunWaitsForAnEarlierWriteAndOutlastsALoggedRemoval(t *testing.T) {
	t.Parallel()
	o := startOwner(t, memkv.New(), newIngestConfig())
	require.NoError(t, o.put(formatIngestKey(0), 10, "o"))
	require.NoError(t, o.write(formatIngestKey(0), func(w mvcc.Writer, key []byte) { w.DeleteRecord(key, 10) }))
	require.NoError(t, o.ingest(o.stageFile(makeIngestRows(0, 3, "i"))))
	require.Equal(t, "iii", o.requireValues(ingestTS))

	hold := o.faults.HoldCommit(faultkv.MatchWrittenData(mvcc.HeadKey(mvcc.Transactional, []byte(formatIngestKey(5)))), faultkv.BeforeStore)
	write := startAsync(func() error { return o.put(formatIngestKey(5), 10, "o") })
	receive(t, hold.Reached())
	file := o.stageFile(makeIngestRows(4, 7, "j"))
	result := startAsync(func() error { return o.ingest(file) })
	requireBlocked(t, result)
	hold.Release()
	require.NoError(t, receive(t, write))
	require.NoError(t, receive(t, result))
	successor := o.failOver()
	require.Equal(t, []string{"o", "iiijjj"}, []string{successor.requireValues(10), successor.requireValues(ingestTS)})
}

// An uncommitted lock keeps a checkpoint's floor below the removal, which therefore stays in the overlay and the log.
func TestAttachedRunOutlastsALoggedRemovalThatFollowsAnUnsettledLock(t *testing.T) {
	t.Parallel()
	config := newIngestConfig()
	config.KeepPessimisticLocksInMemory = true
	o := startOwner(t, memkv.New(), config)
	require.NoError(t, o.put(formatIngestKey(0), 10, "o"))
	hold := o.faults.HoldCommit(faultkv.MatchWrittenData(mvcc.LockKey([]byte("row"))), faultkv.BeforeStore)
	require.NoError(t, receive(t, o.startLock("row", 15)))
	receive(t, hold.Reached())
	require.NoError(t, o.write(formatIngestKey(0), func(w mvcc.Writer, key []byte) { w.DeleteRecord(key, 10) }))
	file := o.stageFile(makeIngestRows(0, 3, "i"))
	result := startAsync(func() error { return o.ingest(file) })
	time.Sleep(blockedPeriod)
	hold.Release()
	require.NoError(t, receive(t, result))
	require.Equal(t, "iii", o.requireValues(ingestTS))
	require.Equal(t, "iii", o.failOver().requireValues(ingestTS))
}

func TestAttachedRunIsNotHiddenByTheCacheOrTheKeyFilter(t *testing.T) {
	t.Parallel()
	config := newIngestConfig()
	config.CacheBytes = 1 << 20
	for _, isFilterLoading := range []bool{true, false} {
		o := startOwner(t, memkv.New(), config)
		hold := o.faults.HoldRead(func(queries []kv.Query) bool { return queries[0].Reverse }, faultkv.AfterStore)
		for index := range 3 {
			require.Equal(t, "absent", o.getAt(formatIngestKey(index), ingestTS))
		}
		if receive(t, hold.Reached()); !isFilterLoading {
			hold.Release()
			require.Eventually(t, func() bool { return o.engine.tables.GetUsage().FilterBytes > 0 }, testTimeout, time.Millisecond)
		}
		require.NoError(t, o.ingest(o.stageFile(makeIngestRows(0, 3, "i"))))
		hold.Release()
		time.Sleep(blockedPeriod)
		require.Equal(t, "i", o.getAt(formatIngestKey(0), ingestTS))
	}
}

// Ingested versions land above, between, below and on the archived ones, also under the safe point.
func TestIngestedVersionsAgreeWithAMapBesideGarbageCollection(t *testing.T) {
	t.Parallel()
	const keyCount, generationTS = 6, 1 << 33
	for seed := range uint64(60) {
		random, config := rand.New(rand.NewPCG(seed, 0)), newIngestConfig()
		config.CacheBytes, config.Packing.TailBytes = 1+random.IntN(2)<<20, 1+random.IntN(40)
		o := startOwner(t, memkv.New(), config)
		// versions maps a commit timestamp to a value, or to "" for a Delete.
		var versions [keyCount]map[uint64]string
		for index := range versions {
			versions[index] = map[uint64]string{}
		}
		var safePoint uint64
		for step, now := 0, uint64(generationTS); step < 40; step, now = step+1, now+generationTS/2 {
			value, key := fmt.Sprintf("[%d]", step), random.IntN(keyCount)
			switch random.IntN(8) {
			case 0, 1, 2:
				require.NoError(t, o.put(formatIngestKey(key), now, value))
				versions[key][now] = value
			case 3, 4, 5:
				var rows []upload.Row
				for ; key < keyCount; key += 1 + random.IntN(3) {
					row := makeIngestRows(key, key+1, value)[0]
					row.CommitTS, row.IsDelete = now-min(now-1, random.Uint64N(24)*generationTS/4), random.IntN(4) == 0
					// Collection can remove a Delete below the safe point, and then no longer hides what arrives under it.
					if !slices.ContainsFunc(slices.Collect(maps.Keys(versions[key])), func(ts uint64) bool {
						return versions[key][ts] == "" && row.CommitTS < ts && ts <= safePoint
					}) {
						rows, versions[key][row.CommitTS] = append(rows, row), map[bool]string{false: value}[row.IsDelete]
					}
				}
				if len(rows) > 0 {
					require.NoError(t, o.ingest(o.stageFile(rows)))
				}
			case 6:
				safePoint = max(safePoint, now-min(now, random.Uint64N(12)*generationTS/4))
				require.NoError(t, o.Checkpoint(t.Context()))
				require.NoError(t, o.CollectGarbage(t.Context(), safePoint))
			case 7:
				o = o.failOver()
				require.NoError(t, o.CollectGarbage(t.Context(), safePoint))
			}
			for _, ts := range []uint64{safePoint, safePoint + random.Uint64N(now-safePoint+1), now} {
				expected := ""
				for _, history := range versions {
					if visible := slices.DeleteFunc(slices.Collect(maps.Keys(history)), func(other uint64) bool { return other > ts }); len(visible) > 0 {
						expected += history[slices.Max(visible)]
					}
				}
				require.Equal(t, expected, o.requireValues(ts), "seed %d, step %d, timestamp %d", seed, step, ts)
			}
		}
		o.checkUploads()
		o.stop()
	}
}
