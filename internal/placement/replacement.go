package placement

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
)

const (
	// replacementTimeout is how long a member whose settings name none of the
	// store's members looks for evidence that it belongs to another cluster.
	replacementTimeout       = 5 * time.Second
	replacementProbeInterval = 250 * time.Millisecond
)

// checkReplacement refuses to let a member with a new data directory take the name
// of one that runs, or join a cluster other than that of its --initial-cluster.
func checkReplacement(ctx context.Context, config Config, clusterID uint64) error {
	if directoryClusterID, err := etcdmember.ReadDirectoryClusterID(config.DataDirectory); err != nil || directoryClusterID != 0 {
		return err
	}
	firstProgress, err := election.ReadProgress(ctx, config.DB)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(replacementTimeout); ; {
		peers, err := etcdmember.ReadPeers(ctx, config.DB)
		index := slices.IndexFunc(peers, func(peer etcdmember.Peer) bool { return peer.Name == config.Name })
		if err != nil || index < 0 || etcdmember.TrimScheme(peers[index].ClientURL) == config.AdvertiseAddress {
			return err
		}
		if err := checkMemberIsDown(ctx, config, clusterID, peers[index]); err != nil {
			return err
		}
		if config.ExpectedCluster.id != 0 || slices.ContainsFunc(peers, config.hasInitialPeer) {
			return nil
		}
		if expected := probeInitialPeers(ctx, config); expected.id != 0 {
			return expected.Check(clusterID)
		}
		if time.Now().After(deadline) {
			return checkLeaderIsReachable(ctx, config, clusterID, peers, firstProgress)
		}
		if err := clock.Sleep(ctx, replacementProbeInterval); err != nil {
			return err
		}
	}
}

// hasInitialPeer reports whether --initial-cluster names a recorded address of peer.
func (c *Config) hasInitialPeer(peer etcdmember.Peer) bool {
	address := c.InitialPeerAddresses[peer.Name]
	return address != "" && (address == etcdmember.TrimScheme(peer.PeerURL) || address == peer.OutdatedPeerAddress)
}

func checkMemberIsDown(ctx context.Context, config Config, clusterID uint64, member etcdmember.Peer) error {
	address := etcdmember.TrimScheme(member.ClientURL)
	if ProbeClusterID(ctx, config.Security, []string{address}) != clusterID {
		return nil
	}
	// Another member may have moved to the address. It has registered before it answered.
	peers, err := etcdmember.ReadPeers(ctx, config.DB)
	if err != nil || slices.ContainsFunc(peers, func(peer etcdmember.Peer) bool {
		return peer.Name != member.Name && peer.ClientURL == member.ClientURL
	}) {
		return err
	}
	return fmt.Errorf("member %q of cluster %d is running at %s: stop it to replace it; otherwise %s", member.Name, clusterID, address, storeAdvice)
}

// checkLeaderIsReachable fails if a leader has renewed its lease since firstProgress, but no member answers.
func checkLeaderIsReachable(ctx context.Context, config Config, clusterID uint64, peers []etcdmember.Peer, firstProgress election.Progress) error {
	progress, err := election.ReadProgress(ctx, config.DB)
	addresses := listOtherClientAddresses(config, peers)
	if err != nil || progress.Sequence == firstProgress.Sequence || ProbeClusterID(ctx, config.Security, addresses) == clusterID {
		return err
	}
	return fmt.Errorf("cluster %d is running on this store, but its members at %v do not answer and are not in --initial-cluster: %s",
		clusterID, addresses, storeAdvice)
}
