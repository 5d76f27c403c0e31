package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"

	"github.com/parvane/kvbridge/internal/ops/txnclient"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

const (
	operatorTimeout = 10 * time.Second
	probeTimeout    = time.Second
)

// startMaintenance starts the configured periodic operations, which repeat until window stops.
func (r *runner) startMaintenance(ctx context.Context, window *measure.Window, tasks *sync.WaitGroup) {
	pauses := &measure.Histogram{Histogram: hdrhistogram.New(1, time.Hour.Microseconds(), 3)}
	for stream, operation := range []struct {
		name     string
		interval time.Duration
		run      func(context.Context, *rand.Rand) error
	}{
		{"gc_rounds", r.config.GCInterval, r.advanceSafePoint},
		{"splits", r.config.SplitInterval, r.splitRegion},
		{"leader_moves", r.config.MoveInterval, func(ctx context.Context, random *rand.Rand) error {
			return r.moveLeader(ctx, random, pauses)
		}},
	} {
		if operation.interval > 0 {
			random := rand.New(rand.NewPCG(r.config.Seed, ^uint64(3*r.config.FirstFrontend+stream)))
			tasks.Go(func() {
				r.repeatOperation(ctx, window, operation.name, operation.interval, func() error { return operation.run(ctx, random) })
			})
		}
	}
}

// repeatOperation runs operation at once and then every interval. A failure is expected
// during a fault, but a run in which the operation never succeeded did not test it.
func (r *runner) repeatOperation(ctx context.Context, window *measure.Window, name string, interval time.Duration, operation func() error) {
	recorder := r.instances[0].environment.Recorder
	var successCount, failureCount float64
	var lastError error
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for isStopped := false; !isStopped; isStopped = window.IsStopped() {
		if err := operation(); err == nil {
			successCount++
		} else if ctx.Err() == nil {
			failureCount, lastError = failureCount+1, err
			slog.Warn("periodic operation failed", "operation", name, "error", txnclient.RedactError(err))
		}
		select {
		case <-ticker.C:
		case <-window.Stopped():
		}
	}
	recorder.SetFigure(name, successCount)
	recorder.SetFigure(name+"_failed", failureCount)
	if successCount == 0 && lastError != nil {
		recorder.RecordFailure(fmt.Errorf("all %s failed: %w", name, lastError))
	}
}

// advanceSafePoint does one round of TiDB's GC worker: it honours the service
// safe points, announces the safe point to the SQL nodes, resolves the older
// locks, and then lets the storage layer collect.
func (r *runner) advanceSafePoint(ctx context.Context, _ *rand.Rand) error {
	f := r.pool[0]
	now, err := f.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	safePoint := min(oracle.GoTimeToTS(oracle.GetTimeFromTS(now).Add(-r.config.GCLifeTime)), r.pool.GetMinStartTS()-1)
	minimum, err := f.Store.GetPDClient().UpdateServiceGCSafePoint(ctx, "gc_worker", math.MaxInt64, safePoint)
	if err != nil {
		return err
	}
	safePoint = min(safePoint, minimum)
	if err := f.Store.GetSafePointKV().Put(tikv.GcSavedSafePoint, strconv.FormatUint(safePoint, 10)); err != nil {
		return err
	}
	_, err = f.Store.GC(ctx, safePoint)
	return err
}

// drawKey returns a key in the data of one of the workloads.
func (r *runner) drawKey(random *rand.Rand) []byte {
	return dataset.DrawKey(r.instances[random.IntN(len(r.instances))].GetStreams(), random.Uint64(), random.Uint64())
}

// splitRegion goes through one front end, so the region caches of the others become stale.
func (r *runner) splitRegion(ctx context.Context, random *rand.Rand) error {
	// The suffix makes the key a new boundary even in a table of few rows.
	key := strconv.AppendUint(bytes.Clone(r.drawKey(random)), random.Uint64(), 36)
	_, err := r.pool[0].Store.SplitRegions(ctx, [][]byte{key}, false, nil)
	return err
}

// moveLeader asks PD's HTTP API to transfer a region to another of its peers, and
// adds the region's pause to pauses.
func (r *runner) moveLeader(ctx context.Context, random *rand.Rand, pauses *measure.Histogram) error {
	client := r.pool[0].Store.GetPDClient()
	// No workload writes this key, so reading it never waits for a lock.
	key := append(bytes.Clone(r.drawKey(random)), 0)
	region, err := client.GetRegion(ctx, key)
	if err != nil {
		return err
	}
	if region == nil || region.Meta == nil {
		return errors.New("PD returned no region")
	}
	var targets []uint64
	for _, peer := range region.Meta.GetPeers() {
		isDown := slices.ContainsFunc(region.DownPeers, func(down *metapb.Peer) bool { return down.GetId() == peer.GetId() })
		if !isDown && peer.GetStoreId() != region.Leader.GetStoreId() {
			targets = append(targets, peer.GetStoreId())
		}
	}
	if len(targets) == 0 {
		return fmt.Errorf("region %d has no live peer besides its leader", region.Meta.GetId())
	}
	pause, err := r.measurePause(ctx, key, func() error {
		return r.postOperator(ctx, client.GetLeaderURL(), map[string]any{
			"name": "transfer-leader", "region_id": region.Meta.GetId(), "to_store_id": targets[random.IntN(len(targets))],
		})
	})
	if err == nil {
		pauses.Record(pause)
		recorder := r.instances[0].environment.Recorder
		recorder.SetFigure("move_pause_p50_ms", pauses.GetMilliseconds(50))
		recorder.SetFigure("move_pause_max_ms", pauses.GetMilliseconds(100))
	}
	return err
}

// measurePause reads key back to back during operation and once after it, and
// returns the duration of the slowest read. That is an upper bound of the pause,
// since it includes the read itself. A read ends after probeTimeout at the latest.
func (r *runner) measurePause(ctx context.Context, key []byte, operation func() error) (pause time.Duration, err error) {
	f := r.pool[0]
	timestamp, err := f.GetTimestamp(ctx)
	if err != nil {
		return 0, err
	}
	result := make(chan error, 1)
	go func() { result <- operation() }()
	for isLast := false; !isLast; {
		isLast = len(result) > 0
		readContext, cancel := context.WithTimeout(ctx, probeTimeout)
		start := time.Now()
		// A new snapshot has no cached result. The key is absent, so an error is expected.
		_, _ = f.Store.GetSnapshot(timestamp).Get(readContext, key)
		pause = max(pause, time.Since(start))
		cancel()
	}
	return pause, <-result
}

func (r *runner) postOperator(ctx context.Context, leaderURL string, operator map[string]any) error {
	body, err := json.Marshal(operator)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, leaderURL+"/pd/api/v1/operators", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Close = true
	response, err := r.config.Security.NewHTTPClient(operatorTimeout).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // the status is enough without it
		return fmt.Errorf("operator %s: %s: %s", body, response.Status, bytes.TrimSpace(message))
	}
	return nil
}
