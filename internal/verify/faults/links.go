package faults

import (
	"context"
	"fmt"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

// listLinkFaults returns the cuts that listPairFaults lacks: between one target and a single leader, the
// clients, or FoundationDB's cluster controller. Their own target name keeps the seeded order of "pair".
func listLinkFaults() (faults []fault) {
	for _, t := range targets {
		addFault := func(peerName string, f fault) {
			f.name, f.role, f.targetsLeader, f.isOptional = fmt.Sprintf("cut-%s-from-%s/link", t.name, peerName), t.role, t.isLeader, true
			faults = append(faults, f)
		}
		for _, peer := range targets {
			if peer.isLeader && (!t.isLeader || t.role == launcher.RolePlacement && peer != t) {
				addFault(peer.name, newLeaderPartition(peer.role))
			}
		}
		if isStandInRole(t.role) {
			addFault("clients", newPartition(bothDirections, func(s *suite) []*host { return []*host{s.network.clients} }))
		} else {
			addFault("fdb-cluster-controller", newFDBPartition("cluster_controller"))
		}
	}
	return faults
}

// newLeaderPartition cuts the target from the node that leads role as the fault begins.
func newLeaderPartition(role string) fault {
	var leader *launcher.Node
	f := newPartition(bothDirections, func(s *suite) []*host { return []*host{s.network.hosts[leader.Name]} })
	f.needsStandIn, f.keepsRoleWithTarget = isStandInRole(role), true
	f.prepare = func(s *suite, ctx context.Context, _ *launcher.Node) (err error) {
		leader, err = s.selectNode(ctx, fault{role: role, targetsLeader: true}, 0)
		return err
	}
	return f
}
