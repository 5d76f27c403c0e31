package changedata

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coreos/go-semver/semver"
	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/fairshare"
)

const (
	// messageBytes is the size of events from which a message is sent without waiting for the round's end.
	messageBytes = 512 << 10
	// maxRequestsPerRegion bounds what one stream adds to each write of a region.
	maxRequestsPerRegion = 1024
	// rawKVVersion is TiKV's answer to a request for another API than TiDB's.
	rawKVVersion = "6.2.0"
)

// The client versions from which TiKV enables features.batchesResolvedTS and features.checksClusterID.
var batchingVersion, clusterIDVersion = *semver.New("4.0.8"), *semver.New("5.3.0")

// features come from a stream's header and from the client version in its first request.
type features struct {
	isMultiplexed, sendsChangedKeys    bool
	batchesResolvedTS, checksClusterID bool
}

func (f *features) addVersionFeatures(clientVersion string) {
	if version, err := semver.NewVersion(clientVersion); err == nil {
		f.batchesResolvedTS, f.checksClusterID = !version.LessThan(batchingVersion), !version.LessThan(clusterIDVersion)
	}
}

// channelMutex has capacity 1. Unlike a wait for sync.Mutex, a wait for it lets the simulation's virtual time advance.
type channelMutex chan struct{}

func (m channelMutex) Lock()   { m <- struct{}{} }
func (m channelMutex) Unlock() { <-m }

// stream serves the subscriptions of one call. Its goroutines are the receiver, the loop
// of rounds, and for each subscription at most one task, such as its initial scan.
type stream struct {
	*Service
	features
	connection cdcpb.ChangeData_EventFeedServer
	client     *client
	// share is a part of the client's.
	share fairshare.Share
	// sendStartTime is the start of the call of Send in progress, or nil.
	sendStartTime atomic.Pointer[time.Time]
	goroutines    sync.WaitGroup
	scanSlots     *semaphore.Weighted
	// flushSignal starts a round early.
	flushSignal chan struct{}

	// mutex orders the stream's messages, so it is held while the client does not read. Writes never take it.
	mutex channelMutex
	// subscriptions is keyed by region ID, then by request ID.
	subscriptions map[uint64]map[uint64]*subscription
	// events are not sent yet. eventBytes are charged to share.
	events     []*cdcpb.Event
	eventBytes int64
}

func newStream(service *Service, connection cdcpb.ChangeData_EventFeedServer, requested features) *stream {
	return &stream{Service: service, features: requested, connection: connection, scanSlots: semaphore.NewWeighted(scanConcurrency),
		mutex: make(channelMutex, 1), flushSignal: make(chan struct{}, 1), subscriptions: map[uint64]map[uint64]*subscription{}}
}

func (s *stream) serve() error {
	defer s.joinClient()()
	ctx, cancel := context.WithCancel(s.connection.Context())
	request, err := s.connection.Recv()
	s.addVersionFeatures(request.GetHeader().GetTicdcVersion())
	s.goroutines.Go(func() { s.runRounds(ctx) })
	for err == nil {
		if err = s.handleRequest(ctx, request); err == nil {
			request, err = s.connection.Recv()
		}
	}
	cancel()
	for _, subscribed := range s.listSubscriptions() {
		s.endSubscription(subscribed, nil)
	}
	s.goroutines.Wait()
	s.releaseMemory(s.eventBytes)
	if errors.Is(err, io.EOF) {
		return status.Error(codes.Canceled, "CANCELLED") // TiKV's answer.
	}
	return err
}

func (s *stream) handleRequest(ctx context.Context, request *cdcpb.ChangeDataRequest) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch request.Request.(type) {
	case nil, *cdcpb.ChangeDataRequest_Register_:
		if failure := s.addSubscription(ctx, request); failure != nil {
			s.addError(request.RegionId, request.RequestId, failure)
			s.sendEvents()
		}
	case *cdcpb.ChangeDataRequest_Deregister_:
		regionIDs := []uint64{request.RegionId}
		if request.RegionId == 0 {
			regionIDs = slices.Sorted(maps.Keys(s.subscriptions))
		}
		for _, regionID := range regionIDs {
			if subscribed := s.subscriptions[regionID][request.RequestId]; subscribed != nil {
				s.removeSubscription(subscribed, newRegionNotFound(regionID))
			}
		}
		s.sendEvents()
	default:
		return status.Error(codes.Unimplemented, "notify_txn_status is not supported")
	}
	return nil
}

// addSubscription makes TiKV's checks in TiKV's order. The caller holds s.mutex.
func (s *stream) addSubscription(ctx context.Context, request *cdcpb.ChangeDataRequest) *cdcpb.Error {
	requests := s.subscriptions[request.RegionId]
	switch clusterID := request.Header.GetClusterId(); {
	case s.checksClusterID && clusterID != s.config.ClusterID:
		return &cdcpb.Error{ClusterIdMismatch: &cdcpb.ClusterIDMismatch{Current: s.config.ClusterID, Request: clusterID}}
	case request.KvApi != cdcpb.ChangeDataRequest_TiDB:
		return &cdcpb.Error{Compatibility: &cdcpb.Compatibility{RequiredVersion: rawKVVersion}}
	case requests[request.RequestId] != nil:
		return &cdcpb.Error{DuplicateRequest: &cdcpb.DuplicateRequest{RegionId: request.RegionId}}
	}
	added := newSubscription(s, request)
	if len(requests) == maxRequestsPerRegion || !s.tryAcquireMemory(added.getOwnBytes()) {
		s.evictStalledClient()
		return &cdcpb.Error{ServerIsBusy: &errorpb.ServerIsBusy{Reason: "too many subscriptions or unsent rows"}}
	}
	if requests == nil {
		requests = map[uint64]*subscription{}
		s.subscriptions[request.RegionId] = requests
	}
	requests[request.RequestId] = added
	s.subscriptionCount.Add(1)
	subscriptionGauge.Inc()
	added.ctx, added.cancel = context.WithCancel(ctx)
	added.startTask(added.initialize)
	return nil
}

func (s *stream) listSubscriptions() (all []*subscription) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, requests := range s.subscriptions {
		all = slices.AppendSeq(all, maps.Values(requests))
	}
	return all
}

// isActive reports whether subscribed has not ended. The caller holds s.mutex.
func (s *stream) isActive(subscribed *subscription) bool {
	return s.subscriptions[subscribed.regionID][subscribed.requestID] == subscribed
}

// endSubscription sends the queue, and failure as the subscription's last event, unless failure is nil. It does nothing the second time.
func (s *stream) endSubscription(ended *subscription, failure *cdcpb.Error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isActive(ended) {
		return
	} else if failure != nil {
		ended.drainQueue()
	}
	if s.removeSubscription(ended, failure); failure != nil {
		s.sendEvents()
	}
}

// removeSubscription requires s.mutex.
func (s *stream) removeSubscription(ended *subscription, failure *cdcpb.Error) {
	requests := s.subscriptions[ended.regionID]
	if delete(requests, ended.requestID); len(requests) == 0 {
		delete(s.subscriptions, ended.regionID)
	}
	ended.cancel()
	ended.closeQueue()
	s.releaseMemory(ended.getOwnBytes())
	s.subscriptionCount.Add(-1)
	subscriptionGauge.Dec()
	if failure.GetCongested() != nil {
		congestions.Inc()
	}
	if failure != nil {
		s.addError(ended.regionID, ended.requestID, failure)
	}
}

// addError requires s.mutex.
func (s *stream) addError(regionID, requestID uint64, failure *cdcpb.Error) {
	s.addEvent(&cdcpb.Event{RegionId: regionID, RequestId: requestID, Event: &cdcpb.Event_Error{Error: failure}})
}

// addRows appends rows to the next message, unless the subscription has ended.
func (s *stream) addRows(subscribed *subscription, rows ...*cdcpb.Event_Row) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(rows) > 0 && s.isActive(subscribed) {
		s.appendRows(subscribed, rows)
	}
}

// appendRows requires s.mutex.
func (s *stream) appendRows(subscribed *subscription, rows []*cdcpb.Event_Row) {
	sentRows.Add(float64(len(rows)))
	s.addEvent(&cdcpb.Event{RegionId: subscribed.regionID, RequestId: subscribed.requestID,
		Event: &cdcpb.Event_Entries_{Entries: &cdcpb.Event_Entries{Entries: rows}}})
}

// addEvent requires s.mutex.
func (s *stream) addEvent(event *cdcpb.Event) {
	byteCount := int64(event.Size())
	s.addMemory(byteCount)
	if s.events, s.eventBytes = append(s.events, event), s.eventBytes+byteCount; s.eventBytes >= messageBytes {
		s.sendEvents()
	}
}

// sendEvents requires s.mutex.
func (s *stream) sendEvents() {
	if len(s.events) > 0 {
		s.sendMessage(&cdcpb.ChangeDataEvent{Events: s.events})
		s.releaseMemory(s.eventBytes)
		s.events, s.eventBytes = nil, 0
	}
}

// sendMessage requires s.mutex.
func (s *stream) sendMessage(message *cdcpb.ChangeDataEvent) {
	s.sendStartTime.Store(new(time.Now()))
	defer s.sendStartTime.Store(nil)
	_ = s.connection.Send(message) // After a failure gRPC ends the stream, so no later message arrives.
}
