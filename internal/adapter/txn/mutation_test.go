package txn

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// ruleBug replaces the only occurrence of original in a file of this package.
type ruleBug struct {
	name, file, original, replacement string
}

var ruleBugs = []ruleBug{
	{"read ignores min_commit_ts", "reader.go", "lock.StartTS > r.ts || lock.MinCommitTS > r.ts", "lock.StartTS > r.ts"},
	{"read passes lock at its own timestamp", "reader.go", "case lock.StartTS > r.ts", "case lock.StartTS >= r.ts"},
	{"latest read passes async primary", "reader.go", "|| lock.UseAsyncCommit ||", "||"},
	{"read through committed lock despite need_commit_ts", "reader.go", "case !needsCommitTS && r.", "case r."},
	{"scan samples from the second row", "scan.go", "rowCount%step == 0", "(rowCount+1)%step == 0"},
	{"commit accepts timestamp below min_commit_ts", "commit.go", "case commitTS < own.MinCommitTS:", "case commitTS+1 < own.MinCommitTS:"},
	{"commit of pessimistic lock writes a record", "commit.go", "case own.Type == mvcc.LockPessimistic:", "case own.Type == mvcc.LockShared:"},
	{"commit drops overlapped rollback", "lock.go", "slices.Contains(lock.RollbackTS, commitTS)", "false"},
	{"lock expires one millisecond early", "lock.go", "+lock.TTL < uint64", "+lock.TTL <= uint64"},
	{"rollback overwrites overlapping commit", "rollback.go", "if state.overlapped == nil {\n\t\tb.putRecord", "if state.overlapped == nil || !isProtected {\n\t\tb.putRecord"},
	{"rollback collapses protected record", "rollback.go", " && !previous.IsProtected", ""},
	{"flushed lock rolls back unprotected", "rollback.go", " || lock.Generation > 0", ""},
	{"async commit ignores max_ts", "prewrite_key.go", "max(maxTS, request.StartVersion,", "max(maxTS&0, request.StartVersion,"},
	{"amend accepts record at start_ts", "prewrite_key.go", "newest.CommitTS >= k.request.StartVersion", "newest.CommitTS > k.request.StartVersion"},
	{"retry skips constraint check", "prewrite_key.go", " && !k.isRetry", ""},
	{"for_update_ts constraint accepts newer lock", "prewrite_key.go", "expected != k.own.ForUpdateTS", "expected > k.own.ForUpdateTS"},
	{"prewrite lowers TTL", "prewrite_key.go", "lock.TTL = max(lock.TTL, k.own.TTL)", ""},
	{"flush of equal generation overwrites", "prewrite_key.go", "k.own.Generation >= k.generation", "k.own.Generation > k.generation"},
	{"status cache is not consulted", "prewrite.go", " || p.host.IsKnownCommitted(request.StartVersion)", ""},
	{"blocked prewrite writes other keys", "prewrite.go", "> 0 {\n\t\tb.discardWrites()", "> 0 {\n\t\t_ = b"},
	{"pessimistic lock ignores own rollback", "pessimistic_lock.go", "newest.CommitTS >= request.StartVersion && a.hasRollback", "newest.CommitTS == request.StartVersion && a.hasRollback"},
	{"forced lock keeps requested for_update_ts", "pessimistic_lock.go", "a.buildLock(max(request.ForUpdateTs, result.conflictTS),", "a.buildLock(request.ForUpdateTs,"},
	{"pessimistic rollback removes newer lock", "pessimistic_rollback.go", " && own.ForUpdateTS <= request.ForUpdateTs", ""},
	{"status check expires async commit", "check_txn_status.go", "lock.UseAsyncCommit && !c.request.ForceSyncCommit", "lock.UseAsyncCommit && !isExpired(lock, c.request.CurrentTs) && !c.request.ForceSyncCommit"},
	{"push is not persisted", "check_txn_status.go", "c.updateLock(c.request.PrimaryKey, lock)", ""},
	{"secondary check leaves unprotected rollback", "check_secondary_locks.go", "state, true)", "state, false)"},
}

// TestDifferentialRunCatchesRuleBugs compiles each bug into the adapter with an
// overlay and expects the differential test to report a mismatch. That takes
// minutes, so without KVBRIDGE_MUTATION_TEST=1 it only checks that each bug applies.
func TestDifferentialRunCatchesRuleBugs(t *testing.T) {
	isEnabled := os.Getenv("KVBRIDGE_MUTATION_TEST") != ""
	if isEnabled {
		output, err := runDifferentialTest(t, "")
		require.NoError(t, err, "the run without a bug failed: %s", output)
	}
	for _, bug := range ruleBugs {
		t.Run(bug.name, func(t *testing.T) {
			source, err := os.ReadFile(bug.file)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), bug.original))
			if !isEnabled {
				return
			}
			t.Parallel()
			overlayPath := writeOverlay(t, bug.file, strings.Replace(string(source), bug.original, bug.replacement, 1))
			output, err := runDifferentialTest(t, overlayPath)
			require.Error(t, err, "the differential test passed")
			require.Contains(t, string(output), "mismatch at")
		})
	}
}

func runDifferentialTest(t *testing.T, overlayPath string) ([]byte, error) {
	return exec.CommandContext(t.Context(), "go", "test", "-overlay="+overlayPath, "-vet=off", "-count=1", "-failfast",
		"../command", "-run", "TestRulesMatchModel", "-shrink-time", "0s").CombinedOutput()
}

func writeOverlay(t *testing.T, file, content string) (overlayPath string) {
	originalPath, err := filepath.Abs(file)
	require.NoError(t, err)
	directory := t.TempDir()
	mutatedPath, overlayPath := filepath.Join(directory, file), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{originalPath: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mutatedPath, []byte(content), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
