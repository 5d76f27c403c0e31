// Package coordinator holds the state that placement's gRPC and HTTP services
// share, and runs the routing table while this member is the leader.
package coordinator

import (
	"context"
	"errors"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/placement/routing"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// ProtocolVersion is the PD release whose protocols placement serves.
	ProtocolVersion = "8.5.8"
	// PeerCount is the number of adapters that a region lists as its peers.
	PeerCount = 3

	// leaderWaitTimeout bounds how long a request waits out an election. It is
	// below the 1 s that PD clients allow for GetMembers.
	leaderWaitTimeout  = 600 * time.Millisecond
	leaderPollInterval = 10 * time.Millisecond

	identityCell = record.Cell[Identity]("identity")
)

// Identity is fixed at the cluster's first start, and replaced after a restore.
type Identity struct {
	ClusterID    uint64    `json:"cluster_id"`
	CreationTime time.Time `json:"creation_time"`
}

// NewIdentity returns an identity with a random, non-zero ClusterID.
func NewIdentity() Identity {
	return Identity{ClusterID: rand.Uint64()>>1 | 1, CreationTime: time.Now().UTC()}
}

// SetIdentity replaces the stored identity.
func SetIdentity(transaction *kv.Transaction, identity Identity) error {
	return identityCell.Set(transaction, identity)
}

// ReadClusterID returns the ID of the cluster in db, or 0 if placement has never run on it.
func ReadClusterID(ctx context.Context, db kv.DB) (uint64, error) {
	identity, err := identityCell.Load(ctx, db)
	return identity.ClusterID, err
}

// ReadCreationTime returns when the cluster in db got its identity, or the zero time if placement has never run on it.
func ReadCreationTime(ctx context.Context, db kv.DB) (time.Time, error) {
	identity, err := identityCell.Load(ctx, db)
	return identity.CreationTime, err
}

// LoadIdentity returns the cluster's identity, creating it in a new store.
func LoadIdentity(ctx context.Context, db kv.DB) (Identity, error) {
	return identityCell.Update(ctx, db, func(identity *Identity) error {
		if identity.ClusterID == 0 {
			*identity = NewIdentity()
		}
		return nil
	})
}

// Config configures a Coordinator.
type Config struct {
	Identity
	Name    string
	DB      kv.DB
	Etcd    *etcdmember.Member
	Clock   election.Clock
	Routing routing.Config
	Logger  *slog.Logger
	// HTTPClient reaches the other members' client ports.
	HTTPClient *http.Client
	// DialMember connects to another member's client port.
	DialMember  func(ctx context.Context, address string) (net.Conn, error)
	MemberCount int
	// TrustsClock is placement.Config.TrustsClock.
	TrustsClock bool
}

// Coordinator is one placement member's view of the cluster.
type Coordinator struct {
	Config
	Elector   *election.Elector
	StartTime time.Time

	leadership atomic.Pointer[Leadership]
	tasks      sync.WaitGroup
	// quorumFailureCount counts the consecutive failed reads of this member's etcd.
	quorumFailureCount atomic.Int64
}

// New returns a coordinator that becomes the leader through its Elector.
func New(config Config) *Coordinator {
	c := &Coordinator{Config: config, StartTime: time.Now()}
	c.Elector = election.NewElector(election.Config{
		DB: config.DB, Name: config.Name, Clock: config.Clock, Logger: config.Logger, OnElected: c.startLeadership,
		MemberCount: config.MemberCount, InstanceID: config.Etcd.GetInstanceID(),
		IsDegraded: c.hasLostQuorum, NewConfirmer: c.startConfirmer,
	})
	return c
}

// WaitForTasks returns once the work of all terms has stopped. The Elector must
// have stopped and ended its term.
func (c *Coordinator) WaitForTasks() {
	c.tasks.Wait()
}

// GetLeadership returns the current term's state, or election.ErrNotLeader.
func (c *Coordinator) GetLeadership() (*Leadership, error) {
	current := c.leadership.Load()
	if current == nil || c.Elector.GetTerm() != current.Term {
		return nil, election.ErrNotLeader
	}
	return current, nil
}

// WaitForLeaderName returns the leader's name, or "" if an election does not end
// promptly. A client that is told of no leader backs off for longer than that.
func (c *Coordinator) WaitForLeaderName(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, leaderWaitTimeout)
	defer cancel()
	for {
		if name := c.Elector.GetLeaderName(); name != "" {
			return name
		}
		select {
		case <-ctx.Done():
			return ""
		case <-time.After(leaderPollInterval):
		}
	}
}

// GetMembers lists the members. Leader is nil while no leader is known.
func (c *Coordinator) GetMembers(ctx context.Context) *pdpb.GetMembersResponse {
	leaderName, etcdLeaderName := c.WaitForLeaderName(ctx), c.Etcd.GetLeaderName()
	response := &pdpb.GetMembersResponse{Header: &pdpb.ResponseHeader{ClusterId: c.ClusterID}}
	for _, peer := range c.Etcd.ListPeers(ctx) {
		// etcd's member IDs change at each restart; this one does not.
		hash := fnv.New64a()
		hash.Write([]byte(peer.Name))
		member := &pdpb.Member{
			Name: peer.Name, MemberId: hash.Sum64(), BinaryVersion: "v" + ProtocolVersion,
			ClientUrls: []string{peer.ClientURL}, PeerUrls: []string{peer.PeerURL},
		}
		response.Members = append(response.Members, member)
		if peer.Name == leaderName {
			response.Leader = member
		}
		if peer.Name == etcdLeaderName {
			response.EtcdLeader = member
		}
	}
	return response
}

// CheckReady returns nil once a leader has been seen alive and this member's etcd answers.
func (c *Coordinator) CheckReady() error {
	if c.Elector.GetLeaderName() == "" {
		return errors.New("no placement leader is known")
	}
	if err := c.CheckEtcdReady(); err != nil {
		return err
	}
	if !c.Elector.HasTimeline() {
		return errors.New("the placement leader has not renewed its lease since this member started")
	}
	return nil
}

// CheckEtcdReady is the part of CheckReady that does not depend on the store's latency.
func (c *Coordinator) CheckEtcdReady() error {
	if !c.Etcd.IsServing() {
		return errors.New("etcd has not caught up with a majority of the placement members")
	}
	if c.hasLostQuorum() {
		return errors.New("etcd does not reach a majority of the placement members")
	}
	return nil
}
