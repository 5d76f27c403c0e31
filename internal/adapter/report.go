package adapter

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/statusserver"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// The paths of the reports on the status port.
const (
	ReportPath     = "/kvbridge/report"
	LockReportPath = "/kvbridge/locks"
)

const (
	storeProbeTimeout = 2 * time.Second
	lockScanTimeout   = 3 * time.Second
	hotKeyCount       = 10
	// maxScannedLocks bounds the work of one LockReport.
	maxScannedLocks = 1_000_000
)

// Report is one adapter's view of itself and of the store.
type Report struct {
	IsReady bool `json:"is_ready"`
	// StoreLatency is the duration of a request for a read version and one read.
	StoreLatency time.Duration `json:"store_latency"`
	StoreError   string        `json:"store_error,omitempty"`
	// LogAddresses is empty on FoundationDB.
	LogAddresses []string           `json:"log_addresses,omitempty"`
	HotKeys      []ownership.HotKey `json:"hot_keys"`
}

// LockReport summarizes the stored locks of the whole cluster.
type LockReport struct {
	Count int `json:"count"`
	// IsComplete is false if the scan ended at its limit on locks or time.
	IsComplete    bool   `json:"is_complete"`
	OldestKey     []byte `json:"oldest_key,omitempty"`
	OldestPrimary []byte `json:"oldest_primary,omitempty"`
	OldestStartTS uint64 `json:"oldest_start_ts,omitempty"`
}

// RegisterReportHandlers adds the endpoints that `kvbridge status` reads.
func (n *Node) RegisterReportHandlers(status *statusserver.Server, logAddresses []string) {
	status.Handle("GET "+ReportPath, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		report := Report{IsReady: n.regions.IsReady(), LogAddresses: logAddresses, HotKeys: n.regions.ListHotKeys(hotKeyCount)}
		start := time.Now()
		if err := probeStore(request.Context(), n.config.DB); err != nil {
			report.StoreError = err.Error()
		}
		report.StoreLatency = time.Since(start)
		_ = json.NewEncoder(response).Encode(report) // A failed write means that the client has gone.
	}))
	status.Handle("GET "+LockReportPath, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		report, err := scanLocks(request.Context(), n.config.DB)
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(response).Encode(report) // A failed write means that the client has gone.
	}))
}

func probeStore(ctx context.Context, db kv.DB) error {
	ctx, cancel := context.WithTimeout(ctx, storeProbeTimeout)
	defer cancel()
	version, err := db.GetReadVersion(ctx, kv.PriorityDefault)
	if err != nil {
		return err
	}
	locks := mvcc.LockRange(mvcc.Span{})
	_, err = db.Read(ctx, version, []kv.Query{{Begin: locks.Begin, End: locks.End, Limit: 1}})
	return err
}

// scanLocks reads the store and not the owners' lock tables, so that it opens no region.
func scanLocks(ctx context.Context, db kv.DB) (report LockReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, lockScanTimeout)
	defer cancel()
	version, err := db.GetReadVersion(ctx, kv.PriorityDefault)
	if err != nil {
		return report, err
	}
	store := mvcc.NewVersionReader(ctx, db, version)
	err = mvcc.ScanStore(store, mvcc.LockRange(mvcc.Span{}), func(pair kv.Pair) (bool, error) {
		key := mvcc.UserKey(pair.Key)
		lock, err := mvcc.DecodeLock(store, key, pair.Value)
		if err == nil {
			report.addLock(key, lock)
		}
		return report.Count < maxScannedLocks, err
	})
	report.IsComplete = err == nil && report.Count < maxScannedLocks
	if ctx.Err() != nil && report.Count > 0 {
		err = nil
	}
	return report, err
}

func (r *LockReport) addLock(key []byte, lock *mvcc.Lock) {
	if lock.Type == mvcc.LockShared {
		for _, member := range lock.Members {
			r.addLock(key, member)
		}
		return
	}
	if r.Count++; r.Count == 1 || lock.StartTS < r.OldestStartTS {
		r.OldestKey, r.OldestPrimary, r.OldestStartTS = key, lock.Primary, lock.StartTS
	}
}
