package engine

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestPackedReadTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "a later round of a read uses a later version", File: "tables/reader.go", Test: "TestReadWithOldManifestOutlastsAMerge",
			Original: "&permit, view.Version, queries)", Replacement: "&permit, store.Versions.Latest.Load(), queries)",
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
	})
}
