package packed

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestReadTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "manifests stay certain during a commit", File: "directory.go", Test: "TestReadBetweenACommitAndItsAnnouncementSeesIt",
			Original: "periods[0].maxVersion = latestVersion", Replacement: "",
		},
		{
			Name: "new manifests are used at an older version", File: "directory.go", Test: "TestReadAtAnOlderVersionUsesItsManifests",
			Original: "if p.minVersion <= version {", Replacement: "if true {",
		},
		{
			Name: "one change ends an overlapping one", File: "directory.go", Test: "TestOverlappingChangesEndInAnyOrder",
			Original: "d.pendingCount > 0 {", Replacement: "false {",
		},
		{
			Name: "the last change to end has the highest version", File: "directory.go", Test: "TestOverlappingChangesEndInAnyOrder",
			Original: "max(d.lastVersion, commitVersion)", Replacement: "commitVersion",
		},
		{
			Name: "manifests stay certain after a hand-over", File: "directory.go", Test: "TestReaderThatOutlivesItsOwnershipSeesTheNextOwnersMerges",
			Original: "d.finalVersion.CompareAndSwap(int64(unboundedVersion), int64(latestVersion))", Replacement: "d.finalVersion.Store(int64(latestVersion))",
		},
		{
			Name: "a gap is empty at an older version too", File: "directory.go", Test: "TestGapCostsNoQueryOnceItsPlainKeysAreGone",
			Original: "d.BeginChange(version)\n", Replacement: "d.BeginChange(version)\nd.newest.IsPacked = true\n",
		},
		{
			Name: "a late mark backdates the newest manifests", File: "directory.go", Test: "TestMarkAtAnOlderVersionDoesNotBackdateTheNewestManifests",
			Original: ", (*d.periods.Load())[0].minVersion)", Replacement: ")",
		},
		{
			Name: "a reload replaces newer manifests", File: "directory.go", Test: "TestOnlyTheFirstLoadCounts",
			Original: "if d.newest == nil {", Replacement: "if true {",
		},
		{
			Name: "a cached older run answers before a newer one is fetched", File: "read.go", Test: "TestCachedOlderRunDoesNotHideANewerOne",
			Original: "if isWaiting = true; len(info.Filter) > 0 {", Replacement: "if false {",
		},
		{
			Name: "a tombstone is returned as a row", File: "scan.go", Test: "TestScanPassesDeletedRowsInFewRounds",
			Original: "len(row.Value) > 0 || r.keepsTombstones", Replacement: "true",
		},
		{
			Name: "a window ends without a run that starts at its bound", File: "scan.go", Test: "TestWindowIncludesARunThatStartsAtItsBound",
			Original: "nearest.bound) < 0)", Replacement: "nearest.bound) <= 0)",
		},
		{
			Name: "a block's checksum ignores its key", File: "../block/block.go", Test: "TestDamagedMissingOrMisplacedValueFailsEveryReadOfIt",
			Original: "crc32.Checksum(storeKey, castagnoliTable)", Replacement: "uint32(0)",
		},
		{
			Name: "a scan's blocks are protected", File: "fetch.go", Test: "TestLongScanEvictsNoBlockInRepeatedUse",
			Original: "rows, false)", Replacement: "rows, true)",
		},
		{
			Name: "a result aliases a borrowed block", File: "scan.go", Test: "TestResultsOutlastTheReuseOfBorrowedBlocks",
			Original: "pinnedBytes || hasBorrowed {", Replacement: "pinnedBytes {",
		},
		{
			Name: "a replaced run keeps its priority", File: "cache.go", Test: "TestWrittenRunsOfNarrowRowsOutlastScansAndReplacedRuns",
			Original: "demoted.moveTo(&c.probation)", Replacement: "",
		},
	})
}
