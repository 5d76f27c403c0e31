// Package deadlock finds cycles among the lock waits of a cluster. Every adapter
// sends its waits to one of them, which holds the wait-for graph.
package deadlock

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
)

// detectorPollInterval is the period at which the detector's location is checked
// and a failed stream is reopened.
const detectorPollInterval = 100 * time.Millisecond

var errDetectorMoved = errors.New("deadlock detector moved")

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
	// ListEdges returns a Detect request for each waiter that belongs in the graph.
	ListEdges() []*deadlockpb.DeadlockRequest
	// OnDeadlock reports that the wait in response.Entry closes a cycle.
	OnDeadlock(response *deadlockpb.DeadlockResponse)
}

// Detector is one adapter's client and server of kvproto's Deadlock service.
type Detector struct {
	waits    Waits
	requests chan *deadlockpb.DeadlockRequest
	graph    *waitGraph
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

// Location names the adapter that runs the cluster's deadlock detector.
type Location struct {
	IsLocal bool
	// Address is the gRPC address of a remote detector, or empty if it is unknown.
	Address string
}

// Config connects a Detector to the one that holds the graph.
type Config struct {
	// Locate returns the owner of the first region. It must not block.
	Locate func() Location
	// Dial opens a connection, which the Detector closes.
	Dial func(address string) (*grpc.ClientConn, error)
}

// RunClient sends this node's waits to the detector until ctx ends. When
// the detector moves or its stream fails, all current waits are sent again, so a
// cycle is found even if it formed while no detector was reachable.
func (d *Detector) RunClient(ctx context.Context, config Config) {
	for ctx.Err() == nil {
		err := d.runSession(ctx, config)
		if errors.Is(err, errDetectorMoved) {
			continue
		}
		slog.Debug("deadlock detector stream ended", "error", err)
		select {
		case <-ctx.Done():
		case <-time.After(detectorPollInterval):
		}
	}
}

// runSession serves one location of the detector.
func (d *Detector) runSession(ctx context.Context, config Config) error {
	location := config.Locate()
	group, ctx := errgroup.WithContext(ctx)
	// A frozen detector fails no stream, so the location is watched separately.
	group.Go(func() error {
		ticker := time.NewTicker(detectorPollInterval)
		defer ticker.Stop()
		for config.Locate() == location {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-ticker.C:
			}
		}
		return errDetectorMoved
	})
	if location.IsLocal {
		group.Go(func() error { return d.sendRequests(ctx, d.detectLocally) })
	} else if location.Address != "" {
		group.Go(func() error { return d.detectRemotely(ctx, config, location.Address) })
	}
	return group.Wait()
}

func (d *Detector) detectLocally(request *deadlockpb.DeadlockRequest) error {
	for _, response := range d.graph.apply(request, time.Now()) {
		d.waits.OnDeadlock(response)
	}
	return nil
}

func (d *Detector) detectRemotely(ctx context.Context, config Config, address string) error {
	connection, err := config.Dial(address)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	group, ctx := errgroup.WithContext(ctx)
	stream, err := deadlockpb.NewDeadlockClient(connection).Detect(ctx)
	if err != nil {
		return err
	}
	group.Go(func() error { return d.sendRequests(ctx, stream.Send) })
	group.Go(func() error {
		for {
			response, err := stream.Recv()
			if err != nil {
				return err
			}
			d.waits.OnDeadlock(response)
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
	for _, request := range d.waits.ListEdges() {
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
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, response := range d.graph.apply(request, time.Now()) {
			if err := stream.Send(response); err != nil {
				return err
			}
		}
	}
}

// GetWaitForEntries implements deadlockpb.DeadlockServer with this node's waiters.
func (d *Detector) GetWaitForEntries(context.Context, *deadlockpb.WaitForEntriesRequest) (*deadlockpb.WaitForEntriesResponse, error) {
	response := &deadlockpb.WaitForEntriesResponse{}
	for _, entry := range d.waits.ListWaits() {
		response.Entries = append(response.Entries, *entry)
	}
	return response, nil
}
