package command

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

func TestMvccGetByKeyReportsLastChange(t *testing.T) {
	f := newFixture(t)
	key := []byte("key")
	commitLockRecord := func() []uint64 {
		request := f.buildPrewrite(f.allocateTS(), nil, key)
		request.Mutations[0].Op = kvrpcpb.Op_Lock
		_, err := f.KvPrewrite(f.ctx, request)
		require.NoError(t, err)
		response, err := f.MvccGetByKey(f.ctx, &kvrpcpb.MvccGetByKeyRequest{Context: f.context, Key: key})
		require.NoError(t, err)
		f.commitKeys(request.StartVersion, key)
		return []uint64{response.Info.Lock.LastChangeTs, response.Info.Lock.VersionsToLastChange}
	}
	require.Equal(t, []uint64{0, 1}, commitLockRecord())
	commitTS := f.putKeys("value", key)
	require.Equal(t, []uint64{commitTS, 1}, commitLockRecord())
	require.Equal(t, []uint64{commitTS, 2}, commitLockRecord())
	_, err := f.KvCleanup(f.ctx, &kvrpcpb.CleanupRequest{Context: f.context, Key: key, StartVersion: f.allocateTS()})
	require.NoError(t, err)
	require.Equal(t, []uint64{commitTS, 4}, commitLockRecord())
}
