package expiry

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestExpiryTestsCatchBugs(t *testing.T) {
	const rules, tracker, delays, check = "watermark.go", "tracker.go", "delays.go", "../command/expiry.go"
	mutation.Suite{TestDirectory: "../command"}.Run(t, []mutation.Bug{
		{
			Name: "watermark jumps", File: rules, Test: "TestTransactionThatWaitsForDeferredRollbackDoesNotExpire",
			Original: "minCatchUpSpeed = 2", Replacement: "minCatchUpSpeed = 1000",
		},
		{
			Name: "gap between updates is no outage", File: rules, Test: "TestLiveTransactionSurvivesTimestampOutage",
			Original: "addDuration(updateTS, MinOutage))), 0", Replacement: "nowTS+1<<40)), 0",
		},
		{
			Name: "stall has no recovery period", File: rules, Test: "TestRegionTransferDefersRollbackOnlyForTheRemainingRecovery",
			Original: "getElapsedTime(progressTS, nowTS) >= MinOutage", Replacement: "false",
		},
		{
			Name: "failover is no outage", File: rules, Test: "TestLiveTransactionSurvivesFailoverOfAnyAdapter",
			Original: "range records.Failed", Replacement: "range records.Failed[:0]",
		},
		{
			Name: "repeated outages prolong a hold without limit", File: rules, Test: "TestRepeatedLongTimestampGapsDelayRollbacksOnce",
			Original: " || getElapsedTime(hold.EndTS, nowTS) >= MaxRecovery",
		},
		{
			Name: "one adapter stops the watermark for good", File: rules, Test: "TestCrashedTransactionExpiresDuringEndlessPeerStall",
			Original: "-MaxStallLag", Replacement: "-4*time.Minute",
		},
		{
			Name: "unfinished writes are not reported", File: tracker, Test: "TestLiveTransactionSurvivesPeerStallOfHalfAMinute",
			Original: "report.TS = progressTS", Replacement: "_ = progressTS",
		},
		{
			Name: "failed write counts as progress", File: delays, Test: "TestLiveTransactionSurvivesPeerWritesThatFailForHalfAMinute",
			Original: "entry.isRefused = outcome >= Refused",
		},
		{
			Name: "check arrives at the last timestamp before an outage", File: tracker, Test: "TestLiveTransactionSurvivesTimestampOutage",
			Original: "return addDuration(t.config.GetLatestTimestamp())", Replacement: "latestTS, _ := t.config.GetLatestTimestamp(); return latestTS",
		},
		{
			Name: "old timestamp proves that placement answers", File: tracker, Test: "TestCheckWithOldTimestampKeepsOutageProtection",
			Original: " && getElapsedTime(latestTS, clientTS) >= minLead",
		},
		{
			Name: "delays are not shared", File: tracker, Test: "TestDelayOnAnotherAdapterExpiresOnlyCrashedTransactions",
			Original: "len(ids) > 0", Replacement: "false",
		},
		{
			Name: "delays end with their adapter", File: tracker, Test: "TestDelayOutlastsItsAdapter",
			Original: "getDeadline(list.TS, MaxRecovery)", Replacement: "getDeadline(list.TS, 0)",
		},
		{
			Name: "shed request has a short backoff", File: check, Test: "TestShedFirstLockLastsUntilItsFirstHeartbeat",
			Original: "return expiry.RefusedAsBusy", Replacement: "return expiry.Answered",
		},
		{
			Name: "grant ignores a delay on another adapter", File: delays, Test: "TestFirstLockShedByAnotherAdapterLastsUntilItsFirstHeartbeat",
			Original: "!t.IsDelayed(id)", Replacement: "true",
		},
		{
			Name: "blocked prewrite inherits no delay", File: delays, Test: "TestBlockedPrewriteInheritsDelays",
			Original: "slices.ContainsFunc(e.blockers, isBlockerDelayed)", Replacement: "false",
		},
		{
			Name: "missing lock has no TTL", File: check, Test: "TestAsyncCommitThatWaitsForDeferredRollbackDoesNotExpire",
			Original: "ttlMillis = *c.foundTTLMillis", Replacement: "ttlMillis = 0",
		},
		{
			Name: "missing lock counts as just expired", File: check, Test: "TestPartiallyPrewrittenTransactionsShareOneDelay",
			Original: "ttlMillis = *c.foundTTLMillis", Replacement: "ttlMillis = 1 << 30",
		},
	})
}
