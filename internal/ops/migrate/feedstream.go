package migrate

import (
	"context"
	"fmt"
	"strings"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/changefeed"
)

const tikvFeedMethod = "/cdcpb.ChangeData/EventFeed"

// nodeStream is the change feed of one TiKV node or adapter.
type nodeStream struct {
	feed *feed
	// requests never blocks a sender, because it holds at most initializingCount entries.
	requests chan *cdcpb.ChangeDataRequest
	// subscriptions is keyed by region id.
	subscriptions     map[uint64]*subscription
	initializingCount int
}

// startStream adds a stream to f.streams until it fails. The caller holds f.mutex.
func (f *feed) startStream(storeID uint64) *nodeStream {
	s := &nodeStream{feed: f, requests: make(chan *cdcpb.ChangeDataRequest, maxInitializingCount), subscriptions: map[uint64]*subscription{}}
	f.streams[storeID] = s
	f.goroutines.Go(func() {
		f.cluster.logFailure(f.ctx, fmt.Sprintf("read the change feed of store %d", storeID), s.receiveEvents(storeID))
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(f.streams, storeID)
		for regionID := range s.subscriptions {
			s.removeSubscription(regionID)
		}
	})
	return s
}

// openStream opens the adapter's service or, if the node lacks it and isTiKV is set, TiKV's.
func (f *feed) openStream(ctx context.Context, connection *grpc.ClientConn, isTiKV bool) (grpc.ClientStream, error) {
	description := &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}
	stream, err := connection.NewStream(ctx, description, changefeed.Method)
	if err != nil {
		return nil, err
	}
	// An adapter sends its header at once. A nil header means that the stream has ended.
	if header, _ := stream.Header(); header != nil {
		return stream, nil
	}
	if err := stream.RecvMsg(&cdcpb.ChangeDataEvent{}); status.Code(err) != codes.Unimplemented {
		return nil, fmt.Errorf("open %s: %w", changefeed.Method, err)
	}
	if !isTiKV {
		err := fmt.Errorf("the adapter at %s of --%s has no change feed; restart it with this release",
			strings.TrimPrefix(connection.Target(), "passthrough:///"), f.cluster.flagName)
		f.cancel(err)
		return nil, err
	}
	f.isTiKV.Store(true)
	return connection.NewStream(ctx, description, tikvFeedMethod)
}

// receiveEvents returns the error that ends the stream.
func (s *nodeStream) receiveEvents(storeID uint64) error {
	ctx, cancel := context.WithCancel(s.feed.ctx)
	defer cancel()
	store, err := s.feed.cluster.store.GetPDClient().GetStore(ctx, storeID)
	if err != nil {
		return err
	}
	connection, err := s.feed.cluster.security.DialGRPC(store.GetAddress())
	if err != nil {
		return err
	}
	defer connection.Close()
	stream, err := s.feed.openStream(ctx, connection, isTiKVStore(store))
	if err != nil {
		return err
	}
	s.feed.goroutines.Go(func() {
		for {
			select {
			case request := <-s.requests:
				_ = stream.SendMsg(request) // RecvMsg returns the stream's error.
			case <-ctx.Done():
				return
			}
		}
	})
	for {
		message := &cdcpb.ChangeDataEvent{}
		if err := stream.RecvMsg(message); err != nil {
			return err
		}
		for _, event := range message.Events {
			if err := s.handleEvent(ctx, event); err != nil {
				return err
			}
		}
		s.advanceRegions(message.ResolvedTs)
	}
}

func (s *nodeStream) handleEvent(ctx context.Context, event *cdcpb.Event) error {
	isInitialized := false
	for _, entry := range event.GetEntries().GetEntries() {
		isInitialized = isInitialized || entry.Type == cdcpb.Event_INITIALIZED
		if span, isDeletion := changefeed.ParseDeletionRow(entry); isDeletion {
			s.feed.changes.addDeletedSpan(span)
		} else if entry.Type == cdcpb.Event_COMMIT || entry.Type == cdcpb.Event_COMMITTED {
			if err := s.feed.changes.addChange(ctx, entry.Key, changeInterval{entry.StartTs, entry.CommitTs}); err != nil {
				return err
			}
		}
	}
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	switch subscribed, failure := s.subscriptions[event.RegionId], event.GetError(); {
	case subscribed == nil || subscribed.requestID != event.RequestId:
	case failure.GetClusterIdMismatch() != nil || failure.GetCompatibility() != nil:
		s.feed.cancel(fmt.Errorf("--%s refuses the change feed: %s", s.feed.cluster.flagName, failure))
	case failure != nil:
		s.removeSubscription(event.RegionId)
	case isInitialized && !subscribed.isInitialized:
		subscribed.isInitialized = true
		s.initializingCount--
	}
	return nil
}

func (s *nodeStream) advanceRegions(resolved *cdcpb.ResolvedTs) {
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	for _, regionID := range resolved.GetRegions() {
		// The message has no request id. Before initialization it belongs to an earlier subscription.
		if subscribed := s.subscriptions[regionID]; subscribed != nil && subscribed.isInitialized {
			subscribed.resolvedTS = max(subscribed.resolvedTS, resolved.Ts)
		}
	}
}

// removeSubscription returns a region's range to feed.unsubscribed. The caller holds feed.mutex.
func (s *nodeStream) removeSubscription(regionID uint64) {
	removed := s.subscriptions[regionID]
	if !removed.isInitialized {
		s.initializingCount--
	}
	delete(s.subscriptions, regionID)
	s.feed.unsubscribed = append(s.feed.unsubscribed, removed.feedRange)
}
