package command

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

func (f *fixture) runLongTimestampGap() {
	f.isPlacementFrozen.Store(true)
	f.advanceTime(3 * time.Second)
	f.isPlacementFrozen.Store(false)
	f.advanceTime(2 * time.Second)
}

// partialTransaction has prewritten one of its two keys.
type partialTransaction struct {
	*fixture
	missingPrewrite *kvrpcpb.PrewriteRequest
}

var missingKeyIndexes = map[string]int{"primary": 0, "secondary": 1}

func (f *fixture) prewritePartially(startTS uint64, ttl time.Duration, missingIndex int) partialTransaction {
	keys := [][]byte{fmt.Append(nil, "primary", startTS), fmt.Append(nil, "secondary", startTS)}
	buildRequest := func(key []byte) *kvrpcpb.PrewriteRequest {
		request := f.buildPrewrite(startTS, []byte("value"), key)
		request.PrimaryLock, request.Secondaries, request.UseAsyncCommit, request.LockTtl = keys[0], keys[1:], true, uint64(ttl.Milliseconds())
		return request
	}
	f.requirePrewrite(buildRequest(keys[1-missingIndex]))
	return partialTransaction{f, buildRequest(keys[missingIndex])}
}

func (p partialTransaction) checkMissingLock() (isRolledBack bool) {
	key, startTS := p.missingPrewrite.Mutations[0].Key, p.missingPrewrite.StartVersion
	if bytes.Equal(key, p.missingPrewrite.PrimaryLock) {
		response, err := p.KvCheckTxnStatus(p.ctx, &kvrpcpb.CheckTxnStatusRequest{
			Context: p.context, PrimaryKey: key, LockTs: startTS, RollbackIfNotExist: true})
		require.NoError(p.t, err)
		return response.Action == kvrpcpb.Action_LockNotExistRollback
	}
	response, err := p.KvCheckSecondaryLocks(p.ctx, &kvrpcpb.CheckSecondaryLocksRequest{Context: p.context, Keys: [][]byte{key}, StartVersion: startTS})
	require.NoError(p.t, err)
	return response.Size() == 0
}

func TestPartiallyPrewrittenTransactionsShareOneDelay(t *testing.T) {
	for name, missingIndex := range missingKeyIndexes {
		t.Run(name, func(t *testing.T) {
			runWithClock(t, func(t *testing.T, f *fixture) {
				transactions := make([]partialTransaction, 20)
				for index := range transactions {
					transactions[index] = f.prewritePartially(f.allocateTS(), 3*time.Second, missingIndex)
				}
				defer f.repeatFault((*fixture).runLongTimestampGap)()
				time.Sleep(5 * time.Second)
				require.True(t, transactions[0].checkMissingLock())
				startTime := time.Now()
				for _, transaction := range transactions[1:] {
					require.True(t, transaction.checkMissingLock())
					require.Less(t, time.Since(startTime), maxRollbackDelay)
				}
			})
		})
	}
}

func TestOldLiveTransactionSurvivesTimestampGapsAfterRollbackOfMissingLock(t *testing.T) {
	for name, missingIndex := range missingKeyIndexes {
		t.Run(name, func(t *testing.T) {
			runWithClock(t, func(t *testing.T, f *fixture) {
				liveTS, startTime := f.allocateTS(), time.Now()
				crashed := f.prewritePartially(f.allocateTS(), 3*time.Second, missingIndex)
				defer f.repeatFault((*fixture).runLongTimestampGap)()
				time.Sleep(5 * time.Second)
				require.True(t, crashed.checkMissingLock())

				live := f.prewritePartially(liveTS, time.Since(startTime)+3*time.Second, missingIndex)
				time.Sleep(8 * time.Second)
				defer time.AfterFunc(2*time.Second, func() { f.requirePrewrite(live.missingPrewrite) }).Stop()
				require.False(t, live.checkMissingLock())
				synctest.Wait()
			})
		})
	}
}
