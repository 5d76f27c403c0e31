package migrate

import (
	"bytes"
	"crypto/rand"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
)

// emptyValueMarker represents an empty value inside client-go, which treats an
// empty value as an absent row although the protocol does not. It is never sent.
var emptyValueMarker = []byte(rand.Text())

func encodeValue(value []byte) []byte {
	if len(value) == 0 {
		return emptyValueMarker
	}
	return value
}

func decodeValue(encoded []byte) []byte {
	if bytes.Equal(encoded, emptyValueMarker) {
		return nil
	}
	return encoded
}

// pairsResponse is the reply to a scan or a batch get.
type pairsResponse interface{ GetPairs() []*kvrpcpb.KvPair }

// translateEmptyValues is an interceptor that decodes the values of requests and encodes those of replies.
func translateEmptyValues(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
	return func(address string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
		if request.Type == tikvrpc.CmdPrewrite {
			for _, mutation := range request.Prewrite().Mutations {
				// An earlier attempt may still be reading the request, so a retry must not write to it.
				if bytes.Equal(mutation.Value, emptyValueMarker) {
					mutation.Value = nil
				}
			}
		}
		response, err := next(address, request)
		if err != nil {
			return nil, err
		}
		switch reply := response.Resp.(type) {
		case *kvrpcpb.GetResponse:
			if !reply.NotFound && reply.Error == nil && reply.RegionError == nil {
				reply.Value = encodeValue(reply.Value)
			}
		case pairsResponse:
			for _, pair := range reply.GetPairs() {
				if pair.Error == nil {
					pair.Value = encodeValue(pair.Value)
				}
			}
		}
		return response, nil
	}
}
