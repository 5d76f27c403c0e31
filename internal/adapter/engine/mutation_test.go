package engine

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestLogTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "stream floor passes an unsettled entry", File: "writelog/region.go", Test: "TestFloorsStayBelowUnsettledEntry",
			Original:    "if len(r.unsettled) > 0 {",
			Replacement: "if false {",
		},
		{
			Name: "log floor passes an uncheckpointed entry", File: "writelog/log.go", Test: "TestTruncationKeepsEntriesOfUncheckpointedRegion",
			Original:    "min(header.Floor, r.dirtySequence)",
			Replacement: "header.Floor",
		},
		{
			Name: "staging record outlives the log record", File: "writelog/region.go", Test: "TestStagingRecordIsClearedWithTheLogRecord",
			Original:    "request.Entry = direct, ",
			Replacement: "request.Entry = slices.DeleteFunc(direct, func(m kv.Mutation) bool { return m.Key[0] == 's' }), ",
		},
		{
			Name: "checkpoint writes heads before history", File: "../../format/mvcc/keys.go", Test: "TestScanThatOutlivesMoveIsRightAtEveryCheckpointStep",
			Original:    "HistoryClass TableClass = iota\n\tHeadClass",
			Replacement: "HeadClass TableClass = iota\n\tHistoryClass",
		},
		{
			Name: "checkpoint writes locks before heads", File: "../../format/mvcc/keys.go", Test: "TestScanThatOutlivesMoveIsRightAtEveryCheckpointStep",
			Original:    "\tHeadClass\n\tLockClass",
			Replacement: "\tLockClass\n\tHeadClass",
		},
		{
			Name: "replay ignores stream floors", File: "../../format/commitlog/log.go", Test: "TestLogOfCrashedOwnerSkipsMovedRegion",
			Original:    " && entry.Sequence >= floors[entry.Stream]",
			Replacement: " && floors != nil",
		},
		{
			Name: "region transfer without a checkpoint", File: "range.go", Test: "TestReturningRegionSeesOtherOwnersWrites",
			Original:    "return r.Checkpoint(ctx)",
			Replacement: "return nil",
		},
		{
			Name: "adopted stream is replayed", File: "writelog/recovery.go", Test: "TestAdoptedStreamIsNotReplayedAgain",
			Original:    " || len(results[1].Pairs) > 0",
			Replacement: "",
		},
		{
			Name: "deleted log is replayed", File: "writelog/recovery.go", Test: "TestAdoptedStreamIsNotReplayedAgain",
			Original:    "len(results[0].Pairs) == 0 || len(results[1]",
			Replacement: "len(results[1]",
		},
		{
			Name: "log is deleted before its adoption", File: "writelog/recovery.go", Test: "TestRevokedLogStaysUntilEveryStreamIsAdopted",
			Original:    " && len(live) == 0",
			Replacement: "",
		},
		{
			Name: "adoption key precedes the copy", File: "writelog/recovery.go", Test: "TestDataSurvivesTwoCrashesAtEveryStep",
			Original:    "append(mutations, kv.Mutation{Key: adoptionKey",
			Replacement: "slices.Insert(mutations, 0, kv.Mutation{Key: adoptionKey",
		},
		{
			Name: "two checkpoints of a key in flight", File: "writelog/region.go", Test: "TestLateCheckpointCannotOverwriteNewerOne",
			Original:    "semaphore.NewWeighted(1)",
			Replacement: "semaphore.NewWeighted(2)",
		},
		{
			Name: "unsettled checkpoint lands late", File: "writelog/commit.go", Test: "TestLateCheckpointCannotOverwriteNewerOne",
			Original:    "[]kv.Range{fence, marker}",
			Replacement: "[]kv.Range{fence}",
		},
		{
			Name: "direct write of a released lock", File: "writelog/segments.go", Test: "TestDirectWriteIsNotOverwrittenFromTheLog",
			Original:    "class == mvcc.LockClass && mutation.Type == kv.Set",
			Replacement: "false",
		},
		{
			Name: "range deletion without a checkpoint", File: "deleterange.go", Test: "TestRangeDeletionCoversWriteInFlight",
			Original:    "r.log.Flush()",
			Replacement: "nil",
		},
		{
			Name: "read below the checkpoint of a removed entry", File: "overlay/overlay.go", Test: "TestTablesAreReadAtAppliedVersionUntilOverlayShrinks",
			Original:    "max(o.minVersion, version)",
			Replacement: "max(o.minVersion, 0)",
		},
		{
			Name: "history is read below its head's version", File: "overlay/overlay.go", Test: "TestReadThatSawUnpublishedHeadFindsItsHistory",
			Original:    "o.minVersion = max(o.minVersion, preferredVersion)",
			Replacement: "",
		},
		{
			Name: "cached page outlives a change of the tables", File: "overlay/overlay.go", Test: "TestRepeatedScanCostsNoReadAndSeesEveryWrite",
			Original:    "o.tableEpoch++",
			Replacement: "",
		},
		{
			Name: "key filter load without the overlay", File: "tables/keyfilter.go", Test: "TestKeyFilterLoadSeesOverlay",
			Original:    "r.NewBackgroundReader(r.tables.store.Lifetime).ReadStore",
			Replacement: "r.tables.ReadStore",
		},
		{
			Name: "generation is cleared before its checkpoint", File: "garbage.go", Test: "TestOldGenerationIsCollectedByRangeClear",
			Original:    ".Patches != nil",
			Replacement: ".Version < 0",
		},
		{
			Name: "adoption ignores the log's bound", File: "writelog/recovery.go", Test: "TestAdoptionWaitsForLogSpace",
			Original:    "r.log.WaitForSpace(r.log.store.Lifetime, false)",
			Replacement: "error(nil)",
		},
		{
			Name: "checkpointer ends at a refused commit", File: "writelog/checkpointer.go", Test: "TestCheckpointerContinuesAfterRefusedCommit",
			Original:    "errors.Is(err, fencedstore.ErrUnavailable)",
			Replacement: "errors.Is(err, fencedstore.ErrKeyOutOfRange)",
		},
	})
}

func TestReadBudgetTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "read is not divided", File: "tables/readbudget.go", Test: "TestCommandsWithManyKeysOutlastTheVersionWindow",
			Original:    "weight += t.computeQueryWeight(&queries[queryCount])",
			Replacement: "weight++",
		},
		{
			Name: "large reads have no bound", File: "tables/readbudget.go", Test: "TestConcurrentBatchGetsStayWithinTheReadBudget",
			Original:    "permit.pool = budget.largeReads",
			Replacement: "permit.pool = nil",
		},
		{
			Name: "small read waits behind scans", File: "tables/readbudget.go", Test: "TestConcurrentScansOfOldSnapshotAreBoundedAndBlockNoSmallCommand",
			Original:    "permit.pool = budget.smallReads",
			Replacement: "permit.pool = budget.mediumReads",
		},
	})
}
