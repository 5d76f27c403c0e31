package coordinator

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"github.com/parvane/kvbridge/internal/placement/record"
)

// The lease needs only the store, so a leader can keep it while no other node reaches it,
// or while its etcd has no quorum. Ready followers then nominate the members that they find
// ready. Nominations go through the store, which that leader still reads. It resigns only
// for a member that a majority has nominated, so a fault that all members share moves nothing.

const (
	probeInterval = 500 * time.Millisecond
	probeTimeout  = time.Second
	// maxProbeFailureCount consecutive failed probes mark a fault.
	maxProbeFailureCount = 3
	// maxNominationAge is in writes of the lease, of which there are five a second.
	maxNominationAge = 20
	readyPath        = "/pd/api/v1/ready"
	// etcdReadyPath is the probe of the leader. A slow store fails its readyPath before
	// that of the followers, because its lease runs from the start of a write.
	etcdReadyPath = "/pd/api/v1/kvbridge/etcd-ready"

	// nominationsCell is indexed by the name of the nominating member.
	nominationsCell = record.Cell[map[string]nomination]("nominations")
)

// nomination is a follower's request that the leader resign.
type nomination struct {
	LeaderName    string `json:"leader_name"`
	LeaseSequence uint64 `json:"lease_sequence"`
	// ReadyNames includes the follower itself.
	ReadyNames []string `json:"ready_names"`
}

// RunHealthChecks probes this member's etcd and the leader until ctx ends.
func (c *Coordinator) RunHealthChecks(ctx context.Context) {
	defer c.HTTPClient.CloseIdleConnections()
	var checks sync.WaitGroup
	defer checks.Wait()
	leader := leaderProbe{Coordinator: c}
	for _, check := range []func(context.Context){c.probeQuorum, leader.probeLeader, c.resignForNominee, c.resignForForwarder} {
		checks.Go(func() { runPeriodically(ctx, probeInterval, check) })
	}
}

// runPeriodically calls task once in each interval until ctx ends.
func runPeriodically(ctx context.Context, interval time.Duration, task func(context.Context)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			task(ctx)
		}
	}
}

func (c *Coordinator) hasLostQuorum() bool {
	return c.quorumFailureCount.Load() >= maxProbeFailureCount
}

// probeQuorum makes a linearizable read.
func (c *Coordinator) probeQuorum(ctx context.Context) {
	if !c.Etcd.IsServing() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	client, err := c.Etcd.GetClient(ctx)
	if err == nil {
		_, err = client.Get(ctx, "health", clientv3.WithCountOnly())
	}
	if err == nil {
		c.quorumFailureCount.Store(0)
	} else {
		c.quorumFailureCount.Add(1)
	}
}

// IsMemberReady reports whether the member at clientURL passes CheckReady within 1 s.
func (c *Coordinator) IsMemberReady(ctx context.Context, clientURL string) bool {
	return c.isProbeSuccessful(ctx, clientURL+readyPath)
}

func (c *Coordinator) isProbeSuccessful(ctx context.Context, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := c.HTTPClient.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// leaderProbe counts the consecutive failed probes of one leader.
type leaderProbe struct {
	*Coordinator
	leaderName   string
	failureCount int
}

func (p *leaderProbe) probeLeader(ctx context.Context) {
	if name := p.Elector.GetLeaderName(); name != p.leaderName {
		p.leaderName, p.failureCount = name, 0
	}
	peers := p.Etcd.ListPeers(ctx)
	index := slices.IndexFunc(peers, func(peer etcdmember.Peer) bool { return peer.Name == p.leaderName })
	if index < 0 || p.leaderName == p.Name || p.isProbeSuccessful(ctx, peers[index].ClientURL+etcdReadyPath) || p.CheckReady() != nil {
		p.failureCount = 0
	} else if p.failureCount++; p.failureCount >= maxProbeFailureCount {
		p.nominateSuccessors(ctx, peers)
	}
}

func (p *leaderProbe) nominateSuccessors(ctx context.Context, peers []etcdmember.Peer) {
	own := nomination{LeaderName: p.leaderName, LeaseSequence: p.Elector.GetLeaseSequence()}
	for _, peer := range peers {
		if peer.Name == p.Name || peer.Name != p.leaderName && p.IsMemberReady(ctx, peer.ClientURL) {
			own.ReadyNames = append(own.ReadyNames, peer.Name)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := nominationsCell.Update(ctx, p.DB, func(nominations *map[string]nomination) error {
		if *nominations == nil {
			*nominations = map[string]nomination{}
		}
		(*nominations)[p.Name] = own
		return nil
	})
	if p.failureCount == maxProbeFailureCount {
		p.Logger.Warn("the placement leader is unreachable or not ready", "leader", p.leaderName, "is_asked_to_resign", err == nil)
	}
}

func (c *Coordinator) resignForNominee(ctx context.Context) {
	if c.Elector.GetTerm() == nil {
		return
	}
	readContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	nominations, _ := nominationsCell.Load(readContext, c.DB) // The next round repeats a failed read.
	successor := chooseNominee(nominations, c.Name, c.Elector.GetLeaseSequence(), len(c.Etcd.ListPeers(readContext)))
	if successor == "" {
		return
	}
	c.Logger.Warn("resigning, because most members find this leader unreachable or not ready", "successor", successor)
	c.releaseLease(ctx, successor)
}

func (c *Coordinator) releaseLease(ctx context.Context, successor string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := c.Elector.Resign(ctx, successor); err != nil {
		c.Logger.Warn("cannot release the lease", "error", err)
	}
}

// chooseNominee returns a member that most of memberCount have recently nominated to replace leaderName, or "".
func chooseNominee(nominations map[string]nomination, leaderName string, leaseSequence uint64, memberCount int) string {
	counts := map[string]int{}
	for _, entry := range nominations {
		if entry.LeaderName == leaderName && entry.LeaseSequence+maxNominationAge >= leaseSequence {
			for _, name := range entry.ReadyNames {
				counts[name]++
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if 2*counts[name] > memberCount {
			return name
		}
	}
	return ""
}
