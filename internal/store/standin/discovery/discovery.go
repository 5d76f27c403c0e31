// Package discovery tracks the log leader and the cluster map for clients and
// storage nodes.
package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const (
	pollInterval = 100 * time.Millisecond
	// minPollInterval limits the rate of polls that Refresh causes.
	minPollInterval = 2 * time.Millisecond
	// searchInterval separates polls while no leader answers.
	searchInterval = 20 * time.Millisecond
	// hedgeDelay is how long a poll waits for the leader before it asks all members.
	hedgeDelay  = 100 * time.Millisecond
	pollTimeout = 5 * time.Second
	logInterval = 10 * time.Second
	// memberPollInterval is the period at which all members learn that the tracker reaches them.
	memberPollInterval = time.Second
	// unreachableTimeout is the time without an answer after which a log node counts as unreachable.
	unreachableTimeout = 2 * time.Second
)

// ConnectionIndex selects one of the connections to the leader, so that a large commit does
// not delay a small request.
type ConnectionIndex int

// Indexes of Leader.Endpoints. The other bulk connections follow FirstBulkConnection.
const (
	DefaultConnection ConnectionIndex = iota
	ControlConnection
	FirstBulkConnection
	BulkConnectionCount = 3
	connectionCount     = int(FirstBulkConnection) + BulkConnectionCount
)

// Leader is the log leader. Its connections close when another one is found.
type Leader struct {
	Address   string
	Endpoints [connectionCount]*wire.Endpoint
}

// View is an immutable snapshot of what is known.
type View struct {
	// Leader and Map are nil until a leader has answered.
	Leader  *Leader
	Map     *protocol.ClusterMap
	Members protocol.Members
	// PrefersStaging is the leader's request to keep large blocks off the log.
	PrefersStaging bool
	term           uint64
	changed        chan struct{}
}

// Changed is closed when a newer View exists.
func (v *View) Changed() <-chan struct{} { return v.changed }

// Tracker polls the log nodes in the background.
type Tracker struct {
	dial          wire.DialFunc
	view          atomic.Pointer[View]
	refreshSignal chan struct{}
	cancel        context.CancelFunc
	done          chan struct{}

	// The remaining fields belong to the run goroutine.
	seeds []string
	// clusterID is that of the tracked cluster, or 0 while no log node has named one.
	clusterID uint64
	endpoints map[string]*wire.Endpoint
	// isPolling marks addresses with an unanswered poll.
	isPolling map[string]bool
	answers   chan answer
	clientID  uint64
	// answerTimes holds the last answer from each address of the tracked cluster.
	answerTimes  map[string]time.Time
	isLeaderless bool
}

type answer struct {
	address  string
	response protocol.DiscoverResponse
	err      error
}

// Start begins tracking the cluster that has a log node at one of addresses.
func Start(dial wire.DialFunc, addresses []string) (*Tracker, error) {
	if len(addresses) == 0 || slices.Contains(addresses, "") {
		return nil, fmt.Errorf("log addresses %q must be one or more HOST:PORT values", addresses)
	}
	ctx, cancel := context.WithCancel(context.Background())
	tracker := &Tracker{
		dial: dial, refreshSignal: make(chan struct{}, 1), cancel: cancel, done: make(chan struct{}),
		seeds: slices.Clone(addresses), endpoints: map[string]*wire.Endpoint{}, isPolling: map[string]bool{}, answers: make(chan answer),
		clientID: rand.Uint64() | 1, answerTimes: map[string]time.Time{},
	}
	tracker.view.Store(&View{changed: make(chan struct{})})
	go tracker.run(ctx)
	return tracker, nil
}

// GetView returns the current view.
func (t *Tracker) GetView() *View { return t.view.Load() }

// Refresh requests a poll, then waits until view is outdated or timeout passes.
// It returns only the context's error.
func (t *Tracker) Refresh(ctx context.Context, view *View, timeout time.Duration) error {
	select {
	case t.refreshSignal <- struct{}{}:
	default:
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-view.changed:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// CallLeader sends a control request to the current leader, once.
func (t *Tracker) CallLeader(ctx context.Context, kind wire.Kind, request, response any) error {
	leader := t.GetView().Leader
	if leader == nil {
		return protocol.ErrNotLeader
	}
	return protocol.CallJSON(ctx, leader.Endpoints[ControlConnection], kind, request, response)
}

// Close stops polling and closes all connections.
func (t *Tracker) Close() {
	t.cancel()
	<-t.done
}

func (t *Tracker) run(ctx context.Context) {
	defer close(t.done)
	t.identifyCluster(ctx)
	lastLogTime := time.Now()
	lastLeaderTime, lastMemberPollTime := time.Now(), time.Now()
	for ctx.Err() == nil {
		if time.Since(lastMemberPollTime) >= memberPollInterval {
			lastMemberPollTime = time.Now()
			for _, member := range t.GetView().Members {
				if member.Address != "" {
					t.startPoll(ctx, member.Address)
				}
			}
		}
		var err error
		if leader := t.GetView().Leader; leader == nil || t.poll(ctx, leader.Address) != nil {
			err = t.poll(ctx, t.listAddresses()...)
		}
		interval := pollInterval
		t.isLeaderless = err != nil && time.Since(lastLeaderTime) >= unreachableTimeout
		if err == nil {
			lastLogTime, lastLeaderTime = time.Now(), time.Now()
		} else if interval = searchInterval; time.Since(lastLogTime) > logInterval {
			lastLogTime = time.Now()
			slog.Warn("store has no reachable log leader", "error", err)
		}
		_ = clock.Sleep(ctx, minPollInterval)
		select {
		case <-time.After(interval):
		case <-t.refreshSignal:
		case <-ctx.Done():
		}
	}
	t.GetView().Leader.close()
	for _, endpoint := range t.endpoints {
		endpoint.Close()
	}
}

func (t *Tracker) listAddresses() []string {
	addresses := slices.Clone(t.seeds)
	for _, member := range t.GetView().Members {
		if member.Address != "" && !slices.Contains(addresses, member.Address) {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}

// poll returns nil as soon as a leader answers. An answer that takes longer than
// hedgeDelay is consumed by a later poll.
func (t *Tracker) poll(ctx context.Context, addresses ...string) (err error) {
	for _, address := range addresses {
		t.startPoll(ctx, address)
	}
	timeout := time.After(hedgeDelay)
	for slices.ContainsFunc(addresses, func(address string) bool { return t.isPolling[address] }) {
		select {
		case received := <-t.answers:
			delete(t.isPolling, received.address)
			if received.err == nil {
				received.err = t.applyAnswer(received)
			}
			if received.err == nil {
				return nil
			}
			err = errors.Join(err, fmt.Errorf("%s: %w", received.address, received.err))
		case <-timeout:
			return errors.Join(err, context.DeadlineExceeded)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

func (t *Tracker) startPoll(ctx context.Context, address string) {
	if t.isPolling[address] {
		return
	}
	if t.endpoints[address] == nil {
		t.endpoints[address] = wire.NewEndpoint(t.dial, address)
	}
	t.isPolling[address] = true
	endpoint, request := t.endpoints[address], protocol.DiscoverRequest{}
	if clusterMap := t.GetView().Map; clusterMap != nil {
		request.MapEpoch = clusterMap.Epoch
	}
	if time.Since(t.answerTimes[address]) < unreachableTimeout {
		request.ClientID, request.IsLeaderless = t.clientID, t.isLeaderless
	}
	go func() {
		callContext, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		received := answer{address: address}
		received.err = protocol.CallJSON(callContext, endpoint, protocol.KindDiscover, request, &received.response)
		select {
		case t.answers <- received:
		case <-ctx.Done():
		}
	}()
}

// applyAnswer publishes what is new, and returns nil if the newest leader answered.
func (t *Tracker) applyAnswer(received answer) (err error) {
	previous, response := t.GetView(), received.response
	if protocol.IsOtherCluster(response.ClusterID, t.clusterID) {
		return fmt.Errorf("the log node belongs to cluster %x, expected cluster %x", response.ClusterID, t.clusterID)
	}
	t.clusterID = cmp.Or(t.clusterID, response.ClusterID)
	t.answerTimes[received.address] = time.Now()
	next := *previous
	next.Members = next.Members.Merge(response.Members)
	if !response.IsLeader || response.Term < previous.term {
		err = protocol.ErrNotLeader
	} else {
		if previous.Leader == nil || response.Term > previous.term && previous.Leader.Address != received.address {
			next.Leader = t.newLeader(received.address)
		}
		next.term, next.PrefersStaging = response.Term, response.PrefersStaging
		if len(response.Map) > 0 {
			var clusterMap *protocol.ClusterMap
			if clusterMap, err = protocol.DecodeClusterMap(response.Map); err == nil && (next.Map == nil || clusterMap.Epoch > next.Map.Epoch) {
				next.Map = clusterMap
			}
		}
	}
	if next != *previous {
		next.changed = make(chan struct{})
		t.view.Store(&next)
		close(previous.changed)
		if next.Leader != previous.Leader {
			previous.Leader.close()
		}
	}
	return err
}

func (t *Tracker) newLeader(address string) *Leader {
	leader := &Leader{Address: address}
	for index := range leader.Endpoints {
		leader.Endpoints[index] = wire.NewEndpoint(t.dial, address)
	}
	return leader
}

func (l *Leader) close() {
	if l != nil {
		for _, endpoint := range l.Endpoints {
			endpoint.Close()
		}
	}
}
