package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const internalPrefix = "github.com/parvane/kvbridge/internal/"

// listDependencies returns the top-level packages under internal that name imports, directly or not.
func listDependencies(t *testing.T, name string) (names []string) {
	output, err := exec.Command("go", "list", "-deps", internalPrefix+name).Output()
	require.NoError(t, err)
	for path := range strings.FieldsSeq(string(output)) {
		if rest, isInternal := strings.CutPrefix(path, internalPrefix); isInternal {
			if top, _, _ := strings.Cut(rest, "/"); top != name {
				names = append(names, top)
			}
		}
	}
	return names
}

func TestImportsPointDown(t *testing.T) {
	layers := []string{"adapter", "server", "coprocessor", "command", "ownership", "scheduler", "txn", "region", "mvcc", "kv"}
	require.Contains(t, listDependencies(t, "adapter"), "kv")
	for index, name := range layers {
		dependencies := listDependencies(t, name)
		for _, forbidden := range slices.Concat(layers[:index], []string{"standin", "storeconn", "model", "placement", "workload"}) {
			require.NotContains(t, dependencies, forbidden, "internal/%s", name)
		}
	}
	require.Empty(t, listDependencies(t, "model"))
}
