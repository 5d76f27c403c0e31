package loopgrpc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/config"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/parvane/kvbridge/experiments/loopgrpc"
	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

const (
	batchMethod = "/tikvpb.Tikv/BatchCommands"
	tsoMethod   = "/pdpb.PD/Tso"
)

// proxyCluster is a real cluster whose client ports are Servers. Their loops serve BatchCommands
// and Tso by calling the node's own gRPC-Go handlers through the same port, with forwarding metadata.
type proxyCluster struct {
	*testcluster.Cluster
	mutex         sync.Mutex
	messageCounts map[string]int
}

type proxyService struct {
	cluster *proxyCluster
	loop    *loopgrpc.Loop
	client  func() *grpc.ClientConn
}

func (s *proxyService) OnBatchEnd() {}

func (s *proxyService) OpenStream(stream *loopgrpc.Stream, header loopgrpc.Header) loopgrpc.Handler {
	if header.Method != batchMethod && header.Method != tsoMethod || header.GetMetadata()["forwarded-host"] != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(context.Background(), "forwarded-host", "self"))
	handler := &proxyHandler{stream: stream, requests: make(chan []byte, 1), cancel: cancel}
	go func() {
		err := s.proxyStream(ctx, header.Method, handler)
		s.loop.Post(func() { stream.Finish(err) })
	}()
	return handler
}

func (s *proxyService) proxyStream(ctx context.Context, method string, handler *proxyHandler) error {
	upstream, err := s.client().NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, grpc.ForceCodec(loopgrpc.BytesCodec{}))
	if err != nil {
		return err
	}
	go func() {
		for request := range handler.requests {
			s.cluster.mutex.Lock()
			s.cluster.messageCounts[method]++
			s.cluster.mutex.Unlock()
			_ = upstream.SendMsg(&request) // RecvMsg returns the error.
			s.loop.Post(handler.stream.Resume)
		}
		_ = upstream.CloseSend()
	}()
	for {
		var reply []byte
		if err := upstream.RecvMsg(&reply); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		s.loop.Post(func() { handler.stream.SendMessage(append(handler.stream.BeginMessage(), reply...)) })
	}
}

type proxyHandler struct {
	stream       *loopgrpc.Stream
	requests     chan []byte
	cancel       context.CancelFunc
	isHalfClosed bool
}

func (h *proxyHandler) OnMessage(message []byte) {
	h.stream.Pause()
	h.requests <- bytes.Clone(message)
}

func (h *proxyHandler) OnHalfClose() {
	h.isHalfClosed = true
	close(h.requests)
}

func (h *proxyHandler) OnClose() {
	if h.cancel(); !h.isHalfClosed {
		close(h.requests)
	}
}

// stoppingListener closes all connections when its node closes it.
type stoppingListener struct{ *loopgrpc.Server }

func (l stoppingListener) Close() error {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = l.Shutdown(ctx)
	return nil
}

func startProxyCluster(t *testing.T, security transport.Security) *proxyCluster {
	cluster := &proxyCluster{messageCounts: map[string]int{}}
	replaceListener := func(listener *net.Listener) {
		require.NoError(t, (*listener).Close())
		dialed := make(chan *grpc.ClientConn, 1)
		getClient := sync.OnceValue(func() *grpc.ClientConn { return <-dialed })
		server, err := loopgrpc.Listen(security, "127.0.0.1:0", loopgrpc.Config{LoopCount: 2, NewService: func(loop *loopgrpc.Loop) loopgrpc.Service {
			return &proxyService{cluster: cluster, loop: loop, client: getClient}
		}})
		require.NoError(t, err)
		client, err := security.DialGRPC(server.Addr().String())
		require.NoError(t, err)
		dialed <- client
		context.AfterFunc(t.Context(), func() { _ = client.Close() })
		*listener = stoppingListener{server}
	}
	cluster.Cluster = testcluster.Start(t, testcluster.Options{
		AdapterCount: 2, ConfigureAdapter: func(_ int, config *adapter.Config) { replaceListener(&config.Listener) },
		Placement: placementtest.Options{MemberCount: 3, Security: security, Configure: func(_ int, config *placement.Config) { replaceListener(&config.Listener) }},
	})
	return cluster
}

func (c *proxyCluster) getMessageCount(method string) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.messageCounts[method]
}

func TestClientGoRunsTransactions(t *testing.T) {
	for name, security := range map[string]transport.Security{"plain": {}, "tls": transporttest.NewAuthority(t).Issue(t, "node")} {
		t.Run(name, func(t *testing.T) {
			defer config.UpdateGlobal(func(global *config.Config) {
				global.Security = config.NewSecurity(security.CAPath, security.CertPath, security.KeyPath, nil)
			})()
			cluster := startProxyCluster(t, security)
			client, ctx := cluster.NewClient(), t.Context()
			_, err := client.SplitRegions(ctx, [][]byte{[]byte("key-4")}, false, nil)
			require.NoError(t, err)
			getValue := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 1<<(index%23)) }
			const rowCount = 100
			var group errgroup.Group
			group.SetLimit(8)
			for index := range rowCount {
				group.Go(func() error {
					transaction, err := client.Begin()
					if err != nil {
						return err
					}
					return errors.Join(transaction.Set(fmt.Appendf(nil, "key-%02d", index), getValue(index)), transaction.Commit(ctx))
				})
			}
			require.NoError(t, group.Wait())
			transaction, err := client.Begin()
			require.NoError(t, err)
			iterator, err := transaction.Iter([]byte("key-"), nil)
			require.NoError(t, err)
			for index := range rowCount {
				require.True(t, bytes.Equal(getValue(index), iterator.Value()), "row %d", index)
				require.NoError(t, iterator.Next())
			}
			require.False(t, iterator.Valid())
			require.Positive(t, cluster.getMessageCount(batchMethod))
			require.Positive(t, cluster.getMessageCount(tsoMethod))
		})
	}
}

// TestExternalClient runs the shell command in KVBRIDGE_EXTERNAL_CLIENT, such as a program on
// TiKV's Java or Rust client, with PD_ADDRESS, and under TLS with CA_PATH, CERT_PATH and KEY_PATH.
func TestExternalClient(t *testing.T) {
	script := os.Getenv("KVBRIDGE_EXTERNAL_CLIENT")
	if script == "" {
		t.Skip("KVBRIDGE_EXTERNAL_CLIENT is not set")
	}
	for name, security := range map[string]transport.Security{"plain": {}, "tls": transporttest.NewAuthority(t).Issue(t, "node")} {
		t.Run(name, func(t *testing.T) {
			cluster := startProxyCluster(t, security)
			command := exec.CommandContext(t.Context(), "sh", "-c", script)
			command.Env = append(os.Environ(), "PD_ADDRESS="+cluster.PlacementAddresses()[0],
				"CA_PATH="+security.CAPath, "CERT_PATH="+security.CertPath, "KEY_PATH="+security.KeyPath)
			output, err := command.CombinedOutput()
			t.Logf("%s\nthe loops served %d Tso and %d BatchCommands messages", output, cluster.getMessageCount(tsoMethod), cluster.getMessageCount(batchMethod))
			require.NoError(t, err)
		})
	}
}
