package engine

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestIngestTestsCatchBugs(t *testing.T) {
	mutation.Suite{Arguments: []string{"-test.timeout=30s"}}.Run(t, []mutation.Bug{
		{
			Name: "publication does not conflict on the fence", File: "ingest.go", Test: "TestDeposedOwnerPublishesNoIngest",
			Original: "transaction.GetRange(store.Lifetime, kv.KeyRange(store.Lease.Fence().Key), 1)", Replacement: "[]kv.Pair{store.Lease.Fence()}, error(nil)",
		},
		{
			Name: "successor ignores an ingest", File: "ingest.go", Test: "TestIngestIsAtomicThroughAFaultAtEachCommit",
			Original: "if r.bounds.Contains(record.Keyspace, record.Span.Start) {", Replacement: "if false {",
		},
		{
			Name: "successor serves the span at once", File: "ingest.go", Test: "TestSuccessorBlocksTheSpanOfAnIngestUntilItHasFinishedIt",
			Original: "\t\t\tr.addGate(&in.gate)\n", Replacement: "",
		},
		{
			Name: "cleared run is published", File: "ingest.go", Test: "TestRangeDeletionOfAStagedRunRemovesItsFile",
			Original: "else if !hasRuns {", Replacement: "else if !hasRuns && false {",
		},
		{
			Name: "read ignores a later gate", File: "ingestgate.go", Test: "TestReadThatAnIngestOverlapsSeesAllOfItsRows",
			Original: "s = s.next.Load()", Replacement: "s = nil",
		},
		{
			Name: "write passes the gate", File: "ingestgate.go", Test: "TestIngestBlocksOnlyTheRecordsOfItsSpan",
			Original: "gate != options.gate &&", Replacement: "false &&",
		},
		{
			Name: "gate does not wait for earlier writes", File: "ingestgate.go", Test: "TestAttachedRunWaitsForAnEarlierWriteAndOutlastsALoggedRemoval",
			Original: "err := r.WaitForAdmittedWrites(ctx)", Replacement: "err := ctx.Err()",
		},
		{
			Name: "deletion and ingests pass the gate", File: "ingestgate.go", Test: "TestNoRowOfAnIngestReturnsAfterARangeDeletion",
			Original: "return gate.overlaps(keyspace, span)", Replacement: "return false",
		},
		{
			Name: "close does not wait", File: "ingestgate.go", Test: "TestRangeServesWhileItsCloseWaitsForAnIngest",
			Original: "len(gates) == 0 || r.isClosed", Replacement: "true",
		},
		{
			Name: "detached scan ignores later ingests", File: "ingestgate.go", Test: "TestScanThatOutlivesItsRangeFailsIfALaterRangeIngestsItsKeys",
			Original: "err != nil || slices.ContainsFunc(spans, s.usesRecordsIn)", Replacement: "err != nil && spans == nil",
		},
		{
			Name: "detached scan ignores later deletions", File: "ingestgate.go", Test: "TestScanThatOutlivesItsRangeReturnsNoPartOfADeletedSpan",
			Original: "slices.ContainsFunc(spans, s.usesRecordsIn)", Replacement: "len(spans) < 0",
		},
		{
			Name: "next range inherits a load with an ingest", File: "range.go", Test: "TestIngestThatALoadResumesInAClosingRangePassesToTheNext",
			Original: "len(predecessor.gates.Load().gates) > 0", Replacement: "false",
		},
		{
			Name: "run replaces existing heads", File: "ingestruns.go", Test: "TestIngestedVersionsAgreeWithAMapBesideGarbageCollection",
			Original: "canAttach = len(heads[0].Pairs) == 0", Replacement: "canAttach = len(heads) > 0",
		},
		{
			Name: "copied run replaces an existing head", File: "ingestruns.go", Test: "TestIngestBetweenExistingKeysLogsOnlyTheRowsOfThoseKeys",
			Original: "stored.Key); order < 0 {", Replacement: "stored.Key); order <= 0 {",
		},
		{
			Name: "copied run replaces the heads that were not scanned", File: "ingestruns.go", Test: "TestIngestBetweenExistingKeysLogsOnlyTheRowsOfThoseKeys",
			Original: "if maxBytes < 0 {", Replacement: "if false {",
		},
		{
			Name: "all copied rows are logged", File: "ingestruns.go", Test: "TestIngestBetweenExistingKeysLogsOnlyTheRowsOfThoseKeys",
			Original: "err == nil && run.DecodedBytes >=", Replacement: "false && run.DecodedBytes >=",
		},
		{
			Name: "damage alone ends an ingest", File: "ingest.go", Test: "TestAbortEndsOnlyAnIngestWithDamagedData",
			Original: "store.DB); isAborted {", Replacement: "store.DB); isAborted || true {",
		},
		{
			Name: "run is attached below the overlay", File: "ingestruns.go", Test: "TestAttachedRunWaitsForAnEarlierWriteAndOutlastsALoggedRemoval",
			Original: "err := r.flushHeads(keys); err != nil", Replacement: "err := error(nil); err != nil",
		},
		{
			Name: "run is attached below a removal that an unsettled entry keeps", File: "ingestruns.go", Test: "TestAttachedRunOutlastsALoggedRemovalThatFollowsAnUnsettledLock",
			Original: "0).Patches != nil {", Replacement: "0).Patches != nil && false {",
		},
		{
			Name: "cached heads outlast a run", File: "tables/ingest.go", Test: "TestAttachedRunIsNotHiddenByTheCacheOrTheKeyFilter",
			Original: "\tr.PublishDeletion()\n", Replacement: "",
		},
		{
			Name: "key filter outlasts a run", File: "tables/ingest.go", Test: "TestAttachedRunIsNotHiddenByTheCacheOrTheKeyFilter",
			Original: "return overlaps", Replacement: "return false",
		},
		{
			Name: "key filter's load outlasts a run", File: "tables/ingest.go", Test: "TestAttachedRunIsNotHiddenByTheCacheOrTheKeyFilter",
			Original: "f.isLoadStale = f.isLoading", Replacement: "f.isLoadStale = false",
		},
	})
}
