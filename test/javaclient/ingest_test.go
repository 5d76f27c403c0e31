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

// runIngestCheck calls onIngest, with the rows' prefix, as each attempt starts.
func runIngestCheck(t *testing.T, c *launcher.Cluster, mode string, roundCount, maxAttempts int, onIngest func(prefix string)) {
	classPathFile := filepath.Join(t.TempDir(), "classpath")
	output, err := exec.Command("mvn", "--quiet", "dependency:build-classpath", "-Dmdep.outputFile="+classPathFile).CombinedOutput()
	require.NoError(t, err, "%s", output)
	classPath, err := os.ReadFile(classPathFile)
	require.NoError(t, err)
	program := exec.CommandContext(t.Context(), "java", "--class-path", string(classPath), "IngestCheck.java",
		strings.Join(c.GetPDAddresses(), ","), mode, fmt.Sprint(roundCount), "50000", fmt.Sprint(maxAttempts))
	var errorOutput strings.Builder
	program.Stderr = &errorOutput
	lines, err := program.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, program.Start())
	verifiedCount := 0
	for scanner := bufio.NewScanner(lines); scanner.Scan(); {
		t.Log(scanner.Text())
		if prefix, isIngesting := strings.CutPrefix(scanner.Text(), "ingesting "); isIngesting {
			onIngest(prefix)
		} else if strings.HasPrefix(scanner.Text(), "verified ") {
			verifiedCount++
		}
	}
	require.NoError(t, program.Wait(), errorOutput.String())
	require.Equal(t, roundCount, verifiedCount)
}

func TestJavaClientIngestsAtTheFirstAttempt(t *testing.T) {
	for _, mode := range []string{"txn", "raw"} {
		runIngestCheck(t, startCluster(t), mode, 2, 1, func(string) {})
	}
}

func TestJavaClientIngestsBesideKillsAndMoves(t *testing.T) {
	c := startCluster(t)
	client, err := pd.NewClientWithContext(t.Context(), c.GetPDAddresses(), pd.SecurityOption{})
	require.NoError(t, err)
	defer client.Close()
	isDisturbed := map[string]bool{}
	runIngestCheck(t, c, "txn", 10, 20, func(prefix string) {
		if isDisturbed[prefix] {
			return
		}
		isDisturbed[prefix] = true
		time.Sleep(time.Duration(len(isDisturbed)) * 25 * time.Millisecond)
		region, err := client.GetRegion(t.Context(), topology.EncodeKey([]byte(prefix+"1")))
		require.NoError(t, err)
		if len(isDisturbed)%2 == 0 {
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
			response, err := transport.Security{}.NewHTTPClient(time.Minute).Post(client.GetLeaderURL()+"/pd/api/v1/operators", "application/json",
				strings.NewReader(fmt.Sprintf(`{"name": "transfer-leader", "region_id": %d, "to_store_id": %d}`, region.Meta.Id, peer.StoreId)))
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
		}
	})
}
