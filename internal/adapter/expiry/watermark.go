package expiry

import (
	"slices"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// MinOutage is the time without progress that counts as an outage, and the distance by which the watermark
	// is ahead of the oldest progress. It is well below client-go's shortest lock TTL, 3 s.
	MinOutage = 1200 * time.Millisecond
	// MaxRecovery bounds the time that clients get to resume after an outage. client-go stays on the connection of a
	// frozen adapter for 14 s, and sends a lock's first heartbeat 10 s after its grant; each can add a backoff of 2 s.
	MaxRecovery = 16 * time.Second
	// restartRecovery follows the return of a failed adapter, after which no connection to it is silent.
	// It is client-go's longest backoff.
	restartRecovery = 2 * time.Second
	// MaxStallLag is how far one adapter can hold the watermark back while others commit, and how long one request counts as delayed.
	// It exceeds the 40 s for which client-go retries a prewrite or commit.
	MaxStallLag = 45 * time.Second

	// A watermark that lags advances at minCatchUpSpeed, or at the speed that covers its lag in catchUpTime. It never
	// jumps: a transaction that waits for an expired lock needs time between that lock's rollback and its own expiry.
	minCatchUpSpeed = 2
	catchUpTime     = 6 * time.Second
)

func addDuration(ts uint64, duration time.Duration) uint64 {
	return oracle.ComposeTS(max(oracle.ExtractPhysical(ts)+duration.Milliseconds(), 0), oracle.ExtractLogical(ts))
}

// getElapsedTime is negative if startTS is the later timestamp.
func getElapsedTime(startTS, endTS uint64) time.Duration {
	return time.Duration(oracle.ExtractPhysical(endTS)-oracle.ExtractPhysical(startTS)) * time.Millisecond
}

// newHold returns the hold for an outage from startTS until nowTS.
func newHold(startTS, nowTS, limitTS uint64) topology.ExpiryHold {
	return topology.ExpiryHold{
		StartTS: startTS, EndTS: nowTS, LimitTS: limitTS, RemainingRecovery: min(2*getElapsedTime(startTS, nowTS), MaxRecovery)}
}

// getProgressLimit returns the highest watermark beside an adapter whose last progress was at progressTS.
func getProgressLimit(progressTS, nowTS uint64) uint64 {
	return max(addDuration(progressTS, MinOutage), addDuration(nowTS, -MaxStallLag))
}

// advanceWatermark returns the successor of records.Watermark at nowTS, which exceeds its UpdateTS.
func advanceWatermark(records topology.ExpiryRecords, nowTS uint64) topology.ExpiryWatermark {
	previous := records.Watermark
	if previous.UpdateTS == 0 {
		return topology.ExpiryWatermark{TS: addDuration(nowTS, MinOutage), UpdateTS: nowTS}
	}
	progressTS := nowTS
	for _, report := range records.Running {
		progressTS = min(progressTS, report.TS)
	}
	holds := updateHolds(records, progressTS, nowTS)
	limitTS := getProgressLimit(progressTS, nowTS)
	for _, hold := range holds {
		limitTS = min(limitTS, hold.LimitTS)
	}
	speed := max(minCatchUpSpeed, getElapsedTime(previous.TS, nowTS).Seconds()/catchUpTime.Seconds())
	step := time.Duration(speed * float64(min(getElapsedTime(previous.UpdateTS, nowTS), MinOutage)))
	return topology.ExpiryWatermark{TS: max(previous.TS, min(addDuration(previous.TS, step), limitTS)), UpdateTS: nowTS, Holds: holds}
}

// updateHolds adds the outages that records show at nowTS, and removes those from which clients have recovered.
// progressTS is the oldest of records.Running.
func updateHolds(records topology.ExpiryRecords, progressTS, nowTS uint64) []topology.ExpiryHold {
	holds, updateTS := slices.Clone(records.Watermark.Holds), records.Watermark.UpdateTS
	recoveredTime := getElapsedTime(updateTS, nowTS)
	if recoveredTime >= MinOutage {
		// No adapter had both a timestamp and the store.
		holds, recoveredTime = append(holds, newHold(updateTS, nowTS, addDuration(updateTS, MinOutage))), 0
	}
	if getElapsedTime(progressTS, nowTS) >= MinOutage {
		hold := newHold(progressTS, nowTS, getProgressLimit(progressTS, nowTS))
		// A stall that lasts replaces its own hold.
		holds = slices.DeleteFunc(holds, func(earlier topology.ExpiryHold) bool {
			return earlier.StartTS == progressTS && earlier.LimitTS == getProgressLimit(progressTS, earlier.EndTS) && earlier.FailedStoreID == 0
		})
		holds, recoveredTime = append(holds, hold), 0
	}
	for index := range holds {
		hold := &holds[index]
		hold.RemainingRecovery -= recoveredTime
		if slices.ContainsFunc(records.Running, func(report topology.ProgressReport) bool { return report.StoreID == hold.FailedStoreID }) {
			hold.RemainingRecovery = min(hold.RemainingRecovery, restartRecovery)
		}
	}
	for _, report := range records.Failed {
		holds = append(holds, topology.ExpiryHold{StartTS: report.TS, EndTS: nowTS,
			LimitTS: getProgressLimit(report.TS, nowTS), FailedStoreID: report.StoreID, RemainingRecovery: MaxRecovery})
	}
	// Later outages prolong a hold only up to MaxRecovery, so that a series of them starves no rollback.
	return slices.DeleteFunc(holds, func(hold topology.ExpiryHold) bool {
		return hold.RemainingRecovery <= 0 || getElapsedTime(hold.EndTS, nowTS) >= MaxRecovery
	})
}
