package deadlock

import (
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// detectorPollInterval is the period at which the detector's location is checked
// and a failed stream is reopened.
const detectorPollInterval = 100 * time.Millisecond

var (
	errDetectorMoved     = errors.New("deadlock detector moved")
	errDetectorReachable = errors.New("deadlock detector is reachable without a relay")
)

// maxQueuedRequests bounds the unsent updates. Further ones are dropped; the affected
// waiters time out and register again.
const maxQueuedRequests = 16384

var droppedRequestCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "kvbridge_lockwait_dropped_detector_requests_total",
	Help: "Wait-for graph updates dropped because a queue or the graph was full."})

// Waits is the lock waits of one adapter.
type Waits interface {
	// ListWaits returns an entry for each waiter.
	ListWaits() []*deadlockpb.WaitForEntry
	// ListEdges returns a Detect request from MarkResent for each waiter that belongs in the graph.
	ListEdges() []*deadlockpb.DeadlockRequest
	// HasWait reports whether the transaction of entry waits for its key and holder.
	HasWait(entry *deadlockpb.WaitForEntry) bool
	// ResendEdge calls SendUpdate for the wait of entry's transaction for its key, unless that has ended.
	ResendEdge(entry *deadlockpb.WaitForEntry)
	// OnDeadlock reports that the wait in response.Entry closes a cycle.
	OnDeadlock(response *deadlockpb.DeadlockResponse)
}

// Detector is one adapter's client and server of kvproto's Deadlock service.
type Detector struct {
	waits    Waits
	requests chan *deadlockpb.DeadlockRequest
	graph    *waitGraph
	// connectionError is nil while the detector is reachable without a relay.
	connectionError atomic.Pointer[error]
	// outageStart is nil while the detector is reachable, with or without a relay.
	outageStart atomic.Pointer[time.Time]
	// isPlacementUnreachable is the result of probePlacement.
	isPlacementUnreachable atomic.Bool
	// peerOutageTime is when an adapter last sent isolatedEdgesFilter.
	peerOutageTime atomic.Pointer[time.Time]
}

// NewDetector returns a Detector, which finds cycles only while RunClient runs.
func NewDetector(waits Waits) *Detector {
	return &Detector{waits: waits, requests: make(chan *deadlockpb.DeadlockRequest, maxQueuedRequests), graph: newWaitGraph()}
}

// RegisterService adds the Deadlock service to server.
func (d *Detector) RegisterService(server *grpc.Server) {
	deadlockpb.RegisterDeadlockServer(server, d)
}

// SendUpdate queues a change of the graph. It never blocks.
func (d *Detector) SendUpdate(request *deadlockpb.DeadlockRequest) {
	select {
	case d.requests <- request:
	default:
		droppedRequestCounter.Inc()
	}
}

// Location names an adapter.
type Location struct {
	IsLocal bool
	// Address is the gRPC address of a remote adapter, or empty if it is unknown.
	Address string
}

// Config connects a Detector to the one that holds the graph.
type Config struct {
	// Locate returns the owner of key. That of the empty key holds the graph. It must not block.
	Locate func(key []byte) Location
	// GetPlacementAddress, unless nil, returns the address of the placement leader. It must not block.
	GetPlacementAddress func() string
	// Dial opens a connection, which the Detector closes.
	Dial func(address string) (*grpc.ClientConn, error)
}

// client is the state of one call of RunClient.
type client struct {
	*Detector
	config        Config
	peers         peerClient
	confirmations errgroup.Group
}

func (c *client) getPlacementAddress() string {
	if c.config.GetPlacementAddress == nil {
		return ""
	}
	return c.config.GetPlacementAddress()
}

// RunClient sends this node's waits to the detector until ctx ends. When
// the detector moves or its stream fails, all current waits are sent again, so a
// cycle is found even if it formed while no detector was reachable. After a
// failure, the placement leader relays the stream.
func (d *Detector) RunClient(ctx context.Context, config Config) {
	c := &client{Detector: d, config: config, peers: peerClient{dial: config.Dial, connections: map[string]*grpc.ClientConn{}}}
	c.confirmations.SetLimit(maxConfirmationCount)
	var fallback sync.WaitGroup
	fallback.Go(func() { c.runFallback(ctx) })
	defer func() {
		fallback.Wait()
		_ = c.confirmations.Wait() // A confirmation returns no error.
		c.peers.closeConnections()
	}()
	for ctx.Err() == nil {
		location := config.Locate(nil)
		err := c.runSession(ctx, location, c.detectDirectly)
		if !errors.Is(err, errDetectorMoved) && ctx.Err() == nil {
			c.recordConnectionError(location.Address, err)
			err = c.runSession(ctx, location, c.detectThroughRelay)
		}
		if errors.Is(err, errDetectorMoved) || errors.Is(err, errDetectorReachable) {
			continue
		}
		c.probePlacement(ctx)
		select {
		case <-ctx.Done():
		case <-time.After(detectorPollInterval):
		}
	}
}

// runSession serves one location of the detector. It calls connect unless that is local.
func (c *client) runSession(ctx context.Context, location Location, connect func(ctx context.Context, address string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	// A frozen detector fails no stream, so the location is watched separately.
	group.Go(func() error {
		ticker := time.NewTicker(detectorPollInterval)
		defer ticker.Stop()
		for c.config.Locate(nil) == location {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-ticker.C:
			}
		}
		return errDetectorMoved
	})
	if location.IsLocal {
		c.recordDirectContact()
		group.Go(func() error { return c.detectLocally(ctx) })
	} else if location.Address != "" {
		group.Go(func() error { return connect(ctx, location.Address) })
	}
	return group.Wait()
}

func (c *client) detectLocally(ctx context.Context) error {
	return c.serveAdapter(
		func(apply func(*deadlockpb.DeadlockRequest) error) error { return c.sendRequests(ctx, apply) },
		func(response *deadlockpb.DeadlockResponse) error {
			c.reportCycle(ctx, response)
			return nil
		})
}

// serveAdapter applies one adapter's requests to the graph until readRequests returns.
// It calls report for each of that adapter's victims, never concurrently.
func (d *Detector) serveAdapter(
	readRequests func(apply func(*deadlockpb.DeadlockRequest) error) error, report func(*deadlockpb.DeadlockResponse) error,
) error {
	var mutex sync.Mutex
	reportSerially := func(response *deadlockpb.DeadlockResponse) error {
		mutex.Lock()
		defer mutex.Unlock()
		return report(response)
	}
	victims, done := make(victimQueue, maxConfirmationCount), make(chan struct{})
	var reporter sync.WaitGroup
	defer reporter.Wait()
	defer close(done)
	reporter.Go(func() {
		for {
			select {
			case <-done:
				return
			case response := <-victims:
				_ = reportSerially(response) // A failed stream also ends readRequests.
			}
		}
	})
	return readRequests(func(request *deadlockpb.DeadlockRequest) error {
		for _, response := range d.graph.apply(request, victims, time.Now()) {
			if err := reportSerially(response); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *client) detectDirectly(ctx context.Context, address string) error {
	return c.detectRemotely(ctx, address, c.recordDirectContact)
}

// detectRemotely calls onContact after each successful probe.
func (c *client) detectRemotely(ctx context.Context, address string, onContact func()) error {
	connection, err := c.config.Dial(address)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return runProbes(ctx, connection, onContact) })
	group.Go(func() error {
		stream, err := deadlockpb.NewDeadlockClient(connection).Detect(ctx)
		if err != nil {
			return err
		}
		group.Go(func() error { return c.sendRequests(ctx, stream.Send) })
		for {
			response, err := stream.Recv()
			if err != nil {
				return err
			}
			c.reportCycle(ctx, response)
		}
	})
	return group.Wait()
}

// sendRequests replaces the queued updates with the current waits, and then
// forwards new updates.
func (d *Detector) sendRequests(ctx context.Context, send func(*deadlockpb.DeadlockRequest) error) error {
	for range len(d.requests) {
		<-d.requests
	}
	for _, request := range slices.SortedFunc(slices.Values(d.waits.ListEdges()), compareByStartTime) {
		if err := send(request); err != nil {
			return err
		}
	}
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case request := <-d.requests:
			if err := send(request); err != nil {
				return err
			}
		}
	}
}

// Detect implements deadlockpb.DeadlockServer. Every node accepts updates: nodes
// that briefly disagree about the detector can only miss a cycle until their
// waiters register again.
func (d *Detector) Detect(stream deadlockpb.Deadlock_DetectServer) error {
	return d.serveAdapter(func(apply func(*deadlockpb.DeadlockRequest) error) error {
		for {
			request, err := stream.Recv()
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			if err := apply(request); err != nil {
				return err
			}
		}
	}, stream.Send)
}

// GetWaitForEntries implements deadlockpb.DeadlockServer with this node's waiters.
func (d *Detector) GetWaitForEntries(ctx context.Context, _ *deadlockpb.WaitForEntriesRequest) (*deadlockpb.WaitForEntriesResponse, error) {
	response := &deadlockpb.WaitForEntriesResponse{}
	filter := metadata.ValueFromIncomingContext(ctx, topology.WaiterFilterKey)
	if slices.Equal(filter, []string{"0"}) {
		return response, nil // The call is a probe.
	}
	isFromIsolated := slices.Equal(filter, []string{strconv.FormatUint(isolatedEdgesFilter, 10)})
	if isFromIsolated {
		d.peerOutageTime.Store(new(time.Now()))
	}
	if isFromIsolated || slices.Equal(filter, []string{strconv.FormatUint(edgesFilter, 10)}) {
		for _, request := range d.waits.ListEdges() {
			response.Entries = append(response.Entries, request.Entry)
		}
		return response, nil
	}
	for _, entry := range d.waits.ListWaits() {
		if len(filter) == 0 || len(filter) > maxFilterCount || slices.Contains(filter, strconv.FormatUint(entry.Txn, 10)) {
			response.Entries = append(response.Entries, *entry)
		}
	}
	return response, nil
}
