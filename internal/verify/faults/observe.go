package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/store/standin/client"
)

const (
	pollInterval = 50 * time.Millisecond
	queryTimeout = 300 * time.Millisecond
	// healthTimeout bounds the time from the end of a fault until every node is ready and every replica is complete.
	healthTimeout = 3 * time.Minute
)

// waitUntil repeats query until it succeeds, and returns its last error if ctx ends first.
func waitUntil(ctx context.Context, query func(context.Context) error) error {
	for {
		queryContext, cancel := context.WithTimeout(ctx, queryTimeout)
		err := query(queryContext)
		cancel()
		if err == nil || clock.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

// queryPlacement decodes the reply to a GET below /pd/api/v1.
func queryPlacement(ctx context.Context, member *launcher.Node, path string, reply any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+member.Address+"/pd/api/v1/"+path, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s from %s: %s", path, member.Name, response.Status)
	}
	return json.NewDecoder(response.Body).Decode(reply)
}

// listOthers returns the nodes of role, without excluded.
func (s *suite) listOthers(role string, excluded *launcher.Node) []*launcher.Node {
	return slices.DeleteFunc(s.cluster.GetNodes(role), func(node *launcher.Node) bool { return node == excluded })
}

// findLeader returns the leader of the placement or log nodes, as a node other than excluded sees it.
func (s *suite) findLeader(ctx context.Context, role string, excluded *launcher.Node) (*launcher.Node, error) {
	var leaderName, leaderAddress string
	if role == launcher.RolePlacement {
		var leader struct{ Name string }
		if err := queryPlacement(ctx, s.listOthers(role, excluded)[0], "leader", &leader); err != nil {
			return nil, err
		}
		leaderName = leader.Name
	} else {
		// A new connection does not wait for a former leader.
		var addresses []string
		for _, node := range s.listOthers(role, excluded) {
			addresses = append(addresses, node.Address)
		}
		store, err := client.Open(client.Config{LogAddresses: addresses})
		if err != nil {
			return nil, err
		}
		defer store.Close()
		status, err := store.GetStatus(ctx)
		if err != nil {
			return nil, err
		}
		leaderAddress = status.Leader
	}
	for _, node := range s.listOthers(role, excluded) {
		if node.Name == leaderName || node.Address == leaderAddress {
			return node, nil
		}
	}
	return nil, fmt.Errorf("no %s node leads", role)
}

// selectNode returns the target of f. Among equal candidates, choice decides.
func (s *suite) selectNode(ctx context.Context, f fault, choice int) (*launcher.Node, error) {
	if f.role == "" {
		return nil, nil
	}
	var leader *launcher.Node
	if f.role == launcher.RolePlacement || f.role == launcher.RoleLog {
		ctx, cancel := context.WithTimeout(ctx, healthTimeout)
		defer cancel()
		err := waitUntil(ctx, func(ctx context.Context) (err error) {
			leader, err = s.findLeader(ctx, f.role, nil)
			return err
		})
		if err != nil || f.targetsLeader {
			return leader, err
		}
	}
	candidates := s.listOthers(f.role, leader)
	return candidates[choice%len(candidates)], nil
}

// waitForTakeover reports whether other nodes took over the role of node before ctx ended.
func (s *suite) waitForTakeover(ctx context.Context, node *launcher.Node) bool {
	return nil == waitUntil(ctx, func(ctx context.Context) error {
		if node.Role != launcher.RoleAdapter {
			_, err := s.findLeader(ctx, node.Role, node)
			return err
		}
		var reply struct {
			Stores []struct {
				Store  struct{ Address string }
				Status struct {
					LeaderCount int `json:"leader_count"`
				}
			}
		}
		err := queryPlacement(ctx, s.cluster.GetNodes(launcher.RolePlacement)[0], "stores", &reply)
		for _, store := range reply.Stores {
			if store.Store.Address == node.Address && store.Status.LeaderCount > 0 {
				return fmt.Errorf("%s still owns %d regions", node.Name, store.Status.LeaderCount)
			}
		}
		return err
	})
}

// waitUntilHealthy returns when the cluster can tolerate another fault. A node that exited by itself is an error.
func (s *suite) waitUntilHealthy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	for _, node := range s.cluster.Nodes {
		// Waiting for an adapter's warm-up would lengthen Config.GapTime.
		if err := node.WaitUntilServing(ctx); err != nil {
			return err
		}
	}
	if s.store == nil {
		return nil
	}
	return waitUntil(ctx, s.checkReplicas)
}

func (s *suite) checkReplicas(ctx context.Context) error {
	const maxLagSeconds = 1
	status, err := s.store.GetStatus(ctx)
	if err != nil {
		return err
	}
	isHealthy := status.DegradedShardCount == 0
	for _, member := range status.Members {
		isHealthy = isHealthy && member.IsLive
	}
	for _, node := range status.StorageNodes {
		isHealthy = isHealthy && (node.ShardCount == 0 || node.IsLive && node.LagSeconds < maxLagSeconds)
	}
	if !isHealthy {
		return fmt.Errorf("the store has not recovered: %+v", status)
	}
	return nil
}

// getLoadAverage returns the machine's load average of the last minute, or 0 if it is unknown.
func getLoadAverage() (average float64) {
	content, _ := os.ReadFile("/proc/loadavg")
	_, _ = fmt.Sscan(string(content), &average)
	return average
}
