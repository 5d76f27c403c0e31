package txn

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The differential test compares only variant names, so the texts are fixed here.
func TestErrorTextsHaveTiKVShape(t *testing.T) {
	key := []byte("k1")
	require.Equal(t,
		"Error(Txn(Error(Mvcc(Error(TxnLockNotFound { start_ts: TimeStamp(1), commit_ts: TimeStamp(2), key: [107, 49] })))))",
		newTxnLockNotFoundError(key, 1, 2).Wire.Retryable)
	require.Equal(t,
		"Error(Txn(Error(Mvcc(Error(PessimisticLockNotFound { start_ts: TimeStamp(1), key: [107, 49], reason: LockTsMismatch })))))",
		newPessimisticLockNotFoundError(key, 1, reasonLockTSMismatch).Wire.Abort)
}

func TestLoggedErrorOmitsKey(t *testing.T) {
	require.EqualError(t, newCommittedError([]byte("secret"), 1, 2), "Committed")
}
