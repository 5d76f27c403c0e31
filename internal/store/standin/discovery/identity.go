package discovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
)

// seedTimeout is how long the first answer waits for those of the other seeds.
const seedTimeout = time.Second

// identifyCluster selects the cluster that most seeds name. The address of a replaced log
// node can remain among the seeds after another cluster has taken it.
func (t *Tracker) identifyCluster(ctx context.Context) {
	for lastLogTime := time.Now(); ; {
		seedCounts, err := t.countSeedsByCluster(ctx)
		if len(seedCounts) > 0 {
			if t.clusterID, err = selectCluster(seedCounts); err == nil {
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

// countSeedsByCluster polls the seeds until a majority names one cluster ID.
func (t *Tracker) countSeedsByCluster(ctx context.Context) (seedCounts map[uint64]int, err error) {
	for _, address := range t.seeds {
		t.startPoll(ctx, address)
	}
	seedCounts = map[uint64]int{}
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
			if seedCounts[received.response.ClusterID]++; 2*seedCounts[received.response.ClusterID] > len(t.seeds) {
				return seedCounts, nil
			}
		case <-timeout:
			return seedCounts, errors.Join(err, context.DeadlineExceeded)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return seedCounts, err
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
