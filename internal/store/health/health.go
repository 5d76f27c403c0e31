// Package health judges the store for `kvbridge status` and for the alerts.
package health

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// ReportPath serves a Report on every placement member, under PD's API prefix.
	ReportPath = "kvbridge/store"
	// ReportTimeout bounds ReadReport.
	ReportTimeout   = 10 * time.Second
	probeTimeout    = 2 * time.Second
	monitorInterval = 10 * time.Second
)

// Report is one process's view of the store.
type Report struct {
	// ReadError is the error of ProbeStore, or empty.
	ReadError string `json:"read_error,omitempty"`
	// isThrottled is set if the store serves only requests of immediate priority.
	isThrottled bool
	// FoundationDB is nil on the stand-in store.
	FoundationDB *kv.Health `json:"foundationdb,omitempty"`
	// Problems says what an operator should know or change, apart from ReadError.
	Problems []string `json:"problems,omitempty"`
}

// ProbeStore gets a read version and reads one key. As for an adapter's reads,
// the version has immediate priority, which a store with a full disk still serves.
func ProbeStore(ctx context.Context, db kv.DB) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	version, err := db.GetReadVersion(ctx, kv.PriorityImmediate)
	if err == nil {
		_, err = db.Read(ctx, version, []kv.Query{{Begin: []byte{0}, End: []byte{0xff}, Limit: 1}})
	}
	return err
}

// admitsTransactions reports whether db gives a read version at default priority, which a full disk prevents.
func admitsTransactions(ctx context.Context, db kv.DB) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := db.GetReadVersion(ctx, kv.PriorityDefault)
	return err == nil
}

// ReadReport probes db and asks it for its own status.
func ReadReport(ctx context.Context, db kv.DB) (report Report) {
	ctx, cancel := context.WithTimeout(ctx, ReportTimeout)
	defer cancel()
	var probe sync.WaitGroup
	probe.Go(func() {
		if err := ProbeStore(ctx, db); err != nil {
			report.ReadError = err.Error()
		} else {
			report.isThrottled = !admitsTransactions(ctx, db)
		}
	})
	if status, err := kv.ReadHealth(ctx, db); err == nil {
		report.FoundationDB, report.Problems = &status, listProblems(status)
	} else if !errors.Is(err, errors.ErrUnsupported) {
		report.Problems = []string{fmt.Sprintf("FoundationDB does not report its status: %v", err)}
	}
	if probe.Wait(); report.isThrottled {
		report.Problems = append(report.Problems, "the store serves reads but holds writes back; check its disk space and load")
	}
	return report
}

func listProblems(status kv.Health) (problems []string) {
	addProblemIf := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			problems = append(problems, "FoundationDB "+fmt.Sprintf(format, arguments...))
		}
	}
	addProblemIf(!status.IsAvailable, "is unavailable; run 'status details' in fdbcli")
	addProblemIf(status.IsLocked, "is locked by a restore, by replication or by an operator")
	if status.RedundancyMode != "" {
		hasOneCopy := status.RedundancyMode == "single"
		addProblemIf(hasOneCopy, "keeps one copy of the data, so a lost disk loses commits; run 'configure triple' in fdbcli")
		addProblemIf(!hasOneCopy && status.FaultTolerance < 1, "cannot survive the failure of another zone; start or add processes")
	}
	addProblemIf(strings.HasPrefix(status.StorageEngine, "memory"), "uses the storage engine %s, which stops when the data exceeds RAM", status.StorageEngine)
	addProblemIf(status.DataState == "healing" || status.DataState == "missing_data", "has lost replicas: its data state is %s", status.DataState)
	addProblemIf(status.LimitingReason != "", "delays transactions because of %s", status.LimitingReason)
	for _, message := range status.Problems {
		addProblemIf(true, "reports %q", message)
	}
	return problems
}

// StartMonitor exports the store's state as metrics until stop is called. A process calls it once.
func StartMonitor(ctx context.Context, db kv.DB) (stop func()) {
	isAvailable := promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_store_is_available", Help: "1 if the store last served a read, and a read version at default priority, within 2 s each.",
	})
	problemCount := promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_store_problems", Help: "Problems of FoundationDB's configuration and health that kvbridge status lists.",
	})
	ctx, cancel := context.WithCancel(ctx)
	var monitor sync.WaitGroup
	monitor.Go(func() {
		for ; ctx.Err() == nil; _ = clock.Sleep(ctx, monitorInterval) {
			report := ReadReport(ctx, db)
			if problemCount.Set(float64(len(report.Problems))); report.ReadError == "" && !report.isThrottled {
				isAvailable.Set(1)
			} else {
				isAvailable.Set(0)
			}
		}
	})
	return func() {
		cancel()
		monitor.Wait()
	}
}
