package txn

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// ResolveKeys commits or rolls back the transaction on the request's keys.
func ResolveKeys(b *Batch, request *kvrpcpb.ResolveLockRequest) error {
	if request.CommitVersion == 0 {
		return b.rollBackKeys(request.Keys, request.StartVersion)
	}
	return b.commitKeys(request.Keys, request.StartVersion, request.CommitVersion)
}

// Resolutions maps start timestamps to commit timestamps, or to 0 for a rollback.
type Resolutions map[uint64]uint64

// NewResolutions returns the decisions of a request without keys.
func NewResolutions(request *kvrpcpb.ResolveLockRequest) Resolutions {
	if request.StartVersion != 0 {
		return Resolutions{request.StartVersion: request.CommitVersion}
	}
	resolutions := make(Resolutions, len(request.TxnInfos))
	for _, info := range request.TxnInfos {
		resolutions[info.GetTxn()] = info.GetStatus()
	}
	return resolutions
}

// ResolveLocks resolves the locks on a prefix of keys and returns its length. A key
// whose lock went away since the scan is skipped, as if the scan had run later, so
// a repeated step reads no record.
func ResolveLocks(b *Batch, resolutions Resolutions, keys [][]byte) (keyCount int, err error) {
	prefetchedTS := mvcc.MaxTimestamp
	return b.releaseInSteps(keys, lockRelease{
		dividesSets: true,
		isSelected:  func(startTS uint64) bool { _, found := resolutions[startTS]; return found },
		release: func(key []byte, lock *mvcc.Lock, startTS uint64) error {
			commitTS := resolutions[startTS]
			if commitTS == 0 {
				if startTS < prefetchedTS {
					prefetchedTS = startTS
					b.prefetchHistory(startTS)
				}
				return b.rollBackLock(key, lock, startTS, collapsing).toError()
			} else if commitTS <= startTS {
				return newInvalidTxnTSOError(startTS, commitTS)
			}
			b.noteCommitted(startTS)
			return b.commitLock(key, lock, startTS, commitTS)
		},
	})
}
