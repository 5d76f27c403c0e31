package engine

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestRaceTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "no lease check after a read", File: "read.go", Test: "TestAnswerWithoutCommitRechecksLease",
			Original:    "CheckLease(); err != nil",
			Replacement: "CheckLease(); false",
		},
		{
			Name: "no lease check after a write without changes", File: "write.go", Test: "TestAnswerWithoutCommitRechecksLease",
			Original:    "leaseErr != nil",
			Replacement: "false",
		},
		{
			Name: "closed range serves reads", File: "range.go", Test: "TestReadPausedAcrossRegionTransferIsRefused",
			Original:    "case r.isClosed:",
			Replacement: "case false:",
		},
		{
			Name: "span of a large write omits its last key", File: "tables/emptyspan.go", Test: "TestLargeWriteFindsSingleRowInItsSpan",
			Original:    "kv.KeyAfter(lastKey)",
			Replacement: "lastKey",
		},
		{
			Name: "get ignores a pending mark", File: "keyreader.go", Test: "TestReadsWaitForPendingWrite",
			Original:    "GetBlocker(k.waitTS)",
			Replacement: "GetBlocker(0)",
		},
		{
			Name: "scan ignores a pending mark", File: "scan.go", Test: "TestReadsWaitForPendingWrite",
			Original:    "GetBlocker(s.waitTS)",
			Replacement: "GetBlocker(0)",
		},
		{
			Name: "max_ts is read before the mutex", File: "writebatch.go", Test: "TestMarkPendingReadsMaxTSUnderRangeMutex",
			Original:    "r.mutex.Lock()\n\tdefer r.mutex.Unlock()\n\tmaxTS = r.engine.GetMaxTS()",
			Replacement: "maxTS = r.engine.GetMaxTS()\n\tr.mutex.Lock()\n\tdefer r.mutex.Unlock()",
		},
		{
			Name: "group with an unknown result is not settled", File: "writelog/commit.go", Test: "TestLaterGroupsPassOneWithAnUnknownResult",
			Original:    "if err == nil {\n\t\t\tfinish(",
			Replacement: "if !kv.IsNotCommitted(err) {\n\t\t\tfinish(",
		},
		{
			Name: "latch waits for a deferred commit", File: "latches.go", Test: "TestOnlyBackgroundCommitsWaitForAnotherWrite",
			Original:    "r.engine.log.ExpediteWrites()",
			Replacement: "",
		},
		{
			Name: "commit does not conflict on its marker", File: "writelog/commit.go", Test: "TestLateCommitCannotOverwriteNewerWrite",
			Original:    "[]kv.Range{fence, marker}",
			Replacement: "[]kv.Range{fence}",
		},
		{
			Name: "commit does not conflict on the fence", File: "writelog/commit.go", Test: "TestRevokedOwnerCannotCommit",
			Original:    "[]kv.Range{fence, marker}",
			Replacement: "[]kv.Range{fence, marker}[1:]",
		},
		{
			Name: "stale cache fill is installed", File: "cache/cache.go", Test: "TestStaleCacheFillIsDiscarded",
			Original:    "stripe.published <= position",
			Replacement: "true",
		},
		{
			Name: "lock is removed before the cache publication", File: "write.go", Test: "TestLockIsRemovedAfterCachePublication",
			Original:    "b.region.tables.Publish(",
			Replacement: "b.publishLocks()\n\tb.region.tables.Publish(",
		},
		{
			Name: "new owner reads below the region transfer's version", File: "range.go", Test: "TestReturningRegionSeesOtherOwnersWrites",
			Original:    "e.store.Versions.RaiseVerified(ownedVersion)",
			Replacement: "",
		},
		{
			Name: "returning region keeps its cache", File: "tables/tables.go", Test: "TestReturningRegionSeesOtherOwnersWrites",
			Original:    "r.cacheEpoch.Store(r.id)",
			Replacement: "",
		},
		{
			Name: "chunks are collected from a read before the revocation", File: "maintenance.go", Test: "TestCollectionSparesValuePublishedJustBeforeRevocation",
			Original:    "\t\treturn false\n",
			Replacement: "\t\treturn revoked[incarnation]\n",
		},
		{
			Name: "two attempts share their chunks", File: "../../format/mvcc/batch.go", Test: "TestCollectingAbandonedAttemptSparesCommittedValue",
			Original:    "chunks: b.Format.NewChunkID()",
			Replacement: "chunks: ChunkID{Incarnation: 1, Sequence: 1}",
		},
	})
}

func TestStaleReaderTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "closed range reads its successor's cache", File: "tables/rows.go", Test: "TestReadPausedAcrossSplitDoesNotUseSharedCache",
			Original:    " || r.region.hasSuccessor.Load()",
			Replacement: "",
		},
		{
			Name: "closed range fills its successor's cache", File: "tables/rows.go", Test: "TestReadPausedAcrossSplitDoesNotUseSharedCache",
			Original:    " && !r.region.hasSuccessor.Load()",
			Replacement: "",
		},
		{
			Name: "archive is cleared after the history table", File: "garbage.go", Test: "TestDeletedRowStaysAbsentAtEveryGarbageCollectionStep",
			Original:    "\terr := mvcc.CollectGenerations(",
			Replacement: "\t_, _ = r.collectPage(ctx, span, safePoint)\n\terr := mvcc.CollectGenerations(",
		},
		{
			Name: "archived record is older than the history page", File: "../../format/mvcc/versions.go", Test: "TestDeletedRowStaysAbsentForReadDuringGarbageCollection",
			Original:    "state.archived = nil",
			Replacement: "",
		},
		{
			Name: "prefetched archived record is older than the history page", File: "../../format/mvcc/history.go", Test: "TestDeletedRowStaysAbsentAfterCollectionOfItsPrefetchedHistory",
			Original:    "k.history, k.archived = page, nil",
			Replacement: "k.history = page",
		},
		{
			Name: "checkpoint removes the newest record first", File: "../../format/mvcc/keys.go", Test: "TestDeletedRowStaysAbsentInTablesAtEveryCheckpointStep",
			Original:    "rank + 1, -1",
			Replacement: "rank + 1, 1",
		},
		{
			Name: "lock scan of a change feed outlives its range", File: "read.go", Test: "TestLockScanThatRequiresOpenRangeFailsAfterRegionTransfer",
			Original:    "err == nil && options.RequiresOpenRange",
			Replacement: "false",
		},
		{
			Name: "read ignores a range deletion", File: "read.go", Test: "TestReadThatOverlapsRangeDeletionReturnsNoSupersededVersion",
			Original:    "s.overlapsDeletionAfter(lastDeletion)",
			Replacement: "lastDeletion == nil",
		},
		{
			Name: "read ignores a successor's range deletion", File: "tables/reader.go", Test: "TestRangeDeletionBySuccessorRevivesNoDeletedRow",
			Original:    "r.region.isFinal.Load()",
			Replacement: "false",
		},
		{
			Name: "lost archived record counts as collected", File: "../../format/mvcc/archive.go", Test: "TestLostArchiveManifestFailsOldReadsUntilItsGenerationIsGarbage",
			Original:    "if !reference.isMissing() || ",
			Replacement: "if true || ",
		},
		{
			Name: "record that was collected by key counts as lost", File: "../../format/mvcc/archive.go", Test: "TestArchivedVersionThatIsCollectedDuringAReadIsNoDamage",
			Original:    "case !isFound || ",
			Replacement: "case !isFound && ",
		},
		{
			Name: "record that a successor collects counts as lost", File: "../../format/mvcc/archive.go", Test: "TestArchivedVersionThatASuccessorIsCollectingIsNoDamage",
			Original:    "case store.CanMissDeletion():",
			Replacement: "case false:",
		},
		{
			Name: "atomic scan shows later writes", File: "tables/undo.go", Test: "TestAtomicReadIsOneSnapshotOverAllPagesRangesAndKeys",
			Original:    "if len(records) == 0 {",
			Replacement: "if true {",
		},
		{
			Name: "rewritten record leaves the archive", File: "../../format/mvcc/batch.go", Test: "TestReadFindsArchivedVersionThatRollbackRewrites",
			Original:    "replaced != nil && e.rewriteArchived(head, change.Record)",
			Replacement: "false",
		},
		{
			Name: "rewritten archived value is chunked", File: "../../format/mvcc/batch.go", Test: "TestReadFindsArchivedVersionThatRollbackRewrites",
			Original:    "maxInlineBytes = e.Format.Limits.ValueBytes",
			Replacement: "",
		},
	})
}
