package operations

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/txnkv"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/launcher"
)

// memoryCapCommand runs its arguments under an RLIMIT_DATA of 2.5 GiB, at which
// the Go runtime exits. GOMEMLIMIT is below the cap, as in the systemd units.
const memoryCapCommand = `ulimit -d 2621440 && GOMEMLIMIT=1500MiB exec "$@"`

// encodedCodec sends a message that is already encoded, so that many requests share one buffer.
type encodedCodec struct{}

func (encodedCodec) Name() string { return "proto" }

func (encodedCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(value.([]byte))}, nil
}

func (encodedCodec) Unmarshal(data mem.BufferSlice, value any) error {
	return value.(interface{ Unmarshal([]byte) error }).Unmarshal(data.Materialize())
}

// limitsFixture has one adapter under a memory cap, and one region.
type limitsFixture struct {
	*fixture
	adapter       *launcher.Node
	client        *txnkv.Client
	regionContext *kvrpcpb.Context
}

func (f *limitsFixture) dialAdapter() *grpc.ClientConn {
	connection, err := f.security.DialGRPC(f.adapter.Address)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (f *limitsFixture) encodePrewrite(valueBytes int) []byte {
	encoded, err := (&kvrpcpb.PrewriteRequest{
		Context: f.regionContext, PrimaryLock: []byte("large"), StartVersion: f.getTimestamp(f.client),
		Mutations: []*kvrpcpb.Mutation{{Key: []byte("large"), Value: make([]byte, valueBytes)}},
	}).Marshal()
	require.NoError(f.t, err)
	return encoded
}

func (f *limitsFixture) sendPrewrite(connection *grpc.ClientConn, encoded []byte, options ...grpc.CallOption) (*kvrpcpb.PrewriteResponse, error) {
	response := &kvrpcpb.PrewriteResponse{}
	return response, connection.Invoke(f.ctx, "/tikvpb.Tikv/KvPrewrite", encoded, response, append(options, grpc.ForceCodecV2(encodedCodec{}), grpc.WaitForReady(true))...)
}

// requireServing requires that the adapter has survived and still commits.
func (f *limitsFixture) requireServing(step string) {
	require.True(f.t, f.adapter.IsRunning(), "the adapter exited after %s", step)
	f.put(f.client, "key", step)
	usage, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", f.adapter.PID))
	require.NoError(f.t, err)
	usage = append(usage, f.fetch(f.t, f.adapter.StatusAddress, "/metrics")...)
	f.t.Logf("after %s: %s", step, regexp.MustCompile(`(?m)^(VmHWM:|VmData:|Threads:|go_memstats_sys_bytes ).*`).FindAll(usage, -1))
}

// startLimitsFixture uses the FoundationDB that FDB_CLUSTER_FILE names, if it is set. KVBRIDGE_BINARY must then support it.
func startLimitsFixture(t *testing.T, adapterFlags ...string) *limitsFixture {
	config := launcher.Config{AdapterCount: 1, FDBClusterFile: os.Getenv("FDB_CLUSTER_FILE"), EditNode: func(node *launcher.NodeInfo) {
		if node.Role == launcher.RoleAdapter {
			node.Argv = slices.Concat([]string{"sh", "-c", memoryCapCommand, "sh"}, node.Argv, adapterFlags)
		}
	}}
	if config.FDBClusterFile != "" {
		config.KeyPrefix = "t" + rand.Text()[:8] + "/"
	}
	f := &limitsFixture{fixture: startCluster(t, config)}
	// Requests wait for a connection, so the test must end when the adapter does.
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithCancel(f.ctx)
	t.Cleanup(cancel)
	go func() {
		for f.GetNodes(launcher.RoleAdapter)[0].IsRunning() && f.ctx.Err() == nil {
			time.Sleep(pollInterval)
		}
		cancel()
	}()
	f.adapter, f.client = f.GetNodes(launcher.RoleAdapter)[0], f.newClient()
	f.requireServing("the start")
	region, err := f.client.GetPDClient().GetRegion(f.ctx, nil)
	require.NoError(t, err)
	f.regionContext = &kvrpcpb.Context{RegionId: region.Meta.Id, RegionEpoch: region.Meta.RegionEpoch, Peer: region.Leader}
	return f
}

func TestAdapterStaysUnderAMemoryCapAtItsLimits(t *testing.T) {
	f := startLimitsFixture(t)
	_, err := f.sendPrewrite(f.dialAdapter(), f.encodePrewrite(transport.MaxMessageSize))
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	f.requireServing("a message past the size limit")
	f.sendLargeMessages()
	f.requireServing("large messages")
	f.sendCompressedMessages()
	f.requireServing("compressed messages")
	f.readLargeValues()
	f.requireServing("large responses")
	f.openExcessStreams()
	f.requireServing("too many RPCs")
	f.openExcessConnections()
	f.requireServing("too many connections")
}

// sendLargeMessages offers more bytes at once than the memory cap: on separate
// connections, which wait their turn, and then on one, which is closed.
func (f *limitsFixture) sendLargeMessages() {
	const requestCount = 64
	encoded := f.encodePrewrite(64 << 20)
	var group sync.WaitGroup
	for range requestCount {
		connection := f.dialAdapter()
		group.Go(func() {
			response, err := f.sendPrewrite(connection, encoded)
			// A connection that waits for long misses its keepalive.
			if status.Code(err) != codes.Unavailable && assert.NoError(f.t, err) {
				assert.True(f.t, response.RegionError.GetRaftEntryTooLarge() != nil || response.RegionError.GetServerIsBusy() != nil, "%v", response)
			}
		})
	}
	group.Wait()
	connection := f.dialAdapter()
	for range requestCount {
		group.Go(func() { _, _ = f.sendPrewrite(connection, encoded) })
	}
	group.Wait()
	require.True(f.t, f.adapter.IsRunning(), "the adapter exited")
	metrics := string(f.fetch(f.t, f.adapter.StatusAddress, "/metrics"))
	require.Regexp(f.t, `limit="receive_wait"} [1-9]`, metrics)
	require.Regexp(f.t, `limit="receive_close"} [1-9]`, metrics)
}

// sendCompressedMessages offers a few MB at once that expand to more than the memory cap.
func (f *limitsFixture) sendCompressedMessages() {
	const requestCount = 64
	encoded, connection := f.encodePrewrite(64<<20), f.dialAdapter()
	var group sync.WaitGroup
	for range requestCount {
		group.Go(func() {
			if response, err := f.sendPrewrite(connection, encoded, grpc.UseCompressor(gzip.Name)); assert.NoError(f.t, err) {
				assert.NotNil(f.t, response.RegionError)
			}
		})
	}
	group.Wait()
}

// readLargeValues asks for more bytes at once than the memory cap.
func (f *limitsFixture) readLargeValues() {
	const requestCount, valueBytes = 600, 5 << 20
	timestamp := f.put(f.client, "document", strings.Repeat("d", valueBytes))
	var group sync.WaitGroup
	for range requestCount {
		group.Go(func() {
			// On a slow machine, the retries of a refused read can outlast client-go's backoff budget.
			for f.ctx.Err() == nil {
				if entry, err := f.client.GetSnapshot(timestamp).Get(f.ctx, []byte("document")); err == nil {
					assert.Equal(f.t, valueBytes, len(entry.Value))
					return
				}
			}
		})
	}
	group.Wait()
}

func (f *limitsFixture) openExcessStreams() {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	const excessCount = 100
	var refusedCount atomic.Int64
	var client tikvpb.TikvClient
	for index := range transport.MaxServerStreams + excessCount {
		if index%transport.MaxConcurrentStreams == 0 {
			client = tikvpb.NewTikvClient(f.dialAdapter())
		}
		stream, err := client.BatchCommands(ctx)
		require.NoError(f.t, err)
		receiveOutcome := func() {
			if _, err := stream.Recv(); status.Code(err) == codes.ResourceExhausted {
				refusedCount.Add(1)
			}
		}
		if (index+1)%transport.MaxConcurrentStreams != 0 {
			go receiveOutcome()
			continue
		}
		// The shares depend on the order of the connections, so the next one waits for this one's last stream.
		_ = stream.Send(&tikvpb.BatchCommandsRequest{RequestIds: []uint64{1}, Requests: []*tikvpb.BatchCommandsRequest_Request{ // Recv reports a failure.
			{Cmd: &tikvpb.BatchCommandsRequest_Request_Empty{Empty: &tikvpb.BatchCommandsEmptyRequest{}}}}})
		receiveOutcome()
	}
	require.Eventually(f.t, func() bool { return refusedCount.Load() >= excessCount }, timeout, pollInterval)
	// The last full connection leaves a third of its streams to other clients.
	require.Less(f.t, refusedCount.Load(), int64(transport.MaxConcurrentStreams/3+2*excessCount))
}

func (f *limitsFixture) openExcessConnections() {
	const excessCount = 50
	var group sync.WaitGroup
	var acceptedCount atomic.Int64
	connections := make([]net.Conn, transport.MaxConnections+excessCount)
	for index := range connections {
		connection, err := f.security.Dial(f.ctx, f.adapter.Address)
		require.NoError(f.t, err)
		defer connection.Close()
		connections[index] = connection
	}
	for _, connection := range connections {
		require.NoError(f.t, connection.SetReadDeadline(time.Now().Add(2*time.Second)))
		group.Go(func() {
			// An accepted connection gets the server's settings, and stays open until the deadline.
			if received, err := io.ReadAll(connection); len(received) > 0 && os.IsTimeout(err) {
				acceptedCount.Add(1)
			}
		})
	}
	group.Wait()
	f.t.Logf("%d of %d connections were accepted", acceptedCount.Load(), len(connections))
	require.LessOrEqual(f.t, acceptedCount.Load(), int64(transport.MaxConnections))
}
