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
			Original:    "w.addUndoRecords()",
			Replacement: "",
		},
		{
			Name: "raw scan passes a write with an unknown outcome", File: "../engine/atomicread.go", Test: "TestRawScanSeesNoPartOfPutWithUnknownOutcome",
			Original:    "s.waitForCommits()",
			Replacement: "error(nil)",
		},
	})
}
