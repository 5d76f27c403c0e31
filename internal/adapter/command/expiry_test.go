package command

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/expiry"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// clockStep is the resolution at which a fixture's timestamps follow the time. A jump of 1.2 s is an outage.
const clockStep = 50 * time.Millisecond

// advanceTime lets duration pass, also in the timestamps that the adapter knows.
func (f *fixture) advanceTime(duration time.Duration) {
	for ; duration > 0; duration -= clockStep {
		if !f.isClockRunning {
			f.advanceTS(min(duration, clockStep))
		}
		time.Sleep(min(duration, clockStep))
	}
}

// startClock makes the timestamps follow the time until the test ends.
func (f *fixture) startClock() *fixture {
	f.isClockRunning = true
	go func() {
		for clock.Sleep(f.ctx, clockStep) == nil {
			f.advanceTS(clockStep)
		}
	}()
	// The adapter reports its progress for the first time.
	time.Sleep(time.Second)
	return f
}

func runWithClock(t *testing.T, test func(*testing.T, *fixture)) {
	runWithFixture(t, func(t *testing.T, f *fixture) { test(t, f.startClock()) })
}

// runInFormat3 is runWithClock during an upgrade from 0.5.0, where any delayed request stops the watermark.
func runInFormat3(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		db := memkv.New()
		_, err := topology.NewCatalog(db, nil).Update(t.Context(), func(change *topology.Change) error {
			change.SetInitialFormat(mvcc.FormatVersion3)
			return nil
		})
		require.NoError(t, err)
		f := newFixtureWithOwnership(t, ownership.Config{DB: db, LeaseDuration: time.Hour})
		require.False(t, f.config.Regions.Topology().HasFormat4())
		test(t, f.startClock())
	})
}

// runInBothFormats calls runWithClock and runInFormat3.
func runInBothFormats(t *testing.T, test func(*testing.T, *fixture)) {
	runWithClock(t, test)
	runInFormat3(t, test)
}

// selectFormats returns runInBothFormats, unless the fault is another transaction's stall. That defers a rollback only in format 3.
func selectFormats(faultName string) func(*testing.T, func(*testing.T, *fixture)) {
	if strings.Contains(faultName, "stall") {
		return runInFormat3
	}
	return runInBothFormats
}

// ignoreTimestampJumps stores a watermark that is never updated again, and above the end of any delay.
func (f *fixture) ignoreTimestampJumps() {
	const distantTS = math.MaxUint64
	for f.expiry.GetWatermark() != distantTS {
		records, err := topology.ReadExpiryRecords(f.ctx, f.store.DB)
		require.NoError(f.t, err)
		// The loop repeats a commit that conflicts.
		_ = records.Commit(f.ctx, f.store.DB, topology.ProgressReport{}, &topology.ExpiryWatermark{TS: distantTS, UpdateTS: math.MaxInt64})
		time.Sleep(expiry.RoundInterval)
	}
}

// endOtherAdapter registers a second adapter, and revokes or releases its fence.
func (f *fixture) endOtherAdapter(isFailure bool) {
	catalog := topology.NewCatalog(f.store.DB, nil)
	var other *topology.Adapter
	_, err := catalog.Update(f.ctx, func(change *topology.Change) error {
		other = change.Register(topology.Adapter{Address: "127.0.0.1:2"})
		return nil
	})
	require.NoError(f.t, err)
	records, err := topology.ReadExpiryRecords(f.ctx, f.store.DB)
	require.NoError(f.t, err)
	report := topology.ProgressReport{StoreID: other.StoreID, Incarnation: other.Incarnation, TS: f.allocateTS()}
	require.NoError(f.t, records.Commit(f.ctx, f.store.DB, report, nil))
	_, err = catalog.Update(f.ctx, func(change *topology.Change) error {
		if isFailure {
			change.Revoke(other.StoreID, topology.HeartbeatValue(other.Incarnation, 0))
		} else {
			change.ReleaseFence(other.StoreID)
		}
		return nil
	})
	require.NoError(f.t, err)
}

// requireLateCommit checks the expired transaction startTS, whose client commits after delay.
func (f *fixture) requireLateCommit(key []byte, startTS uint64, delay time.Duration) {
	defer time.AfterFunc(delay, func() { f.commitKeys(startTS, key) }).Stop()
	require.NotZero(f.t, f.checkPrewriteStatus(key, startTS).CommitVersion)
	synctest.Wait()
}

func TestLiveTransactionSurvivesFailoverOfAnyAdapter(t *testing.T) {
	runWithClock(t, func(_ *testing.T, f *fixture) {
		key := []byte("key")
		startTS := f.prewriteKeys("value", key)
		f.endOtherAdapter(true)
		f.advanceTime(4 * time.Second)
		f.requireLateCommit(key, startTS, 10*time.Second)
	})
}

func TestCleanupAfterFailoverWaitsForLiveTransaction(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		startTS := f.prewriteKeys("value", key)
		f.endOtherAdapter(true)
		f.advanceTime(4 * time.Second)
		defer time.AfterFunc(10*time.Second, func() { f.commitKeys(startTS, key) }).Stop()
		response, err := f.KvCleanup(f.ctx, &kvrpcpb.CleanupRequest{Context: f.context, Key: key, StartVersion: startTS, CurrentTs: f.allocateTS()})
		require.NoError(t, err)
		require.NotZero(t, response.CommitVersion)
		synctest.Wait()
	})
}

func TestShutdownOfAnotherAdapterDefersNoRollback(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		startTS := f.prewriteKeys("value", key)
		f.endOtherAdapter(false)
		f.advanceTime(4 * time.Second)
		startTime := time.Now()
		require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(key, startTS).Action)
		require.Less(t, time.Since(startTime), deferralPollInterval)
	})
}

func TestLiveTransactionSurvivesRestartOfItsAdapter(t *testing.T) {
	for _, isCrash := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			key, startTime := []byte("key"), time.Now()
			config := ownership.Config{DB: memkv.New(), ReadClock: func() time.Duration { return time.Since(startTime) }}
			first := newFixtureWithOwnership(t, config).startClock()
			startTS := first.prewriteKeys("value", key)
			if first.Close(); isCrash {
				first.config.Regions.Close()
			} else {
				require.NoError(t, first.config.Regions.Shutdown(t.Context()))
			}
			// The restart takes a minute.
			second := newFixtureWithOwnership(t, config)
			second.advanceTS(time.Minute)
			second.startClock().requireLateCommit(key, startTS, 14*time.Second)
		})
	}
}

// stallCommits holds the commits of commands for duration, but not the lease's heartbeats.
func (f *fixture) stallCommits(duration time.Duration) {
	gate := make(chan struct{})
	f.store.gate.Store(&gate)
	time.AfterFunc(duration, func() { close(gate) })
}

func TestLiveTransactionSurvivesWriteStall(t *testing.T) {
	const stall = 45 * time.Second
	for _, checkDelay := range []time.Duration{4 * time.Second, stall + time.Second} {
		test := func(_ *testing.T, f *fixture) {
			key := []byte("key")
			startTS := f.prewriteKeys("value", key)
			f.stallCommits(stall)
			go func() { _, _ = f.KvPrewrite(f.ctx, f.buildPrewrite(startTS, nil, []byte("secondary"))) }()
			f.advanceTime(checkDelay)
			f.requireLateCommit(key, startTS, stall+10*time.Second-checkDelay)
		}
		runInBothFormats(t, test)
	}
}

func TestWriteStallDefersRollbacksOnOtherAdapters(t *testing.T) {
	const stall, shortestLockTTL, sampleInterval = 45 * time.Second, 3 * time.Second, 100 * time.Millisecond
	runInFormat3(t, func(t *testing.T, f *fixture) {
		stalled, stalledKey, key := f.Service, []byte("a"), []byte("key")
		f.splitAt(key)
		other := f.startSecondAdapter()
		stalledContext := f.buildContext(stalledKey)
		f.transferRegion(key, other)
		stalledPrewrite := f.buildPrewrite(f.allocateTS(), nil, stalledKey)
		stalledPrewrite.Context = stalledContext

		prewriteExpiredLock := func() (startTS uint64) {
			key = append(key, 'y')
			startTS = f.allocateTS() - addDuration(0, shortestLockTTL+sampleInterval)
			response, err := f.KvPrewrite(f.ctx, f.buildPrewrite(startTS, nil, key))
			require.NoError(t, err)
			require.Zero(t, response.Size(), response)
			return startTS
		}
		requireImmediateRollback := func() {
			startTS, startTime := prewriteExpiredLock(), time.Now()
			require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(key, startTS).Action)
			require.Less(t, time.Since(startTime), deferralPollInterval)
		}

		requireImmediateRollback()
		startTime := time.Now()
		f.stallCommits(stall)
		go func() { _, _ = stalled.KvPrewrite(f.ctx, stalledPrewrite) }()
		f.advanceTime(shortestLockTTL - sampleInterval)
		for time.Since(startTime) < stall+10*time.Second {
			startTS := prewriteExpiredLock()
			f.requireLateCommit(key, startTS, sampleInterval/2)
		}
		// The rest of the recovery period passes, and the watermark catches up.
		f.advanceTime(2 * expiry.MaxRecovery)
		requireImmediateRollback()
	})
}

// transferRegion moves the region of key to target, and directs further commands there.
func (f *fixture) transferRegion(key []byte, target *ownership.Manager) {
	regionID := f.buildContext(key).RegionId
	_, err := topology.NewCatalog(f.store.DB, nil).Update(f.ctx, func(change *topology.Change) error {
		change.AddPeer(regionID, target.StoreID())
		require.True(f.t, change.Transfer(regionID, target.StoreID()))
		return nil
	})
	require.NoError(f.t, err)
	f.advanceTime(time.Minute)
	f.switchAdapter(target, regionID)
}

// shutDownAndTransferRegion shuts the adapter down, and directs further commands to successor.
func (f *fixture) shutDownAndTransferRegion(successor *ownership.Manager) {
	f.Close()
	require.NoError(f.t, f.config.Regions.Shutdown(f.ctx))
	f.switchAdapter(successor, f.context.RegionId)
}

// switchAdapter directs further commands to successor, which owns the region regionID.
func (f *fixture) switchAdapter(successor *ownership.Manager, regionID uint64) {
	view, err := successor.RefreshTopology(f.ctx, f.config.Regions.Topology().Sequence())
	require.NoError(f.t, err)
	f.Service = f.startService(successor)
	record := view.GetRegion(regionID)
	f.context = &kvrpcpb.Context{RegionId: record.ID, RegionEpoch: record.Epoch(), Peer: record.Leader()}
}

func (f *fixture) startService(regions *ownership.Manager) *Service {
	service, err := NewService(Config{Regions: regions, GetTimestamp: f.config.GetTimestamp,
		Dial: func(string) (*grpc.ClientConn, error) { return nil, errors.ErrUnsupported }})
	require.NoError(f.t, err)
	f.t.Cleanup(service.Close)
	synctest.Wait() // It reads the watermark.
	return service
}

func (f *fixture) startSecondAdapter() *ownership.Manager {
	regions, err := ownership.Start(f.ctx, ownership.Config{
		DB: f.store.DB, Address: "127.0.0.1:2", GetTimestamp: f.config.GetTimestamp, Engine: engine.DefaultConfig(),
		LeaseDuration: time.Hour, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(f.t, err)
	f.t.Cleanup(regions.Close)
	return regions
}

func TestLiveTransactionSurvivesRegionTransferAfterOutage(t *testing.T) {
	const outage = 45 * time.Second
	for name, runOutage := range map[string]func(*fixture){
		"write stall": func(f *fixture) {
			f.stallCommits(outage)
			f.prewriteKeys("value", []byte("other"))
		},
		"timestamp outage": func(f *fixture) {
			f.isPlacementFrozen.Store(true)
			time.Sleep(outage)
			f.isPlacementFrozen.Store(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			selectFormats(name)(t, func(_ *testing.T, f *fixture) {
				key, successor := []byte("key"), f.startSecondAdapter()
				startTS := f.prewriteKeys("value", key)
				runOutage(f)
				f.advanceTime(4 * time.Second)
				f.shutDownAndTransferRegion(successor)
				f.requireLateCommit(key, startTS, 10*time.Second)
			})
		})
	}
}

// 2 s of the recovery period remain after a stall of 3 s, and the watermark then needs 1 s to reach the lock.
// The stall is measured in rounds of 200 ms.
func TestRegionTransferDefersRollbackOnlyForTheRemainingRecovery(t *testing.T) {
	for stall, expectedDelay := range map[time.Duration]time.Duration{0: 0, 3 * time.Second: 3 * time.Second} {
		runInFormat3(t, func(t *testing.T, f *fixture) {
			key, successor := []byte("key"), f.startSecondAdapter()
			f.stallCommits(stall)
			startTS := f.prewriteKeys("value", key)
			f.advanceTime(4 * time.Second)
			f.shutDownAndTransferRegion(successor)
			startTime := time.Now()
			require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(key, startTS).Action)
			require.InDelta(t, expectedDelay, time.Since(startTime), float64(expectedDelay/2))
		})
	}
}

// throttledStore delays all commits without immediate priority until endTime.
type throttledStore struct {
	kv.DB
	endTime atomic.Pointer[time.Time]
}

func (s *throttledStore) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if endTime := s.endTime.Load(); endTime != nil && commit.Priority != kv.PriorityImmediate {
		time.Sleep(time.Until(*endTime))
	}
	return s.DB.Commit(ctx, commit)
}

func TestIdleAdapterNoticesWriteStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, store := []byte("key"), &throttledStore{DB: memkv.New()}
		f := newFixtureWithOwnership(t, ownership.Config{DB: store, LeaseDuration: time.Hour}).startClock()
		startTS := f.prewriteKeys("value", key)
		store.endTime.Store(new(time.Now().Add(10 * time.Second)))
		f.advanceTime(4 * time.Second)
		f.requireLateCommit(key, startTS, 7*time.Second)
	})
}

func TestCrashedTransactionExpiresDuringRepeatedFailoversAndStalls(t *testing.T) {
	runWithClock(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		startTS := f.prewriteKeys("value", key)
		ctx, cancel := context.WithCancel(f.ctx)
		faultCounts := make(chan int)
		go func() {
			faultCount := 0
			for ; faultCount < 100 && clock.Sleep(ctx, time.Millisecond) == nil; faultCount++ {
				f.endOtherAdapter(true)
				f.stallCommits(2 * time.Second)
				f.putKeys("value", []byte("other"))
			}
			faultCounts <- faultCount
		}()
		f.advanceTime(4 * time.Second)
		action := f.checkPrewriteStatus(key, startTS).Action
		cancel()
		require.Less(t, <-faultCounts, 20)
		require.Equal(t, kvrpcpb.Action_TTLExpireRollback, action)
	})
}
