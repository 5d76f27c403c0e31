package txnclient

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"github.com/tikv/client-go/v2/txnkv/txnlock"
)

// DefaultLockGracePeriod exceeds a failover.
const DefaultLockGracePeriod = time.Minute

// LockGrace makes this process treat each lock's TTL as longer than it is. A small
// transaction has a TTL of 3 s and no heartbeat, so it is expired but alive while
// it waits for a failover, and a tool meets the locks of all transactions.
type LockGrace struct {
	Period time.Duration
	// Transactions that started before MinStartTS get no grace period.
	MinStartTS atomic.Uint64
}

func (g *LockGrace) getMilliseconds(startTS uint64) int64 {
	if startTS < g.MinStartTS.Load() {
		return 0
	}
	return g.Period.Milliseconds()
}

func (g *LockGrace) extendTTL(startTS, ttl uint64) uint64 {
	return ttl + min(uint64(g.getMilliseconds(startTS)), math.MaxUint64-ttl)
}

// InterceptRequests is an interceptor that applies the grace period to client-go's lock resolution.
func (g *LockGrace) InterceptRequests(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
	return func(address string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
		if request.Type == tikvrpc.CmdCheckTxnStatus {
			// client-go reuses request for its retries.
			adjusted, check := *request, *request.CheckTxnStatus()
			check.CurrentTs -= min(check.CurrentTs, oracle.ComposeTS(g.getMilliseconds(check.LockTs), 0))
			adjusted.Req, request = &check, &adjusted
		}
		response, err := next(address, request)
		if err != nil {
			return nil, err
		}
		if reply, isStatus := response.Resp.(*kvrpcpb.CheckTxnStatusResponse); isStatus && reply.LockInfo != nil {
			reply.LockTtl = g.extendTTL(reply.LockInfo.LockVersion, reply.LockTtl)
		}
		for _, lock := range ListReplyLocks(response) {
			lock.LockTtl = g.extendTTL(lock.LockVersion, lock.LockTtl)
		}
		return response, nil
	}
}

// ResolvePrewrites completes the transactions that have ended, and rolls back those whose grace period has passed.
// It waits for a missing primary lock for at most timeout.
func (g *LockGrace) ResolvePrewrites(ctx context.Context, store *tikv.KVStore, locks []*txnlock.Lock, timeout time.Duration) error {
	// These hold no resolved timestamp, and each would take a write of its own.
	locks = slices.DeleteFunc(locks, func(lock *txnlock.Lock) bool {
		return lock.IsPessimistic() || lock.IsShared() || lock.LockType == kvrpcpb.Op_Lock
	})
	for _, lock := range locks {
		lock.TTL = g.extendTTL(lock.TxnID, lock.TTL)
	}
	ctx = interceptor.WithRPCInterceptor(ctx, interceptor.NewRPCInterceptor("lock grace period", g.InterceptRequests))
	// A caller timestamp of 0 pushes no min_commit_ts.
	_, err := store.GetLockResolver().ResolveLocks(tikv.NewBackofferWithVars(ctx, int(timeout.Milliseconds()), nil), 0, locks)
	return err
}

// ListReplyLocks returns the locks in the key errors of response.
func ListReplyLocks(response *tikvrpc.Response) (locks []*kvrpcpb.LockInfo) {
	if reply, hasError := response.Resp.(interface{ GetError() *kvrpcpb.KeyError }); hasError && reply.GetError().GetLocked() != nil {
		locks = append(locks, reply.GetError().Locked)
	}
	if reply, hasPairs := response.Resp.(interface{ GetPairs() []*kvrpcpb.KvPair }); hasPairs {
		for _, pair := range reply.GetPairs() {
			if lock := pair.Error.GetLocked(); lock != nil {
				locks = append(locks, lock)
			}
		}
	}
	return locks
}
