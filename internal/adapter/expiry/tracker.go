package expiry

import (
	"context"
	"errors"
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
	// GetWriteProgress returns nowTS, or the earlier value of nowTS that followed the start of the oldest unfinished write.
	GetWriteProgress func(nowTS uint64) uint64
}

// Tracker reports one adapter's progress, and takes turns with the others in updating the watermark.
type Tracker struct {
	config    Config
	watermark atomic.Uint64
	// isCutOff means that clients get timestamps and this adapter does not, so it uses its own clock.
	isCutOff atomic.Bool
}

// NewTracker returns a Tracker whose watermark is 0 until Run has read it.
func NewTracker(config Config) *Tracker {
	return &Tracker{config: config}
}

// GetWatermark returns the latest expiry of a lock that may be rolled back. It never waits.
func (t *Tracker) GetWatermark() uint64 { return t.watermark.Load() }

// RecordStatusCheck notes the arrival of a status check, and returns an estimate of placement's present timestamp.
func (t *Tracker) RecordStatusCheck() (nowTS uint64) {
	latestTS, age := t.config.GetLatestTimestamp()
	if age >= MaxRecovery {
		// The check's client has a timestamp, so the outage has just ended or concerns only the adapters.
		t.isCutOff.Store(true)
	}
	return addDuration(latestTS, age)
}

// Run returns when ctx ends. A failed round needs no handling, because it stops the watermark.
func (t *Tracker) Run(ctx context.Context) {
	for ctx.Err() == nil {
		// After a conflict, another adapter has updated the watermark and this one's report is not stored.
		if err := t.runRound(ctx); errors.Is(err, kv.ErrConflict) {
			_ = t.runRound(ctx)
		}
		lagGauge.Set(max(getElapsedTime(t.GetWatermark(), t.getNow()), 0).Seconds())
		_ = clock.Sleep(ctx, RoundInterval)
	}
}

func (t *Tracker) getNow() uint64 {
	latestTS, age := t.config.GetLatestTimestamp()
	if age < MaxRecovery {
		t.isCutOff.Store(false)
	} else if t.isCutOff.Load() {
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
	t.watermark.Store(records.Watermark.TS)
	// The other adapters' timestamps serve one that cannot reach placement.
	nowTS := max(t.getNow(), records.Watermark.UpdateTS)
	if nowTS == 0 {
		return nil
	}
	report := topology.ProgressReport{TS: t.config.GetWriteProgress(nowTS)}
	report.StoreID, report.Incarnation = t.config.GetIncarnation()
	if getElapsedTime(records.Watermark.UpdateTS, nowTS) < minUpdateInterval {
		return records.Commit(ctx, t.config.DB, report, nil)
	}
	watermark := advanceWatermark(records, nowTS)
	if err = records.Commit(ctx, t.config.DB, report, &watermark); err == nil {
		t.watermark.Store(watermark.TS)
	}
	return err
}
