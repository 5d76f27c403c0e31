package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

// fault is one kind of failure.
type fault struct {
	// name is "action/target".
	name string
	// role is the role of the target node, or empty for a fault without one.
	role                   string
	targetsLeader          bool
	needsNetwork           bool
	needsStandIn, needsFDB bool
	allowsFailures         bool
	keepsRoleWithTarget    bool
	prepare, begin, heal   func(*suite, context.Context, *launcher.Node) error
	// isOptional marks a fault that only its name or target selects, so that it changes no other selection's seeded order.
	isOptional bool
}

type target struct {
	name, role string
	isLeader   bool
}

var targets = []target{
	{"adapter", launcher.RoleAdapter, false},
	{"placement-leader", launcher.RolePlacement, true},
	{"placement-follower", launcher.RolePlacement, false},
	{"log-leader", launcher.RoleLog, true},
	{"log-follower", launcher.RoleLog, false},
	{"storage", launcher.RoleStorage, false},
}

// direction selects the packets that a partition drops, as seen from its target.
type direction struct{ dropsSent, dropsReceived bool }

var (
	bothDirections = direction{dropsSent: true, dropsReceived: true}
	sentOnly       = direction{dropsSent: true}
	receivedOnly   = direction{dropsReceived: true}
)

// listFaults returns every built-in fault.
func listFaults() (faults []fault) {
	for _, t := range targets {
		add := func(action string, f fault) {
			f.name, f.role, f.targetsLeader = action+"/"+t.name, t.role, t.isLeader
			faults = append(faults, f)
		}
		add("kill", fault{begin: applyToNode((*launcher.Node).Kill), heal: (*suite).startNode})
		add("terminate", fault{begin: applyToNode((*launcher.Node).Stop), heal: (*suite).startNode})
		add("freeze", fault{begin: applyToNode((*launcher.Node).Freeze), heal: applyToNode((*launcher.Node).Resume)})
		add("isolate", newPartition(bothDirections, (*suite).listAllHosts))
		add("drop-sent", newPartition(sentOnly, (*suite).listAllHosts))
		add("drop-received", newPartition(receivedOnly, (*suite).listAllHosts))
		if t.role != launcher.RoleAdapter {
			add("empty-disk", fault{begin: applyToNode((*launcher.Node).Kill), heal: (*suite).startWithEmptyDisk})
			add("old-disk", fault{prepare: (*suite).copyDisk, begin: applyToNode((*launcher.Node).Kill), heal: (*suite).startWithOldDisk})
		}
		if t.role == launcher.RoleAdapter || t.role == launcher.RolePlacement && t.isLeader {
			add("cut-store", newPartition(bothDirections, (*suite).listStoreHosts))
			add("drop-store-replies", newPartition(receivedOnly, (*suite).listStoreHosts))
		}
		if t.role == launcher.RoleAdapter {
			partition := newPartition(bothDirections, (*suite).listPlacementHosts)
			partition.keepsRoleWithTarget = true
			add("cut-placement", partition)
			partition = newPartition(bothDirections, func(s *suite) []*host { return []*host{s.network.clients} })
			partition.keepsRoleWithTarget = true
			add("cut-clients", partition)
		}
	}
	return append(slices.Concat(faults, listWitnessFaults(), listPairFaults(), listLinkFaults(), listFDBPairFaults()),
		fault{name: "lose-commit-replies/clients", begin: setReplyLoss(true), heal: setReplyLoss(false)},
		newCombinedFault(),
		fault{name: "crash/cluster", allowsFailures: true, begin: (*suite).killCluster, heal: (*suite).startCluster},
	)
}

// ListFaultNames returns the names of the built-in faults.
func ListFaultNames() (names []string) {
	for _, f := range listFaults() {
		names = append(names, f.name)
	}
	return names
}

// selectFaults returns the faults that config names and its cluster supports.
func selectFaults(config Config) ([]fault, error) {
	faults := slices.DeleteFunc(listFaults(), func(f fault) bool {
		usesFDB := config.FDBClusterFile != ""
		return f.needsNetwork && !config.UsesPartitions || (isStandInRole(f.role) || f.needsStandIn) && usesFDB || f.needsFDB && !usesFDB
	})
	for _, definition := range config.ExternalFaults {
		name, script, _ := strings.Cut(definition, "=")
		if name == "" || script == "" {
			return nil, fmt.Errorf("--external-fault is %q, expected NAME=COMMAND", definition)
		}
		faults = append(faults, newExternalFault(name, script))
	}
	if len(config.Faults) == 0 {
		return slices.DeleteFunc(faults, func(f fault) bool { return f.isOptional }), nil
	}
	var selected []fault
	for _, pattern := range config.Faults {
		previousCount := len(selected)
		for _, f := range faults {
			if action, target, _ := strings.Cut(f.name, "/"); pattern == f.name || pattern == target || pattern == action && !f.isOptional {
				selected = append(selected, f)
			}
		}
		if len(selected) == previousCount && pattern != "none" {
			return nil, fmt.Errorf("--faults has %q, which matches no fault that this cluster supports", pattern)
		}
	}
	return selected, nil
}

func applyToNode(action func(*launcher.Node)) func(*suite, context.Context, *launcher.Node) error {
	return func(_ *suite, _ context.Context, node *launcher.Node) error {
		action(node)
		return nil
	}
}

func setReplyLoss(isEnabled bool) func(*suite, context.Context, *launcher.Node) error {
	return func(s *suite, _ context.Context, _ *launcher.Node) error {
		s.losesReplies.Store(isEnabled)
		return nil
	}
}

// newCombinedFault kills one node, freezes a second and, given a network, cuts off a third.
// The cluster need not stay available, but its answers must stay right.
func newCombinedFault() fault {
	var nodes []*launcher.Node
	var partition fault
	return fault{
		name: "combine/cluster", allowsFailures: true,
		begin: func(s *suite, ctx context.Context, _ *launcher.Node) error {
			random := s.newFaultRandom()
			nodes = slices.Clone(s.cluster.Nodes)
			random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			s.printf("kill %s, freeze %s, cut off %s", nodes[0].Name, nodes[1].Name, nodes[2].Name)
			nodes[0].Kill()
			nodes[1].Freeze()
			if s.network == nil {
				return nil
			}
			partition = newPartition([]direction{bothDirections, sentOnly, receivedOnly}[random.IntN(3)], (*suite).listAllHosts)
			return partition.begin(s, ctx, nodes[2])
		},
		heal: func(s *suite, ctx context.Context, _ *launcher.Node) error {
			nodes[1].Resume()
			if err := nodes[0].Start(); err != nil || s.network == nil {
				return err
			}
			return partition.heal(s, ctx, nodes[2])
		},
	}
}

// newExternalFault runs script in a shell, with the argument "prepare", "begin", then "heal".
func newExternalFault(name, script string) fault {
	newStep := func(argument string) func(*suite, context.Context, *launcher.Node) error {
		return func(_ *suite, ctx context.Context, _ *launcher.Node) error {
			return runCommand(ctx, "sh", "-c", script+" "+argument)
		}
	}
	return fault{name: "external/" + name, prepare: newStep("prepare"), begin: newStep("begin"), heal: newStep("heal")}
}

func runCommand(ctx context.Context, name string, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", name, arguments, err, output)
	}
	return nil
}

func newPartition(d direction, listPeers func(*suite) []*host) fault {
	newStep := func(isBlocked bool) func(*suite, context.Context, *launcher.Node) error {
		return func(s *suite, _ context.Context, node *launcher.Node) error {
			var links []link
			own := s.network.hosts[node.Name]
			for _, peer := range listPeers(s) {
				if peer != own && d.dropsSent {
					links = append(links, link{source: own, destination: peer})
				}
				if peer != own && d.dropsReceived {
					links = append(links, link{source: peer, destination: own})
				}
			}
			return s.network.setBlocked(links, isBlocked)
		}
	}
	return fault{needsNetwork: true, begin: newStep(true), heal: newStep(false)}
}

func (s *suite) listHosts(roles ...string) (hosts []*host) {
	for _, node := range s.cluster.GetNodes(roles...) {
		hosts = append(hosts, s.network.hosts[node.Name])
	}
	return hosts
}

func (s *suite) listPlacementHosts() []*host { return s.listHosts(launcher.RolePlacement) }

func (s *suite) listStoreHosts() []*host {
	if s.config.FDBClusterFile != "" {
		return []*host{s.network.externalStore}
	}
	return s.listHosts(launcher.RoleLog, launcher.RoleStorage)
}

func (s *suite) listAllHosts() []*host {
	return append(append(s.listHosts(launcher.RolePlacement, launcher.RoleAdapter), s.listStoreHosts()...), s.network.clients)
}

func (s *suite) startNode(_ context.Context, node *launcher.Node) error { return node.Start() }

func (s *suite) killCluster(context.Context, *launcher.Node) error {
	s.cluster.KillNodes()
	return nil
}

// startCluster starts all nodes at once, as after a power cut.
func (s *suite) startCluster(context.Context, *launcher.Node) (err error) {
	for _, node := range s.cluster.Nodes {
		err = errors.Join(err, node.Start())
	}
	return err
}

func (s *suite) startWithEmptyDisk(_ context.Context, node *launcher.Node) error {
	if err := os.RemoveAll(node.DataDirectory); err != nil {
		return err
	}
	return node.Start()
}

func getCopyPath(node *launcher.Node) string { return node.DataDirectory + ".old" }

// copyDisk takes a crash-consistent copy of the node's disk, and lets the cluster move on from it.
func (s *suite) copyDisk(ctx context.Context, node *launcher.Node) error {
	const stopDelay, ageOfCopy = 100 * time.Millisecond, 5 * time.Second
	node.Freeze()
	time.Sleep(stopDelay) // running system calls finish after the signal
	err := runCommand(ctx, "cp", "-a", node.DataDirectory, getCopyPath(node))
	node.Resume()
	time.Sleep(ageOfCopy)
	return errors.Join(err, s.waitUntilHealthy(ctx))
}

func (s *suite) startWithOldDisk(_ context.Context, node *launcher.Node) error {
	if err := errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(getCopyPath(node), node.DataDirectory)); err != nil {
		return err
	}
	return node.Start()
}
