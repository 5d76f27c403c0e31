package engine

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestPackedReadTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "a later round of a read uses a later version", File: "tables/reader.go", Test: "TestReadWithOldManifestOutlastsAMerge",
			Original: "&permit, view.Version,", Replacement: "&permit, store.Versions.Latest.Load(),",
		},
		{
			Name: "a read uses the manifests of another version", File: "tables/reader.go", Test: "TestReadAtTheVersionOfAMergeWhoseReplyIsLate",
			Original: "FindLayout(view.Version)", Replacement: "FindLayout(0)",
		},
		{
			Name: "the cache ignores a run's id", File: "../../format/packed/cache.go", Test: "TestCachedBlocksOutlastMergesCutsAndAMoveAwayAndBack",
			Original:    "run := c.runs[string(prefix)]",
			Replacement: "run := c.runs[string(prefix)]\nfor other, cached := range c.runs {\nif run == nil && other[:len(other)-16] == string(prefix[:len(prefix)-16]) {\nrun = cached\n}\n}",
		},
		{
			Name: "a closed region trusts its manifests", File: "tables/tables.go", Test: "TestScanThatOutlivesAMoveSeesTheNextOwnersMerges",
			Original: "r.directory.MarkFinal(r.tables.store.Versions.Latest.Load())", Replacement: "",
		},
		{
			Name: "damage is retried as an outage", File: "tables/reader.go", Test: "TestDamagedBlockFailsOnlyTheReadsOfItsRows",
			Original: "case errors.Is(err, mvcc.ErrCorrupt):", Replacement: "case false:",
		},
		{
			Name: "a garbage marker becomes a tombstone", File: "packer/change.go", Test: "TestGarbageMarkerSurvivesPacking",
			Original: "Value: markerValue}", Replacement: "Value: markerValue[:0]}",
		},
		{
			Name: "a step changes a segment of the history twice", File: "packer/checkpoint.go", Test: "TestPackedHistoryGainsAndLosesRecordsInOneCheckpoint",
			Original: "slices.ContainsFunc(changedKeys, keys.Overlaps)", Replacement: "slices.ContainsFunc(changedKeys[:0], keys.Overlaps)",
		},
		{
			Name: "a checkpoint removes the newest records first", File: "packer/checkpoint.go", Test: "TestDeletedRowStaysAbsentAtEveryStepOfPackedHistorysRemoval",
			Original:    "var changedKeys []kv.Range",
			Replacement: "var changedKeys []kv.Range\nslices.SortStableFunc(mutations, func(a, b kv.Mutation) int {\nif isDescending(a) && isDescending(b) {\nx, _ := c.findSegment(a.Key)\ny, _ := c.findSegment(b.Key)\nif x != nil && y != nil {\nreturn bytes.Compare(x.Keys.Begin, y.Keys.Begin)\n}\n}\nreturn 0\n})",
		},
		{
			Name: "a history key is encoded twice", File: "../../format/segment/keys.go", Test: "TestHistoryOfOneKeySpansSegments",
			Original: "len(begin) == 0 || begin[0] != HistoryTable", Replacement: "len(begin) < 100000",
		},
		{
			Name: "a split cuts only the transactional heads", File: "../../format/mvcc/packed_tables.go", Test: "TestRawRowsArePackedCutAndDeleted",
			Original: "storeKeys = append(storeKeys, keys.Begin)", Replacement: "storeKeys = append(storeKeys, append([]byte{'h'}, keys.Begin[1:]...))",
		},
		{
			Name: "a deferred archived record is skipped", File: "../../format/mvcc/versions.go", Test: "TestArchivedVersionIsFoundBelowLockRecordsOfAFullHead",
			Original: "} else if s.defersArchive {", Replacement: "} else if false {",
		},
	})
}
