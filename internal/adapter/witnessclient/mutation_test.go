package witnessclient

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestSessionTestsCatchBugs(t *testing.T) {
	const test = "TestBatchesGoToAQuorumUntilAMemberOfItIsLate"
	mutation.Suite{}.Run(t, []mutation.Bug{
		{Name: "a late witness counts towards the quorum", File: "client.go", Test: test, Original: " && !s.isLate(now)"},
		{Name: "every witness gets every batch", File: "client.go", Test: test, Original: "s != spare", Replacement: "(spare == nil || true)"},
	})
}
