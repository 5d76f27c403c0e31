package clientgo_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestCollectedOnePhaseCommitWithoutAsyncCommitIsNotReportedAsFailed(t *testing.T) {
	f, keys := newFixture(t), [][]byte{[]byte("a"), []byte("az")}
	txn := f.beginTransaction()
	txn.SetEnable1PC(true)
	txn.SetEnableAsyncCommit(false)
	for _, key := range keys {
		require.NoError(t, txn.Set(key, []byte("value")))
	}
	var hasSentPrewrite atomic.Bool
	firstReplyReceived, retryAllowed, commitResult := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	txn.SetRPCInterceptor(interceptor.NewRPCInterceptor("lost reply", func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
		return func(address string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
			response, err := next(address, request)
			if request.Type != tikvrpc.CmdPrewrite || err != nil {
				return response, err
			}
			if regionError, _ := response.GetRegionError(); regionError != nil || hasSentPrewrite.Swap(true) {
				return response, nil
			}
			close(firstReplyReceived)
			select {
			case <-retryAllowed:
			case <-t.Context().Done():
			}
			return nil, errors.New("connection reset")
		}
	}))
	go func() { commitResult <- txn.Commit(f.ctx) }()
	select {
	case <-firstReplyReceived:
	case err := <-commitResult:
		t.Fatalf("Commit returned before any prewrite was answered: %v", err)
	}
	require.Equal(t, map[string]int{"value": 2}, f.countLatestValues())

	overwrite := f.beginTransaction()
	for _, key := range keys {
		require.NoError(t, overwrite.Set(key, []byte("newer")))
	}
	require.NoError(t, overwrite.Commit(f.ctx))
	require.Equal(t, map[string]int{"newer": 2}, f.countLatestValues())
	_, err := f.client.GC(f.ctx, f.getTimestamp())
	require.NoError(t, err)
	for _, key := range keys {
		require.Eventually(t, func() bool { return len(f.getMvccInfo(key).GetWrites()) == 1 }, timeout, pollInterval)
	}
	_, err = f.client.SplitRegions(f.ctx, [][]byte{[]byte("am")}, false, nil)
	require.NoError(t, err)
	close(retryAllowed)

	violation := <-commitResult
	if tikverr.IsErrorUndetermined(violation) {
		violation = nil
	}
	knownbug.Expect(t, "A one-phase commit without async commit that is retried after garbage collection and a split is reported as failed", violation)
}
