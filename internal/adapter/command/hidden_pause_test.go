package command

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// singleHeartbeatStore lets every heartbeat after the first time out, so the lease gets no timestamp bound.
type singleHeartbeatStore struct {
	kv.DB
	heartbeatCount atomic.Int64
}

func (s *singleHeartbeatStore) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	heartbeatPrefix := bytes.TrimRight(topology.HeartbeatKey(0), "\x00")
	if len(commit.Mutations) == 1 && bytes.HasPrefix(commit.Mutations[0].Key, heartbeatPrefix) && s.heartbeatCount.Add(1) > 1 {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	return s.DB.Commit(ctx, commit)
}

// revokeDuringHiddenPause revokes the adapter's fence one revocation delay later by
// placement's timestamps, while no time passes for the adapter.
func (f *fixture) revokeDuringHiddenPause(t *testing.T) {
	synctest.Wait()
	heartbeats, err := topology.ReadHeartbeats(f.ctx, f.store.DB)
	require.NoError(t, err)
	adapter := f.config.Regions.Topology().GetAdapter(f.config.Regions.StoreID())
	f.lastTS.Add(addDuration(0, adapter.RevocationDelay()))
	_, err = topology.NewCatalog(f.store.DB, nil).Update(f.ctx, func(change *topology.Change) error {
		change.Revoke(adapter.StoreID, heartbeats[adapter.StoreID])
		return nil
	})
	require.NoError(t, err)
}

func TestDeposedAdapterAnswersNothingAfterHiddenPause(t *testing.T) {
	type regionResponse interface{ GetRegionError() *errorpb.Error }
	key, lockedKey := []byte("key"), []byte("locked")
	// A lease with a timestamp bound covers lockTS, which is the start of the transaction that holds lockedKey.
	for name, send := range map[string]func(f *fixture, lockTS uint64) (regionResponse, error){
		"get": func(f *fixture, _ uint64) (regionResponse, error) { return f.getKey(key, f.allocateTS(), false), nil },
		"get at the maximum timestamp": func(f *fixture, _ uint64) (regionResponse, error) {
			return f.getKey(key, mvcc.MaxTimestamp, false), nil
		},
		"get that checks for newer versions": func(f *fixture, lockTS uint64) (regionResponse, error) {
			request := &kvrpcpb.GetRequest{Context: f.context, Key: key, Version: lockTS}
			request.Context.IsolationLevel = kvrpcpb.IsolationLevel_RCCheckTS
			return f.KvGet(f.ctx, request)
		},
		"read-committed get": func(f *fixture, lockTS uint64) (regionResponse, error) {
			request := &kvrpcpb.GetRequest{Context: f.context, Key: lockedKey, Version: lockTS + 1}
			request.Context.IsolationLevel = kvrpcpb.IsolationLevel_RC
			return f.KvGet(f.ctx, request)
		},
		"get of flushed values": func(f *fixture, lockTS uint64) (regionResponse, error) {
			return f.KvBufferBatchGet(f.ctx, &kvrpcpb.BufferBatchGetRequest{Context: f.context, Keys: [][]byte{lockedKey}, Version: lockTS})
		},
		"raw get": func(f *fixture, _ uint64) (regionResponse, error) {
			return f.RawGet(f.ctx, &kvrpcpb.RawGetRequest{Context: f.context, Key: key})
		},
		"failed compare and swap": func(f *fixture, _ uint64) (regionResponse, error) {
			return f.RawCompareAndSwap(f.ctx, &kvrpcpb.RawCASRequest{Context: f.context, Key: key, Value: key, PreviousValue: key})
		},
		"scan of locks": func(f *fixture, lockTS uint64) (regionResponse, error) {
			return f.KvScanLock(f.ctx, &kvrpcpb.ScanLockRequest{Context: f.context, MaxVersion: lockTS})
		},
		"status of a live lock": func(f *fixture, lockTS uint64) (regionResponse, error) {
			return f.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{Context: f.context, PrimaryKey: lockedKey, LockTs: lockTS, CurrentTs: lockTS})
		},
		"resolution without locks": func(f *fixture, lockTS uint64) (regionResponse, error) {
			return f.KvResolveLock(f.ctx, &kvrpcpb.ResolveLockRequest{Context: f.context, StartVersion: lockTS + 1})
		},
		"deletion of an empty range": func(f *fixture, _ uint64) (regionResponse, error) {
			return f.KvDeleteRange(f.ctx, &kvrpcpb.DeleteRangeRequest{Context: f.context, StartKey: []byte("x"), EndKey: []byte("y")})
		},
		"destruction of an empty range": func(f *fixture, _ uint64) (regionResponse, error) {
			response, err := f.UnsafeDestroyRange(f.ctx, &kvrpcpb.UnsafeDestroyRangeRequest{StartKey: []byte("x"), EndKey: []byte("y")})
			if response.GetError() != "" {
				return &kvrpcpb.DeleteRangeResponse{RegionError: &errorpb.Error{Message: response.Error}}, err
			}
			return &kvrpcpb.DeleteRangeResponse{}, err
		},
		"commit without a lock": func(f *fixture, lockTS uint64) (regionResponse, error) {
			request := &kvrpcpb.CommitRequest{Context: f.context, Keys: [][]byte{key}, StartVersion: lockTS, CommitVersion: lockTS + 1}
			return f.KvCommit(f.ctx, request)
		},
		"pessimistic rollback without a lock": func(f *fixture, lockTS uint64) (regionResponse, error) {
			return f.KVPessimisticRollback(f.ctx, &kvrpcpb.PessimisticRollbackRequest{
				Context: f.context, Keys: [][]byte{key}, StartVersion: lockTS, ForUpdateTs: lockTS})
		},
		"lock wait timeout": func(f *fixture, _ uint64) (regionResponse, error) {
			request := f.buildLockRequest(lockedKey, kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeNormal)
			request.WaitTimeout = 1
			return f.KvPessimisticLock(f.ctx, request)
		},
	} {
		for _, test := range []struct {
			uptime            time.Duration
			hasTimestampBound bool
		}{{0, false}, {0, true}, {450 * time.Millisecond, true}} {
			t.Run(fmt.Sprintf("%s after %v, timestamp bound %t", name, test.uptime, test.hasTimestampBound), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					startTime := time.Now()
					config := ownership.Config{DB: memkv.New(), ReadClock: func() time.Duration { return time.Since(startTime) }}
					var f *fixture
					if test.hasTimestampBound {
						f = newFixtureWithOwnership(t, config)
					} else {
						config.DB = &singleHeartbeatStore{DB: config.DB}
						f = startFixture(t, config, synctest.Wait)
					}
					f.putKeys("old", key)
					lockTS := f.prewriteKeys("new", lockedKey)
					f.advanceTime(test.uptime)
					require.Equal(t, "old", string(f.getKey(key, f.allocateTS(), false).Value))
					if readCount := f.store.readCount.Load(); test.uptime > 0 {
						require.Equal(t, "old", string(f.getKey(key, f.allocateTS(), false).Value))
						require.Equal(t, readCount, f.store.readCount.Load(), "a read within the lease needs no store")
					}
					incarnation := f.config.Regions.Engine()
					f.revokeDuringHiddenPause(t)
					require.Equal(t, test.hasTimestampBound, f.config.Regions.IsCoveredByLease(lockTS))
					response, err := send(f, lockTS)
					require.NoError(t, err)
					// The adapter may also answer as a new incarnation.
					require.True(t, response.GetRegionError() != nil || f.config.Regions.Engine() != incarnation, "the revoked incarnation answered %v", response)
				})
			})
		}
	}
}
