package changedata

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/adapter/rangechange"
	"github.com/parvane/kvbridge/internal/format/cdcproto"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/verify/mutation"
)

// uncachedOptions make each load of a value read the store.
var uncachedOptions = ownershiptest.Options{ConfigureAdapter: func(config *ownership.Config) { config.Engine.CacheBytes = 1 }}

// makeLongValue returns a value that is stored in chunks.
func makeLongValue(prefix string) string { return prefix + strings.Repeat(".", 40<<10) }

func TestScanAndQueueGiveEveryVersionWithItsOldValue(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		keys, newest := formatKeys(stepRowCount+100), map[string]string{}
		var expected []string
		commit := func(value string, keys ...string) {
			record := f.NewRecord(value)
			if value == "" {
				record.Type = mvcc.RecordDelete
			}
			f.commitKeys(record, keys...)
			for _, key := range keys {
				expected, newest[key] = append(expected, fmt.Sprintf("%s=%s<%s", key, value, newest[key])), value
			}
		}
		commit("old", keys...)
		expected = nil
		checkpointTS := f.NextTimestamp()
		live := f.subscribe(checkpointTS)
		require.Empty(t, live.receiveAll())

		commit("inserted", formatKeys(len(keys) + stepVersionCount + 1)[len(keys):]...)
		commit("updated", keys[len(keys)-2*stepKeyCount:]...)
		for index := range 2*stepVersionCount + 1 {
			commit(fmt.Sprint(index), keys[0])
		}
		for index := range 40 {
			commit([]string{makeLongValue("a"), makeLongValue("b"), "short", makeLongValue("c"), ""}[index%5], keys[1], keys[2])
			f.commitKeys(&mvcc.Record{Type: mvcc.RecordLock, StartTS: f.NextTimestamp(), CommitTS: f.NextTimestamp()}, keys[1])
		}
		require.True(t, slices.Equal(expected, live.receiveAll()))

		// The scan gives the versions of a key newest first.
		compareKeys := func(a, b string) int { return strings.Compare(a[:len(keys[0])], b[:len(keys[0])]) }
		slices.Reverse(expected)
		slices.SortStableFunc(expected, compareKeys)
		for range 2 {
			require.True(t, slices.Equal(expected, slices.SortedStableFunc(slices.Values(f.subscribe(checkpointTS).receiveAll()), compareKeys)))
			require.NoError(t, f.RunInRegion(t.Context(), "", 0, func(region *ownership.Region) error { return region.Range.Checkpoint(t.Context()) }))
		}
	})
}

func TestVersionBelowTheNewestGetsItsOwnOldValue(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		s := f.subscribe(0)
		s.receiveAll()
		first, second, third := f.NewRecord("1"), f.NewRecord("2"), f.NewRecord("3")
		for _, record := range []*mvcc.Record{first, third, second} {
			f.commitKeys(record, "key")
		}
		require.Equal(t, []string{"key=1<", "key=3<1", "key=2<1"}, s.receiveAll())
	})
}

func TestWriteLockHoldsTheResolvedTimestamp(t *testing.T) {
	for _, lockTableBytes := range []int{64 << 20, 0} {
		options := ownershiptest.Options{ConfigureAdapter: func(config *ownership.Config) { config.Engine.LockTableBytes = lockTableBytes }}
		runFixture(t, options, func(t *testing.T, f *fixture) {
			// The write locks follow so many others that a round leaves them to the background.
			f.lockKeys(mvcc.LockPessimistic, formatKeys(longScanLockCount+1)...)
			f.lockKeys(mvcc.LockLock, "w")
			deleteTS, putTS := f.lockKeys(mvcc.LockDelete, "z"), f.lockKeys(mvcc.LockPut, "x", "y")
			late := f.NewRecord("below the checkpoint")
			s := f.subscribe(late.CommitTS)
			require.Empty(t, s.requireHeldAt(deleteTS))
			f.commitKeys(late, "z")
			f.commitKeys(f.NewRecord("1"), "x")
			require.Equal(t, []string{"x=1<"}, s.requireHeldAt(putTS))
			f.commitKeys(f.NewRecord("1"), "y")
			require.Equal(t, []string{"y=1<"}, s.receiveAll())
		})
	}
}

func TestOnePhaseCommitPrecedesTheResolvedTimestamp(t *testing.T) {
	for _, isSubscribedFirst := range []bool{true, false} {
		runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
			var s *testStream
			f.Put("other", "value")
			checkpointTS, resolvedTS := f.NextTimestamp(), uint64(0)
			if isSubscribedFirst {
				s = f.subscribe(checkpointTS)
				resolvedTS = s.receiveUntil(1).resolvedTS
			}
			hold := f.adapter.DB.HoldCommit(faultkv.MatchWrittenData([]byte("pending")), faultkv.AfterStore)
			var commitTS uint64
			go func() {
				require.NoError(t, f.runWrite([]string{"key"}, func(writer mvcc.Writer, key []byte) {
					commitTS = max(writer.MarkPending(key), checkpointTS) + 1
					writer.PutRecord(key, &mvcc.Record{StartTS: checkpointTS, CommitTS: commitTS, Value: mvcc.NewValue([]byte("pending"))})
				}))
			}()
			<-hold.Reached()
			require.Greater(t, commitTS, resolvedTS)
			if !isSubscribedFirst {
				s = f.subscribe(checkpointTS)
			}
			time.AfterFunc(5*minRoundPeriod, hold.Release)
			require.Contains(t, s.receiveUntil(commitTS).formatRows(), "key=pending<")
		})
	}
}

func TestOnlyDurableCommitsAreSent(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		s := f.subscribe(0)
		s.receiveAll()
		f.adapter.DB.LoseCommitReply(faultkv.MatchWrittenData([]byte("unknown result")))
		f.Put("a", "unknown result")
		require.Equal(t, []string{"a=unknown result<"}, s.receiveAll())

		hold := f.adapter.DB.HoldCommit(faultkv.MatchWrittenData([]byte("never stored")), faultkv.BeforeStore)
		defer hold.Release()
		go f.runWrite([]string{"a"}, func(writer mvcc.Writer, key []byte) { writer.PutRecord(key, f.NewRecord("never stored")) }) //nolint:errcheck // It outlasts the test.
		<-hold.Reached()
		require.Empty(t, s.receiveAll())
	})
}

func TestCommitDuringTheScanIsSent(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		keys := formatKeys(2 * stepVersionCount)
		f.commitKeys(f.NewRecord("old"), keys...)
		stepCount := 0
		f.service.config.RunBulkRead = func(_ context.Context, _ int, read func() error) error {
			if stepCount++; stepCount == 2 {
				f.Put(keys[0], "new")
				time.Sleep(5 * minRoundPeriod)
			}
			return read()
		}
		rows := f.subscribe(0).receiveUntil(1).formatRows()
		require.Len(t, rows, len(keys)+1)
		require.Contains(t, rows, keys[0]+"=new<old")
	})
}

func TestRegionChangesEndTheSubscription(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		runChange := func(change func()) *cdcpb.Error {
			s := f.subscribe(f.NextTimestamp())
			s.receiveAll()
			change()
			changeTS := f.NextTimestamp()
			return s.receiveUntil(changeTS).failure
		}
		require.Len(t, runChange(func() { f.Split("m") }).GetEpochNotMatch().GetCurrentRegions(), 2)
		require.Len(t, runChange(func() {
			require.NoError(t, f.Router().MergeRegions(t.Context(), f.GetRoute("").Region.Id, f.GetRoute("m").Region.Id))
		}).GetEpochNotMatch().GetCurrentRegions(), 1)
		other := f.AddAdapter()
		require.NotNil(t, runChange(func() {
			f.Transfer("", other)
			f.Put("key", "on another adapter")
			f.Transfer("", f.adapter)
		}))
		require.Equal(t, other.StoreID(), runChange(func() { f.Transfer("", other) }).GetNotLeader().GetLeader().GetStoreId())
	})
}

func (f *fixture) setFlashbackMark(isSet bool) {
	request := ownershiptest.NewContext(f.GetRoute(""), f.adapter)
	regionError, err := f.adapter.ClearFlashback(f.t.Context(), request)
	if isSet {
		regionError, err = f.adapter.SetFlashback(f.t.Context(), request, f.NextTimestamp())
	}
	require.NoError(f.t, err)
	require.Nil(f.t, regionError)
}

func TestSubscriptionOutlastsAFlashbackMarkAndAShortOutage(t *testing.T) {
	runFixture(t, uncachedOptions, func(t *testing.T, f *fixture) {
		s := f.subscribe(0)
		s.receiveAll()
		f.Put("a", "1")
		f.setFlashbackMark(true)
		f.setFlashbackMark(false)
		require.Equal(t, []string{"a=1<"}, s.receiveAll())

		f.Put("b", makeLongValue(""))
		f.adapter.DB.FailRead(faultkv.MatchReadKey([]byte("cb")), kv.ErrClosed)
		require.Equal(t, []string{"b=" + makeLongValue("") + "<"}, s.receiveAll())
		require.Equal(t, 1, f.adapter.DB.GetStats().ErrorCount)
	})
}

func TestDeposedAdapterResolvesNoTimestampAfterHiddenPause(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		s := f.subscribe(0)
		s.receiveAll()
		synctest.Wait()
		heartbeats, err := topology.ReadHeartbeats(t.Context(), f.Store)
		require.NoError(t, err)
		// The adapter's next heartbeat must not find the revocation first.
		hold := f.adapter.DB.HoldCommit(faultkv.MatchWrittenKey(topology.HeartbeatKey(f.adapter.StoreID())), faultkv.BeforeStore)
		defer hold.Release()
		_, err = topology.NewCatalog(f.Store, nil).Update(t.Context(), func(change *topology.Change) error {
			change.Revoke(f.adapter.StoreID(), heartbeats[f.adapter.StoreID()])
			return nil
		})
		require.NoError(t, err)
		require.NotNil(t, s.receiveUntil(f.NextTimestamp()).failure)
	})
}

func TestSlowClientIsCongestedWithoutAGap(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		const bufferBytes, commitCount = 4 << 20, 100
		f.service.memory.Capacity = bufferBytes
		slow, fast := f.subscribe(0), f.subscribe(0)
		slow.receiveAll()
		keys, value := formatKeys(100), strings.Repeat("v", 1000)
		for range commitCount {
			f.commitKeys(f.NewRecord(value), keys...)
			require.Less(t, f.service.memory.GetUsed(), int64(bufferBytes))
			require.Len(t, fast.receiveAll(), len(keys))
		}
		// The next subscription finds all that the first has not resolved.
		first := slow.receiveUntil(f.NextTimestamp())
		require.NotNil(t, first.failure.GetCongested())
		resolved := slices.DeleteFunc(first.rows, func(row *cdcpb.Event_Row) bool { return row.CommitTs > first.resolvedTS })
		slow.requests <- f.newRequest("", first.resolvedTS)
		require.Len(t, slow.receiveAll(), commitCount*len(keys)-len(resolved))
	})
}

func TestScanWaitsForItsClient(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		f.service.memory.Capacity = 8 << 20
		keys := formatKeys(400)
		f.commitKeys(f.NewRecord(makeLongValue("")), keys...)
		s := f.subscribe(0)
		time.Sleep(10 * time.Second)
		require.Less(t, f.service.memory.GetUsed(), int64(2<<20))
		require.Len(t, s.receiveAll(), len(keys))
	})
}

func (f *fixture) deleteAllKeys() {
	require.NoError(f.t, f.RunInRegion(f.t.Context(), "", 0, func(region *ownership.Region) error {
		return region.Range.DeleteRange(f.t.Context(), mvcc.Transactional, nil, nil)
	}))
}

func TestRangeDeletionLosesNoQueuedValue(t *testing.T) {
	runFixture(t, uncachedOptions, func(t *testing.T, f *fixture) {
		s := f.subscribe(0)
		s.receiveAll()
		time.Sleep(2 * minRoundPeriod) // The rounds wait for the client from here on.
		var expected []string
		for _, key := range formatKeys(20) {
			f.Put(key, makeLongValue(key))
			expected = append(expected, key+"="+makeLongValue(key)+"<")
		}
		f.deleteAllKeys()
		require.Equal(t, expected, s.receiveAll())
	})
}

func TestRangeDeletionDuringALoadLosesNoOldValue(t *testing.T) {
	runFixture(t, uncachedOptions, func(t *testing.T, f *fixture) {
		s := f.subscribe(0)
		s.receiveAll()
		first, second, third := f.NewRecord("1"), f.NewRecord("2"), f.NewRecord("3")
		for _, record := range []*mvcc.Record{first, third, second} {
			f.commitKeys(record, "key")
		}
		require.NoError(t, f.RunInRegion(t.Context(), "", 0, func(region *ownership.Region) error { return region.Range.Checkpoint(t.Context()) }))
		hold := f.adapter.DB.HoldRead(func(queries []kv.Query) bool {
			return slices.ContainsFunc(queries, func(query kv.Query) bool { return mvcc.GetTableClass(query.Begin) == mvcc.HistoryClass })
		}, faultkv.BeforeStore)
		<-hold.Reached()
		f.deleteAllKeys()
		hold.Release()
		require.Equal(t, []string{"key=1<", "key=3<1", "key=2<1"}, s.receiveAll())
	})
}

func TestChangedKeysOmitNoChange(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		recorder := &rangechange.Recorder{DB: f.Store, GetTimestamp: f.service.config.GetTimestamp}
		restored, checkpointTS := f.NewRecord("restored"), f.NextTimestamp()
		f.Put("a", "1")
		f.Put("a", "2")
		s := f.openStream(cdcproto.ChangedKeysFeature)
		s.requests <- f.newRequest("", checkpointTS)
		r := s.receiveUntil(1)
		require.Equal(t, []string{"a=<"}, r.formatRows())
		require.Equal(t, checkpointTS, r.rows[0].StartTs)

		rewritten := f.NewRecord("rewritten")
		rewritten.TxnSource = maxChangefeedSource + 1
		f.commitKeys(rewritten, "b")
		require.Equal(t, []string{"b=<"}, s.receiveAll())

		// The last report of a range deletion follows its end.
		require.NoError(t, recorder.RunRangeChange(t.Context(), mvcc.Span{Start: []byte("c"), End: []byte("d")}, 0, func(context.Context) error {
			require.Equal(t, []string{"c=d<"}, s.receiveAll())
			return nil
		}))
		require.Equal(t, []string{"c=d<"}, s.receiveAll())
		require.Empty(t, s.receiveAll())

		f.setFlashbackMark(true)
		r = s.receiveUntil(math.MaxUint64)
		require.NotNil(t, r.failure.GetRegionNotFound())
		checkpointTS = f.NextTimestamp()
		s.requests <- f.newRequest("", checkpointTS)
		require.NoError(t, recorder.RunRangeChange(t.Context(), mvcc.Span{}, restored.CommitTS, func(ctx context.Context) error {
			region, _ := f.adapter.OpenRegion(ctx, f.GetRoute("").Region.Id)
			time.Sleep(minRoundPeriod / 2)
			return region.Range.Write(ctx, engine.WriteOptions{Keys: [][]byte{[]byte("e")}}, func(writer mvcc.Writer) error {
				writer.PutRecord([]byte("e"), restored)
				return nil
			})
		}))
		time.AfterFunc(5*minRoundPeriod, func() { f.setFlashbackMark(false) })
		require.Zero(t, s.receiveUntil(1).resolvedTS)
		s.requests <- f.newRequest("", checkpointTS)
		require.Equal(t, []string{"e=<"}, s.receiveAll())
	})
}

func TestResolvedTimestampsShareMessagesAndNeverDecrease(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		keys := formatKeys(50)
		f.SplitEvenly(len(keys))
		s := f.openStream(cdcproto.MultiplexingFeature)
		for _, key := range keys {
			s.requests <- f.newRequest(key, 0)
		}
		s.receiveAll()
		lockTS, last := f.lockKeys(mvcc.LockPut, keys[0]), map[uint64]uint64{}
		for range 4 {
			// Each round has one message for the locked region, and one for the others.
			for regionCount, messageCount := 0, 0; regionCount < len(keys); messageCount++ {
				require.Less(t, messageCount, 2)
				resolved := (<-s.messages).ResolvedTs
				for _, id := range resolved.Regions {
					require.True(t, resolved.Ts > last[id] || resolved.Ts == lockTS && id == f.GetRoute("").Region.Id)
					last[id] = resolved.Ts
				}
				regionCount += len(resolved.Regions)
			}
		}
	})
}

func TestOddRequestsGetAnAnswer(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		f.Put("b", "value")
		longKey := bytes.Repeat([]byte("a"), 200_000)
		for _, c := range []struct {
			start, end []byte
			rowCount   int
		}{{longKey, []byte("z"), 1}, {[]byte("a"), longKey, 0}, {[]byte("c"), []byte("a"), 0}} {
			s, request := f.openStream(cdcproto.MultiplexingFeature), f.newRequest("", 0)
			request.StartKey, request.EndKey = topology.EncodeKey(c.start), topology.EncodeKey(c.end)
			s.requests <- request
			require.Len(t, s.receiveAll(), c.rowCount)
		}
		require.Empty(t, f.subscribe(math.MaxUint64).receiveAll())

		s := f.openStream(cdcproto.MultiplexingFeature)
		for index := range uint64(maxRequestsPerRegion + 1) {
			request := f.newRequest("", f.NextTimestamp())
			request.RequestId = index
			go func() { s.requests <- request }()
		}
		require.NotNil(t, s.receiveUntil(math.MaxUint64).failure.GetServerIsBusy())

		s = f.openStream(cdcproto.MultiplexingFeature)
		s.requests <- &cdcpb.ChangeDataRequest{Request: &cdcpb.ChangeDataRequest_NotifyTxnStatus_{}}
		require.ErrorContains(t, <-s.result, "notify_txn_status is not supported")
		f.service.streamCount.Add(maxStreamCount)
		require.ErrorContains(t, <-f.openStream(cdcproto.MultiplexingFeature).result, "already serves 4096")
	})
}

func TestServiceTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "round does not wait for pending writes", File: "round.go", Test: "TestOnePhaseCommitPrecedesTheResolvedTimestamp",
			Original: "ReadOptions{Timestamp: now, ", Replacement: "ReadOptions{",
		},
		{
			Name: "round does not confirm the fence", File: "round.go", Test: "TestDeposedAdapterResolvesNoTimestampAfterHiddenPause",
			Original: "err = incarnation.ConfirmFence(ctx)", Replacement: "",
		},
		{
			Name: "incomplete lock scan counts", File: "round.go", Test: "TestWriteLockHoldsTheResolvedTimestamp",
			Original: " || boundTS > previousTS && lockCount == maxLockCount", Replacement: "",
		},
		{
			Name: "subscription continues after another owner", File: "subscription.go", Test: "TestRegionChangesEndTheSubscription",
			Original: "region.Range.Continues(previous) && ", Replacement: "",
		},
		{
			Name: "range deletion removes queued values", File: "../engine/deleterange.go", Test: "TestRangeDeletionLosesNoValueThatIsQueuedAfterThePreload",
			Original: "err = r.notifyObserversOfDeletion(ctx, span, canPreload)", Replacement: "",
		},
		{
			Name: "round keeps a batch that a range deletion has replaced", File: "deletion.go", Test: "TestRangeDeletionDuringALoadLosesNoOldValue",
			Original: "queued.unloaded.isReplaced.Store(true)", Replacement: "",
		},
		{
			Name: "resolved timestamp passes a flashback", File: "round.go", Test: "TestFlashbackMarkHoldsTheResolvedTimestamp",
			Original: "boundTS = min(boundTS, region.Record.FlashbackStartTS)", Replacement: "",
		},
		{
			Name: "scan ignores an ingest", File: "../engine/ingestgate.go", Test: "TestScanSendsAllRowsOfAnIngestOrNone",
			Original: "r.notifyObserversOfIngest(gate)", Replacement: "",
		},
		{
			Name: "scan waits for an ingest in the bulk read window", File: "scan.go", Test: "TestScanWaitsForAnIngestOutsideTheBulkReadWindow",
			Original: ", SkipsIngestWait: true", Replacement: "",
		},
		{
			Name: "region error drops the queue", File: "stream.go", Test: "TestRegionChangeAndRangeDeletionLoseNoQueuedRow",
			Original: "ended.drainQueue()", Replacement: "",
		},
		{
			Name: "close loads no value", File: "../engine/observer.go", Test: "TestRegionChangeAndRangeDeletionLoseNoQueuedRow",
			Original: "if r.observers.list.Load() != nil {", Replacement: "if false {",
		},
		{
			Name: "range deletion loads only under its latches", File: "../engine/deleterange.go", Test: "TestWritesContinueWhileARangeDeletionLoadsQueuedValues",
			Original: "err := r.preloadObservedValues(ctx, span)", Replacement: "err := ctx.Err()",
		},
		{
			Name: "range deletion loads many batches under its latches", File: "deletion.go", Test: "TestRangeDeletionLoadsOneBatchUnderItsLatches",
			Original: "len(selectBatch(changes)) == len(changes)", Replacement: "true",
		},
		{
			Name: "each stream is a client", File: "client.go", Test: "TestStalledStreamsOfOneConnectionLeaveMemoryForOthers",
			Original: "s.client == nil {", Replacement: "true {",
		},
		{
			Name: "stream takes its client's whole share", File: "client.go", Test: "TestStalledStreamLeavesMemoryForItsConnection",
			Original: "fairshare.IsAtLimit(s.share.GetUsed(), clientFreeBytes)", Replacement: "clientFreeBytes <= 0",
		},
		{
			Name: "stalled client is never evicted", File: "client.go", Test: "TestStalledConnectionsAreEvictedFromAFullBuffer",
			Original: "connection != nil {", Replacement: "false {",
		},
		{
			Name: "overflow drops a version", File: "subscription.go", Test: "TestSlowClientIsCongestedWithoutAGap",
			Original: "} else {\n\t\ts.discardQueue()\n\t}", Replacement: "}",
		},
	})
}
