package javaclient

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

// runIngestCheck calls onIngest, with the rows' prefix, as each attempt starts.
func runIngestCheck(t *testing.T, c *launcher.Cluster, mode string, roundCount, maxAttempts int, onIngest func(prefix string)) {
	program := startProgram(t, "pom.xml", "IngestCheck.java", strings.Join(c.GetPDAddresses(), ","), mode, fmt.Sprint(roundCount), "50000", fmt.Sprint(maxAttempts))
	verifiedCount := 0
	for scanner := program.lines; scanner.Scan(); {
		t.Log(scanner.Text())
		if prefix, isIngesting := strings.CutPrefix(scanner.Text(), "ingesting "); isIngesting {
			onIngest(prefix)
		} else if strings.HasPrefix(scanner.Text(), "verified ") {
			verifiedCount++
		}
	}
	require.NoError(t, program.Wait(), program.errorOutput.String())
	require.Equal(t, roundCount, verifiedCount)
}

func TestJavaClientIngestsAtTheFirstAttempt(t *testing.T) {
	for _, mode := range []string{"txn", "raw"} {
		runIngestCheck(t, startCluster(t), mode, 2, 1, func(string) {})
	}
}

func TestJavaClientIngestsBesideKillsAndMoves(t *testing.T) {
	c := startCluster(t)
	isDisturbed := map[string]bool{}
	runIngestCheck(t, c, "txn", 10, 20, func(prefix string) {
		if isDisturbed[prefix] {
			return
		}
		isDisturbed[prefix] = true
		time.Sleep(time.Duration(len(isDisturbed)) * 25 * time.Millisecond)
		disturbRegion(t, c, prefix+"1", len(isDisturbed)%2 == 0)
	})
}
