package txn

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

// ruleBug replaces the only occurrence of original in a file of this package.
type ruleBug struct {
	name, file, original, replacement string
}

var ruleBugs = []ruleBug{
	{"read ignores min_commit_ts", "reader.go", "lock.StartTS > r.ts || lock.MinCommitTS > r.ts", "lock.StartTS > r.ts"},
	{"read passes lock at its own timestamp", "reader.go", "case lock.StartTS > r.ts", "case lock.StartTS >= r.ts"},
	{"latest read passes async primary", "reader.go", "|| lock.UseAsyncCommit ||", "||"},
	{"read through committed lock despite need_commit_ts", "reader.go", "if needsCommitTS || !r.", "if !r."},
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
	{"prewrite lowers TTL", "prewrite_key.go", "pessimistic lock.\n\t\tlock.TTL = max(lock.TTL, k.own.TTL)", "pessimistic lock."},
	{"flush of equal generation overwrites", "prewrite_key.go", "k.own.Generation >= k.generation", "k.own.Generation > k.generation"},
	{"status cache is not consulted", "prewrite.go", " || p.inputs.Commits.IsKnownCommitted(request.StartVersion)", ""},
	{"blocked prewrite writes other keys", "prewrite.go", "> 0 {\n\t\tb.discardWrites()", "> 0 {\n\t\t_ = b"},
	{"pessimistic lock ignores own rollback", "pessimistic_lock.go", "newest.CommitTS >= request.StartVersion && a.hasRollback", "newest.CommitTS == request.StartVersion && a.hasRollback"},
	{"forced lock keeps requested for_update_ts", "pessimistic_lock.go", "a.buildLock(max(request.ForUpdateTs, result.conflictTS),", "a.buildLock(request.ForUpdateTs,"},
	{"pessimistic rollback removes newer lock", "pessimistic_rollback.go", " && own.ForUpdateTS <= request.ForUpdateTs", ""},
	{"status check expires async commit", "check_txn_status.go", "lock.UseAsyncCommit && !c.request.ForceSyncCommit", "lock.UseAsyncCommit && !isExpired(lock, c.request.CurrentTs) && !c.request.ForceSyncCommit"},
	{"push is not persisted", "check_txn_status.go", "c.updateLock(c.request.PrimaryKey, lock)", ""},
	{"secondary check leaves unprotected rollback", "check_secondary_locks.go", "state, true)", "state, false)"},
}

func TestDelayedLockTestsCatchBugs(t *testing.T) {
	const orderTest = "TestNoOrderOfDelayedRequestsLosesAWrite"
	mutation.Suite{TestDirectory: "../command"}.Run(t, []mutation.Bug{
		{
			Name: "lock with a conflict needs no constraint", File: "prewrite_key.go", Test: orderTest,
			Original: "return k.own.IsLockedWithConflict && k.expectsPessimisticLock()", Replacement: "return false",
		},
		{
			Name: "prewrite's for_update_ts confirms a lock", File: "prewrite_key.go", Test: orderTest,
			Original: "return k.own.IsLockedWithConflict &&", Replacement: "return k.own.IsLockedWithConflict && k.own.ForUpdateTS > k.request.ForUpdateTs &&",
		},
		{
			Name: "lock with a conflict fails a key that needs no lock", File: "prewrite_key.go", Test: "TestLockWithConflictFailsNoKeyThatNeedsNoLock",
			Original: "k.own.IsLockedWithConflict && k.expectsPessimisticLock()", Replacement: "k.own.IsLockedWithConflict",
		},
		{
			Name: "delayed request confirms a lock", File: "pessimistic_lock.go", Test: "TestLockWithConflictProtectsNoPrewriteWithoutConstraint",
			Original: "case forUpdateTS == own.ForUpdateTS && own.IsLockedWithConflict:", Replacement: "case own.IsLockedWithConflict:",
		},
		{
			Name: "newer request confirms no lock", File: "pessimistic_lock.go", Test: "TestRequestThatSeesConflictConfirmsLock",
			Original: "a.buildLock(forUpdateTS, false,", Replacement: "a.buildLock(forUpdateTS, own.IsLockedWithConflict,",
		},
		{
			Name: "request at the conflict confirms no lock", File: "pessimistic_lock.go", Test: "TestRequestThatSeesConflictConfirmsLock",
			Original: "confirmed.IsLockedWithConflict = false", Replacement: "",
		},
		{
			Name: "normal request reads below its lock's conflict", File: "pessimistic_lock.go", Test: "TestNormalRequestBelowLockWithConflictFails",
			Original: "case a.conflictsUnderOwnLock(own):", Replacement: "case false:",
		},
		{
			Name: "lock on a former primary key never expires", File: "../command/stale_locks.go", Test: "TestExpiredLockOnFormerPrimaryKeyBlocksNoWaiter",
			Original: "if !hasReachedCheckWait {", Replacement: "if true {",
		},
		{
			Name: "adapter expires a lock before the client's check", File: "../command/stale_locks.go", Test: "TestCheckOfLockThatHasJustExpiredIsLeftToClient",
			Original: " - min(latestTS, addDuration(0, staleLockCheckWait))", Replacement: "",
		},
	})
}

// TestDifferentialRunCatchesRuleBugs expects the differential test to report a mismatch for each bug.
func TestDifferentialRunCatchesRuleBugs(t *testing.T) {
	var bugs []mutation.Bug
	for _, bug := range ruleBugs {
		bugs = append(bugs, mutation.Bug{Name: bug.name, File: bug.file, Original: bug.original, Replacement: bug.replacement})
	}
	mutation.Suite{
		TestDirectory: "../command", Test: "TestRulesMatchModel", Arguments: []string{"-shrink-time", "0s"}, Expected: "mismatch at.*",
	}.Run(t, bugs)
}
