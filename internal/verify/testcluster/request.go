package testcluster

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"
)

// SendRequest sends a command that client-go has no method for to the region of
// key, retries region errors, and returns the response message.
func SendRequest(ctx context.Context, t testing.TB, client *txnkv.Client, key []byte, command tikvrpc.CmdType, request any) any {
	t.Helper()
	backoffer := tikv.NewBackoffer(ctx, int(timeout.Milliseconds()))
	for {
		location, err := client.GetRegionCache().LocateKey(backoffer, key)
		require.NoError(t, err)
		response, err := client.SendReq(backoffer, tikvrpc.NewRequest(command, request), location.Region, timeout)
		require.NoError(t, err)
		regionError, err := response.GetRegionError()
		require.NoError(t, err)
		if regionError == nil {
			return response.Resp
		}
		require.NoError(t, backoffer.Backoff(tikv.BoRegionMiss(), errors.New(regionError.String())))
	}
}
