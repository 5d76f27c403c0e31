package upgrade_test

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestUpgradeTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "format is raised beside an outdated adapter", File: "../../format/topology/change.go", Test: "TestOutdatedAdapterBlocksTheUpgradeUntilItHasNoFence",
			Original:    "adapter.SupportedFormat < SupportedFormat",
			Replacement: "false",
		},
		{
			Name: "format is raised beside an outdated member", File: "upgrade.go", Test: "TestOutdatedMemberBlocksTheUpgradeAndLeadersKeepTheLeaseFormat",
			Original:    "len(names) > 0",
			Replacement: "false",
		},
		{
			Name: "outdated adapter can read the topology header", File: "../../format/topology/encoding.go", Test: "TestOutdatedAdapterBlocksTheUpgradeUntilItHasNoFence",
			Original:    "max(h.clusterFormat, 1)",
			Replacement: "1",
		},
		{
			Name: "outdated member can read the lease", File: "../../placement/election/elector.go", Test: "TestOutdatedMemberBlocksTheUpgradeAndLeadersKeepTheLeaseFormat",
			Original:    "current.FormatVersion = record.MaxFormatVersion",
			Replacement: "",
		},
	})
}
