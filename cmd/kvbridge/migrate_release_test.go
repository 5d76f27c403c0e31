package main

import (
	"testing"

	"github.com/stretchr/testify/require"
	pd "github.com/tikv/pd/client"

	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

func TestReleaseOfAnAbsentClusterNeedsOnlyTheRemainingOne(t *testing.T) {
	address := testcluster.Start(t, testcluster.Options{AdapterCount: 1}).PlacementAddresses()[0]
	placement, err := pd.NewClientWithContext(t.Context(), []string{address}, pd.SecurityOption{})
	require.NoError(t, err)
	defer placement.Close()
	setSafePoint := func(serviceID string, ttlSeconds int64, timestamp uint64) (minimum uint64) {
		minimum, err := placement.UpdateServiceGCSafePoint(t.Context(), serviceID, ttlSeconds, timestamp)
		require.NoError(t, err)
		return minimum
	}
	runRelease := func(arguments ...string) error {
		command := newReleaseCommand()
		command.SilenceErrors, command.SilenceUsage = true, true
		command.SetArgs(arguments)
		return command.ExecuteContext(t.Context())
	}
	for index, flag := range []string{"--from-pd", "--to-pd"} {
		retainedTS := uint64(index + 1)
		setSafePoint("kvbridge-migrate-7", 3600, retainedTS)
		require.Equal(t, retainedTS, setSafePoint("gc_worker", 1<<63-1, retainedTS+1))
		require.NoError(t, runRelease("--cluster-id", "7", flag, address))
		require.Equal(t, retainedTS+1, setSafePoint("gc_worker", 1<<63-1, retainedTS+1))
	}
	require.ErrorContains(t, runRelease("--cluster-id", "7"), "is required")
	require.ErrorContains(t, runRelease("--to-pd", address), "--from-pd is required")
	require.ErrorContains(t, runRelease("--from-pd", address, "--to-pd", address), "both serve cluster")
}
