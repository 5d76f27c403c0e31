package history

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

func TestPendingLockNeedsAConcurrentPrewrite(t *testing.T) {
	key := []byte("key")
	request := &kvrpcpb.PrewriteRequest{StartVersion: 5, PrimaryLock: key, TryOnePc: true, Mutations: []*kvrpcpb.Mutation{{Key: key}}}
	r := &round{commands: []*command{{request: request, response: &kvrpcpb.PrewriteResponse{}, callTime: 10, returnTime: 20}}}
	isAccepted := func(lockTS uint64, callTime int64) bool {
		lock := &kvrpcpb.LockInfo{Key: key, PrimaryLock: key, LockVersion: lockTS}
		return reportsPendingLock(r, &command{
			request: &kvrpcpb.GetRequest{Key: key}, response: &kvrpcpb.GetResponse{Error: &kvrpcpb.KeyError{Locked: lock}},
			callTime: callTime, returnTime: callTime + 1,
		})
	}
	require.Equal(t, []bool{true, false, false, false}, []bool{isAccepted(5, 15), isAccepted(6, 15), isAccepted(5, 8), isAccepted(5, 21)})
	request.TryOnePc = false
	require.False(t, isAccepted(5, 15))
}
