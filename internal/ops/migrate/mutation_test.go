package migrate

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestMigrationTestsCatchBugs(t *testing.T) {
	const lateIngestTest = "TestLateIngestRestoresNoDeletedRow/kvbridge"
	mutation.Suite{IsSlow: true}.Run(t, []mutation.Bug{
		{
			Name: "changed span is compared only once", File: "changes.go", Test: "TestIngestAboveALaggingSyncPointCancelsAComparison",
			Original: "if changeTS <= timestamp {", Replacement: "if true {",
		},
		{Name: "revoked span is not fenced", File: "snapshot.go", Test: lateIngestTest, Original: "if needsFence {", Replacement: "if false {"},
		{Name: "lost request is not fenced", File: "ingest.go", Test: lateIngestTest, Original: "if file.mayBeIngested {", Replacement: "if false {"},
		{Name: "release does not fence", File: "assignments.go", Test: lateIngestTest, Original: "index < len(unfenced)", Replacement: "index < 0*len(unfenced)"},
		{
			Name: "ingest without an ownership check", File: "ingest.go", Test: "TestRevokedProcessSendsNoIngest",
			Original: "f.verifyOwnership(ctx)", Replacement: "ctx.Err()",
		},
		{
			Name: "failed checksum task counts as a checksum", File: "checksums.go", Test: "TestServersChecksumEachLongRow/kvbridge",
			Original: "return current.checksum == nil", Replacement: "return false",
		},
		{
			Name: "repair writes no long value", File: "snapshot.go", Test: "TestServersChecksumEachLongRow/kvbridge",
			Original: "return current.checksum != nil", Replacement: "return false",
		},
		{
			Name: "any comparison counts as the deferred one", File: "deferred.go", Test: "TestDeferredComparisonOutlivesItsProcessAndTheReverseFollow",
			Original: "|| current.SyncPoint != point", Replacement: "",
		},
	})
}
