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

func TestReleaseReportsItsEffect(t *testing.T) {
	t.Parallel()
	var output strings.Builder
	m := openMigration(startSide(t), startSide(t), func(config *Config) { config.Progress = &output })
	storeState := func(target, source *cluster, stored state) {
		stored.Version, stored.SourceID, stored.TargetID = stateVersion, source.id, target.id
		require.NoError(t, target.updateState(t.Context(), func(current *state) error {
			*current = stored
			return nil
		}))
	}
	requireRelease := func(expected string) {
		output.Reset()
		require.NoError(t, m.Release(t.Context()))
		require.Contains(t, output.String(), expected)
	}
	storeState(m.target, m.source, state{Generation: 1})
	requireRelease("not cut over. --to-pd keeps the rows")
	storeState(m.source, m.target, state{Generation: 1})
	requireRelease("not cut over. --from-pd keeps the rows")
	storeState(m.target, m.source, state{Generation: 1, IsCutOver: true, IsReversed: true})
	storeState(m.source, m.target, state{Generation: 2})
	requireRelease("gave up the way back")
	requireRelease("no migration between")
}
