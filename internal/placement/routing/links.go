package routing

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// callTimeout bounds a poll or a notification.
	callTimeout = 3 * time.Second
	// operationTimeout bounds the wait for an operation, which can complete later.
	operationTimeout     = 30 * time.Second
	notificationInterval = 10 * time.Millisecond
	reconnectDelay       = 100 * time.Millisecond
)

// link is the connection to one incarnation of an adapter.
type link struct {
	router     *Router
	adapter    *topology.Adapter
	connection *grpc.ClientConn
	client     topology.ControlClient
	// lifetime ends when the incarnation loses its fence.
	lifetime context.Context
	cancel   context.CancelFunc
}

// runLinks keeps one link to each adapter that holds a fence.
func (r *Router) runLinks() {
	var running sync.WaitGroup
	defer running.Wait()
	for {
		view := r.Topology()
		for _, adapter := range view.ListAdapters() {
			if started := r.replaceLink(adapter); started != nil {
				running.Go(started.run)
			}
		}
		select {
		case <-view.Superseded():
		case <-time.After(time.Second): // A failed Dial is repeated.
		case <-r.lifetime.Done():
			return
		}
	}
}

// replaceLink ends an outdated link to adapter, and returns a new one if one is needed.
func (r *Router) replaceLink(adapter *topology.Adapter) *link {
	r.linksMutex.Lock()
	defer r.linksMutex.Unlock()
	if existing := r.links[adapter.StoreID]; existing != nil {
		if adapter.HoldsFence() && existing.adapter.Incarnation == adapter.Incarnation {
			return nil
		}
		existing.cancel()
		delete(r.links, adapter.StoreID)
	}
	if !adapter.HoldsFence() {
		return nil
	}
	connection, err := r.config.Dial(adapter.Address)
	if err != nil {
		r.config.Logger.Error("dial adapter", "address", adapter.Address, "error", err)
		return nil
	}
	l := &link{router: r, adapter: adapter, connection: connection, client: topology.ControlClient{Connection: connection}}
	l.lifetime, l.cancel = context.WithCancel(r.lifetime)
	r.links[adapter.StoreID] = l
	r.stats.updateStore(adapter.StoreID, func(store *storeStatistics) {
		store.heartbeatTime, store.isUnreachable, store.loads = time.Now(), false, storeLoads{}
	})
	return l
}

func (l *link) run() {
	var loops sync.WaitGroup
	loops.Go(l.runPolls)
	loops.Go(l.runNotifications)
	loops.Wait()
	_ = l.connection.Close()
}

// runPolls collects the adapter's reports, and learns of its changes at once.
func (l *link) runPolls() {
	var reportID uint64
	for l.lifetime.Err() == nil {
		ctx, cancel := context.WithTimeout(l.lifetime, callTimeout)
		response, err := l.client.Poll(ctx, &topology.PollRequest{Sequence: l.router.Topology().Sequence(), ReportID: reportID})
		if l.lifetime.Err() == nil {
			l.router.stats.updateStore(l.adapter.StoreID, func(store *storeStatistics) { store.isUnreachable = err != nil })
		}
		if err == nil {
			_, err = l.router.catalog.RefreshTo(ctx, response.Sequence)
		}
		cancel()
		if err != nil {
			_ = clock.Sleep(l.lifetime, reconnectDelay)
			l.connection.ResetConnectBackoff()
		} else if response.Report != nil {
			reportID = response.Report.ID
			l.router.stats.addReport(l.adapter.StoreID, response.Report)
		}
	}
}

// runNotifications tells the adapter of the changes, with one call in flight.
func (l *link) runNotifications() {
	for l.lifetime.Err() == nil {
		view := l.router.Topology()
		suspects, suspectsChanged := l.router.suspects.Get()
		ctx, cancel := context.WithTimeout(l.lifetime, callTimeout)
		_, err := l.client.Notify(ctx, &topology.Notification{Sequence: view.Sequence(), SuspectStoreIDs: suspects})
		cancel()
		if err != nil {
			_ = clock.Sleep(l.lifetime, reconnectDelay)
			continue
		}
		l.waitForNextNotification(view, suspectsChanged)
	}
}

// waitForNextNotification returns at once after a change of the adapter's own
// regions or of the suspects. Other changes are collected for a time that grows with
// the cluster, so that the rate of such notifications is bounded for the whole cluster.
func (l *link) waitForNextNotification(notified *topology.Topology, suspectsChanged <-chan struct{}) {
	var delayEnd <-chan time.Time
	for view := notified; view.GetCounts(l.adapter.StoreID) == notified.GetCounts(l.adapter.StoreID); {
		select {
		case <-view.Superseded():
			if view = l.router.Topology(); delayEnd == nil {
				delayEnd = time.After(time.Duration(max(view.AdapterCount()-topology.PeerCount, 1)) * notificationInterval)
			}
		case <-suspectsChanged:
			return
		case <-delayEnd:
			return
		case <-l.lifetime.Done():
			return
		}
	}
}

// waitForLink returns the link to the incarnation that holds the fence of storeID.
func (r *Router) waitForLink(ctx context.Context, storeID uint64) (*link, error) {
	for {
		adapter := r.Topology().GetAdapter(storeID)
		if !adapter.HoldsFence() {
			return nil, fmt.Errorf("store %d is not running", storeID)
		}
		r.linksMutex.Lock()
		l := r.links[storeID]
		r.linksMutex.Unlock()
		if l != nil && l.adapter.Incarnation == adapter.Incarnation {
			return l, nil
		}
		if err := clock.Sleep(ctx, time.Millisecond); err != nil {
			return nil, err
		}
	}
}

// execute runs operation on the adapter storeID. After a success the router's
// topology includes it.
func (r *Router) execute(ctx context.Context, storeID uint64, operation *topology.Operation) (*topology.OperationResult, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	l, err := r.waitForLink(ctx, storeID)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(l.lifetime, cancel)()
	result, err := l.client.Execute(ctx, operation)
	if status.Code(err) == codes.FailedPrecondition {
		return nil, fmt.Errorf("%w: %s", ErrInvalidOperation, status.Convert(err).Message())
	} else if err != nil {
		return nil, fmt.Errorf("store %d: %w", storeID, err)
	}
	_, err = r.catalog.RefreshTo(ctx, result.Sequence)
	return result, err
}
