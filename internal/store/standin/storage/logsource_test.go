package storage

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/discovery"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

// probeHandler passes each request to answer.
type probeHandler struct {
	conn   *wire.Conn
	answer func(*wire.Conn, wire.Frame) error
}

func (h probeHandler) HandleFrame(frame wire.Frame) error { return h.answer(h.conn, frame) }
func (probeHandler) EndBatch()                            {}

// newTestSource returns a source at version 100 that prefers the second of three
// members, which answer serves.
func newTestSource(t *testing.T, answer func(*wire.Conn, wire.Frame) error) (logSource, protocol.Members) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var server sync.WaitGroup
	server.Go(func() {
		wire.Serve(t.Context(), listener, func(conn *wire.Conn) wire.Handler { return probeHandler{conn, answer} })
	})
	t.Cleanup(server.Wait)
	view := &discovery.View{
		Leader:  &discovery.Leader{Address: "leader"},
		Members: protocol.Members{{Address: "leader"}, {Address: listener.Addr().String()}, {Address: "follower"}},
		Map:     &protocol.ClusterMap{Nodes: make([]protocol.StorageNode, 5)},
	}
	source := logSource{getView: func() *discovery.View { return view }, node: 2, appliedVersion: new(atomic.Int64), leaderVersion: new(atomic.Int64)}
	source.appliedVersion.Store(100)
	return source, view.Members
}

func TestStreamStaysUntilPreferredLogNodeIsUpToDate(t *testing.T) {
	var probeCount atomic.Int64
	source, members := newTestSource(t, func(conn *wire.Conn, frame wire.Frame) error {
		count := probeCount.Add(1)
		if count == 1 {
			return nil // silent
		}
		return protocol.ServeJSON(conn, frame, func(protocol.DiscoverRequest) (protocol.DiscoverResponse, error) {
			return protocol.DiscoverResponse{AppliedVersion: kv.Version(min(96+count, 100))}, nil
		})
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.Equal(t, members[1].Address, source.selectNextAddress(ctx, "follower"))
	require.GreaterOrEqual(t, probeCount.Load(), int64(4), "the fourth probe is the first to find version 100")
}

func TestEndedStreamIsReplacedByNextMember(t *testing.T) {
	source, members := newTestSource(t, func(*wire.Conn, wire.Frame) error { return nil })
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	address := ""
	for index := range 2 * len(members) {
		address = source.selectNextAddress(ctx, address)
		require.Equal(t, members[index%len(members)].Address, address)
	}
}

func TestStreamChangesToLeaderIfFollowerIsBehind(t *testing.T) {
	const leaderVersion = 3 * kv.VersionsPerSecond
	source, members := newTestSource(t, func(conn *wire.Conn, frame wire.Frame) error {
		return protocol.ServeJSON(conn, frame, func(protocol.DiscoverRequest) (protocol.DiscoverResponse, error) {
			return protocol.DiscoverResponse{AppliedVersion: 100}, nil
		})
	})
	_, leaderMembers := newTestSource(t, func(conn *wire.Conn, frame wire.Frame) error {
		return protocol.ServeJSON(conn, frame, func(protocol.DiscoverRequest) (protocol.DiscoverResponse, error) {
			return protocol.DiscoverResponse{AppliedVersion: leaderVersion}, nil
		})
	})
	view, leaderAddress := source.getView(), leaderMembers[1].Address
	view.Leader.Address, view.Members[0].Address = leaderAddress, leaderAddress
	source.leaderVersion.Store(int64(leaderVersion))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.Equal(t, leaderAddress, source.selectNextAddress(ctx, members[1].Address))
}

func TestStreamReturnsOnlyToFollowerWithinMaxSourceLag(t *testing.T) {
	const leaderVersion, laggingProbeCount = 3 * kv.VersionsPerSecond, 3
	var probeCount atomic.Int64
	source, members := newTestSource(t, func(conn *wire.Conn, frame wire.Frame) error {
		return protocol.ServeJSON(conn, frame, func(protocol.DiscoverRequest) (protocol.DiscoverResponse, error) {
			if probeCount.Add(1) <= laggingProbeCount {
				return protocol.DiscoverResponse{AppliedVersion: leaderVersion - maxSourceLag - 1}, nil
			}
			return protocol.DiscoverResponse{AppliedVersion: leaderVersion - maxSourceLag}, nil
		})
	})
	source.leaderVersion.Store(int64(leaderVersion))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.Equal(t, members[1].Address, source.selectNextAddress(ctx, "leader"))
	require.NoError(t, ctx.Err())
	require.Greater(t, probeCount.Load(), int64(laggingProbeCount))
}
