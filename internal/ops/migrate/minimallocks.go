package migrate

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
)

// minimalPrimaryKey is the first non-empty key, so client-go selects it as the primary key.
// The transaction only locks it, which changes no row.
var minimalPrimaryKey = []byte{0}

// minimizeLocks is an interceptor that prewrites each key in its own request, without the lock's
// optional fields. With minimalPrimaryKey, a row's entry is then smaller than in a one-phase commit.
func minimizeLocks(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
	return func(address string, request *tikvrpc.Request) (response *tikvrpc.Response, err error) {
		if request.Type != tikvrpc.CmdPrewrite {
			return next(address, request)
		}
		for _, mutation := range request.Prewrite().Mutations {
			single, prewrite := *request, *request.Prewrite()
			prewrite.Mutations, prewrite.PessimisticActions = []*kvrpcpb.Mutation{mutation}, nil
			prewrite.TxnSize, prewrite.MinCommitTs, single.Req = 0, 0, &prewrite
			if response, err = next(address, &single); err != nil {
				return nil, err
			}
			if reply, _ := response.Resp.(*kvrpcpb.PrewriteResponse); reply == nil || reply.RegionError != nil || len(reply.Errors) > 0 {
				break
			}
		}
		return response, nil
	}
}
