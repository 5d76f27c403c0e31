package migrate

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
)

// lockGrace makes this process treat each lock's TTL as longer than it is. A small
// transaction has a TTL of 3 s and no heartbeat, so it is expired but alive while
// it waits for a failover, and a migration meets the locks of all transactions.
type lockGrace struct {
	period time.Duration
	// Transactions that started before minStartTS get no grace period. It is state.CutOverTS
	// on the source, and the start of the takeover on the target.
	minStartTS atomic.Uint64
}

func (g *lockGrace) getMilliseconds(startTS uint64) int64 {
	if startTS < g.minStartTS.Load() {
		return 0
	}
	return g.period.Milliseconds()
}

func (g *lockGrace) extendTTL(startTS, ttl uint64) uint64 {
	return ttl + min(uint64(g.getMilliseconds(startTS)), math.MaxUint64-ttl)
}

// interceptRequests is an interceptor that applies the grace period to client-go's lock resolution.
func (g *lockGrace) interceptRequests(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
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
		for _, lock := range listReplyLocks(response) {
			lock.LockTtl = g.extendTTL(lock.LockVersion, lock.LockTtl)
		}
		return response, nil
	}
}
