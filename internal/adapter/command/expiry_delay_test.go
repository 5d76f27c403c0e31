package command

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/expiry"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// requirePromptRollback checks that nothing defers the rollback of the expired transaction startTS.
func (f *fixture) requirePromptRollback(key []byte, startTS uint64) {
	f.t.Helper()
	startTime := time.Now()
	require.Equal(f.t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(key, startTS).Action)
	require.Less(f.t, time.Since(startTime), deferralPollInterval)
}

// prewriteDelays delay request for duration, and return when it has succeeded.
var prewriteDelays = map[string]func(f *fixture, request *kvrpcpb.PrewriteRequest, duration time.Duration){
	"bulk window": func(f *fixture, request *kvrpcpb.PrewriteRequest, duration time.Duration) {
		time.AfterFunc(duration, f.holdPermit(admission.Bulk, 64<<20).Release)
		f.requirePrewrite(request)
	},
	"bulk commit": func(f *fixture, request *kvrpcpb.PrewriteRequest, duration time.Duration) {
		f.stallCommits(duration)
		f.requirePrewrite(request)
	},
	"prompt region errors": func(f *fixture, request *kvrpcpb.PrewriteRequest, duration time.Duration) {
		refused := *request
		refused.Context = &kvrpcpb.Context{RegionId: f.context.RegionId + 1000}
		for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(2 * time.Second) {
			response, err := f.KvPrewrite(f.ctx, &refused)
			require.NoError(f.t, err)
			require.NotNil(f.t, response.RegionError)
		}
		f.requirePrewrite(request)
	},
}

func TestDelayOnAnotherAdapterExpiresOnlyCrashedTransactions(t *testing.T) {
	const delay = 30 * time.Second
	for name, delayPrewrite := range prewriteDelays {
		t.Run(name, func(t *testing.T) {
			runWithClock(t, func(t *testing.T, f *fixture) {
				liveKey, crashedKey, secondaryKeys := []byte("live"), []byte("lost"), buildKeys(bulkKeyCount)
				f.splitAt(liveKey)
				delaying := &fixture{Service: f.Service, t: t, ctx: f.ctx, loop: f.loop, store: f.store, context: f.buildContext(secondaryKeys[0])}
				f.transferRegion(liveKey, f.startSecondAdapter())
				time.Sleep(time.Second)
				crashedTS, liveTS := f.prewriteKeys("value", crashedKey), f.prewriteKeys("value", liveKey)
				request := delaying.buildPrewrite(liveTS, []byte("value"), secondaryKeys...)
				request.PrimaryLock = liveKey
				go func() {
					delayPrewrite(delaying, request, delay)
					time.Sleep(2 * time.Second)
					f.commitKeys(liveTS, liveKey)
				}()
				time.Sleep(3*time.Second + 2*clockStep)
				f.requirePromptRollback(crashedKey, crashedTS)
				require.NotZero(t, f.checkPrewriteStatus(liveKey, liveTS).CommitVersion)
				synctest.Wait()
			})
		})
	}
}

// client-go repeats a shed lock request with its first TTL, and sends the first heartbeat 10 s after the grant.
func TestShedFirstLockLastsUntilItsFirstHeartbeat(t *testing.T) {
	for _, isLive := range []bool{true, false} {
		runWithClock(t, func(t *testing.T, f *fixture) {
			key := []byte("key")
			request := f.buildLockRequest(key, fairMode)
			request.IsFirstLock = true
			permit := f.holdPermit(admission.Write, 128<<20)
			for _, backoff := range []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second, 10 * time.Second} {
				require.NotNil(t, (<-f.startLockRequest(request)).RegionError.GetServerIsBusy())
				time.Sleep(backoff)
			}
			permit.Release()
			require.Len(t, (<-f.startLockRequest(request)).Results, 1)
			grantTime := time.Now()
			if isLive {
				defer time.AfterFunc(12*time.Second, func() {
					_, _ = f.KvTxnHeartBeat(f.ctx, &kvrpcpb.TxnHeartBeatRequest{
						Context: f.context, PrimaryLock: key, StartVersion: request.StartVersion, AdviseLockTtl: 56_000})
				}).Stop()
			}
			status := f.checkPrewriteStatus(key, request.StartVersion)
			require.Equal(t, isLive, status.LockTtl > 0)
			require.Less(t, time.Since(grantTime), expiry.MaxRecovery+time.Second)
			synctest.Wait()
		})
	}
}

// The region moves during the last backoff, so the adapter that grants the lock has seen no refusal.
func TestFirstLockShedByAnotherAdapterLastsUntilItsFirstHeartbeat(t *testing.T) {
	for name, test := range map[string]struct {
		keyCount       int
		isShed, isLive bool
	}{"one key": {1, true, true}, "two keys": {2, true, true}, "crashed client": {1, true, false}, "no delay": {1, false, false}} {
		t.Run(name, func(t *testing.T) {
			runWithClock(t, func(t *testing.T, f *fixture) {
				previousOwner, key := f.startPeer(), []byte("key")
				request := f.buildLockRequest(key, kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeNormal)
				if request.IsFirstLock = test.keyCount == 1; !request.IsFirstLock {
					request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Op: kvrpcpb.Op_PessimisticLock, Key: []byte("other")})
				}
				for _, backoff := range []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second, 10 * time.Second} {
					if test.isShed {
						previousOwner.expiry.BeginRequest(expiry.GetOwnerID(request.StartVersion))
						previousOwner.expiry.EndRequest(expiry.GetOwnerID(request.StartVersion), expiry.RefusedAsBusy)
					}
					time.Sleep(backoff)
				}
				require.Len(t, (<-f.startLockRequest(request)).Values, test.keyCount)
				if !test.isShed {
					startTime := time.Now()
					require.Zero(t, f.checkPrewriteStatus(key, request.StartVersion).LockTtl)
					require.Less(t, time.Since(startTime), deferralPollInterval)
					return
				}
				grantTime := time.Now()
				if test.isLive {
					defer time.AfterFunc(12*time.Second, func() {
						_, _ = f.KvTxnHeartBeat(f.ctx, &kvrpcpb.TxnHeartBeatRequest{
							Context: f.context, PrimaryLock: key, StartVersion: request.StartVersion, AdviseLockTtl: 56_000})
					}).Stop()
				}
				require.Equal(t, test.isLive, f.checkPrewriteStatus(key, request.StartVersion).LockTtl > 0)
				require.Less(t, time.Since(grantTime), expiry.MaxRecovery+time.Second)
				synctest.Wait()
			})
		})
	}
}

// No request ends. Only the live client sends another one after each timeout of 30 s.
func TestDelayOfLiveTransactionHasNoLimit(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
		peer, liveKey, crashedKey := f.startPeer(), []byte("live"), []byte("crashed")
		liveTS, crashedTS := f.prewriteKeys("value", liveKey), f.prewriteKeys("value", crashedKey)
		peer.expiry.BeginRequest(expiry.GetOwnerID(crashedTS))
		for range 10 {
			peer.expiry.BeginRequest(expiry.GetOwnerID(liveTS))
			time.Sleep(30 * time.Second)
		}
		f.requirePromptRollback(crashedKey, crashedTS)
		f.requireLateCommit(liveKey, liveTS, 10*time.Second)
	})
}

func TestDelayOutlastsItsAdapter(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
		peer, key := f.startPeer(), []byte("key")
		startTS := f.prewriteKeys("value", key)
		peer.expiry.BeginRequest(expiry.GetOwnerID(startTS))
		time.Sleep(20 * time.Second)
		peer.Close()
		require.NoError(t, peer.config.Regions.Shutdown(f.ctx))
		f.requireLateCommit(key, startTS, 14*time.Second)

		time.Sleep(2 * expiry.MaxRecovery)
		records, err := topology.ReadExpiryRecords(f.ctx, f.store.DB)
		require.NoError(t, err)
		require.Empty(t, records.Delays)
	})
}

func TestDelayedTransactionSurvivesRegionTransfer(t *testing.T) {
	runWithClock(t, func(_ *testing.T, f *fixture) {
		liveKey, crashedKey, successor := []byte("a"), []byte("z"), f.startSecondAdapter()
		crashedTS := f.prewriteKeys("value", crashedKey)
		time.Sleep(4 * time.Second)
		liveTS := f.prewriteKeys("value", liveKey)
		// The store has no outage, so only the list protects the transaction.
		prewriteDelays["bulk window"](f, f.buildPrewrite(liveTS, []byte("value"), buildKeys(bulkKeyCount)...), 8*time.Second)
		f.shutDownAndTransferRegion(successor)
		time.Sleep(time.Second)
		f.requirePromptRollback(crashedKey, crashedTS)
		f.requireLateCommit(liveKey, liveTS, 10*time.Second)
	})
}

func TestBlockedPrewriteInheritsDelays(t *testing.T) {
	for name, getID := range map[string]func(uint64) expiry.RequestID{"owner": expiry.GetOwnerID, "resolver": expiry.GetResolverID, "none": nil} {
		t.Run(name, func(t *testing.T) {
			runWithClock(t, func(t *testing.T, f *fixture) {
				peer, primaryKey, blockedKey := f.startPeer(), []byte("primary"), []byte("blocked")
				blockerTS, liveTS := f.prewriteKeys("value", blockedKey), f.prewriteKeys("value", primaryKey)
				response, err := f.KvPrewrite(f.ctx, f.buildPrewrite(liveTS, nil, blockedKey))
				require.NoError(t, err)
				require.NotNil(t, response.Errors[0].Locked)
				if getID == nil {
					// Only a TTL ends a deadlock that includes a prewrite.
					time.Sleep(3*time.Second + 2*clockStep)
					f.requirePromptRollback(primaryKey, liveTS)
					return
				}
				peer.expiry.BeginRequest(getID(blockerTS))
				time.Sleep(4 * time.Second)
				f.requireLateCommit(primaryKey, liveTS, 30*time.Second)
			})
		})
	}
}

func TestCheckWithOldTimestampKeepsOutageProtection(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		prewrite := f.buildPrewrite(f.allocateTS(), nil, key)
		startTS := prewrite.StartVersion
		prewrite.MinCommitTs = startTS + 1
		f.requirePrewrite(prewrite)
		oldTS := f.allocateTS()
		f.freezePlacement(expiry.MaxRecovery + time.Second)
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		status, err := f.KvCheckTxnStatus(ctx, &kvrpcpb.CheckTxnStatusRequest{
			Context: f.context, PrimaryKey: key, LockTs: startTS, CallerStartTs: oldTS, CurrentTs: oldTS})
		require.NoError(t, err)
		require.Equal(t, kvrpcpb.Action_MinCommitTSPushed, status.Action)
		time.Sleep(30 * time.Second)
		f.isPlacementFrozen.Store(false)
		f.requireLateCommit(key, startTS, 5*time.Second)
	})
}

// Each attempt is too short to be a delay, and a reader overtakes it.
func TestCommitThatReadersKeepPushingDoesNotExpire(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		prewrite := f.buildPrewrite(f.allocateTS(), []byte("value"), key)
		startTS := prewrite.StartVersion
		prewrite.MinCommitTs = startTS + 1
		f.requirePrewrite(prewrite)
		for range 5 {
			request := &kvrpcpb.CommitRequest{Context: f.context, StartVersion: startTS, CommitVersion: f.allocateTS(), Keys: [][]byte{key}}
			readTS := f.allocateTS()
			_, err := f.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{
				Context: f.context, PrimaryKey: key, LockTs: startTS, CallerStartTs: readTS, CurrentTs: readTS})
			require.NoError(t, err)
			time.Sleep(500 * time.Millisecond)
			response, err := f.KvCommit(f.ctx, request)
			require.NoError(t, err)
			require.NotNil(t, response.Error.GetCommitTsExpired())
		}
		time.Sleep(time.Second)
		defer time.AfterFunc(time.Second, func() { f.commitKeys(startTS, key) }).Stop()
		var violation error
		if f.checkPrewriteStatus(key, startTS).CommitVersion == 0 {
			violation = errors.New("a reader has rolled the transaction back between two attempts to commit")
		}
		synctest.Wait()
		knownbug.Expect(t, "readers roll back a commit whose attempts they keep overtaking", violation)
	})
}
