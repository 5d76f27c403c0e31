package adapter

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/release"
	"github.com/parvane/kvbridge/internal/base/statusserver"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/health"
)

// ReportPath serves a Report on the status port.
const ReportPath = "/kvbridge/report"

const (
	hotKeyCount = 10
	// lockSearchTimeout and lockSearchConcurrency bound the work for Report.LockedSpans.
	lockSearchTimeout     = 2 * time.Second
	lockSearchConcurrency = 16
)

// Report is one adapter's view of itself and of the store.
type Report struct {
	IsReady bool `json:"is_ready"`
	// Release is empty in the report of release 0.4.0.
	Release string `json:"release"`
	// StoreLatency is the duration of a request for a read version and one read.
	StoreLatency time.Duration `json:"store_latency"`
	StoreError   string        `json:"store_error,omitempty"`
	// DetectorError is set while the adapter cannot reach the deadlock detector.
	DetectorError string `json:"detector_error,omitempty"`
	// LogAddresses is empty on FoundationDB.
	LogAddresses []string           `json:"log_addresses,omitempty"`
	HotKeys      []ownership.HotKey `json:"hot_keys"`
	// LockedSpans holds the adapter's regions that have a lock; all of them if HasAllLockedSpans is set.
	LockedSpans       []mvcc.Span `json:"locked_spans,omitempty"`
	HasAllLockedSpans bool        `json:"has_all_locked_spans"`
}

// RegisterReportHandlers adds the endpoint that `kvbridge status` reads, and the
// metrics that are computed on demand. A process calls it once.
func (n *Node) RegisterReportHandlers(status *statusserver.Server, logAddresses []string) {
	status.Handle("GET "+ReportPath, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		report := Report{IsReady: n.regions.IsReady(), Release: release.GetName(), LogAddresses: logAddresses, HotKeys: n.regions.ListHotKeys(hotKeyCount)}
		start := time.Now()
		if err := health.ProbeStore(request.Context(), n.config.DB); err != nil {
			report.StoreError = err.Error()
		}
		report.StoreLatency = time.Since(start)
		if err := n.commands.GetDetectorError(); err != nil {
			report.DetectorError = err.Error()
		}
		report.LockedSpans, report.HasAllLockedSpans = n.listLockedSpans(request.Context())
		_ = json.NewEncoder(response).Encode(report) // A failed write means that the client has gone.
	}))
	promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kvbridge_lockwait_oldest_holder_age_seconds",
		Help: "Age of the oldest transaction for whose lock a request waits, or 0.",
	}, n.getOldestHolderAge)
}

// listLockedSpans spares `kvbridge status` a ScanLock on every region, which would
// count as load and so keep idle regions from being moved.
func (n *Node) listLockedSpans(ctx context.Context) (spans []mvcc.Span, isComplete bool) {
	ctx, cancel := context.WithTimeout(ctx, lockSearchTimeout)
	defer cancel()
	var mutex sync.Mutex
	err := runConcurrently(n.regions.ListOwnedRegions(nil, nil), lockSearchConcurrency, func(record *topology.Region) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		region, regionError := n.regions.OpenRegion(ctx, record.ID)
		if regionError != nil {
			return engine.ErrNotOwner
		}
		hasLock := false
		err := region.Range.Read(ctx, engine.ReadOptions{KeepMaxTS: true}, func(snapshot mvcc.Snapshot) error {
			return snapshot.ScanLocks(mvcc.ScanLocksOptions{}, func([]byte, *mvcc.Lock) bool { hasLock = true; return false })
		})
		mutex.Lock()
		defer mutex.Unlock()
		if hasLock {
			spans = append(spans, mvcc.Span{Start: region.Start, End: region.End})
		}
		return err
	})
	return spans, err == nil
}

func (n *Node) getOldestHolderAge() (seconds float64) {
	waits, _ := n.commands.GetLockWaitInfo(context.Background(), &kvrpcpb.GetLockWaitInfoRequest{}) // It reads only memory.
	for _, entry := range waits.GetEntries() {
		if entry.WaitForTxn != 0 {
			seconds = max(seconds, time.Since(oracle.GetTimeFromTS(entry.WaitForTxn)).Seconds())
		}
	}
	return seconds
}
