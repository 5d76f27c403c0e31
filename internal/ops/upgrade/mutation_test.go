package upgrade_test

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestUpgradeTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "format is raised beside an outdated adapter", File: "../../format/topology/change.go", Test: "TestOutdatedAdapterBlocksTheUpgradeUntilItHasNoFence",
			Original:    "adapter.SupportedFormat < uint64(format)",
			Replacement: "false",
		},
		{
			Name: "format is raised beside an outdated member", File: "upgrade.go", Test: "TestOutdatedMemberBlocksTheUpgradeAndLeadersKeepTheLeaseFormat",
			Original:    "len(names) > 0",
			Replacement: "false",
		},
		{
			Name: "outdated adapter can read the topology header", File: "../../format/topology/encoding.go", Test: "TestOutdatedAdapterBlocksTheUpgradeUntilItHasNoFence",
			Original:    "[]byte{h.requiredFormat}",
			Replacement: "[]byte{min(h.requiredFormat, 2)}",
		},
		{
			Name: "outdated member can read the lease", File: "../../placement/election/elector.go", Test: "TestOutdatedMemberBlocksTheUpgradeAndLeadersKeepTheLeaseFormat",
			Original:    "current.FormatVersion = max(current.FormatVersion, format)",
			Replacement: "",
		},
		{
			Name: "store is adopted beside a running adapter of c28cc45", File: "adopt.go", Test: "TestAdoptionIsRefusedUntilAnUnsupportedAdapterHasStopped",
			Original:    "isSupported && adapter.SupportedFormat",
			Replacement: "(isSupported || true) && adapter.SupportedFormat",
		},
		{
			Name: "fence is revoked before its lease has ended", File: "adopt.go", Test: "TestAdoptionIsRefusedUntilAnUnsupportedAdapterHasStopped",
			Original:    "clock.Sleep(ctx, a.revocationDelay)",
			Replacement: "clock.Sleep(ctx, a.revocationDelay/2)",
		},
	})
}
