package command

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// maxTimestampDrift is how far a request may raise max_ts ahead of placement.
	maxTimestampDrift = 60 * time.Second
	// timestampTimeout bounds the wait for placement's confirmation.
	timestampTimeout = 2 * time.Second
)

// timestampValidator refuses timestamps from the future. One of them in max_ts
// would give later async commits a timestamp that no reader reaches.
type timestampValidator struct {
	getTimestamp func(ctx context.Context) (uint64, error)
	// latest is the greatest timestamp fetched from placement.
	latest atomic.Uint64
	// failureTime is the end of the last fetch if that failed, and otherwise nil.
	failureTime atomic.Pointer[time.Time]
	isProbing   atomic.Bool
}

// getAllowedDrift returns the drift for the commands that take their timestamps
// from locks: ScanLock, CheckTxnStatus, CheckSecondaryLocks and Cleanup.
func getAllowedDrift(request *kvrpcpb.Context) time.Duration {
	if request.GetRequestOrigin() == kvrpcpb.RequestOrigin_RequestOriginTiDB {
		return maxTimestampDrift
	}
	return 0
}

// validate asks placement only if ts exceeds the known limit. As in TiKV, ts is
// accepted when placement does not answer. After a failure, requests stop waiting
// for placement and one probe at a time looks for its return.
func (v *timestampValidator) validate(ctx context.Context, ts uint64, drift time.Duration) error {
	allowance := oracle.ComposeTS(drift.Milliseconds(), 0)
	if ts <= v.latest.Load()+allowance || ts == mvcc.MaxTimestamp {
		return nil
	}
	if failureTime := v.failureTime.Load(); failureTime != nil && time.Since(*failureTime) < 2*timestampTimeout {
		if v.isProbing.CompareAndSwap(false, true) {
			go func() {
				defer v.isProbing.Store(false)
				v.fetchLatest(context.WithoutCancel(ctx))
			}()
		}
		return nil
	}
	if !v.fetchLatest(ctx) {
		return ctx.Err()
	}
	if limit := v.latest.Load() + allowance; ts > limit {
		return txn.NewMessageError("invalid max_ts update: %d exceeds the limit %d", ts, limit)
	}
	return nil
}

// fetchLatest reports whether placement answered.
func (v *timestampValidator) fetchLatest(ctx context.Context) bool {
	timeoutContext, cancel := context.WithTimeout(ctx, timestampTimeout)
	defer cancel()
	now, err := v.getTimestamp(timeoutContext)
	if err != nil {
		if ctx.Err() == nil {
			v.failureTime.Store(new(time.Now()))
		}
		return false
	}
	for latest := v.latest.Load(); latest < now && !v.latest.CompareAndSwap(latest, now); {
		latest = v.latest.Load()
	}
	v.failureTime.Store(nil)
	return true
}
