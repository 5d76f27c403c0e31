package safets_test

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestFenceTestsCatchBugs(t *testing.T) {
	const reuseTest = "TestNextIncarnationReportsNoScanOfDeposedOne"
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "report has no fence", File: "../engine/fencedstore/fenceddb.go", Test: "TestDeposedAdapterStoresNoReport",
			Original: "len(commit.Mutations) == 0", Replacement: "true",
		},
		{Name: "refused round is reused", File: "reporter.go", Test: reuseTest, Original: "spans)); err == nil {", Replacement: "spans)); true {"},
		{Name: "long scan is not confirmed", File: "longscan.go", Test: reuseTest, Original: "region.Range.Engine().ReadFence(ctx)", Replacement: "nil"},
	})
}
