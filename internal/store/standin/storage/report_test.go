package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/standintest"
	"github.com/parvane/kvbridge/internal/store/standin/storage"
)

func TestReportsUpdateTheLeaderVersion(t *testing.T) {
	cluster := standintest.Start(t, standintest.Options{Limits: kv.DefaultLimits()})
	version, err := cluster.Open().GetReadVersion(t.Context(), kv.PriorityDefault)
	require.NoError(t, err)
	node := cluster.Storage[0].Server.(*storage.Node)
	require.Eventually(t, func() bool { return node.GetLeaderVersion() > int64(version) }, time.Minute, 10*time.Millisecond)
}
