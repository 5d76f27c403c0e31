package migrate

import (
	"context"
	"math"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// maxPageBytes bounds the replies of a page of more than minPageRowCount rows.
	maxPageBytes = 16 * BatchBytes
	// maxPageRequestCount bounds the regions that one page reads at a time.
	maxPageRequestCount = 8
)

// replyLimiter fails the read of one page whose replies exceed maxBytes. client-go's
// connections accept a reply of any size, so it sends the reads itself, and gRPC
// discards an oversized reply without buffering it.
type replyLimiter struct {
	ctx       context.Context
	cluster   *cluster
	maxBytes  int64
	semaphore chan struct{}
	byteCount atomic.Int64
}

func (c *cluster) newReplyLimiter(ctx context.Context, rowLimit int) *replyLimiter {
	limiter := &replyLimiter{ctx: ctx, cluster: c, maxBytes: maxPageBytes, semaphore: make(chan struct{}, maxPageRequestCount)}
	if rowLimit == minPageRowCount {
		limiter.maxBytes = math.MaxInt32
	}
	return limiter
}

func (l *replyLimiter) isExceeded() bool {
	return l.byteCount.Load() > l.maxBytes
}

// interceptRequests must be the innermost interceptor.
func (l *replyLimiter) interceptRequests(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
	return func(address string, request *tikvrpc.Request) (response *tikvrpc.Response, err error) {
		if request.Type != tikvrpc.CmdScan && request.Type != tikvrpc.CmdBatchGet {
			return next(address, request)
		}
		l.semaphore <- struct{}{}
		defer func() { <-l.semaphore }()
		if !l.isExceeded() {
			response, err = l.sendRequest(address, request)
		}
		// client-go would retry a transport error, and its scanner has no context.
		switch failure := (&kvrpcpb.KeyError{Abort: "the page exceeds its byte limit, or its read was canceled"}); {
		case !l.isExceeded() && l.ctx.Err() == nil:
			return response, err
		case request.Type == tikvrpc.CmdScan:
			return &tikvrpc.Response{Resp: &kvrpcpb.ScanResponse{Error: failure}}, nil
		default:
			return &tikvrpc.Response{Resp: &kvrpcpb.BatchGetResponse{Error: failure}}, nil
		}
	}
}

func (l *replyLimiter) sendRequest(address string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
	connection, err := l.cluster.getConnection(address)
	if err != nil {
		return nil, err
	}
	codec := tikv.NewCodecV1(tikv.ModeTxn)
	if request, err = codec.EncodeRequest(request); err != nil {
		return nil, err
	}
	tikvrpc.AttachContext(request, request.Context)
	ctx, cancel := context.WithTimeout(l.ctx, tikv.ReadTimeoutMedium)
	defer cancel()
	response, client, limit := &tikvrpc.Response{}, tikvpb.NewTikvClient(connection), grpc.MaxCallRecvMsgSize(int(l.maxBytes))
	if request.Type == tikvrpc.CmdScan {
		response.Resp, err = client.KvScan(ctx, request.Scan(), limit)
	} else {
		response.Resp, err = client.KvBatchGet(ctx, request.BatchGet(), limit)
	}
	if status.Code(err) == codes.ResourceExhausted && l.maxBytes == maxPageBytes {
		l.byteCount.Add(l.maxBytes + 1)
	}
	if err != nil {
		return nil, err
	}
	for _, pair := range response.Resp.(pairsResponse).GetPairs() {
		l.byteCount.Add(int64(len(pair.Key) + len(pair.Value)))
	}
	return codec.DecodeResponse(request, response)
}
