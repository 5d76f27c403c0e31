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
