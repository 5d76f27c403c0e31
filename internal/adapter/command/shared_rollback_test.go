package command

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// Each set is written again whole. One of TiKV's steps fits the entry limit, and two do not.
func TestRegionWideRollbackOfSharedLocksKeepsToTheEntryLimit(t *testing.T) {
	const holderCount, primaryKeyBytes = 4, 7000
	f, keys := newFixture(t), buildKeys(600)
	var lock *kvrpcpb.PessimisticLockRequest
	for range holderCount {
		lock = f.buildLockRequest(bytes.Repeat([]byte("p"), primaryKeyBytes), normalMode)
		for part := range slices.Chunk(keys, 100) {
			lock.Mutations = nil
			for _, key := range part {
				lock.Mutations = append(lock.Mutations, &kvrpcpb.Mutation{Op: kvrpcpb.Op_SharedPessimisticLock, Key: key})
			}
			response, err := f.lockKey(lock)
			require.NoError(t, err)
			require.Empty(t, response.Errors)
		}
	}
	rolledBack, err := f.KVPessimisticRollback(f.ctx,
		&kvrpcpb.PessimisticRollbackRequest{Context: f.context, StartVersion: lock.StartVersion, ForUpdateTs: lock.ForUpdateTs})
	require.NoError(t, err)
	require.Nil(t, rolledBack.RegionError)
	remaining, err := f.KvScanLock(f.ctx, &kvrpcpb.ScanLockRequest{Context: f.context, MaxVersion: mvcc.MaxTimestamp})
	require.NoError(t, err)
	require.Len(t, remaining.Locks, len(keys))
	for _, set := range remaining.Locks {
		require.Equal(t, holderCount-1, len(set.SharedLockInfos))
	}
}
