//go:build !fdb

package fdb

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"
)

func TestContract(t *testing.T) {
	require.Empty(t, os.Getenv("FDB_CLUSTER_FILE"), "FDB_CLUSTER_FILE is set, but the tests were built without -tags fdb")
	t.Skip("needs -tags fdb and FDB_CLUSTER_FILE")
}

// TestTaggedCodeTypeChecks needs neither libfdb_c nor its header: package libfdb's
// exported declarations use no C type, so its own errors do not matter.
func TestTaggedCodeTypeChecks(t *testing.T) {
	loaded, err := packages.Load(&packages.Config{
		Mode:       packages.LoadSyntax,
		BuildFlags: []string{"-tags=fdb"},
		Env:        append(os.Environ(), "CGO_ENABLED=1"),
		Tests:      true,
	}, ".", "../../connect", "../../../../test/differential", "../../../../test/foundationdb")
	require.NoError(t, err)
	require.NotEmpty(t, loaded)
	for _, current := range loaded {
		require.Empty(t, current.TypeErrors, current.ID)
		if current.Name == "fdb" {
			require.NotNil(t, current.Types.Scope().Lookup("Open"), current.ID)
			if runtime.GOOS == "linux" {
				require.Contains(t, current.Imports, current.PkgPath+"/threadstack")
			}
		}
	}
}
