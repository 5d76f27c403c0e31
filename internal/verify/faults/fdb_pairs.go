package faults

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/ops/launcher"
)

const fdbFilterTable = "ip kvbridge"

// errInseparableRoles skips a fault. FoundationDB assigns its roles anew at each recovery.
var errInseparableRoles = errors.New("one process has both roles")

// listFDBPairFaults returns the cuts between one FoundationDB process with one role and all others with a second.
func listFDBPairFaults() (faults []fault) {
	replicatedRoles := []string{"log", "storage", "coordinator"}
	roles := append([]string{"cluster_controller", "master", "commit_proxy", "grv_proxy", "resolver", "ratekeeper", "data_distributor"}, replicatedRoles...)
	for index, role := range roles {
		for _, peerRole := range roles[index:] {
			if peerRole != role || slices.Contains(replicatedRoles, role) {
				faults = append(faults, newFDBPairPartition(role, peerRole))
			}
		}
	}
	return faults
}

func newFDBPairPartition(role, peerRole string) fault {
	var script string
	return fault{
		name:         strings.ReplaceAll(fmt.Sprintf("cut-%s-from-%s/fdb-pair", role, peerRole), "_", "-"),
		needsNetwork: true, needsFDB: true, isOptional: true,
		prepare: func(s *suite, ctx context.Context, _ *launcher.Node) error {
			status, err := waitForFDBRecovery(ctx, s.config.FDBClusterFile, role, peerRole)
			if err != nil {
				return err
			}
			listeners, err := exec.CommandContext(ctx, "ss", "--tcp", "--listening", "--numeric", "--extended", "src", ExternalStoreIP).Output()
			if err != nil {
				return fmt.Errorf("list FoundationDB's sockets with ss: %w", err)
			}
			script, err = formatFDBFilter(status.listPorts(role), status.listPorts(peerRole), string(listeners))
			return err
		},
		begin: func(_ *suite, ctx context.Context, _ *launcher.Node) error { return runCommand(ctx, "nft", script) },
		heal: func(_ *suite, ctx context.Context, _ *launcher.Node) error {
			return runCommand(ctx, "nft", "delete table "+fdbFilterTable)
		},
	}
}

func waitForFDBRecovery(ctx context.Context, clusterFile, role, peerRole string) (*fdbStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	for {
		status, err := readFDBStatus(ctx, clusterFile)
		if err == nil && status.Cluster.RecoveryState.Name == "fully_recovered" && len(status.listPorts(role)) > 0 && len(status.listPorts(peerRole)) > 0 {
			return status, nil
		}
		if clock.Sleep(ctx, time.Second) != nil {
			return nil, errors.Join(fmt.Errorf("FoundationDB has not recovered with the roles %s and %s on %s", role, peerRole, ExternalStoreIP), err)
		}
	}
}

var listenerPattern = regexp.MustCompile(regexp.QuoteMeta(ExternalStoreIP) + `:(\d+) .* uid:(\d+)`)

// formatFDBFilter returns the nft(8) script that cuts a process of ports from the others of peerPorts.
// The processes share an address, so only its user ID identifies the initiator of a connection.
// listeners is the output of ss(8).
func formatFDBFilter(ports, peerPorts []string, listeners string) (string, error) {
	userIDs, processCounts := map[string]string{}, map[string]int{}
	for _, match := range listenerPattern.FindAllStringSubmatch(listeners, -1) {
		userIDs[match[1]] = match[2]
		processCounts[match[2]]++
	}
	port := ports[max(0, slices.IndexFunc(ports, func(port string) bool { return !slices.Contains(peerPorts, port) }))]
	var rules strings.Builder
	for _, peerPort := range peerPorts {
		if peerPort == port {
			continue
		}
		for _, pair := range []struct{ source, destination string }{{port, peerPort}, {peerPort, port}} {
			if processCounts[userIDs[pair.source]] != 1 {
				return "", fmt.Errorf("FoundationDB's process on port %s needs a user ID of its own, other than 0", pair.source)
			}
			fmt.Fprintf(&rules, "meta skuid %s tcp dport %s drop; ", userIDs[pair.source], pair.destination)
		}
	}
	if rules.Len() == 0 {
		return "", errInseparableRoles
	}
	return fmt.Sprintf("table %s { chain output { type filter hook output priority 0; %s}; }", fdbFilterTable, &rules), nil
}
