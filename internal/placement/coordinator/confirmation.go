package coordinator

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/coalesce"
	"github.com/parvane/kvbridge/internal/base/jsonrpc"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"sync"
)

const (
	leaseService        jsonrpc.Service = "kvbridge.placement.v1.Lease"
	confirmHolderMethod                 = "ConfirmHolder"

	// confirmationTimeout is the delay that a silent member adds, once in each confirmationBackoff.
	confirmationTimeout = 20 * time.Millisecond
	confirmationBackoff = time.Second
)

// confirmationRequest asks the member MemberName whether the process HolderID is its leader.
type confirmationRequest struct {
	MemberName string
	HolderID   uint64
}

// RegisterLeaseServer adds the service by which this member confirms the leader's lease.
func (c *Coordinator) RegisterLeaseServer(registrar grpc.ServiceRegistrar) {
	leaseService.Register(registrar, jsonrpc.DescribeMethod(leaseService, confirmHolderMethod, c.serveConfirmation))
}

func (c *Coordinator) serveConfirmation(_ context.Context, request *confirmationRequest) (*struct{}, error) {
	// A member at another's old address must not confirm twice.
	if request.MemberName != c.Name || !c.Elector.IsFollowing(request.HolderID) {
		return nil, status.Errorf(codes.FailedPrecondition, "member %q does not confirm lease holder %d as member %.64q", c.Name, request.HolderID, request.MemberName)
	}
	return &struct{}{}, nil
}

// leaseConfirmer implements election.Config.ConfirmHolder.
type leaseConfirmer struct {
	*Config
	rounds coalesce.Group[struct{}]

	mutex sync.Mutex
	// connections is indexed by member name.
	connections map[string]memberConnection
	// lastErr is the result of each round before the monotonic time retryTime.
	lastErr   error
	retryTime time.Duration
	isClosed  bool
}

type memberConnection struct {
	*grpc.ClientConn
	clientURL string
}

func (c *leaseConfirmer) confirmHolder(ctx context.Context, holderID uint64) error {
	_, err := c.rounds.Call(ctx, 1, func() (struct{}, error) { return struct{}{}, c.runRound(holderID) })
	return err
}

func (c *leaseConfirmer) runRound(holderID uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return election.ErrNotLeader
	}
	if c.lastErr == nil || c.Clock.GetMonotonicTime() >= c.retryTime {
		c.lastErr = c.callMembers(holderID)
		c.retryTime = c.Clock.GetMonotonicTime() + confirmationBackoff
	}
	return c.lastErr
}

func (c *leaseConfirmer) callMembers(holderID uint64) error {
	ctx, cancel := context.WithTimeout(context.Background(), confirmationTimeout)
	defer cancel()
	peers := c.Etcd.ListPeers(ctx)
	if len(peers) < max(c.MemberCount, 2) {
		return fmt.Errorf("%d of %d members are registered, and a confirmation needs all and at least 2", len(peers), c.MemberCount)
	}
	var calls errgroup.Group
	for _, peer := range peers {
		if peer.Name == c.Name {
			continue
		}
		connection, err := c.getConnection(peer)
		calls.Go(func() error {
			if err == nil {
				_, err = jsonrpc.InvokeMethod[struct{}](ctx, connection, leaseService, confirmHolderMethod, confirmationRequest{peer.Name, holderID})
			}
			return err
		})
	}
	return calls.Wait()
}

func (c *leaseConfirmer) getConnection(peer etcdmember.Peer) (*grpc.ClientConn, error) {
	previous, exists := c.connections[peer.Name]
	if exists && previous.clientURL == peer.ClientURL {
		return previous.ClientConn, nil
	}
	connection, err := c.DialMember(etcdmember.TrimScheme(peer.ClientURL))
	if err != nil {
		return nil, err
	}
	if exists {
		_ = previous.Close()
	}
	c.connections[peer.Name] = memberConnection{connection, peer.ClientURL}
	return connection, nil
}

func (c *leaseConfirmer) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	for _, connection := range c.connections {
		_ = connection.Close()
	}
}
