package txn

import (
	"cmp"
	"math"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// ScanLock returns the locks of transactions that started at or before the
// request's max_version. Each member of a shared set counts toward the limit.
func ScanLock(r *Reader, request *kvrpcpb.ScanLockRequest) ([]*kvrpcpb.LockInfo, error) {
	if len(request.StartKey) > 0 {
		if err := r.Region.checkSeek(request.StartKey); err != nil {
			return nil, err
		}
	}
	if isEmptyRange(request.StartKey, request.EndKey) {
		return nil, nil
	}
	remaining := int(request.Limit)
	if remaining == 0 {
		remaining = math.MaxInt
	}
	var infos []*kvrpcpb.LockInfo
	var reserveErr error
	options := mvcc.ScanLocksOptions{Start: request.StartKey, End: request.EndKey}
	err := r.snapshot.ScanLocks(options, func(key []byte, lock *mvcc.Lock) bool {
		members, count := listMembers(lock), 0
		for count < min(remaining, len(members)) && members[count].StartTS <= request.MaxVersion {
			count++
		}
		if count == 0 {
			return true
		}
		if isShared(lock) {
			lock = &mvcc.Lock{Type: mvcc.LockShared, Members: lock.Members[:count]}
		}
		info := BuildLockInfo(key, lock)
		infos, reserveErr = append(infos, info), r.ReserveReply(computeLockInfoBytes(info))
		remaining -= count
		return remaining > 0 && reserveErr == nil
	})
	return infos, cmp.Or(err, reserveErr)
}
