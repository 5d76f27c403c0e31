package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const internalPrefix = "github.com/parvane/kvbridge/internal/"

// listDependencies returns the packages under internal that pattern imports, directly or not.
func listDependencies(t *testing.T, pattern string) (paths []string) {
	// Packages named *test are test fixtures, and may assemble any processes.
	output, err := exec.Command("go", "list", "-f", "{{.Name}} {{join .Deps \" \"}}", internalPrefix+pattern).Output()
	require.NoError(t, err)
	for line := range strings.Lines(string(output)) {
		fields := strings.Fields(line)
		if strings.HasSuffix(fields[0], "test") {
			continue
		}
		for _, path := range fields[1:] {
			if rest, isInternal := strings.CutPrefix(path, internalPrefix); isInternal {
				paths = append(paths, rest)
			}
		}
	}
	return paths
}

func requireNoImport(t *testing.T, pattern string, forbiddenDirectories ...string) {
	for _, path := range listDependencies(t, pattern) {
		for _, directory := range forbiddenDirectories {
			require.False(t, strings.HasPrefix(path+"/", directory+"/"), "%s imports %s", pattern, path)
		}
	}
}

func TestImportsPointDown(t *testing.T) {
	require.Contains(t, listDependencies(t, "adapter"), "store/kv")
	for _, layers := range [][][]string{
		{{"verify", "ops"}, {"adapter", "placement"}, {"format"}, {"store"}, {"base"}},
		{{"adapter/server"}, {"adapter/coprocessor"}, {"adapter/command"}, {"adapter/ownership"}, {"adapter/engine"}, {"adapter/txn"}},
	} {
		for index, layer := range layers {
			for _, directory := range layer {
				requireNoImport(t, directory+"/...", slices.Concat(layers[:index]...)...)
			}
		}
	}
	requireNoImport(t, "adapter/...", "placement", "store/standin", "store/connect")
	require.Empty(t, listDependencies(t, "verify/model"))
}
