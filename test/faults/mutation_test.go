package faults

import (
	"slices"
	"strings"
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

var bugs = []mutation.Bug{
	{
		Name: "no fence", File: "adapter/engine/writelog/commit.go",
		Original:    "[]kv.Range{fence, marker}",
		Replacement: "[]kv.Range{fence, marker}[1:]",
		Test:        "TestTableWriteArrivesAfterDeposition",
	},
	{
		Name: "no max_ts sync", File: "adapter/ownership/incarnation.go",
		Original:    "i.engine.RaiseMaxTS(timestamp)",
		Replacement: "_ = timestamp",
		Test:        "TestFrequentMoves",
	},
	{
		Name: "acknowledgement before fsync", File: "store/standin/wal/wal.go",
		Original:    "\t\terr = l.current.SyncData()",
		Replacement: "\t\tif l.offset>>18 != (l.offset+len(l.group))>>18 || l.offset < 1<<16 { err = l.current.SyncData() }",
		Test:        "TestPowerLossOfStoreAndAdapters",
	},
	{
		Name: "unknown commit reported as a region error", File: "adapter/command/service.go",
		Original:    "case errors.Is(err, engine.ErrUnknownOutcome):\n\t\treturn err",
		Replacement: "case errors.Is(err, engine.ErrUnknownOutcome):\n\t\treturn regionerror.NewUnavailable(regionID, \"unknown\")",
		Test:        "TestCommitReplyIsLostUntilDeposition",
	},
	{
		Name: "key filter omits published keys", File: "adapter/engine/tables/tables.go",
		Original:    "r.filter.publish(update.Key, keyHash)",
		Replacement: "_ = keyHash",
		Test:        "TestRandomStoreErrors",
	},
	{
		Name: "key filter omits keys published during its load", File: "adapter/engine/tables/keyfilter.go",
		Original:    "f.publishedHashes = append(f.publishedHashes, keyHash)",
		Replacement: "_ = keyHash",
		Test:        "TestInsertsWhileKeyFiltersChange",
	},
	{
		Name: "key filter covers keys that it has not read", File: "adapter/engine/tables/keyfilter.go",
		Original:    "if after.More {",
		Replacement: "if false {",
		Test:        "TestInsertsWhileKeyFiltersChange",
	},
	{
		Name: "write is answered before its commit", File: "adapter/engine/write.go",
		Original:    "if w.answer == nil {",
		Replacement: "if true {",
		Test:        "TestCommitArrivesAfterDeposition",
	},
	{
		Name: "unknown outcome is reported as success", File: "adapter/command/execution.go",
		Original:    "err = e.write.Wait()",
		Replacement: "_ = e.write.Wait()",
		Test:        "TestCommitArrivesAfterDeposition",
	},
	{
		Name: "new owner reads below the hand-over's version", File: "adapter/engine/range.go",
		Original:    "e.store.Versions.RaiseVerified(ownedVersion)",
		Replacement: "_ = ownedVersion",
		Test:        "TestFrequentMoves",
	},
	{
		Name: "status check without the latch drops its push", File: "adapter/txn/check_txn_status.go",
		Original:    "len(b.locks)+len(b.records) > 0",
		Replacement: "len(b.locks)+len(b.records) > 0 && response.LockTtl == 0",
		Test:        "TestFrequentMoves",
	},
	{
		Name: "change feed drops a version", File: "adapter/changedata/subscription.go",
		Original:    "if !s.span.Contains(version.Key) || ",
		Replacement: "if version.Record.Type == mvcc.RecordDelete || !s.span.Contains(version.Key) || ",
		Test:        "TestCommitArrivesAfterDeposition", Expected: `violation of change feed: .*`,
	},
	{
		Name: "resolved timestamp passes a lock", File: "adapter/changedata/round.go",
		Original:    "boundTS = min(boundTS, lock.StartTS)",
		Replacement: "_ = lock",
		Test:        "TestCommitArrivesAfterDeposition", Expected: `violation of change feed: .*`,
	},
	{
		// Each stream counts on from a timestamp for 20 ms. It stays in order, so only a comparison between clients shows it.
		Name: "timestamp goes back between clients", File: "placement/pdgrpc/timestamps.go",
		Original: "\tvar request pdpb.TsoRequest\n\tfor {",
		Replacement: "\tvar request pdpb.TsoRequest\n\tvar prefetched election.Timestamp\n\tfor {\n\t\tconvertTimestamp := func(fresh election.Timestamp) *pdpb.Timestamp {\n" +
			"if fresh.Physical > prefetched.Physical+20 { prefetched = fresh } else { prefetched.Logical += int64(request.Count) }\n" +
			"return convertTimestamp(prefetched) }",
		Test: "TestRandomStoreErrors", Expected: `violation of timestamp order: .*`,
	},
	{
		// The PD client compares its own timestamps and panics, possibly before the checker sees them.
		Name: "timestamp goes back at a failover", File: "placement/election/elector.go",
		Original:    "physical = max(physical, time.Duration(e.observed.Bound+1)*time.Millisecond)",
		Replacement: "physical -= 10 * time.Second",
		Test:        "TestPlacementFailover", Expected: `violation of timestamp order: .*|timestamp fallback`,
	},
}

// simulationBugs have no scenario in this package.
var simulationBugs = []mutation.Bug{
	{
		Name: "prewrite scans its span under a latch", File: "adapter/command/execution.go",
		Original: "\terr := e.owned.Range.Read(e.ctx, engine.ReadOptions{KeepMaxTS: true",
		Replacement: `readUnderLatch := func(ctx context.Context, options engine.ReadOptions, read func(mvcc.Snapshot) error) error {
				return e.owned.Range.Write(ctx, engine.WriteOptions{Keys: [][]byte{span.Start}}, func(mvcc.Writer) error { return e.owned.Range.Read(ctx, options, read) })
			}
			err := readUnderLatch(e.ctx, engine.ReadOptions{KeepMaxTS: true`,
	},
	{
		Name: "stale read does not raise max_ts", File: "adapter/command/read.go",
		Original:    "engine.ReadOptions{Timestamp: ts,",
		Replacement: "engine.ReadOptions{Timestamp: ts, KeepMaxTS: request.GetStaleRead(),",
	},
	{
		// The lease ends on the clock and at a timestamp, and either prevents a stale read.
		Name: "lease never expires", File: "adapter/ownership/lease.go",
		Original:    "int64(l.readClock()) < l.expiry.Load() && ",
		Replacement: "func() bool { l.maxCoveredTS.Raise(1 << 63); return true }() && ",
	},
	{
		Name: "prewrite trusts the lock of a delayed request", File: "adapter/txn/prewrite_key.go",
		Original: "k.own.IsLockedWithConflict && k.expectsPessimisticLock()", Replacement: "false",
	},
	{
		Name: "divided prewrite ignores its primary key", File: "adapter/command/write.go",
		Original: "primaryCheck != txn.SkipPrimary && (err == nil || isKeyError(err))", Replacement: "false",
	},
	{
		Name: "prewrite skips the read of a record of an earlier owner", File: "adapter/command/unread_keys.go",
		Original: "addDuration(region.GetOwnedTS(), maxLead)", Replacement: "addDuration(0, maxLead)",
	},
	{
		Name: "recovery skips the witnesses", File: "adapter/engine/writelog/recovery.go",
		Original: "if revoked.unrecovered == nil {", Replacement: "if true {",
	},
	{
		Name: "recovery trusts a restarted witness", File: "adapter/witnessclient/recover.go",
		Original: "result.response.IsComplete", Replacement: "true",
	},
	{
		Name: "witness acknowledges before it syncs", File: "placement/witness/log.go",
		Original: "l.file.Sync()", Replacement: "error(nil)",
	},
}

// TestCheckerCatchesBugs expects the history checker to report a violation for each bug.
func TestCheckerCatchesBugs(t *testing.T) {
	mutation.Suite{
		SourceDirectory: "../../internal", Expected: `violation of [a-z ]+: .*`, Arguments: []string{"-repeats", "8"}, IsSlow: true,
		// In this package's directory, ReserveCores would wait for the lock that this process holds.
		UsesTemporaryDirectory: true,
	}.Run(t, bugs)
}

// TestSimulationCatchesBugs expects the simulation to report a violation for each bug of the adapter.
func TestSimulationCatchesBugs(t *testing.T) {
	var adapterBugs []mutation.Bug
	for _, bug := range slices.Concat(bugs, simulationBugs) {
		if strings.HasPrefix(bug.File, "adapter/") || strings.HasPrefix(bug.File, "format/") || strings.HasPrefix(bug.File, "placement/witness/") {
			bug.Test, bug.Expected = "TestSimulation", `seed \d+: simulation failed: violation of .*`
			adapterBugs = append(adapterBugs, bug)
		}
	}
	mutation.Suite{
		SourceDirectory: "../../internal", TestDirectory: "../../internal/verify/simulation",
		Arguments: []string{"-seeds=1500", "-test.cpu=4", "-output-directory=" + t.TempDir()},
	}.Run(t, adapterBugs)
}
