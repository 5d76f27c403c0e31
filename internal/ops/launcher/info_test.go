package launcher

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/datadir"
)

func TestReadInfoRefusesTheFileOfAKilledCluster(t *testing.T) {
	directory, err := datadir.Open(t.TempDir(), "cluster", formatVersion)
	require.NoError(t, err)
	expected := Info{PDAddresses: []string{"127.0.0.1:2379"}}
	require.NoError(t, writeJSON(filepath.Join(directory.Path, InfoFileName), expected))
	actual, err := ReadInfo(directory.Path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	require.NoError(t, directory.Close())
	_, err = ReadInfo(directory.Path)
	require.ErrorContains(t, err, "no running cluster")
}
