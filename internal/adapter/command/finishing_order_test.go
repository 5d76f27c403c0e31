package command

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestFullLogStopsNewWorkBeforeLockHoldersAndCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := faultkv.Wrap(memkv.New())
		f := newFixtureWithOwnership(t, ownership.Config{DB: db, LeaseDuration: time.Hour, Engine: engine.Config{LogBytes: 100_000}})
		keys, value := buildKeys(1000), []byte(strings.Repeat("v", 1000))
		committingTS := f.prewriteKeys("value", []byte("committing"))
		// The log is never truncated.
		_, incarnation := f.config.Regions.GetIncarnation()
		defer db.HoldCommit(faultkv.MatchWrittenKey(commitlog.HeaderKey(incarnation)), faultkv.BeforeStore).Release()
		// countAccepted sends requests for further keys until one is refused.
		countAccepted := func(forUpdateTS uint64) (count int) {
			for ; ; count++ {
				request := f.buildPrewrite(f.allocateTS(), value, keys[0])
				request.ForUpdateTs, request.PessimisticActions = forUpdateTS, make([]kvrpcpb.PrewriteRequest_PessimisticAction, min(forUpdateTS, 1))
				keys = keys[1:]
				response, err := f.KvPrewrite(f.ctx, request)
				require.NoError(t, err)
				if require.Empty(t, response.Errors); response.RegionError != nil {
					return count
				}
			}
		}
		require.Greater(t, countAccepted(0), 100)
		firstLock := f.buildLockRequest([]byte("first"), fairMode)
		firstLock.IsFirstLock = true
		require.NotNil(t, (<-f.startLockRequest(firstLock)).RegionError)
		// client-go does not set IsFirstLock for a statement with several keys.
		statement := f.buildLockRequest([]byte("primary"), kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeNormal)
		statement.Mutations = append(statement.Mutations, &kvrpcpb.Mutation{Op: kvrpcpb.Op_PessimisticLock, Key: []byte("secondary")})
		require.NotNil(t, (<-f.startLockRequest(statement)).RegionError)
		statement.Mutations = statement.Mutations[1:]
		require.Len(t, (<-f.startLockRequest(statement)).Values, 1, "a later batch is that of a lock holder")
		require.Greater(t, countAccepted(f.allocateTS()), 10)
		f.commitKeys(committingTS, []byte("committing"))
	})
}

// The holders stand for transactions that start on other adapters, which this adapter cannot hold back.
func TestLockHoldersLeaveNewWorkAShareOfFullLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := faultkv.Wrap(memkv.New())
		f := newFixtureWithOwnership(t, ownership.Config{DB: db, LeaseDuration: time.Hour, Engine: engine.Config{LogBytes: 100_000}})
		f.putKeys("value", []byte("first"))
		// The log is never truncated.
		_, incarnation := f.config.Regions.GetIncarnation()
		defer db.HoldCommit(faultkv.MatchWrittenKey(commitlog.HeaderKey(incarnation)), faultkv.BeforeStore).Release()
		keys, value := buildKeys(1000), []byte(strings.Repeat("v", 1000))
		for isRefused := false; !isRefused; keys = keys[1:] {
			response, err := f.KvPrewrite(f.ctx, f.buildPrewrite(f.allocateTS(), value, keys[0]))
			require.NoError(t, err)
			isRefused = response.RegionError != nil
		}
		var responses []<-chan *kvrpcpb.PessimisticLockResponse
		for _, key := range keys[:3] {
			request := f.buildLockRequest(key, fairMode)
			request.IsFirstLock = true
			responses = append(responses, f.startLockRequest(request))
		}
		const holderWriteCount = 32
		for _, key := range keys[3:][:holderWriteCount] {
			require.Len(t, (<-f.startLockRequest(f.buildLockRequest(key, fairMode))).Results, 1)
		}
		for index, response := range responses {
			require.Equal(t, index < 2, (<-response).RegionError == nil, "first lock %d", index)
		}
	})
}

func TestLockHolderPassesFullWriteBudget(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		lock := f.buildLockRequest([]byte("key"), fairMode)
		<-f.startLockRequest(lock)
		defer f.holdPermit(admission.Write, 128<<20).Release()
		refused, err := f.KvPrewrite(f.ctx, f.buildPrewrite(f.allocateTS(), nil, []byte("new")))
		require.NoError(t, err)
		require.NotNil(t, refused.RegionError.GetServerIsBusy())
		require.NotZero(t, f.requirePrewrite(f.buildOnePhaseCommit(lock, []byte("value"))).OnePcCommitTs)
	})
}

func TestReadersOvertakeBulkCommitOfPrimaryKeyOnlyOnce(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
		const windowWait, readInterval = 250 * time.Millisecond, 20 * time.Millisecond
		keys := buildKeys(2 * bulkKeyCount)
		prewrite := f.buildPrewrite(f.allocateTS(), []byte("value"), keys...)
		startTS := prewrite.StartVersion
		prewrite.MinCommitTs = startTS + 1
		f.requirePrewrite(prewrite)
		// commitBesideReader holds the bulk window for windowWait, and pushes the primary lock until the commit has ended.
		commitBesideReader := func(keys [][]byte) (_ *kvrpcpb.KeyError, pushCount int) {
			permit := f.holdPermit(admission.Bulk, 64<<20)
			time.AfterFunc(windowWait, permit.Release)
			defer time.Sleep(windowWait)
			responses := make(chan *kvrpcpb.CommitResponse, 1)
			request := &kvrpcpb.CommitRequest{Context: f.context, StartVersion: startTS, CommitVersion: f.allocateTS(), Keys: keys}
			go func() {
				response, _ := f.KvCommit(f.ctx, request)
				responses <- response
			}()
			for time.Sleep(readInterval); len(responses) == 0; time.Sleep(readInterval) {
				readTS := f.allocateTS()
				_, err := f.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{
					Context: f.context, PrimaryKey: prewrite.PrimaryLock, LockTs: startTS, CallerStartTs: readTS, CurrentTs: readTS})
				require.NoError(t, err)
				pushCount++
			}
			response := <-responses
			require.Nil(t, response.RegionError)
			return response.Error, pushCount
		}
		keyError, _ := commitBesideReader(keys[:bulkKeyCount])
		require.NotNil(t, keyError.GetCommitTsExpired())
		keyError, _ = commitBesideReader(keys[:bulkKeyCount])
		require.Nil(t, keyError)
		keyError, pushCount := commitBesideReader(keys[bulkKeyCount:])
		require.Nil(t, keyError)
		require.EqualValues(t, windowWait/readInterval, pushCount, "secondary keys wait for the window")
	})
}

// stageIngest stages one file with a row for each of keys.
func (f *fixture) stageIngest(keys [][]byte) (*upload.Ingest, []*upload.File) {
	options := f.config.Regions.Engine().GetUploadOptions()
	file := &upload.File{Attempt: upload.AttemptID(options.Format.NewChunkID())}
	_, err := file.Claim(f.ctx, f.store, func(uint64) bool { return false })
	require.NoError(f.t, err)
	file.Span, file.RowCount = mvcc.Span{Start: keys[0], End: kv.KeyAfter(keys[len(keys)-1])}, uint64(len(keys))
	writer := file.NewWriter(options, func(part upload.Part) error { return file.Stage(f.ctx, f.store, part.Encode()) })
	commitTS := f.allocateTS()
	for _, key := range keys {
		require.NoError(f.t, writer.AddRow(&upload.Row{Key: key, Value: []byte("ingested"), CommitTS: commitTS}))
	}
	require.NoError(f.t, writer.Flush())
	require.NoError(f.t, file.Complete(f.ctx, f.store))
	file.State = upload.Staged
	record, err := upload.NewIngest([]*upload.File{file}, 1)
	require.NoError(f.t, err)
	return record, []*upload.File{file}
}

func TestWriteThatWaitsForIngestLeavesItTheWindow(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(1024)
		f.putKeys("old", keys[0], keys[10])
		defer f.holdPermit(admission.Read, 1<<20).Release()
		record, files := f.stageIngest(keys[:20])
		region, _ := f.config.Regions.Lookup(f.ctx, f.context, ownership.LookupOptions{})
		isWriteWaiting, ingestResult := make(chan struct{}), make(chan error, 1)
		go func() {
			ingestResult <- region.Range.Ingest(f.ctx, record, files, func(ctx context.Context, byteCount int, run func() error) error {
				<-isWriteWaiting
				return f.RunBulk(ctx, byteCount, run)
			})
		}()
		synctest.Wait()
		time.AfterFunc(100*time.Millisecond, func() { close(isWriteWaiting) })
		// The write costs the whole window. If it kept that, its wait would end with a region error.
		f.prewriteKeys("new", keys...)
		require.NoError(t, <-ingestResult)
		f.holdPermit(admission.Bulk, 64<<20).Release()
	})
}

func TestReadOfLockHolderOnAnotherAdapterPassesTheLimiter(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
		overloaded := f.startPeer()
		for range 40 {
			overloaded.RecordExecutionDelay(time.Second)
			time.Sleep(30 * time.Millisecond)
		}
		for range 100 {
			go func() { _, _ = overloaded.admission.Admit(f.ctx, admission.Command{NewWorkTS: 1}) }()
		}
		lock := f.buildLockRequest([]byte("key"), fairMode)
		<-f.startLockRequest(lock)
		initialCount, _ := overloaded.admission.GetBacklog()
		require.Positive(t, initialCount)
		_, err := overloaded.KvGet(f.ctx, &kvrpcpb.GetRequest{Context: f.context, Key: []byte("other"), Version: lock.StartVersion})
		require.NoError(t, err)
		var violation error
		if queuedCount, _ := overloaded.admission.GetBacklog(); queuedCount == 0 {
			violation = errors.New("the read waited until all new work had been admitted")
		}
		knownbug.Expect(t, "a lock holder's read on another adapter waits as new work", violation)
	})
}
