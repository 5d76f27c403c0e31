package discovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

// seedTimeout is how long the first answer waits for those of the other seeds.
const seedTimeout = time.Second

// identifyCluster selects the cluster that most seeds name. The address of a replaced log
// node can remain among the seeds after another cluster has taken it.
func (t *Tracker) identifyCluster(ctx context.Context) {
	for lastLogTime := time.Now(); ; {
		responses, err := t.pollSeeds(ctx)
		if len(responses) > 0 {
			if t.clusterID, err = selectCluster(countSeedsByCluster(t.seeds, responses)); err == nil {
				return
			}
		}
		if time.Since(lastLogTime) > logInterval {
			lastLogTime = time.Now()
			slog.Warn("store has no reachable log leader", "error", err)
		}
		if clock.Sleep(ctx, searchInterval) != nil {
			return
		}
	}
}

// pollSeeds collects responses by address until a majority of the seeds names one cluster ID.
func (t *Tracker) pollSeeds(ctx context.Context) (responses map[string]protocol.DiscoverResponse, err error) {
	for _, address := range t.seeds {
		t.startPoll(ctx, address)
	}
	responses = map[string]protocol.DiscoverResponse{}
	seedCounts := map[uint64]int{}
	for timeout := time.After(hedgeDelay); len(t.isPolling) > 0; {
		select {
		case received := <-t.answers:
			if delete(t.isPolling, received.address); received.err != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", received.address, received.err))
				continue
			}
			if len(seedCounts) == 0 {
				timeout = time.After(seedTimeout)
			}
			responses[received.address] = received.response
			if seedCounts[received.response.ClusterID]++; 2*seedCounts[received.response.ClusterID] > len(t.seeds) {
				return responses, nil
			}
		case <-timeout:
			return responses, errors.Join(err, context.DeadlineExceeded)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return responses, err
}

// countSeedsByCluster counts a seed without a response for each cluster that lists it as a member.
func countSeedsByCluster(seeds []string, responses map[string]protocol.DiscoverResponse) map[uint64]int {
	seedCounts, membersByCluster := map[uint64]int{}, map[uint64]protocol.Members{}
	for _, response := range responses {
		seedCounts[response.ClusterID]++
		membersByCluster[response.ClusterID] = membersByCluster[response.ClusterID].Merge(response.Members)
	}
	for id, members := range membersByCluster {
		for _, member := range members {
			if _, hasResponse := responses[member.Address]; !hasResponse && slices.Contains(seeds, member.Address) {
				seedCounts[id]++
			}
		}
	}
	return seedCounts
}

// selectCluster returns the cluster ID with the highest count, or 0 if no seed has one.
func selectCluster(seedCounts map[uint64]int) (selectedID uint64, err error) {
	highestCount := 0
	for id, count := range seedCounts {
		if id != 0 && count > highestCount {
			selectedID, highestCount, err = id, count, nil
		} else if id != 0 && count == highestCount {
			err = fmt.Errorf("the log addresses lead to cluster %x as often as to cluster %x", selectedID, id)
		}
	}
	return selectedID, err
}
