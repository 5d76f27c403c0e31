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
			Name: "data is answered from witnesses", File: "witness.go", Test: "TestDataIsNotAnsweredFromWitnesses",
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
			Name: "second recovery changes the log", File: "witness.go", Test: "TestSecondRecoveryRevivesNoUnacknowledgedLock",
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
			Name: "early answer without the lease", File: "witness.go", Test: "TestPausedOwnerIgnoresQuorumOfReplacedWitnesses",
			Original:    "w.region.engine.store.CheckLease() == nil",
			Replacement: "true",
		},
		{
			Name: "fenced witnessed entry is reported as not applied", File: "witness.go", Test: "TestFencedCommitOfWitnessedEntryHasUnknownOutcome",
			Original:    "ErrUnknownOutcome, err.Error()",
			Replacement: "ErrNotOwner, err.Error()",
		},
		{
			Name: "engine outlives a refused commit", File: "witness.go", Test: "TestRefusedCommitOfAnsweredLockEndsTheIncarnation",
			Original:    "e.store.Close()\n\t\te.store.Lease.OnFenced()",
			Replacement: "",
		},
		{
			Name: "region closes before the store has its locks", File: "range.go", Test: "TestCloseWaitsUntilTheStoreHasWitnessedLock",
			Original:    "r.stream.waitUntilSettled(ctx)",
			Replacement: "error(nil)",
		},
		{
			Name: "restored store keeps its witnesses", File: service + "witness.go", Test: "TestRestoredStoreRecoversWithoutWitnesses",
			Original:    "header.NeedsWitnesses = false",
			Replacement: "",
		},
		{
			Name: "read passes a witnessed hand-over", File: "read.go", Test: "TestHandOverAnswersOnlyTheWaiterBeforeTheStore",
			Original:    "s.waitForHandOvers()",
			Replacement: "error(nil)",
		},
		{
			Name: "scan passes a witnessed hand-over", File: "handover.go", Test: "TestHandOverAnswersOnlyTheWaiterBeforeTheStore",
			Original:    "!s.hasScanned && len(s.states) > 0",
			Replacement: "true",
		},
		{
			Name: "release is answered with its grant", File: "handover.go", Test: "TestHandOverAnswersOnlyTheWaiterBeforeTheStore",
			Original:    "case w.handOver != nil:",
			Replacement: "case false:",
		},
		{
			Name: "write without changes passes a witnessed hand-over", File: "handover.go", Test: "TestHandOverAnswersOnlyTheWaiterBeforeTheStore",
			Original:    "case len(w.carried) > 0:",
			Replacement: "case false:",
		},
		{
			Name: "error passes a witnessed hand-over", File: "handover.go", Test: "TestHandOverAnswersOnlyTheWaiterBeforeTheStore",
			Original:    "prepareErr == nil && ",
			Replacement: "",
		},
		{
			Name: "bulk write passes a witnessed hand-over", File: "handover.go", Test: "TestHandOverAnswersOnlyTheWaiterBeforeTheStore",
			Original:    "!options.IsBulk && ",
			Replacement: "",
		},
		{
			Name: "write lands without the hand-over that it saw", File: "write.go", Test: "TestWriteThatOvertakesWitnessedHandOversCarriesThem",
			Original:    "w.carryEntries()",
			Replacement: "",
		},
		{
			Name: "write carries only the latest hand-over", File: "handover.go", Test: "TestWriteThatOvertakesWitnessedHandOversCarriesThem",
			Original:    " || slices.ContainsFunc(latest.request.CarriedEntries, h.hasEntry)",
			Replacement: "",
		},
		{
			Name: "checkpoint takes a hand-over that the log lacks", File: "checkpoint.go", Test: "TestCheckpointWaitsForWitnessedHandOver",
			Original:    "s.waitForHandOvers()",
			Replacement: "",
		},
		{
			Name: "witnesses are used before the header needs them", File: "log.go", Test: "TestWitnessesAreUsedOnlyWhileTheHeaderNeedsThem",
			Original:    "usesWitnesses && state.isAnnounced",
			Replacement: "usesWitnesses",
		},
		{
			Name: "read forgets the hand-overs of an earlier prefetch", File: "handover.go", Test: "TestReadWithSeveralPrefetchesWaitsForHandOverOfEarlierKey",
			Original:    "selectSeen(&s.keyReader).waitForStore(&s.store)",
			Replacement: "selectSeen(&keyReader{region: s.region}).waitForStore(&s.store)",
		},
		{
			Name: "early lock reveals the hand-over of an unchanged key", File: "witness.go", Test: "TestLockWriteWaitsForHandOverOfKeyThatItOnlyReads",
			Original:    "len(request.CarriedEntries) > 0 && len(w.batch.Updates) < len(w.states)",
			Replacement: "false",
		},
		{
			Name: "removal of an in-memory lock is answered early", File: "witness.go", Test: "TestCrashRevivesNoInMemoryLockBelowLaterCommit",
			Original:    " && !w.removesLock()",
			Replacement: "",
		},
		{
			Name: "every region waits for the witnesses", File: "recovery.go", Test: "TestOnlyRegionsOfCrashedOwnerWaitForItsWitnesses",
			Original:    "return start < end ||",
			Replacement: "return start < end || l.unrecovered != nil ||",
		},
		{
			Name: "registered region does not wait for the witnesses", File: "recovery.go", Test: "TestOnlyRegionsOfCrashedOwnerWaitForItsWitnesses",
			Original:    "return start < end ||",
			Replacement: "return start > end ||",
		},
		{
			Name: "moved region stays registered", File: "range.go", Test: "TestOnlyRegionsOfCrashedOwnerWaitForItsWitnesses",
			Original:    "r.stream.removeRegistration()",
			Replacement: "",
		},
		{
			Name: "lock is witnessed before its stream is registered", File: "witness.go", Test: "TestFirstLockOfRegionWaitsForItsRegistration",
			Original:    " || len(request.Step) > 0",
			Replacement: "",
		},
		{
			Name: "registration is removed before the store has the entries", File: "registration.go", Test: "TestReleasedRangeStaysRegisteredWhileOnlyWitnessesHaveItsLock",
			Original:    "len(s.unsettled) == 0",
			Replacement: "true",
		},
		{
			Name: "removal of a lock reveals a hand-over", File: "witness.go", Test: "TestEndOfLockWaitsForHandOverThatItHasRead",
			Original:    " && !w.endsLockAfterHandOver()",
			Replacement: "",
		},
		{
			Name: "replacement of a lock reveals a hand-over", File: "witness.go", Test: "TestEndOfLockWaitsForHandOverThatItHasRead",
			Original:    " || update.Lock.StartTS != stored.StartTS",
			Replacement: "",
		},
		{
			Name: "range deletion passes a witnessed lock", File: "deleterange.go", Test: "TestRangeDeletionCoversWitnessedLock",
			Original:    "r.stream.waitUntilSettled(e.store.Lifetime)",
			Replacement: "error(nil)",
		},
	})
}
