package txn

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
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

// ResolveLocks is one step of a region-wide resolution. A key whose lock went
// away since the scan is skipped, as if the scan had run later, so a repeated
// step reads no record.
func ResolveLocks(b *Batch, resolutions Resolutions, keys [][]byte) error {
	for _, key := range keys {
		for _, member := range listMembers(b.getCurrentLock(key)) {
			if commitTS, found := resolutions[member.StartTS]; found {
				if err := b.resolveLock(key, member.StartTS, commitTS); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (b *Batch) resolveLock(key []byte, startTS, commitTS uint64) error {
	switch {
	case commitTS == 0:
		return b.rollBackKeys([][]byte{key}, startTS)
	case commitTS <= startTS:
		return newInvalidTxnTSOError(startTS, commitTS)
	}
	return b.commitKeys([][]byte{key}, startTS, commitTS)
}
