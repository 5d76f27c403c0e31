package cdcclient

import (
	"context"
	"fmt"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/format/cdcproto"
)

// UnservedError means that a node lacks the service or the selected feature.
type UnservedError struct {
	Address string
}

func (e *UnservedError) Error() string {
	return fmt.Sprintf("the node at %s does not serve ChangeData with the requested features", e.Address)
}

// OpenStream calls EventFeedV2 with multiplexing and, unless it is empty, feature.
func OpenStream(ctx context.Context, connection *grpc.ClientConn, feature string) (cdcpb.ChangeData_EventFeedV2Client, error) {
	features := cdcproto.MultiplexingFeature
	if feature != "" {
		features += "," + feature
	}
	return cdcpb.NewChangeDataClient(connection).EventFeedV2(metadata.AppendToOutgoingContext(ctx, cdcproto.FeaturesHeader, features))
}

// subscription is the part of Config.Span in one region, requested from its leader.
type subscription struct {
	Range
	// assembler belongs to the stream's receiver.
	assembler Assembler
}

// nodeStream is the stream of one TiKV node or adapter.
type nodeStream struct {
	*Subscriber
	// requests never blocks a sender, because it holds at most initializingCount entries.
	requests chan *cdcpb.ChangeDataRequest
	// subscriptions is keyed by region ID.
	subscriptions     map[uint64]*subscription
	initializingCount int
}

// startStream adds a stream to s.streams until it fails. The caller holds s.mutex.
func (s *Subscriber) startStream(ctx context.Context, storeID uint64) *nodeStream {
	stream := &nodeStream{Subscriber: s, requests: make(chan *cdcpb.ChangeDataRequest, maxInitializingCount), subscriptions: map[uint64]*subscription{}}
	s.streams[storeID] = stream
	s.goroutines.Go(func() {
		s.reportFailure(ctx, fmt.Sprintf("read the change feed of store %d", storeID), stream.receiveEvents(ctx, storeID))
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.streams, storeID)
		for regionID := range stream.subscriptions {
			stream.removeSubscription(regionID)
		}
	})
	return stream
}

// receiveEvents returns the error that ends the stream.
func (s *nodeStream) receiveEvents(ctx context.Context, storeID uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	store, err := s.config.Placement.GetStore(ctx, storeID)
	if err != nil {
		return err
	}
	connection, err := s.config.Dial(store.GetAddress())
	if err != nil {
		return err
	}
	defer connection.Close()
	var feature string
	if s.config.SelectFeature != nil {
		feature = s.config.SelectFeature(store)
	}
	stream, err := OpenStream(ctx, connection, feature)
	if err != nil {
		return err
	}
	s.goroutines.Go(func() {
		for {
			select {
			case request := <-s.requests:
				_ = stream.Send(request) // Recv returns the stream's error.
			case <-ctx.Done():
				return
			}
		}
	})
	for {
		message, err := stream.Recv()
		if status.Code(err) == codes.Unimplemented {
			s.cancel(&UnservedError{Address: store.GetAddress()})
		}
		if err != nil {
			return err
		}
		for _, event := range message.Events {
			if err := s.handleEvent(ctx, event); err != nil {
				s.cancel(err)
				return err
			}
		}
		s.advanceRegions(message.ResolvedTs)
	}
}

// getSubscription returns nil for an unknown region. Only the receiver changes or removes the result.
func (s *nodeStream) getSubscription(regionID uint64) *subscription {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.subscriptions[regionID]
}

// handleEvent returns an error that ends the Subscriber.
func (s *nodeStream) handleEvent(ctx context.Context, event *cdcpb.Event) error {
	subscribed, failure := s.getSubscription(event.RegionId), event.GetError()
	switch {
	case subscribed == nil:
		return nil
	case failure.GetClusterIdMismatch() != nil || failure.GetCompatibility() != nil || failure.GetDuplicateRequest() != nil:
		return fmt.Errorf("region %d was refused: %s", event.RegionId, failure)
	case failure != nil:
		if s.config.OnRegionError != nil {
			s.config.OnRegionError(subscribed.Span, failure)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.removeSubscription(event.RegionId)
		return nil
	}
	report := func(row *cdcpb.Event_Row) error {
		// A request without an end key selects the whole region.
		if row.Type != cdcpb.Event_UNKNOWN && !subscribed.Span.Contains(row.Key) {
			return nil
		}
		return s.config.OnRow(ctx, row)
	}
	for _, row := range event.GetEntries().GetEntries() {
		var err error
		if s.config.AssemblesRows {
			err = subscribed.assembler.AddRow(row, report)
		} else if row.Type != cdcpb.Event_INITIALIZED {
			err = report(row)
		}
		if err != nil {
			return err
		}
		if row.Type == cdcpb.Event_INITIALIZED && !subscribed.IsInitialized {
			s.mutex.Lock()
			subscribed.IsInitialized = true
			s.initializingCount--
			s.mutex.Unlock()
		}
	}
	return nil
}

func (s *nodeStream) advanceRegions(resolved *cdcpb.ResolvedTs) {
	for _, regionID := range resolved.GetRegions() {
		// Before initialization the timestamp belongs to an earlier subscription.
		if subscribed := s.getSubscription(regionID); subscribed != nil && subscribed.IsInitialized {
			if s.config.OnResolved != nil {
				s.config.OnResolved(subscribed.Span, resolved.Ts)
			}
			s.mutex.Lock()
			subscribed.ResolvedTS = max(subscribed.ResolvedTS, resolved.Ts)
			s.mutex.Unlock()
		}
	}
}

// removeSubscription returns a region's range to s.unsubscribed. The caller holds s.mutex.
func (s *nodeStream) removeSubscription(regionID uint64) {
	removed := s.subscriptions[regionID]
	if !removed.IsInitialized {
		s.initializingCount--
	}
	delete(s.subscriptions, regionID)
	s.unsubscribed = append(s.unsubscribed, Range{Span: removed.Span, ResolvedTS: removed.ResolvedTS})
}
