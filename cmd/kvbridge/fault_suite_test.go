package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/faults"
	"github.com/parvane/kvbridge/internal/verify/workload"
)

func TestFaultSuiteRefusesADirectoryThatItDidNotCreate(t *testing.T) {
	// The unknown fault ends an accepted run before it starts a node.
	config := faults.Config{DataDirectory: t.TempDir(), Faults: []string{"unknown"}, Load: workload.NewConfig()}
	require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, "layout.json"), []byte("{}"), 0o600))
	require.ErrorContains(t, runFaultSuite(t.Context(), config, nil), "fault-suite did not create it")
	require.NoFileExists(t, filepath.Join(config.DataDirectory, suiteMarkerFileName))

	config.DataDirectory = filepath.Join(t.TempDir(), "new")
	for range 2 {
		require.ErrorContains(t, runFaultSuite(t.Context(), config, nil), "matches no fault")
	}
}

func TestSuiteDirectoryKeepsItsStore(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory)
	require.NoError(t, claimSuiteDirectory("suite", "fdb.cluster"))
	require.NoError(t, claimSuiteDirectory("suite", filepath.Join(directory, "fdb.cluster")))
	for _, clusterFile := range []string{"", "other.cluster"} {
		require.ErrorContains(t, claimSuiteDirectory("suite", clusterFile), "was created with --fdb-cluster-file")
	}
}
