package command

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// maxTimestampDrift is how far a request may raise max_ts ahead of placement.
	maxTimestampDrift = ownership.MaxTimestampDrift
	// timestampTimeout bounds one request to placement.
	timestampTimeout = 2 * time.Second
	// timestampProbeInterval is the period at which placement is asked for a timestamp.
	timestampProbeInterval = 200 * time.Millisecond
)

// timestampTracker follows placement's timestamps. It refuses those from the
// future, since one of them in max_ts would give later async commits a timestamp
// that no reader reaches, and it notices when placement issues none.
type timestampTracker struct {
	getTimestamp func(ctx context.Context) (uint64, error)
	// latest is the greatest timestamp fetched from placement. It is written under mutex.
	latest atomic.Uint64

	mutex sync.Mutex
	// fetchTime is the end of the last successful fetch.
	fetchTime time.Time
	// hasFailed is set from a failed fetch until a successful one.
	hasFailed bool
	// recoveryEnd is when clients have had time to resume after the last outage.
	recoveryEnd time.Time
	// isRecoveryAssumed means that recoveryEnd was set during the present outage.
	isRecoveryAssumed bool
	// probedTimestamps holds latest after each of the last successful probes, oldest first.
	probedTimestamps []uint64
	// longestOutage is the longest of the last outages whose recovery periods overlap.
	longestOutage time.Duration
	// recoveryEnd does not apply to the locks that expired before minAffectedTS.
	minAffectedTS uint64
}

// getAllowedDrift returns the drift for the commands that take their timestamps
// from locks: ScanLock, CheckTxnStatus, CheckSecondaryLocks and Cleanup.
func getAllowedDrift(request *kvrpcpb.Context) time.Duration {
	if request.GetRequestOrigin() == kvrpcpb.RequestOrigin_RequestOriginTiDB {
		return maxTimestampDrift
	}
	return 0
}

func addDuration(ts uint64, duration time.Duration) uint64 {
	return ts + oracle.ComposeTS(duration.Milliseconds(), 0)
}

// runProbes fetches timestamps until ctx ends.
func (t *timestampTracker) runProbes(ctx context.Context) {
	for t.fetchLatest(ctx); clock.Sleep(ctx, timestampProbeInterval) == nil; {
		if t.fetchLatest(ctx) {
			t.recordProbe()
		}
	}
}

func countProbes(duration time.Duration) int { return int(duration/timestampProbeInterval) + 1 }

func (t *timestampTracker) recordProbe() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.probedTimestamps = append(t.probedTimestamps, t.latest.Load())
	if len(t.probedTimestamps) > countProbes(maxTimestampRecovery) {
		t.probedTimestamps = t.probedTimestamps[1:]
	}
}

// measureOutage returns longestOutage and minAffectedTS for an outage that began at fetchTime. A lock
// is unaffected if placement has answered for a whole recovery period between its expiry and the
// outage, so that a series of outages starves no check. It requires t.mutex.
func (t *timestampTracker) measureOutage(outage time.Duration) (longestOutage time.Duration, minAffectedTS uint64) {
	if t.fetchTime.Before(t.recoveryEnd) {
		outage = max(outage, t.longestOutage)
	}
	if index := len(t.probedTimestamps) - countProbes(computeRecoveryDuration(outage)); index >= 0 {
		return outage, t.probedTimestamps[index]
	}
	return outage, 0
}

// isKnownValid reports whether validate would accept ts without asking placement.
func (t *timestampTracker) isKnownValid(ts uint64, drift time.Duration) bool {
	return ts <= addDuration(t.latest.Load(), drift) || ts == mvcc.MaxTimestamp
}

// validate refuses a ts that is more than drift ahead of placement. While placement
// does not answer, the limit is extrapolated from its last timestamp, with
// maxTimestampDrift for the error of that estimate.
func (t *timestampTracker) validate(ctx context.Context, ts uint64, drift time.Duration) error {
	if t.isKnownValid(ts, drift) {
		return nil
	}
	if !t.refresh(ctx) {
		if err := ctx.Err(); err != nil {
			return err
		}
		if t.latest.Load() == 0 {
			return &regionerror.Error{Wire: &errorpb.Error{
				Message: "adapter has no timestamp from placement yet", MaxTimestampNotSynced: &errorpb.MaxTimestampNotSynced{},
			}}
		}
		drift = maxTimestampDrift + t.getAge()
	}
	if limit := addDuration(t.latest.Load(), drift); ts > limit {
		return regionerror.NewMessage("invalid max_ts update: %d exceeds the limit %d", ts, limit)
	}
	return nil
}

// isIssued reports whether every timestamp that placement issues from now on is known to exceed ts.
func (t *timestampTracker) isIssued(ctx context.Context, ts uint64) bool {
	return ts <= t.latest.Load() || t.refresh(ctx) && ts <= t.latest.Load()
}

// refresh reports whether latest is now current. After a failure, requests do not
// wait for placement until a probe has succeeded.
func (t *timestampTracker) refresh(ctx context.Context) bool {
	t.mutex.Lock()
	hasFailed := t.hasFailed
	t.mutex.Unlock()
	return !hasFailed && t.fetchLatest(ctx)
}

// fetchLatest reports whether placement answered.
func (t *timestampTracker) fetchLatest(ctx context.Context) bool {
	timeoutContext, cancel := context.WithTimeout(ctx, timestampTimeout)
	defer cancel()
	ts, err := t.getTimestamp(timeoutContext)
	if err != nil && ctx.Err() != nil {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasFailed = err != nil; t.hasFailed {
		return false
	}
	now := time.Now()
	if outage := now.Sub(t.fetchTime); outage >= minOutage && !t.fetchTime.IsZero() {
		t.extendRecovery(outage)
	}
	t.latest.Store(max(t.latest.Load(), ts))
	t.fetchTime, t.isRecoveryAssumed = now, false
	return true
}

// getAge returns the time since the last successful fetch, or 0 before the first.
func (t *timestampTracker) getAge() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.fetchTime.IsZero() {
		return 0
	}
	return time.Since(t.fetchTime)
}

// extendRecovery requires t.mutex.
func (t *timestampTracker) extendRecovery(outage time.Duration) {
	t.longestOutage, t.minAffectedTS = t.measureOutage(outage)
	if end := time.Now().Add(computeRecoveryDuration(outage)); end.After(t.recoveryEnd) {
		t.recoveryEnd = end
	}
}

// isRecoveringFromOutage reports whether the client of a lock that expired at expiryTS
// may still lack the timestamp that a commit or a heartbeat needs.
func (t *timestampTracker) isRecoveringFromOutage(expiryTS uint64) bool {
	outage := t.getAge()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if minOutage <= outage && outage < maxTimestampRecovery {
		_, minAffectedTS := t.measureOutage(outage)
		return expiryTS >= minAffectedTS
	}
	if outage >= maxTimestampRecovery && !t.isRecoveryAssumed {
		// The caller has a timestamp, so the outage has just ended or concerns only
		// this adapter. One recovery period covers the first case and ends the second.
		t.isRecoveryAssumed = true
		t.extendRecovery(outage)
	}
	return time.Now().Before(t.recoveryEnd) && expiryTS >= t.minAffectedTS
}
