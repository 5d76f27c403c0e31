package standintest_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/standintest"
)

var blockedLink = standintest.LinkFault{IsBlocked: true}

func TestLeaderThatOnlyItsPeersReachHandsOver(t *testing.T) {
	f := newFixture(t, newFastOptions())
	f.startWriters()
	leader, _, _ := f.getRoles()
	f.Network.SetLinkFault("client", leader.Address, blockedLink)
	for _, process := range f.Storage {
		f.Network.SetLinkFault(process.Address, leader.Address, blockedLink)
	}
	f.waitForCommits()
	f.verifyReplicas()
}

func TestMoveToNodeThatCannotCopyIsRedirected(t *testing.T) {
	options := newFastOptions()
	options.Log.Balancer.RepairDelay = 3 * time.Second
	f := newFixture(t, options)
	f.startWriters()
	replicas, target := slices.Clone(f.Storage), f.AddStorage("")
	for _, process := range replicas {
		f.Network.SetLinkFault(target.Address, process.Address, blockedLink)
	}
	f.waitUntil("a replica is excluded", func() bool { return f.db.SetStorageExcluded(f.ctx, replicas[0].Address, true) == nil })
	f.waitForStatus("the shard is moving", func(status protocol.Status) bool { return status.MovingShardCount > 0 })
	spare := f.AddStorage("")
	f.Network.SetLinkFault(target.Address, spare.Address, blockedLink)
	f.waitForStatus("the spare has the shard", func(status protocol.Status) bool { return getShardCount(status, spare.Address) > 0 })
	f.verifyReplicas()
}

func TestLeaderThatOnlyClientsCannotReachHandsOver(t *testing.T) {
	f := newFixture(t, standintest.Options{})
	require.NoError(t, f.compareStore())
	leader, _, _ := f.getRoles()
	f.Network.SetLinkFault("client", leader.Address, blockedLink)
	ctx, cancel := context.WithTimeout(f.ctx, 40*time.Second)
	defer cancel()
	_, err := f.db.GetReadVersion(ctx, kv.PriorityImmediate)
	require.NoError(t, err)
}
