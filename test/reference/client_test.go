package reference

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"github.com/tikv/client-go/v2/txnkv"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/clients/router"
	"github.com/tikv/pd/client/opt"
)

// These scenarios reproduce failures of client-go on both engines, without any fault of a node.

func init() {
	scenarios["reverse_scan"] = compareReverseScanDuringMerge
	scenarios["blocked_prewrite"] = compareExpiryOfBlockedPrewrite
	scenarios["lost_prewrite"] = compareConflictAfterLostPrewrite
}

// delayedPDClient calls beforePrevRegion before each GetPrevRegion.
type delayedPDClient struct {
	pd.Client
	beforePrevRegion func()
}

func (c delayedPDClient) GetPrevRegion(ctx context.Context, key []byte, options ...opt.GetRegionOption) (*router.Region, error) {
	c.beforePrevRegion()
	return c.Client.GetPrevRegion(ctx, key, options...)
}

func (delayedPDClient) Close() {}

// client-go finds the region below a bound with two calls to PD. If that bound is
// merged away between them, it sends the scan to the wrong region.
func compareReverseScanDuringMerge(s *session) {
	s.commitMutations(kvrpcpb.Op_Put, "v", s.makeKey("a"))
	bound := s.makeKey("m")
	parts := s.requireSuccess(&kvrpcpb.SplitRegionRequest{SplitKeys: [][]byte{bound}}).(*kvrpcpb.SplitRegionResponse).Regions
	isInRegion := func(key []byte, index int) bool { return s.locateRegion(key) && s.region.Id == parts[index].Id }
	s.waitUntil("the split", func() bool { return isInRegion(s.start, 0) && isInRegion(bound, 1) })
	client := tikv.NewCodecPDClient(tikv.ModeTxn, delayedPDClient{s.pd, sync.OnceFunc(func() {
		s.postJSON(s.t, "/pd/api/v1/operators", fmt.Sprintf(`{"name":"merge-region","source_region_id":%d,"target_region_id":%d}`, parts[0].Id, parts[1].Id))
		s.waitUntil("the merge", func() bool { return isInRegion(s.start, 1) })
	})})
	store, err := tikv.NewKVStore("reference", client, tikv.NewMockSafePointKV(), tikv.NewRPCClient(tikv.WithCodec(client.GetCodec())))
	require.NoError(s.t, err)
	defer store.Close()
	_, err = store.GetSnapshot(s.getTimestamp(s.t)).IterReverse(bound, s.start)
	require.ErrorContains(s.t, err, "InvalidReqRange", "isTiKV=%t", s.isTiKV)
}

// client-go sends no heartbeat for a small optimistic transaction. While another
// lock blocks one of its prewrites, its primary lock expires and a reader rolls it back.
func compareExpiryOfBlockedPrewrite(s *session) {
	// The primary key is in the region before the session's.
	primary, blocked, holderTS := []byte(strings.TrimSuffix(string(s.start), "/")), s.makeKey("k"), s.getTimestamp(s.t)
	s.requireSuccess(buildLockRequest(holderTS, kvrpcpb.Op_PessimisticLock, blocked))
	client, err := txnkv.NewClient(s.pdAddresses)
	require.NoError(s.t, err)
	defer client.Close()
	transaction, err := client.Begin()
	require.NoError(s.t, err)
	require.NoError(s.t, transaction.Set(primary, []byte("v")))
	require.NoError(s.t, transaction.Set(blocked, []byte("v")))
	result := make(chan error, 1)
	go func() { result <- transaction.Commit(s.t.Context()) }()

	s.waitUntil("the expiry", func() bool { return s.getTimestamp(s.t) > transaction.StartTS()+5*secondTS })
	_, err = client.GetSnapshot(s.getTimestamp(s.t)).Get(s.t.Context(), primary)
	s.recordText("read of the primary key", err)
	s.requireSuccess(&kvrpcpb.PessimisticRollbackRequest{StartVersion: holderTS, ForUpdateTs: holderTS, Keys: [][]byte{blocked}})
	require.ErrorContains(s.t, <-result, "TxnLockNotFound", "isTiKV=%t", s.isTiKV)
}

// client-go keeps a prewrite's transport error, so it reports the retry's write conflict as an unknown outcome.
func compareConflictAfterLostPrewrite(s *session) {
	client, err := txnkv.NewClient(s.pdAddresses)
	require.NoError(s.t, err)
	defer client.Close()
	beginWrite := func() *txnkv.KVTxn {
		transaction, err := client.Begin()
		require.NoError(s.t, err)
		transaction.SetEnable1PC(true)
		require.NoError(s.t, transaction.Set(s.makeKey("k"), []byte("v")))
		return transaction
	}
	conflicting := beginWrite()
	require.NoError(s.t, beginWrite().Commit(s.t.Context()))
	var hasLostRequest atomic.Bool
	conflicting.SetRPCInterceptor(interceptor.NewRPCInterceptor("lose", func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
		return func(target string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
			if request.Type == tikvrpc.CmdPrewrite && !hasLostRequest.Swap(true) {
				return nil, errors.New("injected transport error")
			}
			return next(target, request)
		}
	}))
	require.ErrorIs(s.t, conflicting.Commit(s.t.Context()), tikverr.ErrResultUndetermined, "isTiKV=%t", s.isTiKV)
}
