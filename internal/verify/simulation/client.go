package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/util/async"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const maxSlowRequestDelay = 250 * time.Millisecond

// rpcClient is client-go's transport over the simulated network. It replaces the
// library's own, which cannot be given a dialer.
type rpcClient struct {
	settings *settings
	random   *rand.Rand
	// connections is keyed by address, and does not change.
	connections map[string]*clientConnection
}

// connectClient returns a client-go store with its own connections and region cache.
func (c *cluster) connectClient(context.Context) (*tikv.KVStore, error) {
	client := &rpcClient{settings: c.settings, random: forkRandom(c.random), connections: map[string]*clientConnection{}}
	for _, host := range c.hosts {
		connection, err := c.network.dialGRPC(host.address)
		if err != nil {
			return nil, err
		}
		client.connections[host.address] = &clientConnection{ClientConn: connection, sendLock: semaphore.NewWeighted(1)}
	}
	var encodingClient tikv.Client
	store, err := tikv.NewTestTiKVStore(client, c.placement, func(wrapped tikv.Client) tikv.Client {
		encodingClient = wrapped
		return wrapped
	}, nil, 0)
	if err == nil {
		// This removes client-go's coalescing of ResolveLock, which has a data race:
		// its callers share one response, and modify the regions of an EpochNotMatch in it.
		store.SetTiKVClient(encodingClient)
	}
	return store, err
}

func (c *rpcClient) SendRequest(ctx context.Context, address string, request *tikvrpc.Request, timeout time.Duration) (response *tikvrpc.Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	maxDelay := c.settings.maxNetworkLatency
	if c.random.Float64() < c.settings.slowRequestProbability {
		maxDelay = maxSlowRequestDelay
	}
	if err := clock.Sleep(ctx, drawDuration(c.random, maxDelay)); err != nil {
		return nil, err
	}
	connection := c.connections[address]
	if batched := request.ToBatchCommandsRequest(); batched != nil && c.random.Float64() >= c.settings.unaryProbability {
		response, err = connection.callBatched(ctx, batched)
	} else {
		response, err = tikvrpc.CallRPC(ctx, tikvpb.NewTikvClient(connection.ClientConn), request)
	}
	if err != nil {
		return nil, err
	}
	time.Sleep(drawDuration(c.random, c.settings.maxNetworkLatency))
	return response, nil
}

func (c *rpcClient) SendRequestAsync(ctx context.Context, address string, request *tikvrpc.Request, callback async.Callback[*tikvrpc.Response]) {
	go func() { callback.Schedule(c.SendRequest(ctx, address, request, tikv.ReadTimeoutShort)) }()
}

func (*rpcClient) SetEventListener(tikv.ClientEventListener) {}

// CloseAddr keeps the connection, since gRPC reconnects by itself.
func (*rpcClient) CloseAddr(string) error { return nil }

func (c *rpcClient) Close() error {
	for _, connection := range c.connections {
		_ = connection.Close() // It fails only if it is closed already.
	}
	return nil
}

// clientConnection has one BatchCommands stream, which concurrent calls share.
type clientConnection struct {
	*grpc.ClientConn
	// sendLock guards the fields below. A wait for a sync.Mutex would stop virtual time.
	sendLock      *semaphore.Weighted
	stream        *batchStream
	lastRequestID uint64
}

type batchStream struct {
	tikvpb.Tikv_BatchCommandsClient
	// lifetime ends, with the cause, when the stream fails.
	lifetime context.Context
	// pending maps the id of each unanswered request to its responseChannel.
	pending sync.Map
}

type responseChannel chan *tikvpb.BatchCommandsResponse_Response

func (c *clientConnection) callBatched(ctx context.Context, request *tikvpb.BatchCommandsRequest_Request) (*tikvrpc.Response, error) {
	responses := make(responseChannel, 1)
	stream, err := c.sendBatched(ctx, request, responses)
	if err != nil {
		return nil, err
	}
	select {
	case response := <-responses:
		return tikvrpc.FromBatchCommandsResponse(response)
	case <-stream.lifetime.Done():
		return nil, context.Cause(stream.lifetime)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *clientConnection) sendBatched(ctx context.Context, request *tikvpb.BatchCommandsRequest_Request, responses responseChannel) (*batchStream, error) {
	if err := c.sendLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.sendLock.Release(1)
	if c.stream == nil || c.stream.lifetime.Err() != nil {
		lifetime, cancel := context.WithCancelCause(context.Background())
		client, err := tikvpb.NewTikvClient(c.ClientConn).BatchCommands(lifetime)
		if err != nil {
			cancel(err)
			return nil, err
		}
		stream := &batchStream{Tikv_BatchCommandsClient: client, lifetime: lifetime}
		go func() { cancel(stream.receiveResponses()) }()
		c.stream = stream
	}
	c.lastRequestID++
	c.stream.pending.Store(c.lastRequestID, responses)
	return c.stream, c.stream.Send(&tikvpb.BatchCommandsRequest{Requests: []*tikvpb.BatchCommandsRequest_Request{request}, RequestIds: []uint64{c.lastRequestID}})
}

func (s *batchStream) receiveResponses() error {
	for {
		message, err := s.Recv()
		if err != nil {
			return err
		}
		for index, requestID := range message.RequestIds {
			if responses, isPending := s.pending.LoadAndDelete(requestID); isPending {
				responses.(responseChannel) <- message.Responses[index]
			}
		}
	}
}
