package ownership_test

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestRaceTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "split relies on the cut before its drain", File: "split.go", Test: "TestSplitCutsTheSegmentOfItsLastCheckpoint",
			Original:    "request.region.Range.CutForSplit(request.splitKeys)",
			Replacement: "request.region.Range.CutForSplit(nil)",
		},
		{
			Name: "shared split hides its unknown outcome", File: "split.go", Test: "TestSharedSplitWithAnUnknownOutcomeFailsEveryCall",
			Original:    "request.unknownErr = err",
			Replacement: "_ = request",
		},
		{
			Name: "shared change splits a region twice", File: "splitqueue.go", Test: "TestConcurrentSplitsOfEmptyRegionsShareOneChange",
			Original:    "other.id == request.id",
			Replacement: "other == request",
		},
		{
			Name: "lease runs from the heartbeat's reply", File: "lease.go", Test: "TestLeaseRunsFromBeforeItsHeartbeatWasSent",
			Original:    "int64(sendTime+l.adapter",
			Replacement: "int64(l.readClock()+l.adapter",
		},
		{
			Name: "revocation does not conflict on the heartbeat", File: "../../format/topology/change.go", Test: "TestLateHeartbeatDefeatsRevocationInFlight",
			Original:    "range c.expectedHeartbeats {",
			Replacement: "range c.expectedHeartbeats[:0] {",
		},
		{
			Name: "lease never expires on the clock", File: "lease.go", Test: "TestLeaseEndsBeforeTheFenceIsRevoked",
			Original: "int64(l.readClock()) < l.expiry.Load() && ",
		},
		{
			Name: "revocation has no margin", File: "../../format/topology/adapter.go", Test: "TestLeaseEndsBeforeTheFenceIsRevoked",
			Original:    " + a.LeaseDuration/8",
			Replacement: "",
		},
		{
			Name: "region opens before max_ts is raised", File: "incarnation.go", Test: "TestNewOwnerWaitsForTimestampTakenAfterHandOver",
			Original:    "case record.OwnerSequence > synced.sequence:",
			Replacement: "case false:",
		},
		{
			Name: "max_ts predates the hand-over", File: "incarnation.go", Test: "TestNewOwnerWaitsForTimestampTakenAfterHandOver",
			Original:    "sequence: view.Sequence()",
			Replacement: "sequence: i.manager.Topology().Sequence()",
		},
		{
			Name: "hand-over without a drain", File: "transition.go", Test: "TestHandOverWaitsForWriteInFlight",
			Original:    "i.drainRegions(closed)",
			Replacement: "i.drainRegions(nil)",
		},
		{
			Name: "split before the intents are finished", File: "split.go", Test: "TestSplitFinishesInterruptedCommandFirst",
			Original:    "found.Range.Load(ctx)",
			Replacement: "ctx.Err()",
		},
	})
}

func TestConfirmationTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "any timestamp of the leader confirms", File: "confirmation.go", Test: "TestMembersConfirmNoDeposedAdapterAfterHiddenPause",
			Original: "report.LastTimestamp <= l.maxCoveredTS.Load() && ",
		},
		{
			Name: "followers confirm without their leader", File: "confirmation.go", Test: "TestMembersConfirmNoDeposedAdapterAfterHiddenPause",
			Original: "report.LastTimestamp != 0 && ",
		},
		{
			Name: "members confirm a released fence", File: "confirmation.go", Test: "TestReportConfirmsNoLeaseThatHasEnded",
			Original: " && l.IsValid()",
		},
		{
			Name: "members confirm beside 955d00c", File: "confirmation.go", Test: "TestMembersConfirmOnlyInFormat3AndOnceAllHaveStarted",
			Original:    "!m.Topology().HasFormat3()",
			Replacement: "false",
		},
		{
			Name: "restart takes the fence below the lease's bound", File: "readbound.go", Test: "TestFenceIsRevokedOnlyAboveTheLeasesTimestampBound",
			Original:    "predecessor.ComputeLeaseBound(firstTS)",
			Replacement: "firstTS",
		},
		{
			Name: "failover takes the fence below the lease's bound", File: "../../placement/routing/failover.go", Test: "TestFenceIsRevokedOnlyAboveTheLeasesTimestampBound",
			Original: " && d.isPastLeaseBound(observed)",
		},
	})
}
