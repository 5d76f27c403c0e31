package log

import (
	"fmt"
	"log/slog"
	"math"

	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const identityFileName = "IDENTITY"

// identity is stored outside the Raft log, so that a member can be replaced
// while there is no quorum. The Raft configuration itself never changes: a
// replacement takes over the Raft ID and recovers like a node with an empty disk.
type identity struct {
	ClusterID   uint64           `json:"cluster_id"`
	MemberIndex int              `json:"member_index"`
	Members     protocol.Members `json:"members"`
}

func (n *Node) loadIdentity() error {
	exists, err := n.directory.ReadFile(identityFileName, &n.identity)
	if err != nil {
		return err
	}
	if exists && n.identity.MemberIndex != n.memberIndex {
		return fmt.Errorf("data directory %s belongs to peer number %d, but %s is peer number %d",
			n.directory.Path, n.identity.MemberIndex+1, n.config.Address, n.memberIndex+1)
	}
	stored := n.identity
	n.identity.MemberIndex = n.memberIndex
	for index, address := range n.config.Peers {
		// Only the replacement command changes a stored address.
		if member := &n.identity.Members[index]; member.Generation == 0 && n.identity.ClusterID == 0 {
			member.Address = address
		}
	}
	if address := n.identity.Members[n.memberIndex].Address; address != n.config.Address {
		return fmt.Errorf("data directory %s records this member at %s, not at %s", n.directory.Path, address, n.config.Address)
	}
	if n.identity == stored {
		return nil
	}
	return n.directory.WriteFile(identityFileName, n.identity)
}

func (n *Node) saveIdentity() {
	if err := n.directory.WriteFile(identityFileName, n.identity); err != nil {
		n.Fail(err)
	}
}

// connectPeers points the endpoints at the current members.
func (n *Node) connectPeers() {
	for index, member := range n.identity.Members {
		peer := &n.peers[index]
		if index == n.memberIndex || peer.endpoint != nil && peer.endpoint.Address() == member.Address {
			continue
		}
		if peer.endpoint != nil {
			peer.endpoint.Close()
		}
		peer.endpoint = wire.NewEndpoint(n.config.Dial, member.Address)
	}
}

// mergeMembers adopts replacements that identity.Members lacks.
func (n *Node) mergeMembers(members protocol.Members) {
	merged := n.identity.Members.Merge(members)
	if merged == n.identity.Members {
		return
	}
	slog.Info("log membership changed", "members", merged)
	n.identity.Members = merged
	n.saveIdentity()
	n.connectPeers()
	if address := merged[n.memberIndex].Address; address != n.config.Address {
		n.Fail(fmt.Errorf("log member %s was replaced by %s", n.config.Address, address))
	}
}

// pollConfiguredPeers asks the addresses of Config.Peers that are not stored as members for
// replacements. A disk from before the replacement of both peers knows no current one.
func (n *Node) pollConfiguredPeers() {
	for index, address := range n.config.Peers {
		n.mutex.Lock()
		stored := n.identity
		n.mutex.Unlock()
		if stored.Members[index].Address == address {
			continue
		}
		endpoint := wire.NewEndpoint(n.config.Dial, address)
		response, err := n.describePeer(endpoint)
		endpoint.Close()
		if err == nil && response.ClusterID == stored.ClusterID {
			n.mutex.Lock()
			n.mergeMembers(response.Members)
			n.mutex.Unlock()
		}
	}
}

// checkPeer verifies that state comes from a current member of this cluster.
func (n *Node) checkPeer(state protocol.RecoveryState) error {
	if state.MemberIndex < 0 || state.MemberIndex >= protocol.MemberCount || state.MemberIndex == n.memberIndex ||
		state.Term > math.MaxInt64 {
		return fmt.Errorf("peer reports member index %d and term %d", state.MemberIndex, state.Term)
	}
	if protocol.IsOtherCluster(state.ClusterID, n.identity.ClusterID) {
		return fmt.Errorf("peer belongs to cluster %x, this node to cluster %x", state.ClusterID, n.identity.ClusterID)
	}
	for index, member := range n.identity.Members {
		if address := state.Members[index].Address; address != member.Address {
			return fmt.Errorf("peer number %d is %s here but %s there", index+1, member.Address, address)
		}
	}
	return nil
}

func (n *Node) replaceMember(request protocol.ReplaceMemberRequest) (protocol.Members, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.mergeMembers(request.Members)
	return n.identity.Members, n.Context.Err()
}
