package faults

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// bug replaces the only occurrence of original in a file below internal/.
type bug struct {
	name, file, original, replacement string
	// scenario must then print a match of expected.
	scenario, expected string
}

const anyViolation = `violation of [a-z ]+: .*`

var bugs = []bug{
	{
		"no fence", "adapter/engine/commit.go",
		"[]kv.Range{fence, marker}", "[]kv.Range{fence, marker}[1:]",
		"TestCommitArrivesAfterDeposition", anyViolation,
	},
	{
		"no max_ts sync", "adapter/ownership/incarnation.go",
		"i.engine.RaiseMaxTS(timestamp)", "_ = timestamp",
		"TestFrequentMoves", anyViolation,
	},
	{
		"acknowledgement before fsync", "store/standin/wal/wal.go",
		"\t\terr = l.current.SyncData()", "\t\tif l.offset>>18 != (l.offset+len(l.group))>>18 || l.offset < 1<<16 { err = l.current.SyncData() }",
		"TestPowerLossOfStoreAndAdapters", anyViolation,
	},
	{
		"unknown commit reported as a region error", "adapter/command/service.go",
		"case errors.Is(err, engine.ErrUnknownOutcome):\n\t\treturn err",
		"case errors.Is(err, engine.ErrUnknownOutcome):\n\t\treturn txn.NewUnavailableError(regionID, \"unknown\")",
		"TestCommitReplyIsLostUntilDeposition", anyViolation,
	},
	{
		"key filter omits published keys", "adapter/engine/write.go",
		"r.filter.publish(update.Key, keyHash)", "_ = keyHash",
		"TestRandomStoreErrors", anyViolation,
	},
	{
		"key filter omits keys published during its load", "adapter/engine/keyfilter.go",
		"f.publishedHashes = append(f.publishedHashes, keyHash)", "_ = keyHash",
		"TestInsertsWhileKeyFiltersChange", anyViolation,
	},
	{
		"key filter covers keys that it has not read", "adapter/engine/keyfilter.go",
		"if after.More {", "if false {",
		"TestInsertsWhileKeyFiltersChange", anyViolation,
	},
	{
		"inline write is answered before its commit", "adapter/server/inline.go",
		"b.addPending(pendingCall{batchCall: call, response: response, write: write})", "call.complete(response); go write.Finish()",
		"TestCommitArrivesAfterDeposition", anyViolation,
	},
	{
		"unknown inline outcome is reported as success", "adapter/command/inline.go",
		"return false, err", "return true, nil",
		"TestCommitArrivesAfterDeposition", anyViolation,
	},
	{
		"new owner reads below the hand-over's version", "adapter/engine/range.go",
		"e.versions.raiseVerified(ownedVersion)", "_ = ownedVersion",
		"TestFrequentMoves", anyViolation,
	},
	{
		"status check without the latch drops its push", "adapter/txn/check_txn_status.go",
		"len(b.locks)+len(b.records) > 0", "len(b.locks)+len(b.records) > 0 && response.LockTtl == 0",
		"TestFrequentMoves", anyViolation,
	},
	{
		// Each stream counts on from a timestamp for 20 ms. It stays in order, so only a comparison between clients shows it.
		"timestamp goes back between clients", "placement/pdgrpc/timestamps.go",
		"\tvar request pdpb.TsoRequest\n\tfor {",
		"\tvar request pdpb.TsoRequest\n\tvar prefetched election.Timestamp\n\tfor {\n\t\tconvertTimestamp := func(fresh election.Timestamp) *pdpb.Timestamp {\n" +
			"if fresh.Physical > prefetched.Physical+20 { prefetched = fresh } else { prefetched.Logical += int64(request.Count) }\n" +
			"return convertTimestamp(prefetched) }",
		"TestRandomStoreErrors", `violation of timestamp order: .*`,
	},
	{
		// The PD client compares its own timestamps and panics, possibly before the checker sees them.
		"timestamp goes back at a failover", "placement/election/elector.go",
		"physical = max(physical, time.Duration(e.observed.Bound+1)*time.Millisecond)", "physical -= 10 * time.Second",
		"TestPlacementFailover", `violation of timestamp order: .*|timestamp fallback`,
	},
}

// TestCheckerCatchesBugs compiles each bug into the system with an overlay, and expects
// the history checker to report a violation. That takes minutes, so without
// KVBRIDGE_MUTATION_TEST=1 it only checks that each bug applies.
func TestCheckerCatchesBugs(t *testing.T) {
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			path, err := filepath.Abs(filepath.Join("../../internal", b.file))
			require.NoError(t, err)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), b.original))
			if os.Getenv("KVBRIDGE_MUTATION_TEST") == "" {
				return
			}
			t.Parallel()
			overlayPath := writeOverlay(t, path, strings.Replace(string(source), b.original, b.replacement, 1))
			binary := filepath.Join(t.TempDir(), "faults.test")
			output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay="+overlayPath, "-vet=off", "-c", "-o", binary, ".").CombinedOutput()
			require.NoError(t, err, "%s", output)
			finding := runUntilMatch(t, regexp.MustCompile(b.expected), binary, "-test.v", "-test.run", "^"+b.scenario+"$", "-repeats", "8")
			require.NotEmpty(t, finding, "%s found nothing", b.scenario)
			t.Logf("%.300s", finding)
		})
	}
}

// runUntilMatch returns the first match of pattern in a program's output, or "". It does
// not wait for the exit, since the checker retries for minutes on keys that a bug has corrupted.
func runUntilMatch(t *testing.T, pattern *regexp.Regexp, binary string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), binary, arguments...)
	// In this package's directory, ReserveCores would wait for the lock that this process holds.
	command.Dir = t.TempDir()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	defer func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}()
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if match := pattern.FindString(lines.Text()); match != "" {
			return match
		}
	}
	return ""
}

func writeOverlay(t *testing.T, originalPath, content string) (overlayPath string) {
	directory := t.TempDir()
	mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{originalPath: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mutatedPath, []byte(content), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
