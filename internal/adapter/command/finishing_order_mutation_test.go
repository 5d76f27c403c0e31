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
			Original: "HoldingLocks: &l.truncatedForHolder", Replacement: "HoldingLocks: &l.truncated",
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
