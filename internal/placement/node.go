package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/clusterid"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"github.com/parvane/kvbridge/internal/placement/routing"
	"github.com/parvane/kvbridge/internal/placement/witness"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// shutdownStepTimeout bounds each step of Close that needs the store.
	shutdownStepTimeout = 2 * time.Second
	// redirectDuration is how long a resigned leader keeps redirecting clients.
	redirectDuration  = 250 * time.Millisecond
	readyPollInterval = 10 * time.Millisecond
)

// Config configures a Node.
type Config struct {
	Name string
	// MemberNames lists all members, this one included. It is fixed at the
	// cluster's first start. Empty means that this is the only member.
	MemberNames []string
	// InitialPeerAddresses holds the HOST:PORT of the members' peer ports by name.
	// They serve only to detect a wrong store, and may be missing or outdated.
	InitialPeerAddresses map[string]string
	// ExpectedCluster comes from FindExpectedCluster.
	ExpectedCluster ExpectedCluster
	DataDirectory   string
	DB              kv.DB
	// PrepareStore, unless nil, runs once DB is known to hold the expected cluster, before any write.
	PrepareStore func(context.Context) error
	// Listener and PeerListener come from Security.Listen. The node closes them,
	// also if Start fails.
	Listener, PeerListener net.Listener
	// AdvertiseAddress and PeerAdvertiseAddress default to the listeners' addresses.
	AdvertiseAddress, PeerAdvertiseAddress string
	Security                               transport.Security
	// Routing is the template for each term's routing table; Start sets DB,
	// Logger and, unless it is set, Dial.
	Routing routing.Config
	// GetWallTime defaults to time.Now.
	GetWallTime func() time.Time
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// AcceptsUnverifiedReplica is etcdmember.Config.AcceptsUnverifiedReplica.
	AcceptsUnverifiedReplica bool
	// TrustsClock lets the leader answer on its lease alone, as PD does, which saves each request a round
	// trip to the other members. It is off because a deposed leader then issues old timestamps after a pause
	// that its clock has missed. Turn it on where no hypervisor hides pauses. See journal/confirmation-rounds.md.
	TrustsClock bool
}

// Node is a running placement member.
type Node struct {
	address     string
	hasPeers    bool
	coordinator *coordinator.Coordinator
	// witness is nil in a cluster of fewer than three members.
	witness   *witness.Witness
	ports     *ports
	peerPort  *peerPort
	stopTasks context.CancelFunc
	// done is closed when the election and etcd's supervisor have returned err.
	done      chan struct{}
	err       error
	closeOnce sync.Once
}

// Start registers the member in the store and starts serving. It waits for the
// store until ctx ends, but not for other members; see WaitUntilReady.
func Start(ctx context.Context, config Config) (*Node, error) {
	config.setDefaults()
	peer := servePeerPort(config)
	member, err := newCoordinator(ctx, config, peer)
	if err != nil {
		peer.close()
		return nil, errors.Join(err, config.Listener.Close())
	}
	peer.etcd.Store(member.Etcd)
	lockWitness, err := startWitness(ctx, config, member.ClusterID)
	if err != nil {
		peer.close()
		return nil, errors.Join(err, member.Etcd.Abort(), config.Listener.Close())
	}
	clientPort, err := servePorts(config, member, lockWitness)
	if err != nil {
		peer.close()
		if lockWitness != nil {
			err = errors.Join(err, lockWitness.Close())
		}
		return nil, errors.Join(err, member.Etcd.Abort(), config.Listener.Close())
	}
	taskCtx, stopTasks := context.WithCancel(context.WithoutCancel(ctx))
	node := &Node{
		address:     config.AdvertiseAddress,
		hasPeers:    len(config.MemberNames) > 1,
		coordinator: member,
		witness:     lockWitness,
		ports:       clientPort,
		peerPort:    peer,
		stopTasks:   stopTasks,
		done:        make(chan struct{}),
	}
	tasks, taskCtx := errgroup.WithContext(taskCtx)
	tasks.Go(func() error {
		if err := waitForMajority(taskCtx, config, member); err != nil && taskCtx.Err() == nil {
			return err
		}
		if err := waitForStoreVerification(taskCtx, config, member); err != nil && taskCtx.Err() == nil {
			return err
		}
		return member.Elector.Run(taskCtx)
	})
	tasks.Go(func() error {
		runWatermarkUpdates(taskCtx, config.DataDirectory, member)
		return nil
	})
	tasks.Go(func() error {
		member.RunHealthChecks(taskCtx)
		return nil
	})
	tasks.Go(func() error { return member.Etcd.Run(taskCtx) })
	go func() {
		node.err = tasks.Wait()
		close(node.done)
	}()
	return node, nil
}

func (c *Config) setDefaults() {
	c.AdvertiseAddress = cmp.Or(c.AdvertiseAddress, c.Listener.Addr().String())
	c.PeerAdvertiseAddress = cmp.Or(c.PeerAdvertiseAddress, c.PeerListener.Addr().String())
	c.Logger = cmp.Or(c.Logger, slog.Default()).With("member", c.Name)
	if len(c.MemberNames) == 0 {
		c.MemberNames = []string{c.Name}
	}
	if c.GetWallTime == nil {
		c.GetWallTime = time.Now
	}
	c.Routing.DB, c.Routing.Logger = c.DB, c.Logger
}

func (c *Config) validate() error {
	if c.Name == "" || !slices.Contains(c.MemberNames, c.Name) {
		return fmt.Errorf("member name %q is not one of the initial cluster's names %q", c.Name, c.MemberNames)
	}
	for _, address := range []string{c.AdvertiseAddress, c.PeerAdvertiseAddress} {
		host, _, err := net.SplitHostPort(address)
		if err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("advertised address %q is not a HOST:PORT that other nodes can dial", address)
		}
	}
	return nil
}

func newCoordinator(ctx context.Context, config Config, peer *peerPort) (*coordinator.Coordinator, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	if err := checkStore(ctx, config); err != nil {
		return nil, err
	}
	if config.PrepareStore != nil {
		if err := config.PrepareStore(ctx); err != nil {
			return nil, err
		}
	}
	identity, err := coordinator.LoadIdentity(ctx, config.DB)
	if err != nil {
		return nil, fmt.Errorf("load the cluster ID from the store: %w", err)
	}
	security := config.Security
	if config.Routing.Dial == nil {
		config.Routing.Dial = func(address string) (*grpc.ClientConn, error) {
			return security.DialGRPC(address, clusterid.NewDialOption(identity.ClusterID))
		}
	}
	peerAddress, addresses, err := choosePeerAddress(ctx, config, peer)
	if err != nil {
		return nil, err
	}
	var outdatedPeerAddress string
	if peerAddress != config.PeerAdvertiseAddress {
		outdatedPeerAddress = config.PeerAdvertiseAddress
	}
	etcd, err := etcdmember.Open(ctx, etcdmember.Config{
		DB:                  config.DB,
		ClusterID:           identity.ClusterID,
		SupportedFormat:     topology.SupportedFormat,
		Name:                config.Name,
		MemberNames:         config.MemberNames,
		DataDirectory:       config.DataDirectory,
		ClientURL:           security.URLScheme() + "://" + config.AdvertiseAddress,
		PeerURL:             security.URLScheme() + "://" + peerAddress,
		OutdatedPeerAddress: outdatedPeerAddress,
		Security:            security,
		Logger:              config.Logger,

		AcceptsUnverifiedReplica: config.AcceptsUnverifiedReplica,
	})
	if err != nil {
		return nil, err
	}
	if err := saveMemberAddresses(ctx, config, addresses); err != nil {
		return nil, errors.Join(err, etcd.Abort())
	}
	return coordinator.New(coordinator.Config{
		Identity:    identity,
		Name:        config.Name,
		DB:          config.DB,
		Etcd:        etcd,
		Clock:       election.Clock{GetMonotonicTime: clock.Now, GetWallTime: config.GetWallTime},
		Routing:     config.Routing,
		HTTPClient:  security.NewHTTPClient(0),
		DialMember:  security.DialRaw,
		MemberCount: len(config.MemberNames),
		TrustsClock: config.TrustsClock,
		Logger:      config.Logger,
	}), nil
}

// Address returns the HOST:PORT that clients use.
func (n *Node) Address() string {
	return n.address
}

// IsLeader reports whether this member is the placement leader.
func (n *Node) IsLeader() bool {
	_, err := n.coordinator.GetLeadership()
	return err == nil
}

// CheckReady returns nil once a leader is known and this member's etcd answers.
func (n *Node) CheckReady() error {
	return n.coordinator.CheckReady()
}

// WaitUntilReady returns once CheckReady passes, the node fails or ctx ends.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	for {
		err := n.CheckReady()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		case <-n.done:
			return errors.Join(errors.New("placement member has stopped"), n.err)
		case <-time.After(readyPollInterval):
		}
	}
}

// Done returns a channel that is closed when the node has failed or was closed.
// Close returns the reason for a failure.
func (n *Node) Done() <-chan struct{} {
	return n.done
}

// Close hands leadership over and stops the node.
func (n *Node) Close() error {
	n.handOverLeadership()
	return n.shutDown(func() error { return n.coordinator.Etcd.Close(shutdownStepTimeout) })
}

// handOverLeadership leaves the port open a little longer: a client that is told
// "not leader" switches at once, but one that loses its connection sleeps 500 ms.
func (n *Node) handOverLeadership() {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownStepTimeout)
	defer cancel()
	wasLeader := n.IsLeader()
	if err := n.coordinator.Elector.Retire(ctx); err != nil {
		n.coordinator.Logger.Warn("cannot release the lease; it expires instead", "error", err)
	} else if wasLeader && n.hasPeers && n.coordinator.WaitForLeaderName(ctx) != "" {
		time.Sleep(redirectDuration)
	}
}

// Kill stops the node as a crash would: it neither releases the leader's lease nor leaves etcd.
func (n *Node) Kill() error {
	return n.shutDown(n.coordinator.Etcd.Abort)
}

func (n *Node) shutDown(stopEtcd func() error) (err error) {
	n.closeOnce.Do(func() {
		n.stopTasks()
		<-n.done
		n.coordinator.Elector.Abandon()
		n.ports.closeClientPort()
		if n.witness != nil {
			err = n.witness.Close()
		}
		err = errors.Join(n.err, err, stopEtcd())
		n.peerPort.close()
		n.coordinator.WaitForTasks()
	})
	return err
}
