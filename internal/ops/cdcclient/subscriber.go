// Package cdcclient subscribes to a key range through the ChangeData service of kvbridge or TiKV, as
// TiCDC does: one multiplexed stream for each node, and a new subscription after each region error.
package cdcclient

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/util/codec"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/clients/router"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	subscribeInterval = 100 * time.Millisecond
	placementTimeout  = 10 * time.Second
	regionPageSize    = 1024
	// maxInitializingCount bounds the subscriptions of one node that wait for their
	// initial scan. Their live changes would otherwise fill the node's buffers.
	maxInitializingCount = 256
	// requestID is that of all subscriptions, so that they share the messages with resolved timestamps.
	requestID = 1
	// ProtocolVersion makes a node batch its resolved timestamps and check the cluster ID.
	ProtocolVersion = "8.5.0"
)

// Config describes a Subscriber. The callbacks of one node's stream are called in the order of its
// messages, and those of different nodes concurrently. Only OnRow is required.
type Config struct {
	// Placement takes and returns plain keys, as the result of client-go's GetPDClient does.
	Placement pd.Client
	Security  transport.Security
	// Dial, if set, opens the connections in place of Security.
	Dial func(address string) (*grpc.ClientConn, error)
	// Span holds plain keys. The zero value is all keys.
	Span mvcc.Span
	// CheckpointTS is the timestamp above which commits are reported.
	CheckpointTS uint64
	// SelectFeature returns a feature that store must serve in addition to multiplexing, or "".
	SelectFeature func(store *metapb.Store) string
	// AssemblesRows passes only COMMITTED rows to OnRow, as an Assembler returns them. TiKV needs that.
	AssemblesRows bool
	// OnRow receives each row but INITIALIZED, possibly more than once. While it blocks, the node's stream is not read. An error ends Run.
	OnRow func(ctx context.Context, row *cdcpb.Event_Row) error
	// OnResolved receives each resolved timestamp of an initialized subscription, before VisitRanges shows it.
	OnResolved func(span mvcc.Span, resolvedTS uint64)
	// OnRegionError receives the error that ends a subscription.
	OnRegionError func(span mvcc.Span, failure *cdcpb.Error)
	// OnFailure receives the errors of streams and of placement, after which the Subscriber retries.
	OnFailure func(description string, err error)
}

// Range is a span whose commits up to ResolvedTS have all been passed to Config.OnRow.
type Range struct {
	Span       mvcc.Span
	ResolvedTS uint64
	// IsInitialized means that the span has a subscription whose initial scan has ended.
	IsInitialized bool
}

// Subscriber follows Config.Span across splits, merges, moves and failures. It resolves no locks.
type Subscriber struct {
	config     Config
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup

	// mutex guards the following fields and those of each nodeStream.
	mutex sync.Mutex
	// unsubscribed and the subscriptions of all streams partition Config.Span.
	// Only subscribeRanges removes or reorders entries; others append.
	unsubscribed []Range
	streams      map[uint64]*nodeStream
}

// NewSubscriber returns a Subscriber, which does nothing until Run.
func NewSubscriber(config Config) *Subscriber {
	if config.Dial == nil {
		config.Dial = func(address string) (*grpc.ClientConn, error) { return config.Security.DialGRPC(address) }
	}
	return &Subscriber{config: config, unsubscribed: []Range{{Span: config.Span, ResolvedTS: config.CheckpointTS}}, streams: map[uint64]*nodeStream{}}
}

// Run returns the cause of ctx's end, or an error that no retry can fix. It can be called once.
func (s *Subscriber) Run(ctx context.Context) error {
	ctx, s.cancel = context.WithCancelCause(ctx)
	defer s.goroutines.Wait()
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, subscribeInterval) {
		s.reportFailure(ctx, "subscribe to regions", s.subscribeRanges(ctx))
	}
	return context.Cause(ctx)
}

func (s *Subscriber) reportFailure(ctx context.Context, description string, err error) {
	if err != nil && ctx.Err() == nil && s.config.OnFailure != nil {
		s.config.OnFailure(description, err)
	}
}

// VisitRanges calls visit for the parts of Config.Span, in any order. visit must not call the Subscriber.
func (s *Subscriber) VisitRanges(visit func(Range)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range s.unsubscribed {
		visit(current)
	}
	for _, stream := range s.streams {
		for _, subscribed := range stream.subscriptions {
			visit(subscribed.Range)
		}
	}
}

// GetResolvedTS returns a timestamp up to which every commit has been passed to Config.OnRow.
// It can fall, if ranges with different timestamps are subscribed again as one region.
func (s *Subscriber) GetResolvedTS() uint64 {
	resolvedTS := uint64(math.MaxUint64)
	s.VisitRanges(func(current Range) { resolvedTS = min(resolvedTS, current.ResolvedTS) })
	return resolvedTS
}

// subscribeRanges requests the regions that lie wholly in unsubscribed ranges.
// Any other region overlaps a subscription with an outdated epoch, which will end.
func (s *Subscriber) subscribeRanges(ctx context.Context) error {
	s.mutex.Lock()
	s.unsubscribed = mergeRanges(s.unsubscribed)
	ranges := slices.Clone(s.unsubscribed)
	s.mutex.Unlock()
	// Going backward keeps the indexes of the remaining ranges valid.
	for index, current := range slices.Backward(ranges) {
		limited, cancel := context.WithTimeout(ctx, placementTimeout)
		regions, err := s.config.Placement.BatchScanRegions(limited, []router.KeyRange{{StartKey: current.Span.Start, EndKey: current.Span.End}}, regionPageSize)
		cancel()
		if err != nil {
			return err
		}
		s.mutex.Lock()
		s.unsubscribed = slices.Delete(s.unsubscribed, index, index+1)
		s.requestRegions(ctx, regions, current)
		s.mutex.Unlock()
	}
	return nil
}

// requestRegions takes regions in key order, and adds what remains of rest to s.unsubscribed. The caller holds s.mutex.
func (s *Subscriber) requestRegions(ctx context.Context, regions []*router.Region, rest Range) {
	for _, region := range regions {
		span := s.config.Span.Intersect(mvcc.Span{Start: region.Meta.GetStartKey(), End: region.Meta.GetEndKey()})
		if span.IsEmpty() || !rest.Span.Covers(span) || !s.requestRegion(ctx, region.Meta, region.Leader.GetStoreId(), Range{Span: span, ResolvedTS: rest.ResolvedTS}) {
			continue
		}
		if !bytes.Equal(rest.Span.Start, span.Start) {
			s.unsubscribed = append(s.unsubscribed, Range{Span: mvcc.Span{Start: rest.Span.Start, End: span.Start}, ResolvedTS: rest.ResolvedTS})
		}
		if rest.Span.Start = span.End; bytes.Equal(span.End, rest.Span.End) {
			return
		}
	}
	s.unsubscribed = append(s.unsubscribed, rest)
}

func mergeRanges(ranges []Range) (merged []Range) {
	slices.SortFunc(ranges, func(a, b Range) int { return bytes.Compare(a.Span.Start, b.Span.Start) })
	for _, current := range ranges {
		if last := len(merged) - 1; last >= 0 && bytes.Equal(merged[last].Span.End, current.Span.Start) {
			merged[last].Span.End, merged[last].ResolvedTS = current.Span.End, min(merged[last].ResolvedTS, current.ResolvedTS)
		} else {
			merged = append(merged, current)
		}
	}
	return merged
}

// requestRegion reports whether it has added a subscription. The caller holds s.mutex.
func (s *Subscriber) requestRegion(ctx context.Context, region *metapb.Region, storeID uint64, requested Range) bool {
	if storeID == 0 {
		return false
	}
	stream := s.streams[storeID]
	if stream == nil {
		stream = s.startStream(ctx, storeID)
	}
	if stream.initializingCount == maxInitializingCount || stream.subscriptions[region.Id] != nil {
		return false
	}
	stream.initializingCount++
	stream.subscriptions[region.Id] = &subscription{Range: requested}
	stream.requests <- &cdcpb.ChangeDataRequest{
		Header:   &cdcpb.Header{ClusterId: s.config.Placement.GetClusterID(ctx), TicdcVersion: ProtocolVersion},
		RegionId: region.Id, RegionEpoch: region.RegionEpoch, RequestId: requestID, CheckpointTs: requested.ResolvedTS,
		StartKey: codec.EncodeBytes(nil, requested.Span.Start), EndKey: topology.EncodeKey(requested.Span.End),
	}
	return true
}
