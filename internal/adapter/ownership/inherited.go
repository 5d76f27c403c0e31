package ownership

import (
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// A scan that outlives its range must know whether an earlier owner has committed ahead of placement.

// MaxTimestampDrift is how far a request's timestamp may be ahead of placement.
const MaxTimestampDrift = 60 * time.Second

// countTakeovers includes the regions that a restarted adapter keeps.
func countTakeovers(adapter *topology.Adapter) uint64 {
	if adapter.IsRestart {
		return adapter.TakeoverCount + 1
	}
	return adapter.TakeoverCount
}

// inheritMaxCommitTS covers the earlier owners' commits in the incarnation's regions of view.
// Placement has issued timestamp after view was read.
func (i *incarnation) inheritMaxCommitTS(view *topology.Topology, timestamp uint64) {
	adapter := view.GetAdapter(i.storeID)
	i.engine.RaiseMaxCommitTS(adapter.InheritedCommitTS)
	if takeoverCount := countTakeovers(adapter); takeoverCount > i.coveredTakeoverCount.Load() {
		i.engine.RaiseMaxCommitTS(timestamp + oracle.ComposeTS(MaxTimestampDrift.Milliseconds(), 0))
		i.coveredTakeoverCount.Store(takeoverCount)
	}
}

// passMaxCommitTS accompanies the transfer of a drained region to destinationID.
func (i *incarnation) passMaxCommitTS(change *topology.Change, destinationID uint64) {
	source := change.GetAdapter(i.storeID)
	if countTakeovers(source) > i.coveredTakeoverCount.Load() {
		change.RecordTakeover(destinationID)
	}
	change.UpdateAdapter(destinationID, func(destination *topology.Adapter) {
		destination.InheritedCommitTS = max(destination.InheritedCommitTS, source.InheritedCommitTS, i.engine.GetMaxCommitTS())
	})
}
