package commitlog

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestReplayTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "replay applies entries below the log's floor", File: "log.go", Test: "TestSnapshotEqualsTablesWithLogApplied",
			Original:    "return sequence < header.Floor",
			Replacement: "return false",
		},
		{
			Name: "later snapshot skips an unsettled record", File: "log.go", Test: "TestLaterSnapshotFindsRecordThatLandedLate",
			Original:    "sequence < header.Settled",
			Replacement: "true",
		},
	})
}
