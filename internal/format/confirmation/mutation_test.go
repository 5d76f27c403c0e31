package confirmation

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestRoundTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "call joins a round that has started", File: "client.go", Test: "TestDelayedAnswerConfirmsNoLaterCall",
			Original:    "c.calls[count].round <= round",
			Replacement: "c.calls[count].round <= round+1",
		},
		{
			Name: "report confirms the newest round", File: "session.go", Test: "TestDelayedAnswerConfirmsNoLaterCall",
			Original:    "round := s.unanswered[0].round",
			Replacement: "round := c.startedRound",
		},
		{
			Name: "store call confirms the newest round", File: "client.go", Test: "TestDelayedAnswerConfirmsNoLaterCall",
			Original:    "c.resolveRounds(round, nil)",
			Replacement: "c.resolveRounds(c.startedRound, nil)",
		},
		{
			Name: "first member decides", File: "protocol.go", Test: "TestEveryMemberMustReportTheTerm",
			Original:    "termID != joint.TermID",
			Replacement: "false",
		},
		{
			Name: "disagreement reaches the caller's rule", File: "session.go", Test: "TestMembersWithoutATermConfirmNothing",
			Original:    "report.TermID != 0 && ",
			Replacement: "",
		},
		{
			Name: "any member can answer at an address", File: "session.go", Test: "TestOnlyTheListedMembersConfirm",
			Original:    "identity != member.Identity",
			Replacement: "false",
		},
		{
			Name: "hedge delay ignores the store's latency", File: "client.go", Test: "TestRoundsOverlapAndNeedNoStoreBetweenDistantMachines",
			Original:    "2*c.storeLatency",
			Replacement: "0",
		},
		{
			Name: "every round waits for a late member", File: "client.go", Test: "TestLateMemberDelaysOnlyTheFirstRound",
			Original:    "delay >= hedgeDelay",
			Replacement: "delay < 0",
		},
	})
}
