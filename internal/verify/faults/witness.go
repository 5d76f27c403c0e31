package faults

import (
	"context"
	"errors"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

// listWitnessFaults returns faults of a placement follower that each coincide with the kill of an
// adapter. Its successors must then recover its locks from the other two members.
func listWitnessFaults() []fault {
	kill := applyToNode((*launcher.Node).Kill)
	return []fault{
		addAdapterKill("kill", fault{begin: kill, heal: (*suite).startNode}),
		addAdapterKill("freeze", fault{begin: applyToNode((*launcher.Node).Freeze), heal: applyToNode((*launcher.Node).Resume)}),
		addAdapterKill("isolate", newPartition(bothDirections, (*suite).listAllHosts)),
		addAdapterKill("empty-disk", fault{begin: kill, heal: (*suite).startWithEmptyDisk}),
		addAdapterKill("old-disk", fault{prepare: (*suite).copyDisk, begin: kill, heal: (*suite).startWithOldDisk}),
	}
}

func addAdapterKill(action string, memberFault fault) fault {
	var adapter *launcher.Node
	combined := memberFault
	combined.name, combined.role, combined.isOptional = action+"/witness-and-adapter", launcher.RolePlacement, true
	combined.begin = func(s *suite, ctx context.Context, member *launcher.Node) error {
		adapter = s.cluster.GetNodes(launcher.RoleAdapter)[s.report.InjectedCount%adapterCount]
		defer adapter.Kill()
		return memberFault.begin(s, ctx, member)
	}
	combined.heal = func(s *suite, ctx context.Context, member *launcher.Node) error {
		return errors.Join(memberFault.heal(s, ctx, member), adapter.Start())
	}
	return combined
}
