package adapter

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/statusserver"
	"github.com/parvane/kvbridge/internal/store/health"
)

// ReportPath serves a Report on the status port.
const ReportPath = "/kvbridge/report"

const hotKeyCount = 10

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

// RegisterReportHandlers adds the endpoint that `kvbridge status` reads, and the
// metrics that are computed on demand. A process calls it once.
func (n *Node) RegisterReportHandlers(status *statusserver.Server, logAddresses []string) {
	status.Handle("GET "+ReportPath, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		report := Report{IsReady: n.regions.IsReady(), LogAddresses: logAddresses, HotKeys: n.regions.ListHotKeys(hotKeyCount)}
		start := time.Now()
		if err := health.ProbeStore(request.Context(), n.config.DB); err != nil {
			report.StoreError = err.Error()
		}
		report.StoreLatency = time.Since(start)
		_ = json.NewEncoder(response).Encode(report) // A failed write means that the client has gone.
	}))
	promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kvbridge_lockwait_oldest_holder_age_seconds",
		Help: "Age of the oldest transaction for whose lock a request waits, or 0.",
	}, n.getOldestHolderAge)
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
