package clientgo_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/stretchr/testify/require"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"github.com/tikv/client-go/v2/txnkv/transaction"
)

// client-go forgets a lost reply when it divides the batch, so it rolls back a transaction that has all its locks.
func TestAsyncCommitAbandonedAfterLostReplyAndSplitIsAtomic(t *testing.T) {
	f, primaryKey, secondaryKey := newFixture(t), []byte("a"), []byte("az")
	defer transaction.PrewriteMaxBackoff.Store(transaction.PrewriteMaxBackoff.Swap(3000))
	defer atomic.StoreUint64(&transaction.ManagedLockTTL, atomic.SwapUint64(&transaction.ManagedLockTTL, 1000))
	txn := f.beginTransaction()
	txn.SetPessimistic(true)
	txn.SetEnableAsyncCommit(true)
	require.NoError(t, txn.LockKeys(f.ctx, kv.NewLockCtx(f.getTimestamp(), kv.LockAlwaysWait, time.Now()), primaryKey))
	require.NoError(t, txn.Set(primaryKey, []byte("new")))
	require.NoError(t, txn.Set(secondaryKey, []byte("new")))
	txn.SetRPCInterceptor(interceptor.NewRPCInterceptor("outage", func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
		return func(address string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
			if request.Type == tikvrpc.CmdPrewrite && string(request.Prewrite().Mutations[0].Key) == string(secondaryKey) {
				return tikvrpc.GenRegionErrorResp(request, &errorpb.Error{MaxTimestampNotSynced: &errorpb.MaxTimestampNotSynced{}})
			}
			return next(address, request)
		}
	}))
	f.dividePrewrite(txn, func() {})
	rollbackAllowed, resolutionAllowed := make(chan struct{}), make(chan struct{})
	defer close(resolutionAllowed)
	f.client.SetTiKVClient(delayingClient{f.client.GetTiKVClient(), func(request *tikvrpc.Request) {
		if request.Type == tikvrpc.CmdBatchRollback {
			<-rollbackAllowed
		} else if request.Type == tikvrpc.CmdResolveLock && string(request.ResolveLock().Keys[0]) == string(primaryKey) {
			<-resolutionAllowed
		}
	}})

	require.ErrorIs(t, txn.Commit(f.ctx), tikverr.ErrTiKVMaxTimestampNotSynced)
	require.Eventually(t, func() bool {
		_, _ = f.client.GetSnapshot(f.getTimestamp()).Get(f.ctx, secondaryKey)
		return f.getMvccInfo(secondaryKey).GetLock() == nil
	}, timeout, pollInterval)
	close(rollbackAllowed)
	require.Eventually(t, func() bool { return f.getMvccInfo(primaryKey).GetLock() == nil }, timeout, pollInterval)
	require.Equal(t, map[string]int{"new": 2}, f.countLatestValues())
}
