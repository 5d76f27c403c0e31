package admin

import (
	"fmt"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/placement/safepoint"
)

const (
	// firstGCTimeout is three of TiDB's default GC intervals.
	firstGCTimeout = 30 * time.Minute
	// maxSafePointAge is how long TiDB by default lets a transaction delay GC.
	maxSafePointAge = 24 * time.Hour
)

// gcState combines placement's answers about the safe points and the cluster's creation.
type gcState struct {
	SafePoint    uint64              `json:"gc_safe_point"`
	Services     []safepoint.Service `json:"service_gc_safe_points"`
	CreationTime time.Time           `json:"raft_bootstrap_time"`
}

// describeProblem is empty unless garbage collection is overdue at now.
func (g gcState) describeProblem(now time.Time) (problem string) {
	if age := now.Sub(g.CreationTime); g.SafePoint == 0 && age > firstGCTimeout {
		problem = fmt.Sprintf("garbage collection has never run in the cluster's %v", age.Round(time.Minute))
	} else if age := now.Sub(oracle.GetTimeFromTS(g.SafePoint)); g.SafePoint != 0 && age > maxSafePointAge {
		problem = fmt.Sprintf("the GC safe point is %v old", age.Round(time.Minute))
	} else {
		return ""
	}
	for _, service := range g.Services {
		if service.ID != "gc_worker" && service.ExpiredAt >= now.Unix() && service.SafePoint <= g.SafePoint {
			return fmt.Sprintf("%s; the service safe point %q holds it", problem, service.ID)
		}
	}
	return problem + "; TiDB advances it, so check tidb_gc_enable and long transactions"
}
