package lockwait

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/pingcap/kvproto/pkg/deadlock"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
)

// detectorPollInterval is the period at which the detector's location is checked
// and a failed stream is reopened.
const detectorPollInterval = 100 * time.Millisecond

var errDetectorMoved = errors.New("deadlock detector moved")

// DetectorLocation names the adapter that runs the cluster's deadlock detector.
type DetectorLocation struct {
	IsLocal bool
	// Address is the gRPC address of a remote detector, or empty if it is unknown.
	Address string
}

// DetectorConfig connects a Manager to the cluster's deadlock detector.
type DetectorConfig struct {
	// Locate returns the owner of the first region. It must not block.
	Locate func() DetectorLocation
	// Dial opens a connection, which the Manager closes.
	Dial func(address string) (*grpc.ClientConn, error)
}

// RunDetectorClient sends this node's waits to the detector until ctx ends. When
// the detector moves or its stream fails, all current waits are sent again, so a
// cycle is found even if it formed while no detector was reachable.
func (m *Manager) RunDetectorClient(ctx context.Context, config DetectorConfig) {
	for ctx.Err() == nil {
		err := m.runDetectorSession(ctx, config)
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

// runDetectorSession serves one location of the detector.
func (m *Manager) runDetectorSession(ctx context.Context, config DetectorConfig) error {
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
		group.Go(func() error { return m.sendRequests(ctx, m.detectLocally) })
	} else if location.Address != "" {
		group.Go(func() error { return m.detectRemotely(ctx, config, location.Address) })
	}
	return group.Wait()
}

func (m *Manager) detectLocally(request *deadlock.DeadlockRequest) error {
	for _, response := range m.graph.apply(request, time.Now()) {
		m.onDeadlock(response)
	}
	return nil
}

func (m *Manager) detectRemotely(ctx context.Context, config DetectorConfig, address string) error {
	connection, err := config.Dial(address)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	group, ctx := errgroup.WithContext(ctx)
	stream, err := deadlock.NewDeadlockClient(connection).Detect(ctx)
	if err != nil {
		return err
	}
	group.Go(func() error { return m.sendRequests(ctx, stream.Send) })
	group.Go(func() error {
		for {
			response, err := stream.Recv()
			if err != nil {
				return err
			}
			m.onDeadlock(response)
		}
	})
	return group.Wait()
}

// sendRequests replaces the queued updates with the current waits, and then
// forwards new updates.
func (m *Manager) sendRequests(ctx context.Context, send func(*deadlock.DeadlockRequest) error) error {
	for range len(m.detectorRequests) {
		<-m.detectorRequests
	}
	var current []*deadlock.DeadlockRequest
	m.visitWaiters(func(waiter *Waiter, holderTS uint64) {
		if waiter.hasEdge {
			current = append(current, waiter.buildDetectRequest(holderTS))
		}
	})
	for _, request := range current {
		if err := send(request); err != nil {
			return err
		}
	}
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case request := <-m.detectorRequests:
			if err := send(request); err != nil {
				return err
			}
		}
	}
}

// Detect implements deadlock.DeadlockServer. Every node accepts updates: nodes
// that briefly disagree about the detector can only miss a cycle until their
// waiters register again.
func (m *Manager) Detect(stream deadlock.Deadlock_DetectServer) error {
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, response := range m.graph.apply(request, time.Now()) {
			if err := stream.Send(response); err != nil {
				return err
			}
		}
	}
}

// GetWaitForEntries implements deadlock.DeadlockServer with this node's waiters.
func (m *Manager) GetWaitForEntries(context.Context, *deadlock.WaitForEntriesRequest) (*deadlock.WaitForEntriesResponse, error) {
	response := &deadlock.WaitForEntriesResponse{}
	for _, entry := range m.ListWaits() {
		response.Entries = append(response.Entries, *entry)
	}
	return response, nil
}
