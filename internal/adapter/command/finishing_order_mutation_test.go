package command

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestFinishingOrderTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "new work fills the log", File: "execution.go", Test: "TestFullLogStopsNewWorkBeforeLockHoldersAndCommits",
			Original: "return writelog.Starting", Replacement: "return writelog.Finishing",
		},
		{
			Name: "lock holders fill the log", File: "../engine/writelog/space.go", Test: "TestFullLogStopsNewWorkBeforeLockHoldersAndCommits",
			Original: "l.truncatedForHolder.Load()", Replacement: "l.truncated.Load()",
		},
		{
			Name: "lock holders starve new work", File: "../engine/writelog/space.go", Test: "TestLockHoldersLeaveNewWorkAShareOfFullLog",
			Original: "l.releaseStartingWrites(1)",
		},
		{
			Name: "pushed commit waits for the window again", File: "write.go", Test: "TestReadersOvertakeBulkCommitOfPrimaryKeyOnlyOnce",
			Original: "s.pushedCommits.add(request.StartVersion)",
		},
		{
			Name: "new work fills the budget of lock holders", File: "../admission/admission.go", Test: "TestLockHolderPassesFullWriteBudget",
			Original: "!isReserved && command.HoldsLocks", Replacement: "false",
		},
		{
			Name: "write holds the window at an ingest", File: "execution.go", Test: "TestWriteThatWaitsForIngestLeavesItTheWindow",
			Original: "Yielder: e,",
		},
	})
}
