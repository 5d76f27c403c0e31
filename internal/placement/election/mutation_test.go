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
			Name: "leader ignores a failed confirmation", File: "term.go", Test: "TestDeposedLeaderIssuesNoTimestampAfterHiddenPause",
			Original:    "t.waitForConfirmation(waitContext) && ",
			Replacement: "",
		},
		{
			Name: "leader accepts a report of any term", File: "confirmation.go", Test: "TestDeposedLeaderIssuesNoTimestampAfterHiddenPause",
			Original:    " && report.TermID == t.reportID.Load()",
			Replacement: "",
		},
		{
			Name: "lease does not end at a store version", File: "confirmation.go", Test: "TestDeposedLeaderIssuesNoTimestampAfterHiddenPause",
			Original:    "version >= t.expiryVersion",
			Replacement: "version < 0",
		},
		{
			Name: "terms of one process share an ID", File: "elector.go", Test: "TestReportOfALaterTermOfTheSameProcessConfirmsNoEarlierOne",
			Original:    "e.lastTermID = term.id",
			Replacement: "if e.lastTermID != 0 { term.id = e.lastTermID }; e.lastTermID = term.id",
		},
		{
			Name: "member without the store keeps reporting its last term", File: "elector.go", Test: "TestMemberReportsNoTermWithoutARecentStoreRead",
			Original:    "TermID: e.getCurrentView().reportID",
			Replacement: "TermID: e.view.Load().reportID",
		},
		{
			Name: "any instance takes over", File: "roster.go", Test: "TestReplacedMembersConfirmNoDeposedLeaderAfterHiddenPause",
			Original:    "if slices.Contains(current.Roster, instances[name]) {",
			Replacement: "if false {",
		},
		{
			Name: "instance outside the roster reports", File: "roster.go", Test: "TestProcessOutsideTheRosterConfirmsNothing",
			Original:    "if !slices.Contains(l.Roster, instanceID) {",
			Replacement: "if false {",
		},
		{
			Name: "rosters of one term share an ID", File: "roster.go", Test: "TestReportOfAnEarlierRosterConfirmsNothing",
			Original:    "reportID ^= id",
			Replacement: "_ = id",
		},
		{
			Name: "old roster confirms after a lost reply", File: "elector.go", Test: "TestReportOfAnEarlierRosterConfirmsNothing",
			Original:    "term.reportID.Store(0)",
			Replacement: "",
		},
		{
			Name: "replaced leader leaves its roster", File: "roster.go", Test: "TestReplacementOfARunningLeaderDoesNotEnterItsRoster",
			Original:    "	instances[e.config.Name] = e.config.InstanceID",
			Replacement: "",
		},
	})
}
