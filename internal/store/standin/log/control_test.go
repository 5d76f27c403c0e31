package log

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

func TestUnopenedStoreLogsItsFailureDomains(t *testing.T) {
	var output strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&output, nil)))
	now := time.Now()
	leader := leaderState{clusterMap: &protocol.ClusterMap{Nodes: []protocol.StorageNode{
		{FailureDomain: "a"}, {FailureDomain: "a"}, {FailureDomain: "b"}, {FailureDomain: "c", IsExcluded: true},
	}}}

	leader.warnIfUnopened(now)
	leader.warnIfUnopened(now.Add(warningInterval / 2))
	require.Equal(t, 1, strings.Count(output.String(), "storage_node_count=4 failure_domain_count=2"))

	output.Reset()
	leader.clusterMap.Shards = make([]protocol.Shard, 1)
	leader.warnIfUnopened(now.Add(2 * warningInterval))
	require.Empty(t, output.String())
}
