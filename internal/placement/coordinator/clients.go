package coordinator

import (
	"context"
	"sync/atomic"
)

// minForwardedRoundCount is in rounds of probeInterval that saw a forwarded timestamp request.
const minForwardedRoundCount = 6

// clientRoutes records how timestamp requests reach the leader. Adapters send them continually,
// and through a follower if they must. Clients without forwarding then get no timestamps at all.
type clientRoutes struct {
	hasDirectRequest atomic.Bool
	forwarderName    atomic.Pointer[string]
	// forwardedRoundCount counts the rounds since the last direct request. Only endRound uses it.
	forwardedRoundCount int
}

// RecordTimestampRequest takes the name of the member that forwarded the request, or "".
func (c *Coordinator) RecordTimestampRequest(forwarderName string) {
	if leadership := c.leadership.Load(); leadership != nil {
		leadership.routes.recordRequest(forwarderName)
	}
}

func (r *clientRoutes) recordRequest(forwarderName string) {
	if forwarderName != "" {
		r.forwarderName.Store(new(forwarderName))
	} else if !r.hasDirectRequest.Load() {
		r.hasDirectRequest.Store(true)
	}
}

// endRound returns a member that clients reach while none reaches the leader, or "".
func (r *clientRoutes) endRound() string {
	name := r.forwarderName.Swap(nil)
	if r.hasDirectRequest.Swap(false) {
		r.forwardedRoundCount = 0
	} else if name != nil {
		if r.forwardedRoundCount++; r.forwardedRoundCount >= minForwardedRoundCount {
			return *name
		}
	}
	return ""
}

func (c *Coordinator) resignForForwarder(ctx context.Context) {
	leadership, err := c.GetLeadership()
	if err != nil {
		return
	}
	name := leadership.routes.endRound()
	if name == "" || name == c.Name {
		return
	}
	for _, peer := range c.Etcd.ListPeers(ctx) {
		if peer.Name == name && c.IsMemberReady(ctx, peer.ClientURL) {
			c.Logger.Warn("resigning, because clients reach this leader only through another member", "successor", name)
			c.releaseLease(ctx, name)
		}
	}
}
