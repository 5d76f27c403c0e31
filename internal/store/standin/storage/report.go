package storage

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/release"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

const (
	reportInterval = 100 * time.Millisecond
	reportTimeout  = time.Second
	// maxReadyLag is the lag above which the node does not report itself ready.
	maxReadyLag = kv.VersionsPerSecond
)

// runReporter registers the node and then reports its progress to the log leader.
func (n *Node) runReporter() {
	var durable *diskState
	lastBroadcastTime := time.Now()
	for lastFlushCount := int64(-1); n.Context.Err() == nil; _ = clock.Sleep(n.Context, reportInterval) {
		// Pebble can announce a flush before readers see it, so a second read follows.
		if count := n.engine.flushCount.Load(); lastFlushCount != 2*count+1 {
			var err error
			if durable, err = readDurableState(n.db); err != nil {
				n.Fail(err)
				return
			}
			n.staging.durableVersion.Store(int64(durable.Version))
			lastFlushCount = max(lastFlushCount+1, 2*count)
		}
		var response protocol.ReportResponse
		ctx, cancel := context.WithTimeout(n.Context, reportTimeout)
		err := n.tracker.CallLeader(ctx, protocol.KindReport, n.buildReport(durable), &response)
		cancel()
		if err != nil {
			if time.Since(lastBroadcastTime) >= reportTimeout {
				lastBroadcastTime = time.Now()
				n.reportToFollowers()
			}
			continue
		}
		if err := n.adoptIdentity(identity{response.ClusterID, response.Node}); err != nil {
			n.Fail(err)
		}
		n.leaderVersion.Store(int64(response.Version))
		lag := max(response.Version-kv.Version(n.appliedVersion.Load()), 0)
		n.reads.isCurrent.Store(response.Node != 0 && lag < maxReadyLag)
		lagSeconds.Set(float64(lag) / float64(kv.VersionsPerSecond))
	}
}

// reportToFollowers lets the log notice a leader that storage nodes cannot reach.
func (n *Node) reportToFollowers() {
	request := protocol.DiscoverRequest{MapEpoch: math.MaxUint64, ClusterID: n.identity.ClusterID, LeaderlessNode: n.identity.Node}
	for _, member := range n.tracker.GetView().Members {
		if member.Address == "" {
			continue
		}
		n.Tasks.Go(func() {
			ctx, cancel := context.WithTimeout(n.Context, reportTimeout)
			defer cancel()
			_, _ = describeLogNode(ctx, n.config.Dial, member.Address, request)
		})
	}
}

func (n *Node) buildReport(durable *diskState) protocol.Report {
	report := protocol.Report{
		ClusterID:          n.identity.ClusterID,
		Node:               protocol.StorageNode{ID: n.identity.Node, Address: n.config.Address, FailureDomain: n.config.FailureDomain},
		AppliedVersion:     kv.Version(n.appliedVersion.Load()),
		DurableIndex:       durable.Index,
		DurableEpoch:       durable.MapEpoch,
		IsReady:            n.IsReady(),
		Release:            release.GetName(),
		IsCompactionBehind: n.engine.isCompactionBehind.Load(),
		Disk:               n.getDiskSpace(),
	}
	if startTime := n.copyFailureTime.Load(); startTime != nil {
		report.CopyFailureDuration = time.Since(*startTime)
	}
	for _, keys := range durable.getMissing() {
		report.Missing = append(report.Missing, keys.Range)
	}
	if statistics := n.statistics.Swap(nil); statistics != nil {
		report.Shards = *statistics
	}
	return report
}

func (n *Node) adoptIdentity(assigned identity) error {
	if n.identity.Node != 0 && assigned.ClusterID != n.identity.ClusterID {
		return fmt.Errorf("data directory %s belongs to cluster %x, but the log belongs to cluster %x",
			n.directory.Path, n.identity.ClusterID, assigned.ClusterID)
	}
	if n.identity.Node != 0 || assigned.Node == 0 {
		return nil
	}
	if err := n.directory.WriteFile(identityFileName, assigned); err != nil {
		return err
	}
	n.identity = assigned
	close(n.registered)
	return nil
}
