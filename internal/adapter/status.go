package adapter

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/parvane/kvbridge/internal/adapter/command"
	"github.com/parvane/kvbridge/internal/base/statusserver"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// engineType is TiKV's name for its classic engine. TiDB's garbage collector
// changes its procedure for any other.
const engineType = "raft-kv"

// RegisterStatusHandlers adds readiness and the endpoints of TiKV's status port
// that TiDB calls.
func (n *Node) RegisterStatusHandlers(status *statusserver.Server) {
	status.SetWarmUpCheck(n.checkWarmedUp)
	status.SetReadyCheck(n.CheckReady)
	status.Handle("GET /status", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	status.Handle("GET /engine_type", http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(response, engineType) // A failed write means that the client has gone.
	}))
	status.Handle("GET /config", http.HandlerFunc(n.serveConfig))
}

// checkWarmedUp fails while other adapters are preferred to this restarted one,
// so that a rolling restart does not stop the next adapter too early.
func (n *Node) checkWarmedUp() error {
	view, storeID := n.regions.Topology(), n.regions.StoreID()
	if own := view.GetAdapter(storeID); own.AcceptsRegions() {
		if _, isCandidate := topology.NewSuccessorCosts(view.ListAdapters())[storeID]; !isCandidate {
			return errors.New("adapter has just restarted, and takes no regions until clients have reconnected")
		}
	}
	return nil
}

func (n *Node) serveConfig(response http.ResponseWriter, _ *http.Request) {
	type section = map[string]any
	maxEntryBytes := cmp.Or(n.config.MaxEntryBytes, command.DefaultMaxEntryBytes)
	response.Header().Set("Content-Type", "application/json")
	// A failed write means that the client has gone.
	_ = json.NewEncoder(response).Encode(section{
		"server":          section{"advertise-addr": n.Address(), "advertise-status-addr": n.config.StatusAddress, "labels": n.config.Labels},
		"storage":         section{"engine": engineType, "api-version": 1, "enable-ttl": false},
		"raftstore":       section{"raft-entry-max-size": fmt.Sprintf("%dKiB", maxEntryBytes>>10)},
		"pessimistic-txn": section{"in-memory": n.config.Engine.KeepPessimisticLocksInMemory, "pipelined": false},
		// Import tools size their files by these, which are placement's defaults.
		"coprocessor": section{"region-split-size": "256MiB", "region-split-keys": 2_560_000},
		"import":      section{"num-threads": 8},
		"log-backup":  section{"enable": false},
		"pd":          section{"endpoints": n.config.PlacementAddresses},
	})
}
