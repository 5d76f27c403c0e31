package election

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestRaceTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "timestamp bound runs 5 s ahead", File: "elector.go", Test: "TestFailoverDoesNotExpireLiveLock",
			Original:    "boundLead = time.Second",
			Replacement: "boundLead = 5 * time.Second",
		},
		{
			Name: "leader ignores a refused confirmation", File: "elector.go", Test: "TestDeposedLeaderIssuesNoTimestampAfterHiddenPause",
			Original:    "e.config.ConfirmHolder(ctx, e.holderID) == nil",
			Replacement: "e.config.ConfirmHolder != nil",
		},
	})
}
