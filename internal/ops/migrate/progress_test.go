package migrate

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCutOverThatComparesAllKeysReportsNoReuse(t *testing.T) {
	t.Parallel()
	m, source, target := startFollowedCopy(t)
	requireComparison(t, m, CompareOptions{})
	require.NoError(t, m.target.updateState(t.Context(), func(current *state) error {
		current.Compared.VerifiedProcesses = ""
		return nil
	}))
	file, err := os.Create(filepath.Join(t.TempDir(), "progress"))
	require.NoError(t, err)
	defer file.Close()
	requireCutOverError(t, openMigration(source, target, func(config *Config) { config.Progress = file }), true, nil)
	output, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Contains(t, string(output), "comparing all keys")
	require.NotContains(t, string(output), "reused")
}
