// Package javaclient runs TiKV's unchanged Java client against a cluster of processes. It needs java and
// mvn, downloads the client, and runs only with KVBRIDGE_JAVA_TEST=1. With FDB_CLUSTER_FILE and
// GOFLAGS=-tags=fdb, the store is that FoundationDB, in which the test leaves its keys.
package javaclient

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pd "github.com/tikv/pd/client"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
)

func TestMain(m *testing.M) {
	if os.Getenv("KVBRIDGE_JAVA_TEST") != "" {
		os.Exit(launchertest.Main(m))
	}
}

func startCluster(t *testing.T) *launcher.Cluster {
	config := launcher.Config{FDBClusterFile: os.Getenv("FDB_CLUSTER_FILE")}
	if config.FDBClusterFile != "" {
		config.KeyPrefix = "t" + rand.Text()[:8] + "/"
	}
	return launchertest.Start(t, config)
}

// javaProgram is a running source file of this directory.
type javaProgram struct {
	*exec.Cmd
	lines       *bufio.Scanner
	errorOutput strings.Builder
}

// startProgram runs arguments[0] with the dependencies of projectFile, until the test ends.
func startProgram(t *testing.T, projectFile string, arguments ...string) *javaProgram {
	classPathFile := filepath.Join(t.TempDir(), "classpath")
	output, err := exec.Command("mvn", "--quiet", "--file", projectFile, "dependency:build-classpath", "-Dmdep.outputFile="+classPathFile).CombinedOutput()
	require.NoError(t, err, "%s", output)
	classPath, err := os.ReadFile(classPathFile)
	require.NoError(t, err)
	program := &javaProgram{Cmd: exec.CommandContext(t.Context(), "java", append([]string{"--class-path", string(classPath)}, arguments...)...)}
	program.Stderr = &program.errorOutput
	lines, err := program.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, program.Start())
	program.lines = bufio.NewScanner(lines)
	return program
}

// disturbRegion kills and restarts the owner of key's region, or else moves the region to each of its peers.
func disturbRegion(t *testing.T, c *launcher.Cluster, key string, killsOwner bool) {
	client, err := pd.NewClientWithContext(t.Context(), c.GetPDAddresses(), pd.SecurityOption{})
	require.NoError(t, err)
	defer client.Close()
	region, err := client.GetRegion(t.Context(), topology.EncodeKey([]byte(key)))
	require.NoError(t, err)
	if killsOwner {
		owner, err := client.GetStore(t.Context(), region.Leader.StoreId)
		require.NoError(t, err)
		for _, node := range c.GetNodes(launcher.RoleAdapter) {
			if node.Address == owner.Address {
				node.Kill()
				require.NoError(t, node.Start())
				require.NoError(t, node.WaitUntilServing(t.Context()))
			}
		}
		return
	}
	for _, peer := range region.Meta.Peers {
		// The client's own split can make an operator fail.
		postToPlacement(t, client, "operators", fmt.Sprintf(`{"name": "transfer-leader", "region_id": %d, "to_store_id": %d}`, region.Meta.Id, peer.StoreId))
	}
}

func postToPlacement(t *testing.T, client pd.Client, path, body string) {
	response, err := transport.Security{}.NewHTTPClient(time.Minute).Post(client.GetLeaderURL()+"/pd/api/v1/"+path, "application/json", strings.NewReader(body))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}
