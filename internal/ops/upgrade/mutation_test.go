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
			Original:    "topology.IsMarkedHeartbeat(heartbeat) && adapter.SupportedFormat",
			Replacement: "adapter.SupportedFormat",
		},
		{
			Name: "fence is revoked before its lease has ended", File: "adopt.go", Test: "TestAdoptionIsRefusedUntilAnUnsupportedAdapterHasStopped",
			Original:    "clock.Sleep(ctx, a.revocationDelay)",
			Replacement: "clock.Sleep(ctx, a.revocationDelay/2)",
		},
		{
			Name: "migration keeps long bounds", File: "long_keys.go", Test: "TestMigrationKeepsLongKeysThatClientsWriteMeanwhile",
			Original:    "topology.IsLongBound(region.StartKey)",
			Replacement: "region == nil",
		},
		{
			Name: "migration ignores intents", File: "long_keys.go", Test: "TestInterruptedLargeCommandIsFinishedBeforeTheMigration",
			Original:    "mvcc.VisitIntentKeys(",
			Replacement: "mvcc.VisitFormat2Keys(",
		},
		{
			Name: "migration ignores queued garbage markers", File: "../../format/mvcc/format2_keys.go", Test: "TestMigrationKeepsLongKeysThatClientsWriteMeanwhile",
			Original:    "[]byte{queueTable, historyTable}",
			Replacement: "[]byte{historyTable}",
		},
		{
			Name: "outdated row of a long key is valid", File: "../../format/mvcc/format2_keys.go", Test: "TestMigrationKeepsLongKeysThatClientsWriteMeanwhile",
			Original:    "index > 0 {",
			Replacement: "index > 100 {",
		},
	})
}
