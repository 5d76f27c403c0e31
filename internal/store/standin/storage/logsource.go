package storage

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/discovery"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const (
	// The log has an entry at least every 100 ms. A stream without one for
	// maxStreamStallChecks checks is replaced by one from another log node.
	streamCheckInterval  = 50 * time.Millisecond
	maxStreamStallChecks = 8
	// logProbeTimeout also bounds how long an unresponsive log node delays the probe of a newly preferred one.
	logProbeTimeout = 250 * time.Millisecond
	// maxSourceLag is how far a follower may be behind the leader and still be streamed from.
	maxSourceLag = kv.VersionsPerSecond / 5
)

// logSource selects the log node from which a storage node reads the log.
type logSource struct {
	dial    wire.DialFunc
	getView func() *discovery.View
	node    protocol.NodeID
	// appliedVersion is the storage node's newest readable version.
	appliedVersion *atomic.Int64
	// leaderVersion is a recent version of the log leader.
	leaderVersion *atomic.Int64
}

// getPreferredAddress spreads storage nodes over the followers in a large cluster.
func (s logSource) getPreferredAddress() string {
	view := s.getView()
	if view.Leader == nil || view.Map == nil {
		return ""
	}
	leaderIndex := findMemberIndex(view.Members, view.Leader.Address)
	if leaderIndex < 0 || view.Map.IsStreamedFromLeader() {
		return view.Leader.Address
	}
	return view.Members[(leaderIndex+1+int(s.node%2))%protocol.MemberCount].Address
}

func findMemberIndex(members protocol.Members, address string) int {
	return slices.IndexFunc(members[:], func(member protocol.Member) bool { return member.Address == address })
}

// selectNextAddress runs beside the stream from current. It returns the preferred
// log node once that is up to date, the leader once current falls behind, or the
// member after current when ctx ends.
// Half of the storage nodes prefer the same follower, so a change to one that is
// unresponsive or behind would stall all replicas of some shards.
func (s logSource) selectNextAddress(ctx context.Context, current string) string {
	for clock.Sleep(ctx, streamCheckInterval) == nil {
		appliedVersion, minVersion := kv.Version(s.appliedVersion.Load()), kv.Version(s.leaderVersion.Load())-maxSourceLag
		if preferred := s.getPreferredAddress(); preferred != "" && preferred != current && s.hasVersion(ctx, preferred, max(appliedVersion, minVersion)) {
			return preferred
		}
		// If current has minVersion, the storage node itself is slow, and another source would not help.
		if leader := s.getView().Leader; appliedVersion < minVersion && leader != nil && leader.Address != current &&
			!s.hasVersion(ctx, current, minVersion) && s.hasVersion(ctx, leader.Address, minVersion) {
			return leader.Address
		}
	}
	members := s.getView().Members
	return members[(findMemberIndex(members, current)+1)%protocol.MemberCount].Address
}

// hasVersion reports whether the log node at address answers and can stream version.
func (s logSource) hasVersion(ctx context.Context, address string, version kv.Version) bool {
	ctx, cancel := context.WithTimeout(ctx, logProbeTimeout)
	defer cancel()
	response, err := describeLogNode(ctx, s.dial, address, protocol.DiscoverRequest{MapEpoch: math.MaxUint64})
	return err == nil && response.AppliedVersion >= version
}

func describeLogNode(ctx context.Context, dial wire.DialFunc, address string, request protocol.DiscoverRequest) (response protocol.DiscoverResponse, err error) {
	endpoint := wire.NewEndpoint(dial, address)
	defer endpoint.Close()
	err = protocol.CallJSON(ctx, endpoint, protocol.KindDiscover, request, &response)
	return response, err
}

// waitForStall returns when the stream stalls or ctx ends.
func waitForStall(ctx context.Context, progress *atomic.Uint64, stream *atomic.Pointer[wire.Conn]) {
	var lastProgress uint64
	for stallCount := 0; stallCount < maxStreamStallChecks && clock.Sleep(ctx, streamCheckInterval) == nil; {
		current := progress.Load()
		if conn := stream.Load(); conn != nil {
			// A large entry on a slow link is progress too.
			current += conn.ReceivedBytes() >> 16 << 1
		}
		if stallCount++; current != lastProgress || current%2 == 1 {
			stallCount, lastProgress = 0, current
		}
	}
}
