package engine

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestPackingTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "bulk head bypasses the log and the segments", File: "writelog/region.go", Test: "TestConversionLosesNoWriteBetweenItsReadAndItsClear",
			Original:    "if len(logged) == 0 {",
			Replacement: "if len(logged) == 0 || string(step[0].Key) == \"hbulk\" {",
		},
		{
			Name: "checkpoint runs during a conversion", File: "writelog/segments.go", Test: "TestConversionLosesNoWriteBetweenItsReadAndItsClear",
			Original:    "defer r.checkpointMutex.Release(1)\n\treturn r.commitChange(queue, build)",
			Replacement: "r.checkpointMutex.Release(1)\n\treturn r.commitChange(queue, build)",
		},
		{
			Name: "segment covers plain heads", File: "packer/checkpoint.go", Test: "TestPlainHeadsAreServedAndPackedOverTime",
			Original:    "len(results[0].Pairs) > 0, err",
			Replacement: "len(results[0].Pairs) < 0, err",
		},
		{
			Name: "conversion clears heads that it has not read", File: "packer/plainkeys.go", Test: "TestPlainHeadsAreServedAndPackedOverTime",
			Original:    "keys.End = segment.MakeSeparator(rows[len(rows)-1].Key, pair.Key)",
			Replacement: "",
		},
		{
			Name: "format 3 gets a segment of locks", File: "packer/locks.go", Test: "TestLocksStayPlainInFormat3AndBesideManyPlainLocks",
			Original:    "c.format.Version < mvcc.FormatVersion4",
			Replacement: "c.format.Version < mvcc.FormatVersion3",
		},
		{
			Name: "conversion clears locks that it has not read", File: "packer/locks.go", Test: "TestLocksStayPlainInFormat3AndBesideManyPlainLocks",
			Original:    "results[0].More || slices",
			Replacement: "slices",
		},
		{
			Name: "lost lock becomes a tombstone", File: "packer/locks.go", Test: "TestLostPlainLockIsNotPackedAsAbsent",
			Original:    "|| slices.ContainsFunc(results[0].Pairs, isTombstone)",
			Replacement: "",
		},
		{
			Name: "join covers plain locks", File: "packer/join.go", Test: "TestPlainLocksBetweenSegmentsOfLocksSurviveJoins",
			Original:    "if isLock(manifests[0].Keys.Begin) {",
			Replacement: "if false {",
		},
		{
			Name: "load reads only the plain locks", File: "load.go", Test: "TestPackingOperationsHaveTheirEffect",
			Original:    "|| hasPackedLocks[index] ||",
			Replacement: "|| hasPackedLocks[index] && false ||",
		},
		{
			Name: "format 2 gets a segment", File: "packer/checkpoint.go", Test: "TestPlainHeadsAreServedAndPackedOverTime",
			Original:    "c.format.Version < mvcc.FormatVersion3",
			Replacement: "false",
		},
		{
			Name: "owner of format 2 writes a head inside a segment", File: "packer/checkpoint.go", Test: "TestOwnerThatAssumesFormat2WritesExistingSegments",
			Original:    "return m == nil, nil",
			Replacement: "return c.format.Version < mvcc.FormatVersion3, nil",
		},
		{
			Name: "reader keeps the old manifests during their commit", File: "writelog/segments.go", Test: "TestRowsSurviveDisturbanceDuringEveryCommitOfPacking",
			Original:    "BeginChange(l.store.Versions.Latest.Load())",
			Replacement: "BeginChange(1 << 62)",
		},
		{
			Name: "run id is reused", File: "packer/change.go", Test: "TestCachedBlocksStayRightAcrossMergesCutsAndMoves",
			Original:    "segment.RunID(c.format.NewChunkID())",
			Replacement: "segment.RunID{Sequence: c.format.NewChunkID().Sequence % 2}",
		},
		{
			Name: "delta drops its tombstones", File: "packer/merge.go", Test: "TestTombstoneOutlivesMergesOfDeltas",
			Original:    "c.writeRun(keys.Begin, merged, false)",
			Replacement: "c.writeRun(keys.Begin, slices.DeleteFunc(merged, func(row kv.Pair) bool { return runCount > 0 && isTombstone(row) }), false)",
		},
		{
			Name: "tombstones start no merge", File: "packer/merge.go", Test: "TestCollectedRowsLeaveNothingInTheStore",
			Original:    "case runCount == len(m.Runs):",
			Replacement: "case runCount == len(m.Runs) && !slices.ContainsFunc(merged, isTombstone):",
		},
		{
			Name: "merged run is not cleared", File: "packer/change.go", Test: "TestPackingOperationsHaveTheirEffect",
			Original:    "c.clearRange(kv.PrefixRange(run.Prefix))",
			Replacement: "",
		},
		{
			Name: "manifest keeps a stale part", File: "packer/change.go", Test: "TestManifestThatShrinksLosesItsLastParts",
			Original:    "len(parts) > keptPartCount",
			Replacement: "len(parts) > 0 && keptPartCount == 0",
		},
		{
			Name: "run is not staged", File: "packer/change.go", Test: "TestRowsSurviveCrashAfterEveryCommitOfPacking",
			Original:    "c.format.MakeStagedSteps(c.values, c.publication, stepBytes)",
			Replacement: "append(mvcc.PackSteps(c.values, stepBytes), c.publication)",
		},
		{
			Name: "step changes a segment twice", File: "packer/checkpoint.go", Test: "TestLargeCheckpointChangesEachSegmentOnceInAStep",
			Original:    "budget.MergeBytes); err != nil || !isComplete",
			Replacement: "budget.MergeBytes); err != nil || !isComplete && false",
		},
		{
			Name: "append of a logged key", File: "writelog/segments.go", Test: "TestDirectWriteIsNotOverwrittenFromTheLog",
			Original:    "r.overlay.HasAnyKey(slices.DeleteFunc(slices.Clone(step), isDirect))",
			Replacement: "slices.ContainsFunc(step[:0], isDirect)",
		},
		{
			Name: "read precedes an append", File: "writelog/segments.go", Test: "TestPackedRegionsMatchTheirModel",
			Original:    "r.overlay.Publish(&commitlog.Entry{}, version, nil)",
			Replacement: "",
		},
		{
			Name: "range deletion leaves the segments", File: "writelog/segments.go", Test: "TestRangeDeletionOfPackedRowsIsAtomicAtEveryCrashPoint",
			Original:    "change.ClearSegments(keys)",
			Replacement: "_ = keys",
		},
		{
			Name: "range deletion relies on its earlier cuts", File: "writelog/segments.go", Test: "TestRangeDeletionCutsASegmentThatSpansItsBoundAgain",
			Original:    "change.CutSegments(ListBounds(ranges), r.log.stepBytes/2)",
			Replacement: "error(nil)",
		},
		{
			Name: "segment starts at a bound that is too long", File: "packer/change.go", Test: "TestLongestKeysAndLargestHeadsArePacked",
			Original:    "!segment.CanBeginAt(c.format.Limits, keys.Begin)",
			Replacement: "false",
		},
		{
			Name: "damaged run stops the checkpoints", File: "packer/merge.go", Test: "TestDamagedBaseFailsItsReadsAndNotTheCheckpoints",
			Original:    "errors.Is(err, block.ErrCorrupt)",
			Replacement: "errors.Is(block.ErrCorrupt, errors.ErrUnsupported)",
		},
		{
			Name: "damaged manifest of the archive stops the checkpoints", File: "packer/archive.go", Test: "TestDamagedArchiveManifestDoesNotStopCheckpoints",
			Original:    "errors.Is(err, block.ErrCorrupt)",
			Replacement: "errors.Is(block.ErrCorrupt, errors.ErrUnsupported)",
		},
		{
			Name: "run that was removed with its staging record counts as damage", File: "../../format/mvcc/unlisted_runs.go",
			Test:        "TestAbandonedRunThatIsRemovedDuringALoadIsNoLostManifest",
			Original:    "if len(result.Pairs) > 0 {",
			Replacement: "if len(result.Pairs) >= 0 {",
		},
		{
			Name: "removal leaves a version in its run", File: "packer/archive.go", Test: "TestCollectedPutInARunStaysHiddenAfterItsDeleteIsRemoved",
			Original:    "next.Type == kv.Clear && target.manifest != nil",
			Replacement: "false",
		},
		{
			Name: "collection leaves a segment that starts in another region", File: "../../format/mvcc/garbage_generations.go",
			Test:        "TestCollectedPutInARunStaysHiddenAfterItsDeleteIsRemoved",
			Original:    "!keys.Contains(begin)",
			Replacement: "len(begin) == 0",
		},
		{
			Name: "collection misses a generation that has only runs", File: "../../format/mvcc/garbage_generations.go",
			Test:        "TestCollectedPutInARunStaysHiddenAfterItsDeleteIsRemoved",
			Original:    "if table == archiveTable {",
			Replacement: "if false {",
		},
		{
			Name: "run is written below a plain version", File: "packer/archive.go", Test: "TestNewerFormOfAnArchivedVersionOverridesTheOlder",
			Original:    "!results[0].More, results[0].Pairs",
			Replacement: "!results[0].More, nil",
		},
		{
			Name: "two regions change one segment of the archive", File: "packer/archive.go", Test: "TestNeitherHalfOfASplitChangesTheArchiveSegmentThatSpansIt",
			Original:    "|| !isOwned ||",
			Replacement: "|| !isOwned && false ||",
		},
		{
			Name: "bulk writes fill the log", File: "writelog/space.go", Test: "TestBulkWritesLeaveLogSpaceForOthers",
			Original:    "truncated = l.truncatedForBulk.Load()",
			Replacement: "",
		},
	})
}
