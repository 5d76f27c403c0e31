package faults

import (
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/faults"
)

// TestShortFaultSuite is the short form of "kvbridge fault-suite", on real processes.
func TestShortFaultSuite(t *testing.T) {
	directory := t.TempDir()
	binary := filepath.Join(directory, "kvbridge")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "../../cmd/kvbridge").CombinedOutput()
	require.NoError(t, err, "%s", output)

	selection := "kill/placement-leader,freeze/adapter,old-disk/log-leader,empty-disk/storage,lose-commit-replies,crash"
	probe := exec.Command("nsenter", "--version")
	probe.SysProcAttr = faults.NewPrivateNetworkAttributes()
	_, lookupErr := exec.LookPath("ip")
	usesPartitions := lookupErr == nil && probe.SysProcAttr != nil && probe.Run() == nil
	if usesPartitions {
		selection += ",drop-store-replies/adapter,isolate/log-leader"
	} else {
		t.Log("partitions are left out: they need user namespaces, ip and nsenter")
	}
	output, err = exec.CommandContext(t.Context(), binary, "fault-suite", "--data-dir", filepath.Join(directory, "data"),
		"--partitions="+strconv.FormatBool(usesPartitions), "--faults", selection, "--fault-hold", "3s",
		"--rate", "100", "--rows", "5000", "--frontends", "2", "--warm-up", "0s").CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
	require.Regexp(t, `problems=0\n(?s:.*)\nfaults=[68] .* errors=0 violations=0 seed=\d+\n$`, string(output))
}
