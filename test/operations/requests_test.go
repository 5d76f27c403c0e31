package operations

import (
	"errors"
	"math"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"
)

// sendRequest sends one command to the owner of key, and retries region errors.
func (f *fixture) sendRequest(client *txnkv.Client, key string, command tikvrpc.CmdType, request any) any {
	backoffer := tikv.NewBackoffer(f.ctx, int(timeout.Milliseconds()))
	for {
		location, err := client.GetRegionCache().LocateKey(backoffer, []byte(key))
		require.NoError(f.t, err)
		response, err := client.SendReq(backoffer, tikvrpc.NewRequest(command, request), location.Region, timeout)
		require.NoError(f.t, err)
		regionError, err := response.GetRegionError()
		require.NoError(f.t, err)
		if regionError == nil {
			return response.Resp
		}
		require.NoError(f.t, backoffer.Backoff(tikv.BoRegionMiss(), errors.New(regionError.String())))
	}
}

// prewrite locks key as its own primary, without an expiry, and returns the key errors.
func (f *fixture) prewrite(client *txnkv.Client, key, value string, startTS uint64) []*kvrpcpb.KeyError {
	return f.sendRequest(client, key, tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations:   []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_Put, Key: []byte(key), Value: []byte(value)}},
		PrimaryLock: []byte(key), StartVersion: startTS, LockTtl: math.MaxInt32 << 10,
	}).(*kvrpcpb.PrewriteResponse).Errors
}
