package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

// fdbRoles are the roles of FoundationDB that its clients call.
var fdbRoles = []string{"coordinator", "grv_proxy", "commit_proxy", "storage"}

// listPairFaults returns the cuts between one target and all nodes of one role.
func listPairFaults() (faults []fault) {
	for _, t := range targets {
		addFault := func(peerName string, f fault) {
			f.name, f.role, f.targetsLeader, f.isOptional = fmt.Sprintf("cut-%s-from-%s/pair", t.name, peerName), t.role, t.isLeader, true
			faults = append(faults, f)
		}
		for _, role := range []string{launcher.RoleAdapter, launcher.RolePlacement, launcher.RoleLog, launcher.RoleStorage} {
			f := newPartition(bothDirections, func(s *suite) []*host { return s.listHosts(role) })
			f.needsStandIn = isStandInRole(role)
			addFault(role, f)
		}
		if t.role == launcher.RolePlacement {
			addFault("clients", newPartition(bothDirections, func(s *suite) []*host { return []*host{s.network.clients} }))
		}
		if !isStandInRole(t.role) {
			for _, role := range fdbRoles {
				addFault("fdb-"+strings.ReplaceAll(role, "_", "-"), newFDBPartition(role))
			}
		}
	}
	return faults
}

func isStandInRole(role string) bool { return role == launcher.RoleLog || role == launcher.RoleStorage }

// newFDBPartition drops the packets from FoundationDB's processes with role to the target.
func newFDBPartition(role string) fault {
	var links []link
	return fault{
		needsNetwork: true, needsFDB: true,
		prepare: func(s *suite, ctx context.Context, node *launcher.Node) error {
			status, err := readFDBStatus(ctx, s.config.FDBClusterFile)
			if err != nil {
				return err
			}
			ports := status.listPorts(role)
			if len(ports) == 0 {
				return fmt.Errorf("no FoundationDB process on %s has the role %s", ExternalStoreIP, role)
			}
			links = nil
			for _, port := range ports {
				links = append(links, link{source: s.network.externalStore, destination: s.network.hosts[node.Name], sourcePort: port})
			}
			return nil
		},
		begin: func(s *suite, _ context.Context, _ *launcher.Node) error { return s.network.setBlocked(links, true) },
		heal:  func(s *suite, _ context.Context, _ *launcher.Node) error { return s.network.setBlocked(links, false) },
	}
}

type fdbRole struct{ Role string }

type fdbStatus struct {
	Cluster struct {
		RecoveryState struct{ Name string } `json:"recovery_state"`
		Processes     map[string]struct {
			Address string
			Roles   []fdbRole
		}
	}
}

func readFDBStatus(ctx context.Context, clusterFile string) (*fdbStatus, error) {
	var status fdbStatus
	output, err := exec.CommandContext(ctx, "fdbcli", "-C", clusterFile, "--timeout", "30", "--exec", "status json").Output()
	if err == nil {
		err = json.Unmarshal(output, &status)
	}
	if err != nil {
		return nil, fmt.Errorf("read FoundationDB's status with fdbcli: %w", err)
	}
	return &status, nil
}

// listPorts returns the sorted ports of the processes on ExternalStoreIP that have role.
func (s *fdbStatus) listPorts(role string) (ports []string) {
	for _, process := range s.Cluster.Processes {
		if port, isFound := strings.CutPrefix(process.Address, ExternalStoreIP+":"); isFound && slices.Contains(process.Roles, fdbRole{role}) {
			ports = append(ports, strings.TrimSuffix(port, ":tls"))
		}
	}
	slices.Sort(ports)
	return ports
}
