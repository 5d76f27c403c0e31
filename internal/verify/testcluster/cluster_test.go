package testcluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

func TestCommitSurvivesOwnerCrash(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	client, key := cluster.NewClient(), []byte("key")
	writer, err := client.Begin()
	require.NoError(t, err)
	require.NoError(t, writer.Set(key, []byte("value")))
	require.NoError(t, writer.Commit(t.Context()))

	cluster.KillAdapter(cluster.FindOwner(key))

	reader, err := client.Begin()
	require.NoError(t, err)
	entry, err := reader.Get(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, "value", string(entry.Value))
}
