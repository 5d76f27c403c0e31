package placement_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv"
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

// observedDB calls onCommit for each written key before Commit returns.
type observedDB struct {
	kv.DB
	onCommit func(key []byte)
}

func (db observedDB) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	version, err := db.DB.Commit(ctx, commit)
	for _, mutation := range commit.Mutations {
		db.onCommit(mutation.Key)
	}
	return version, err
}

func TestSlowStoreCausesNoNomination(t *testing.T) {
	var isSlow atomic.Bool
	var renewalCount, nominationCount atomic.Int64
	startHarness(t, placementtest.Options{MemberCount: 3, Configure: func(_ int, config *placement.Config) {
		config.DB = observedDB{config.DB, func(key []byte) {
			switch {
			case !isSlow.Load():
			case bytes.HasSuffix(key, []byte("Pnominations")):
				nominationCount.Add(1)
			case bytes.HasSuffix(key, []byte("Please")):
				// The leader's lease of 1 s lapses between renewals, which followers see every 0.9 s.
				time.Sleep(700 * time.Millisecond)
				renewalCount.Add(1)
			}
		}}
	}})
	isSlow.Store(true)
	require.Eventually(t, func() bool { return renewalCount.Load() >= 8 }, testTimeout, pollInterval)
	isSlow.Store(false)
	require.Zero(t, nominationCount.Load())
}
