package expiry

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// RoundInterval is the period at which each adapter reports its progress and reads the watermark.
	RoundInterval = 200 * time.Millisecond
	// minUpdateInterval makes one adapter update the watermark in each RoundInterval, however many there are.
	minUpdateInterval = RoundInterval * 3 / 4
	// roundTimeout is the lifetime of a read version.
	roundTimeout = 5 * time.Second
	// silentRoundCount is how many rounds in succession fail before the error is logged.
	silentRoundCount = 10
)

var lagGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "kvbridge_expiry_lag_seconds", Help: "How long ago a lock must have expired to be rolled back. It is 0 except after an outage.",
})

// Config holds the dependencies of a Tracker.
type Config struct {
	DB kv.DB
	// GetIncarnation identifies the adapter's newest registration.
	GetIncarnation func() (storeID, incarnation uint64)
	// GetLatestTimestamp returns the last timestamp from placement, or 0, and the time since its arrival.
	GetLatestTimestamp func() (ts uint64, age time.Duration)
	// HasFormat4 reports whether all adapters read the lists of delayed transactions.
	HasFormat4 func() bool
}

// Tracker reports one adapter's progress and delays, and takes turns with the others in updating the watermark.
type Tracker struct {
	DelayTable
	config    Config
	watermark atomic.Uint64
	// delayed is replaced before watermark, so it is at least as recent as an earlier result of GetWatermark.
	delayed atomic.Pointer[delayedRequests]
	// cutOffTS equals the adapter's latest timestamp if clients have got much later ones. It then uses its own clock.
	cutOffTS atomic.Uint64
}

// delayedRequests is the result of one round.
type delayedRequests struct {
	// own is in ascending order.
	own    []RequestID
	others []topology.DelayList
}

// NewTracker returns a Tracker whose watermark is 0 until Run has read it.
func NewTracker(config Config) *Tracker {
	t := &Tracker{config: config}
	t.delayed.Store(&delayedRequests{})
	return t
}

// GetWatermark returns the latest expiry of a lock that may be rolled back. It never waits.
func (t *Tracker) GetWatermark() uint64 { return t.watermark.Load() }

// IsDelayed reports whether any adapter delays, or has just delayed, a request with the given id. It never waits.
// A transaction may be rolled back only if this is false for its GetOwnerID after the call of GetWatermark.
func (t *Tracker) IsDelayed(id RequestID) bool {
	delayed := t.delayed.Load()
	_, isOwn := slices.BinarySearch(delayed.own, id)
	return isOwn || slices.ContainsFunc(delayed.others, func(list topology.DelayList) bool { return list.Contains(uint64(id)) })
}

// EstimateNow returns an estimate of placement's present timestamp, or 0 before the first.
func (t *Tracker) EstimateNow() uint64 {
	return addDuration(t.config.GetLatestTimestamp())
}

// RecordClientTimestamp notes a timestamp that a client has got from placement. If it was issued long
// after the adapter's latest one, the outage has just ended or concerns only the adapters.
func (t *Tracker) RecordClientTimestamp(clientTS uint64) {
	const minLead = MaxRecovery / 2
	if latestTS, age := t.config.GetLatestTimestamp(); age >= minLead && clientTS != math.MaxUint64 && getElapsedTime(latestTS, clientTS) >= minLead {
		t.cutOffTS.Store(latestTS)
	}
}

// Run returns when ctx ends. A failed round needs no handling, because it stops the watermark.
func (t *Tracker) Run(ctx context.Context) {
	for failureCount := 0; ctx.Err() == nil; {
		// After a conflict, another adapter has updated the watermark and this one's report is not stored.
		err := t.runRound(ctx)
		if errors.Is(err, kv.ErrConflict) {
			err = t.runRound(ctx)
		}
		if failureCount++; err == nil {
			failureCount = 0
		} else if failureCount == silentRoundCount {
			slog.Warn("cannot update the expiry watermark, so abandoned locks do not expire", "error", err)
		}
		lagGauge.Set(max(getElapsedTime(t.GetWatermark(), t.getNow()), 0).Seconds())
		_ = clock.Sleep(ctx, RoundInterval)
	}
}

func (t *Tracker) getNow() uint64 {
	latestTS, age := t.config.GetLatestTimestamp()
	if age >= MaxRecovery && t.cutOffTS.Load() == latestTS {
		return addDuration(latestTS, age)
	}
	return latestTS
}

func (t *Tracker) runRound(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	records, err := topology.ReadExpiryRecords(ctx, t.config.DB)
	if err != nil {
		return err
	}
	// The other adapters' timestamps serve one that cannot reach placement.
	nowTS := max(t.getNow(), records.Watermark.UpdateTS)
	if nowTS == 0 {
		return nil
	}
	report := topology.ProgressReport{TS: nowTS}
	report.StoreID, report.Incarnation = t.config.GetIncarnation()
	ids, progressTS := t.collectDelays(nowTS, records.Watermark.TS, t.IsDelayed)
	others, changedLists := selectDelayLists(records, report.Incarnation)
	t.delayed.Store(&delayedRequests{own: ids, others: others})
	t.watermark.Store(records.Watermark.TS)
	if !t.config.HasFormat4() {
		// Adapters of 0.5.0 follow only the watermark, so a delay must stop it for all transactions.
		report.TS = progressTS
	} else if len(ids) > 0 {
		changedLists = append(changedLists, topology.DelayList{Incarnation: report.Incarnation, TS: nowTS, Intervals: buildIntervals(ids, maxIntervalCount)})
	}
	if getElapsedTime(records.Watermark.UpdateTS, nowTS) < minUpdateInterval {
		return records.Commit(ctx, t.config.DB, report, nil, changedLists...)
	}
	watermark := advanceWatermark(records, nowTS)
	if err = records.Commit(ctx, t.config.DB, report, &watermark, changedLists...); err == nil {
		t.watermark.Store(watermark.TS)
	}
	return err
}

// selectDelayLists returns the lists of other incarnations that still apply, and an empty replacement for each remaining one.
// A list that is not renewed applies for MaxRecovery, in which its clients continue on another adapter.
func selectDelayLists(records topology.ExpiryRecords, ownIncarnation uint64) (others, cleared []topology.DelayList) {
	for _, list := range records.Delays {
		if list.Incarnation != ownIncarnation && getDeadline(list.TS, MaxRecovery) > records.Watermark.TS {
			others = append(others, list)
		} else {
			cleared = append(cleared, topology.DelayList{Incarnation: list.Incarnation})
		}
	}
	return others, cleared
}
