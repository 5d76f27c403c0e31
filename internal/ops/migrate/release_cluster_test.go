package migrate

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleaseClusterReportsAnUnknownID(t *testing.T) {
	t.Parallel()
	const knownID, unknownID = 7, 8
	var output strings.Builder
	m := openMigration(startSide(t), startSide(t), func(config *Config) { config.Progress = &output })
	for _, c := range []*cluster{m.source, m.target} {
		require.NoError(t, c.updateState(t.Context(), func(current *state) error {
			*current = state{Version: stateVersion, SourceID: knownID, TargetID: c.id, Generation: 1}
			return nil
		}))
		require.NoError(t, m.ReleaseCluster(t.Context(), unknownID))
		require.Contains(t, output.String(), "neither --from-pd nor --to-pd held a migration state for --cluster-id 8")
		output.Reset()
		require.NoError(t, m.ReleaseCluster(t.Context(), knownID))
		require.Empty(t, output.String())
	}
}
