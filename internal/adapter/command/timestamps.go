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
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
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
// that no reader reaches.
type timestampTracker struct {
	getTimestamp func(ctx context.Context) (uint64, error)
	// latest is the greatest timestamp fetched from placement. It is written under mutex.
	latest atomic.Uint64

	mutex sync.Mutex
	// fetchTime is the end of the last successful fetch.
	fetchTime time.Time
	// hasFailed is set from a failed fetch until a successful one.
	hasFailed bool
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
		t.fetchLatest(ctx)
	}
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
		_, age := t.getLatest()
		drift = maxTimestampDrift + age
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
	defer scheduler.BeginWait(ctx, scheduler.WaitPlacement).End()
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
	t.latest.Store(max(t.latest.Load(), ts))
	t.fetchTime = time.Now()
	return true
}

// getLatest returns latest and the time since the last successful fetch. Both are 0 before the first.
func (t *timestampTracker) getLatest() (ts uint64, age time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.fetchTime.IsZero() {
		return 0, 0
	}
	return t.latest.Load(), time.Since(t.fetchTime)
}
