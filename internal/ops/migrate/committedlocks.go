package migrate

import (
	"sync"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"github.com/tikv/client-go/v2/txnkv/txnlock"

	"github.com/parvane/kvbridge/internal/ops/txnclient"
)

// lockRecorder finds the locks of committed transactions that one read has met. client-go returns their
// values and can leave the locks. A flashback would then roll them back, which no change feed reports.
type lockRecorder struct {
	mutex sync.Mutex
	// locks is keyed by start timestamp, then by row key. It has at most maxPageRowCount locks of each transaction.
	locks map[uint64]map[string]*kvrpcpb.LockInfo
	// isCommitted is keyed by start timestamp.
	isCommitted map[uint64]bool
}

func newLockRecorder() *lockRecorder {
	return &lockRecorder{locks: map[uint64]map[string]*kvrpcpb.LockInfo{}, isCommitted: map[uint64]bool{}}
}

func (r *lockRecorder) interceptRequests(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
	return func(address string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
		response, err := next(address, request)
		if err != nil {
			return nil, err
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, startTS := range request.CommittedLocks {
			r.isCommitted[startTS] = true
		}
		for _, lock := range txnclient.ListReplyLocks(response) {
			if recorded := r.locks[lock.LockVersion]; recorded == nil {
				r.locks[lock.LockVersion] = map[string]*kvrpcpb.LockInfo{string(lock.Key): lock}
			} else if len(recorded) < maxPageRowCount {
				recorded[string(lock.Key)] = lock
			}
		}
		return response, nil
	}
}

func (r *lockRecorder) listCommittedLocks() (locks []*txnlock.Lock) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for startTS := range r.isCommitted {
		for _, lock := range r.locks[startTS] {
			locks = append(locks, txnlock.NewLock(lock))
		}
	}
	return locks
}
