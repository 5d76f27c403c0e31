package etcdmember

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

func TestOnlyACorruptLogAdvisesEmptyingTheDirectory(t *testing.T) {
	const remedy = "empty the data directory"
	require.ErrorContains(t, wrapLogError("etcd-1", wal.ErrCRCMismatch), remedy)
	for _, cause := range []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.EACCES, syscall.EMFILE} {
		err := wrapLogError("etcd-1", &fs.PathError{Op: "open", Path: "0.wal", Err: cause})
		require.ErrorIs(t, err, cause)
		require.NotContains(t, err.Error(), remedy)
		require.NotErrorIs(t, err, errCorrupt)
	}
}
