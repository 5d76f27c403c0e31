package expiry

import (
	"testing"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestExpiryTestsCatchBugs(t *testing.T) {
	const rules, tracker, check = "watermark.go", "tracker.go", "../command/expiry.go"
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
			Name: "stall has no recovery period", File: rules, Test: "TestLiveTransactionSurvivesWriteStall",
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
			Original: "t.config.GetWriteProgress(nowTS)", Replacement: "nowTS",
		},
		{
			Name: "failed write counts as progress", File: "../command/stalls.go", Test: "TestLiveTransactionSurvivesPeerWritesThatFailForHalfAMinute",
			Original: "g.hasFailed.Store(true)",
		},
		{
			Name: "check arrives at the last timestamp before an outage", File: tracker, Test: "TestLiveTransactionSurvivesTimestampOutage",
			Original: "}\n\treturn addDuration(latestTS, age)", Replacement: "}\n\treturn latestTS",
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
