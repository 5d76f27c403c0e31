package operations

import (
	"math"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

func (f *fixture) sendRequest(client *txnkv.Client, key string, command tikvrpc.CmdType, request any) any {
	return testcluster.SendRequest(f.ctx, f.t, client, []byte(key), command, request)
}

// prewrite locks key as its own primary, without an expiry, and returns the key errors.
func (f *fixture) prewrite(client *txnkv.Client, key, value string, startTS uint64) []*kvrpcpb.KeyError {
	return f.sendRequest(client, key, tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations:   []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_Put, Key: []byte(key), Value: []byte(value)}},
		PrimaryLock: []byte(key), StartVersion: startTS, LockTtl: math.MaxInt32 << 10,
	}).(*kvrpcpb.PrewriteResponse).Errors
}
