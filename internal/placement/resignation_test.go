package placement_test

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
)

// faultyListener accepts connections that fail at their next write while isBroken is set.
type faultyListener struct {
	net.Listener
	isBroken *atomic.Bool
}

type faultyConnection struct {
	net.Conn
	isBroken *atomic.Bool
}

func (l faultyListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return faultyConnection{connection, l.isBroken}, err
}

func (c faultyConnection) Write(data []byte) (int, error) {
	if c.isBroken.Load() {
		_ = c.Close()
	}
	return c.Conn.Write(data)
}

func TestUnreachableLeaderIsReplaced(t *testing.T) {
	var isBroken [3]atomic.Bool
	h := startHarness(t, placementtest.Options{MemberCount: len(isBroken), Configure: func(index int, config *placement.Config) {
		config.Listener = faultyListener{config.Listener, &isBroken[index]}
	}})
	leaderIndex := h.WaitForLeader()
	isBroken[leaderIndex].Store(true)
	require.Eventually(t, func() bool { return !h.Node(leaderIndex).IsLeader() }, testTimeout, pollInterval)
	require.Eventually(t, func() bool {
		_, _, err := h.pd.GetTS(h.ctx)
		return err == nil
	}, testTimeout, pollInterval)
}

func TestMemberWithoutQuorumIsNotReadyButLeadsIfNoOtherCan(t *testing.T) {
	h := startHarness(t, placementtest.Options{MemberCount: 3})
	leaderIndex := h.WaitForLeader()
	h.Kill((leaderIndex + 1) % 3)
	h.Kill((leaderIndex + 2) % 3)
	require.Eventually(t, func() bool { return h.Node(leaderIndex).CheckReady() != nil }, testTimeout, pollInterval)
	require.True(t, h.Node(leaderIndex).IsLeader())
	_, _, err := h.pd.GetTS(h.ctx)
	require.NoError(t, err)
}
