package engine

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestWitnessTestsCatchBugs(t *testing.T) {
	const client, service = "../witnessclient/", "../../placement/witness/"
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "one witness is a quorum", File: client + "session.go", Test: "TestLockWaitsForTwoWitnessesOrTheStore",
			Original:    ">= c.registry.GetQuorum()",
			Replacement: ">= 1",
		},
		{
			Name: "failed sync is acknowledged", File: service + "log.go", Test: "TestLockWaitsForTwoWitnessesOrTheStore",
			Original:    "l.file.Sync(); err != nil",
			Replacement: "l.file.Sync(); false",
		},
		{
			Name: "recovery reads one witness", File: client + "recover.go", Test: "TestWitnessedLockSurvivesCrashOfOwnerAndOneWitness",
			Original:    "outsideQuorumCount+1",
			Replacement: "outsideQuorumCount",
		},
		{
			Name: "entries are dropped before their recovery", File: service + "witness.go", Test: "TestWitnessedLockSurvivesCrashOfOwnerAndOneWitness",
			Original:    "!headers[state.Incarnation].NeedsWitnesses",
			Replacement: "headers != nil",
		},
		{
			Name: "acknowledgement without a sync", File: service + "log.go", Test: "TestWitnessedLocksSurvivePowerLossOfEverything",
			Original:    "l.file.Sync()",
			Replacement: "error(nil)",
		},
		{
			Name: "snapshot lacks the earlier entries", File: service + "table.go", Test: "TestWitnessedLocksSurvivePowerLossOfEverything",
			Original:    "t.encodePayload(true)",
			Replacement: "t.encodePayload(false)",
		},
		{
			Name: "data is answered from witnesses", File: "lockgrants.go", Test: "TestDataIsNotAnsweredFromWitnesses",
			Original:    "update.HasRecordChange || ",
			Replacement: "",
		},
		{
			Name: "recovery reads without a seal", File: service + "table.go", Test: "TestSealedWitnessesRefuseDeposedOwner",
			Original:    "\tstate.isSealed = true\n",
			Replacement: "",
		},
		{
			Name: "restarted witness ignores the fences", File: service + "service.go", Test: "TestRestartedWitnessesRefuseDeposedOwner",
			Original:    "!holdsFence[incarnation]",
			Replacement: "holdsFence == nil",
		},
		{
			Name: "second recovery changes the log", File: "writelog/witness.go", Test: "TestSecondRecoveryRevivesNoUnacknowledgedLock",
			Original:    "bytes.Equal(current, unrecovered.Value)",
			Replacement: "current != nil",
		},
		{
			Name: "restarted witness counts as complete", File: client + "recover.go", Test: "TestWitnessWithOldOrEmptyDiskNeedsBothOthersInRecovery",
			Original:    "result.response.IsComplete",
			Replacement: "true",
		},
		{
			Name: "new stream omits the unreleased entries", File: client + "session.go", Test: "TestRollingReplacementOfWitnessesKeepsLocksAndFailover",
			Original:    "&session{client: c,",
			Replacement: "&session{nextIndex: c.getNextIndex(), client: c,",
		},
		{
			Name: "replaced boot keeps its session", File: client + "client.go", Test: "TestReplacedWitnessThatStillRunsIsNotCounted",
			Original:    "s.end(errReplaced)",
			Replacement: "",
		},
		{
			Name: "early answer without the lease", File: "writelog/write.go", Test: "TestPausedOwnerIgnoresQuorumOfReplacedWitnesses",
			Original:    "w.region.log.store.CheckLease() == nil",
			Replacement: "true",
		},
		{
			Name: "fenced witnessed entry is reported as not applied", File: "writelog/witness.go", Test: "TestFencedCommitOfWitnessedEntryHasUnknownOutcome",
			Original:    "ErrUnknownOutcome, err.Error()",
			Replacement: "ErrNotOwner, err.Error()",
		},
		{
			Name: "engine outlives a refused commit", File: "writelog/witness.go", Test: "TestRefusedCommitOfAnsweredLockEndsTheIncarnation",
			Original:    "l.store.Close()\n\t\tl.store.Lease.OnFenced()",
			Replacement: "",
		},
		{
			Name: "region closes before the store has its locks", File: "range.go", Test: "TestCloseWaitsUntilTheStoreHasWitnessedLock",
			Original:    "r.log.WaitUntilSettled(ctx)",
			Replacement: "error(nil)",
		},
		{
			Name: "restored store keeps its witnesses", File: service + "witness.go", Test: "TestRestoredStoreRecoversWithoutWitnesses",
			Original:    "header.NeedsWitnesses = false",
			Replacement: "",
		},
		{
			Name: "read passes a witnessed lock grant", File: "read.go", Test: "TestLockGrantAnswersOnlyTheWaiterBeforeTheStore",
			Original:    "s.waitForLockGrants()",
			Replacement: "error(nil)",
		},
		{
			Name: "scan passes a witnessed lock grant", File: "lockgrants.go", Test: "TestLockGrantAnswersOnlyTheWaiterBeforeTheStore",
			Original:    "!s.hasScanned && len(s.states) > 0",
			Replacement: "true",
		},
		{
			Name: "release is answered with its grant", File: "write.go", Test: "TestLockGrantAnswersOnlyTheWaiterBeforeTheStore",
			Original:    "w.answer = &grant.Outcome",
			Replacement: "",
		},
		{
			Name: "write without changes passes a witnessed lock grant", File: "write.go", Test: "TestLockGrantAnswersOnlyTheWaiterBeforeTheStore",
			Original:    "w.answer = &dependencies[len(dependencies)-1].Outcome",
			Replacement: "",
		},
		{
			Name: "error passes a witnessed lock grant", File: "lockgrants.go", Test: "TestLockGrantAnswersOnlyTheWaiterBeforeTheStore",
			Original:    "ruleErr == nil && ",
			Replacement: "",
		},
		{
			Name: "bulk write passes a witnessed lock grant", File: "lockgrants.go", Test: "TestLockGrantAnswersOnlyTheWaiterBeforeTheStore",
			Original:    "!w.isBulk && ",
			Replacement: "",
		},
		{
			Name: "write lands without the lock grant that it saw", File: "writelog/write.go", Test: "TestWriteThatOvertakesWitnessedLockGrantsCopiesThem",
			Original:    "w.addDependencies(options.Dependencies)",
			Replacement: "",
		},
		{
			Name: "write copies only the latest lock grant", File: "writelog/lockgrant.go", Test: "TestWriteThatOvertakesWitnessedLockGrantsCopiesThem",
			Original:    " || slices.ContainsFunc(latest.write.request.DependencyEntries, grant.hasEntry)",
			Replacement: "",
		},
		{
			Name: "checkpoint takes a lock grant that the log lacks", File: "writelog/checkpoint.go", Test: "TestCheckpointWaitsForWitnessedLockGrant",
			Original:    "r.waitForLockGrants()",
			Replacement: "",
		},
		{
			Name: "witnesses are used before the header needs them", File: "writelog/log.go", Test: "TestWitnessesAreUsedOnlyWhileTheHeaderNeedsThem",
			Original:    "usesWitnesses && state.isAnnounced",
			Replacement: "usesWitnesses",
		},
		{
			Name: "read forgets the lock grants of an earlier prefetch", File: "lockgrants.go", Test: "TestReadWithSeveralPrefetchesWaitsForLockGrantOfEarlierKey",
			Original:    "ListLockGrants().SelectByKey(s.hasState)",
			Replacement: "ListLockGrants()[:0]",
		},
		{
			Name: "early lock reveals the lock grant of an unchanged key", File: "lockgrants.go", Test: "TestLockWriteWaitsForLockGrantOfKeyThatItOnlyReads",
			Original:    "hasDependencies && len(b.encoded.Updates) < len(b.states)",
			Replacement: "false",
		},
		{
			Name: "removal of an in-memory lock is answered early", File: "lockgrants.go", Test: "TestCrashRevivesNoInMemoryLockBelowLaterCommit",
			Original:    " && !b.removesLock()",
			Replacement: "",
		},
		{
			Name: "every region waits for the witnesses", File: "writelog/recovery.go", Test: "TestOnlyRegionsOfCrashedOwnerWaitForItsWitnesses",
			Original:    "return start < end ||",
			Replacement: "return start < end || revoked.unrecovered != nil ||",
		},
		{
			Name: "registered region does not wait for the witnesses", File: "writelog/recovery.go", Test: "TestOnlyRegionsOfCrashedOwnerWaitForItsWitnesses",
			Original:    "return start < end ||",
			Replacement: "return start > end ||",
		},
		{
			Name: "moved region stays registered", File: "range.go", Test: "TestOnlyRegionsOfCrashedOwnerWaitForItsWitnesses",
			Original:    "r.log.RemoveRegistration()",
			Replacement: "",
		},
		{
			Name: "lock is witnessed before its stream is registered", File: "writelog/write.go", Test: "TestFirstLockOfRegionWaitsForItsRegistration",
			Original:    " || len(request.Step) > 0",
			Replacement: "",
		},
		{
			Name: "registration is removed before the store has the entries", File: "writelog/registration.go", Test: "TestReleasedRangeStaysRegisteredWhileOnlyWitnessesHaveItsLock",
			Original:    "len(r.unsettled) == 0",
			Replacement: "true",
		},
		{
			Name: "removal of a lock reveals a lock grant", File: "lockgrants.go", Test: "TestEndOfLockWaitsForLockGrantThatItHasRead",
			Original:    " && (!hasDependencies || !b.endsLock())",
			Replacement: "",
		},
		{
			Name: "replacement of a lock reveals a lock grant", File: "lockgrants.go", Test: "TestEndOfLockWaitsForLockGrantThatItHasRead",
			Original:    " || update.Lock.StartTS != stored.StartTS",
			Replacement: "",
		},
		{
			Name: "range deletion passes a witnessed lock", File: "deleterange.go", Test: "TestRangeDeletionCoversWitnessedLock",
			Original:    "r.log.WaitUntilSettled(e.store.Lifetime)",
			Replacement: "e.store.Lifetime.Err()",
		},
	})
}
