package placement_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"runtime/debug"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/wirecheck"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv"
)

type timestampFixture struct {
	ctx    context.Context
	client pdpb.PDClient
	stream pdpb.PD_TsoClient
	header *pdpb.RequestHeader
	// isExpired is that of expiredVersionStore.
	isExpired *atomic.Bool
}

// runOnBothServers runs test on a single member with the event loop, and on one with only gRPC-Go.
func runOnBothServers(t *testing.T, test func(*testing.T, timestampFixture)) {
	for name, usesLoop := range map[string]bool{"event loop": true, "gRPC-Go": false} {
		t.Run(name, func(t *testing.T) {
			isExpired := new(atomic.Bool)
			h := startHarness(t, placementtest.Options{Configure: func(_ int, config *placement.Config) {
				config.DB = expiredVersionStore{config.DB, isExpired}
				if !usesLoop {
					config.Listener = struct{ net.Listener }{config.Listener}
				}
			}})
			h.waitForTimestamp()
			// The loop takes no stream with a deadline.
			ctx, cancel := context.WithCancel(t.Context())
			context.AfterFunc(h.ctx, cancel)
			client := pdpb.NewPDClient(h.dialMember(0))
			stream, err := client.Tso(ctx)
			require.NoError(t, err)
			test(t, timestampFixture{ctx: ctx, client: client, stream: stream, header: &pdpb.RequestHeader{ClusterId: h.pd.GetClusterID(h.ctx)}, isExpired: isExpired})
		})
	}
}

// Long requests, and those that pass the stored bound, take the loop's blocking path.
func TestPipelinedTimestampRequestsAreAnsweredInOrder(t *testing.T) {
	runOnBothServers(t, func(t *testing.T, f timestampFixture) {
		const requestCount = 2500
		getCount := func(index int) uint32 { return election.MaxCount - uint32(index) }
		go func() {
			for index := range requestCount {
				_ = f.stream.Send(&pdpb.TsoRequest{Header: f.header, Count: getCount(index), XXX_unrecognized: bytes.Repeat([]byte{0x78, 0}, index%5*100)})
			}
			_ = f.stream.CloseSend()
		}()
		var previous uint64
		for index := range requestCount {
			response, err := f.stream.Recv()
			require.NoError(t, err)
			require.Equal(t, getCount(index), response.Count)
			last := oracle.ComposeTS(response.Timestamp.Physical, response.Timestamp.Logical)
			require.GreaterOrEqual(t, last-uint64(response.Count), previous)
			previous = last
		}
		_, err := f.stream.Recv()
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestInvalidTimestampRequestsAreRefused(t *testing.T) {
	runOnBothServers(t, func(t *testing.T, f timestampFixture) {
		groups := append(bytes.Repeat([]byte{0x7b}, 2000), bytes.Repeat([]byte{0x7c}, 2000)...)
		for expected, request := range map[string]*pdpb.TsoRequest{
			"mismatch cluster id":                {Count: 1},
			"tso count should be positive":       {Header: f.header},
			"maximum number of retries exceeded": {Header: f.header, Count: election.MaxCount + 1},
			"east allocator not found":           {Header: f.header, Count: 1, DcLocation: "east"},
			wirecheck.ErrMalformed.Error():       {Header: f.header, Count: 1, XXX_unrecognized: groups},
			"code = Internal":                    {Header: f.header, Count: 1, XXX_unrecognized: []byte{0x7a, 5}},
		} {
			_, err := requestTimestamp(f.ctx, f.client, request)
			require.ErrorContains(t, err, expected)
		}
	})
}

// expiredVersionStore shows confirmations a version past the lease while the leader's clock and renewals notice nothing.
type expiredVersionStore struct {
	kv.DB
	isExpired *atomic.Bool
}

func (s expiredVersionStore) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	version, err := s.DB.GetReadVersion(ctx, priority)
	if s.isExpired.Load() && bytes.Contains(debug.Stack(), []byte("ConfirmByStore")) {
		version += 10 * kv.VersionsPerSecond
	}
	return version, err
}

func TestStreamGetsNoTimestampWithoutAConfirmation(t *testing.T) {
	runOnBothServers(t, func(t *testing.T, f timestampFixture) {
		f.isExpired.Store(true)
		require.NoError(t, f.stream.Send(&pdpb.TsoRequest{Header: f.header, Count: 1}))
		_, err := f.stream.Recv()
		require.ErrorContains(t, err, "requested pd is not leader of cluster")
	})
}

func TestClientThatReadsNoResponseGetsABoundedNumberOfTimestamps(t *testing.T) {
	const requestCount, windowBytes, minResponseBytes = 20_000, 64 << 10, 25
	h := startHarness(t, placementtest.Options{})
	h.waitForTimestamp()
	connection, err := h.security.DialGRPC(h.Addresses()[0], grpc.WithStaticStreamWindowSize(windowBytes))
	require.NoError(t, err)
	defer connection.Close()
	stream, err := pdpb.NewPDClient(connection).Tso(t.Context())
	require.NoError(t, err)
	for range requestCount {
		require.NoError(t, stream.Send(&pdpb.TsoRequest{Header: &pdpb.RequestHeader{ClusterId: h.pd.GetClusterID(h.ctx)}, Count: 1}))
	}
	// Each of these takes as long as one request of the stream.
	var readStartTS uint64
	for range requestCount / 2 {
		readStartTS = h.waitForTimestamp()
	}
	earlierCount := 0
	for range requestCount {
		response, err := stream.Recv()
		require.NoError(t, err)
		if oracle.ComposeTS(response.Timestamp.Physical, response.Timestamp.Logical) < readStartTS {
			earlierCount++
		}
	}
	// The server's buffer has the size of the client's window.
	require.Less(t, earlierCount, 2*windowBytes/minResponseBytes)
}
