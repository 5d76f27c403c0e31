package command

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestGrantTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "waiter without a lock is answered from witnesses", File: "completion.go", Test: "TestWaiterThatSkipsAbsentKeyIsNotAnsweredAsGrant",
			Original:    " || wakeUp.GetFairWaiter().Request.LockOnlyIfExists",
			Replacement: "",
		},
	})
}

func TestRawSnapshotTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "batch get reads between two steps of a write", File: "../engine/write.go", Test: "TestRawBatchGetSeesNoPartOfLargePut",
			Original:    "b.addUndoRecords()",
			Replacement: "",
		},
		{
			Name: "raw scan passes a write with an unknown outcome", File: "../engine/atomicread.go", Test: "TestRawScanSeesNoPartOfPutWithUnknownOutcome",
			Original:    "s.waitForCommits()",
			Replacement: "error(nil)",
		},
	})
}

func TestDividedCommitTestsCatchBugs(t *testing.T) {
	const rules, service = "../txn/divided_commit.go", "divided_commit.go"
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "refused check ignores the primary key", File: rules, Test: "TestDividedCheckOfCommittedTransactionSucceeds",
			Original: "return ReadPrimary, nil\n\t}\n\treturn DecidePrimary", Replacement: "return ReadPrimary, nil\n\t}\n\treturn SkipPrimary",
		},
		{
			Name: "older lock hides the commit", File: rules, Test: "TestDividedCheckOfCommittedTransactionSucceeds",
			Original: "return ReadPrimary, nil", Replacement: "return SkipPrimary, nil",
		},
		{
			Name: "older lock rolls the transaction back", File: rules, Test: "TestDividedCheckRollsBackOnlyIfClientStopsAtItsLockError",
			Original: "return ReadPrimary, nil", Replacement: "return DecidePrimary, nil",
		},
		{
			Name: "shared lock hides the commit", File: service, Test: "TestDividedCheckFindsCommitBesideOwnSharedLock",
			Original: "status.Error.GetPrimaryMismatch() == nil", Replacement: "status.CommitVersion == 0",
		},
		{
			Name: "commit record behind a checked key is missed", File: rules, Test: "TestDividedPrewriteFindsCommitRecordAfterConflictOfCheckedKey",
			Original: "index >= 0 && p.adoptOwnCommit(p.mutations[index].Key)", Replacement: "false",
		},
		{
			Name: "already_exist is hidden", File: rules, Test: "TestRefusalProvenByItsOwnKeysLeavesPrimaryKeyUnchanged",
			Original: "keyError.Wire.AlreadyExist != nil", Replacement: "keyError == nil",
		},
		{
			Name: "success without locks beside a locked primary key", File: service, Test: "TestDividedPrewriteBelowSafePointIsRefusedIfPrimaryKeyIsLocked",
			Original: "len(status.Locks) > 0", Replacement: "false",
		},
		{
			Name: "success without locks in format 2", File: service, Test: "TestDividedPrewriteNeverSucceedsWithoutLocksInFormat2",
			Original: "!s.config.Regions.Topology().HasFormat3()", Replacement: "false",
		},
		{
			Name: "only the local safe point counts", File: "../ownership/safepoint.go", Test: "TestDividedCheckUsesSafePointOfStore",
			Original: "max(safePoint, incarnation.GetMaxCollectedTS())", Replacement: "incarnation.GetMaxCollectedTS()",
		},
		{
			Name: "commit reports a collected record as missing", File: "../txn/safe_point.go", Test: "TestOnePhaseCommitCollectedAfterDividedPrewritesGetsNoKeyError",
			Original: "commit timestamp.\n\treturn ErrOutcomeCollected", Replacement: "commit timestamp.\n\treturn keyError",
		},
	})
}

func TestFallbackTestsCatchBugs(t *testing.T) {
	const file, unchangedTest = "async_fallback.go", "TestFallbackLeavesOtherPrewritesUnchanged"
	mutation.Suite{}.Run(t, []mutation.Bug{
		{Name: "no fallback", File: file, Test: "TestAsyncCommitThatFailsItsExistenceCheckIsNotCommitted", Original: "fallback.MaxCommitTs = 1", Replacement: ""},
		{
			Name: "only the primary key falls back", File: file, Test: "TestFallbackCommitsSecondaryKeyAfterReadAtFutureTimestamp",
			Original: "request.ForUpdateTs == 0", Replacement: "request.ForUpdateTs == 0 && string(request.Mutations[0].Key) == string(request.PrimaryLock)",
		},
		{Name: "retry hides its async lock", File: file, Test: unchangedTest, Original: "fallback.MaxCommitTs = 1", Replacement: "fallback.UseAsyncCommit = false"},
		{Name: "client without max_commit_ts falls back", File: file, Test: unchangedTest, Original: " || request.MaxCommitTs == 0", Replacement: ""},
		{Name: "one-phase commit falls back", File: file, Test: unchangedTest, Original: " && !request.TryOnePc", Replacement: ""},
		{Name: "pessimistic commit falls back", File: file, Test: unchangedTest, Original: " && request.ForUpdateTs == 0", Replacement: ""},
	})
}

func TestAsyncResolutionTestsCatchBugs(t *testing.T) {
	const file = "async_resolution.go"
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "locks are reported undecided", File: file, Test: "TestEveryOrderOfAbandonedPessimisticCommitIsAtomic",
			Original: "lock.LockForUpdateTs == 0", Replacement: "true", Expected: "partial commit",
		},
		{
			Name: "rollback of the primary key is hidden", File: file, Test: "TestSecondaryCheckReportsRollbackOfAnyOtherKey",
			Original: "primary.CommitTs == 0", Replacement: "false",
		},
		{
			Name: "rollback of a secondary key is hidden", File: file, Test: "TestSecondaryCheckReportsRollbackOfAnyOtherKey",
			Original: "secondaries.CommitTs == 0", Replacement: "false",
		},
		{
			Name: "commit timestamp ignores the secondary locks", File: file, Test: "TestSecondaryCheckCommitsPrimaryKeyBeforeItReportsLocks",
			Original: "commitTS = max(commitTS, lock.MinCommitTs)", Replacement: "",
		},
		{
			Name: "two-phase primary lock is committed", File: file, Test: "TestSecondaryCheckCommitsNoTransactionThatHasFallenBack",
			Original: "!primary.Locks[0].UseAsyncCommit", Replacement: "false",
		},
		{
			Name: "two-phase secondary lock is ignored", File: file, Test: "TestSecondaryCheckCommitsNoTransactionThatHasFallenBack",
			Original: "if !lock.UseAsyncCommit {", Replacement: "if false {",
		},
		{
			Name: "failed commit is ignored", File: file, Test: "TestSecondaryCheckReportsNoLockAfterRollbackOvertakesItsCommit",
			Original: "return false, cmp.Or(err, getResponseError(response))", Replacement: "_ = response\n\treturn false, err",
		},
		{
			Name: "rollback at the primary key's owner is hidden", File: file, Test: "TestWideAsyncCommitIsDecidedOnce",
			Original: "len(response.Locks) == 0 && response.CommitTs == 0", Replacement: "false",
		},
		{
			Name: "primary key's owner reports its lock undecided", File: file, Test: "TestWideAsyncCommitIsDecidedOnce",
			Original: "request.Context.RequestSource = \"\"", Replacement: "",
		},
		{
			Name: "each request decides again", File: "decisions.go", Test: "TestWideAsyncCommitIsDecidedOnce",
			Original: "run != nil {", Replacement: "run != nil && false {",
		},
		{
			Name: "failed decision is kept", File: "decisions.go", Test: "TestSecondaryCheckReportsNoLockAfterRollbackOvertakesItsCommit",
			Original: "delete(t.running, id)", Replacement: "",
		},
		{
			Name: "probe rolls a missing lock back", File: file, Test: "TestDecisionRollsBackOnlyItsFirstMissingLock",
			Original: "return errLockMissing", Replacement: "return nil",
		},
		{
			Name: "check of another adapter recurses", File: "owner_calls.go", Test: "TestSecondaryCheckOfAnotherAdapterStartsNoFurtherCheck",
			Original: "RequestSource: adapterRequestSource,", Replacement: "",
		},
	})
}

func TestSuspensionTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "late result fills the cache", File: "../engine/cache/cache.go", Test: "TestSuspendedReadNeitherSeesNorHidesLaterWrite",
			Original:    "stripe.published <= position",
			Replacement: "true",
		},
		{
			Name: "resumed read ignores a range deletion", File: "../engine/read.go", Test: "TestSuspendedReadRunsAgainAfterRangeDeletion",
			Original:    "&& s.overlapsDeletionAfter(lastDeletion)",
			Replacement: "&& lastDeletion == nil",
		},
		{
			Name: "resumed read ignores the lease", File: "../engine/read.go", Test: "TestSuspendedReadIsNotAnsweredAfterItsLease",
			Original:    "s.region.engine.store.CheckLease()",
			Replacement: "error(nil)",
		},
		{
			Name: "closed stream ends a write", File: "execution.go", Test: "TestClosedStreamEndsItsReadsAndWaitsButNotItsWrites",
			Original:    "scheduler.WithoutCancel(ctx)",
			Replacement: "func() context.Context { _ = scheduler.MaxSuspension; return ctx }()",
		},
		{
			Name: "scanned rows are not counted", File: "../scheduler/task.go", Test: "TestScanOverManyDeletedRowsLeavesLoop",
			Original:    "t.cost > maxTaskCost",
			Replacement: "false",
		},
	})
}

func TestUnreadKeyTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "prewrite misses a record of its own engine", File: "../engine/write.go", Test: "TestLatePrewriteOfUnlockedKeyFailsAfterDecidingRollback",
			Original: "b.region.engine.recordTimes.addRecords(b.states)", Replacement: "",
		},
		{
			Name: "prewrite misses a record of an earlier owner", File: "unread_keys.go", Test: "TestLatePrewriteFindsRollbackOfEarlierOwner",
			Original: "addDuration(region.GetOwnedTS(), maxLead)", Replacement: "addDuration(region.GetOwnedTS(), 0*maxLead)",
		},
	})
}
