package changefeed

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	serviceName = "kvbridge.changefeed.v1.ChangedKeys"
	streamName  = "EventFeed"
	// Method is the bidirectional stream of cdcpb.ChangeDataRequest and cdcpb.ChangeDataEvent.
	Method = "/" + serviceName + "/" + streamName
	// RangeDeletionsHeader is in the stream's header if the adapter reports range deletions.
	RangeDeletionsHeader = "kvbridge-range-deletions"

	// maxStreamCount bounds the streams of an adapter; a further one is refused.
	maxStreamCount = 4
	// bufferBytes bounds the unsent keys of one stream. At the bound, writes continue
	// and their regions' subscriptions end with Congested.
	bufferBytes = 64 << 20
	// scanConcurrency bounds a stream's initial scans; further requests wait in gRPC's flow control.
	scanConcurrency = 4
	// pageRowCount bounds the rows of one engine read and of one message.
	pageRowCount = 2048
	// The pause between two rounds of resolved timestamps is minResolveInterval, or
	// resolveIdleFactor times the duration of the last round if that is longer.
	minResolveInterval = 100 * time.Millisecond
	maxResolveInterval = 2 * time.Second
	resolveIdleFactor  = 10
)

var (
	errOverflow    = errors.New("the stream's buffer of changed keys is full")
	errInvalidated = errors.New("a range deletion or a flashback overlaps the subscription")
)

// Config holds the dependencies of the service.
type Config struct {
	Registry *Registry
	Regions  *ownership.Manager
}

// RegisterService adds the service to registrar.
func RegisterService(registrar grpc.ServiceRegistrar, config Config) {
	var streamCount atomic.Int32
	handle := func(_ any, connection grpc.ServerStream) error {
		defer streamCount.Add(-1)
		if streamCount.Add(1) > maxStreamCount {
			return status.Errorf(codes.ResourceExhausted, "adapter already serves %d change feeds", maxStreamCount)
		}
		// The header tells the client that this node is an adapter and not TiKV.
		if err := connection.SendHeader(metadata.Pairs(RangeDeletionsHeader, "true")); err != nil {
			return err
		}
		s := &stream{config: config, connection: connection}
		s.availableBytes.Store(bufferBytes)
		return s.serve()
	}
	registrar.RegisterService(&grpc.ServiceDesc{
		ServiceName: serviceName, HandlerType: (*any)(nil),
		Streams: []grpc.StreamDesc{{StreamName: streamName, Handler: handle, ServerStreams: true, ClientStreams: true}},
	}, nil)
}

// stream serves the subscriptions of one client.
type stream struct {
	config         Config
	connection     grpc.ServerStream
	sendMutex      sync.Mutex
	availableBytes atomic.Int64
	// subscriptions maps a region id to its *subscription, which is nil until the
	// initial scan has ended.
	subscriptions sync.Map
}

func (s *stream) serve() error {
	ctx, cancel := context.WithCancel(s.connection.Context())
	var group errgroup.Group
	group.SetLimit(scanConcurrency + 1)
	group.Go(func() error { return s.resolvePeriodically(ctx) })
	var err error
	for {
		request := &cdcpb.ChangeDataRequest{}
		if err = s.connection.RecvMsg(request); err != nil {
			break
		}
		if _, isDuplicate := s.subscriptions.LoadOrStore(request.RegionId, (*subscription)(nil)); isDuplicate {
			err = status.Errorf(codes.InvalidArgument, "region %d is already subscribed on this stream", request.RegionId)
			break
		}
		group.Go(func() error {
			if err := s.subscribe(ctx, request); err != nil && ctx.Err() == nil {
				s.failRequest(request, err)
			}
			return nil
		})
	}
	cancel()
	_ = group.Wait() // It returns the error of ctx.
	for _, subscribed := range s.listSubscriptions() {
		s.config.Registry.remove(subscribed)
	}
	return err
}

func (s *stream) listSubscriptions() (initialized []*subscription) {
	for _, value := range s.subscriptions.Range {
		if subscribed := value.(*subscription); subscribed != nil {
			initialized = append(initialized, subscribed)
		}
	}
	return initialized
}

func (s *stream) subscribe(ctx context.Context, request *cdcpb.ChangeDataRequest) error {
	region, regionError := s.config.Regions.OpenRegion(ctx, request.RegionId)
	if regionError != nil || region.Record.Version != request.RegionEpoch.GetVersion() {
		return engine.ErrNotOwner
	}
	added := &subscription{request: request, keyRange: region.Range, span: region.Range.Bounds().GetSpan(mvcc.Transactional), availableBytes: &s.availableBytes}
	s.config.Registry.add(added)
	if err := s.sendEarlierChanges(ctx, added); err != nil {
		s.config.Registry.remove(added)
		return err
	}
	s.sendRows(request, []*cdcpb.Event_Row{{Type: cdcpb.Event_INITIALIZED}})
	s.subscriptions.Store(request.RegionId, added)
	return nil
}

// sendEarlierChanges sends the changes after the request's checkpoint that precede
// the subscription. Once the writes in progress have ended, the scan sees every
// version that was not buffered.
func (s *stream) sendEarlierChanges(ctx context.Context, subscribed *subscription) error {
	if subscribed.isInvalidated.Load() {
		return errInvalidated
	}
	if err := subscribed.keyRange.WaitForAdmittedWrites(ctx); err != nil {
		return err
	}
	flashbackTimestamps, err := s.sendRangeDeletions(ctx, subscribed)
	if err != nil {
		return err
	}
	scanTS, err := s.config.Registry.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	for start := []byte{}; start != nil; {
		var rows []*cdcpb.Event_Row
		var next []byte
		if err := subscribed.keyRange.Read(ctx, engine.ReadOptions{Timestamp: scanTS}, func(snapshot mvcc.Snapshot) (err error) {
			rows, next, err = scanChangedKeys(snapshot, start, subscribed.request.CheckpointTs, scanTS, flashbackTimestamps)
			return err
		}); err != nil {
			return err
		}
		s.sendRows(subscribed.request, rows)
		start = next
	}
	return nil
}

// sendRangeDeletions sends the range deletions since the request's checkpoint, and
// returns the commit timestamps of the flashbacks since then.
func (s *stream) sendRangeDeletions(ctx context.Context, subscribed *subscription) (flashbackTimestamps []uint64, _ error) {
	changes, err := topology.ReadRangeChanges(ctx, s.config.Registry.DB, subscribed.request.CheckpointTs)
	if err != nil {
		return nil, err
	}
	var rows []*cdcpb.Event_Row
	for _, change := range changes {
		switch span := subscribed.span.Intersect(mvcc.Span{Start: change.StartKey, End: change.EndKey}); {
		case span.IsEmpty():
		case change.FlashbackCommitTS != 0:
			flashbackTimestamps = append(flashbackTimestamps, change.FlashbackCommitTS)
		default:
			rows = append(rows, newDeletionRow(span))
		}
	}
	s.sendRows(subscribed.request, rows)
	return flashbackTimestamps, nil
}

// scanChangedKeys examines one page from start. next is nil at the range's end. It reads
// the newest versions: a commit timestamp derived from max_ts can exceed scanTS.
func scanChangedKeys(
	snapshot mvcc.Snapshot, start []byte, afterTS, scanTS uint64, flashbackTimestamps []uint64,
) (rows []*cdcpb.Event_Row, next []byte, _ error) {
	iterator := snapshot.Scan(mvcc.ScanOptions{Start: start, Timestamp: mvcc.MaxTimestamp, ExpectedRowCount: pageRowCount + 1, KeyOnly: true, ReusesRows: true})
	for rowCount := 0; ; rowCount++ {
		switch row, err := iterator.Next(); {
		case row == nil || err != nil:
			return rows, nil, err
		case rowCount == pageRowCount:
			return rows, bytes.Clone(row.Key), nil
		case row.Version == nil:
		case row.Version.CommitTS > afterTS:
			rows = append(rows, newRow(row.Key, afterTS, row.Version.CommitTS))
		case slices.Contains(flashbackTimestamps, row.Version.CommitTS):
			rows = append(rows, newRow(row.Key, afterTS, scanTS))
		}
	}
}

func isWriteLock(lock *mvcc.Lock) bool {
	return lock != nil && (lock.Type == mvcc.LockPut || lock.Type == mvcc.LockDelete)
}

func (s *stream) resolvePeriodically(ctx context.Context) error {
	for pause := minResolveInterval; clock.Sleep(ctx, pause) == nil; {
		now, err := s.config.Registry.GetTimestamp(ctx)
		if err != nil {
			continue
		}
		startTime := time.Now()
		regionIDs := map[uint64][]uint64{}
		// The subscriptions of any other incarnation fail in flush.
		var fenceErr error
		if incarnation := s.config.Regions.Engine(); incarnation != nil && !s.config.Regions.IsCoveredByLease(now) {
			fenceErr = incarnation.ConfirmFence(ctx)
		}
		for _, subscribed := range s.listSubscriptions() {
			if resolvedTS, err := s.flush(ctx, subscribed, now); err != nil || fenceErr != nil {
				s.config.Registry.remove(subscribed)
				s.failRequest(subscribed.request, errors.Join(err, fenceErr))
			} else {
				regionIDs[resolvedTS] = append(regionIDs[resolvedTS], subscribed.request.RegionId)
			}
		}
		for resolvedTS, ids := range regionIDs {
			s.send(&cdcpb.ChangeDataEvent{ResolvedTs: &cdcpb.ResolvedTs{Regions: ids, Ts: resolvedTS}})
		}
		pause = min(max(minResolveInterval, resolveIdleFactor*time.Since(startTime)), maxResolveInterval)
	}
	return ctx.Err()
}

// flush sends the buffered rows, and returns a timestamp up to which every commit
// has been sent. The read raises max_ts to now and waits for pending one-phase
// commits. Any other commit at or below now either still has its lock, or was
// buffered before the lock was removed; so the locks must be read first. A later
// range buffers nothing for this subscription.
func (s *stream) flush(ctx context.Context, subscribed *subscription, now uint64) (resolvedTS uint64, _ error) {
	if err := subscribed.keyRange.Read(ctx, engine.ReadOptions{Timestamp: now, RequiresOpenRange: true}, func(snapshot mvcc.Snapshot) error {
		resolvedTS = now
		return snapshot.ScanLocks(mvcc.ScanLocksOptions{}, func(_ []byte, lock *mvcc.Lock) bool {
			if isWriteLock(lock) {
				resolvedTS = min(resolvedTS, lock.StartTS)
			}
			return true
		})
	}); err != nil {
		return 0, err
	}
	rows, hasOverflowed := subscribed.takeRows()
	if hasOverflowed {
		return 0, errOverflow
	} else if subscribed.isInvalidated.Load() {
		return 0, errInvalidated
	}
	s.sendRows(subscribed.request, rows)
	return resolvedTS, nil
}

// failRequest tells the client to look the region up and subscribe again.
func (s *stream) failRequest(request *cdcpb.ChangeDataRequest, cause error) {
	failure := &cdcpb.Error{NotLeader: &errorpb.NotLeader{RegionId: request.RegionId}}
	if errors.Is(cause, errOverflow) {
		failure = &cdcpb.Error{Congested: &cdcpb.Congested{RegionId: request.RegionId}}
	}
	s.subscriptions.Delete(request.RegionId)
	s.sendEvent(request, &cdcpb.Event{Event: &cdcpb.Event_Error{Error: failure}})
}

func (s *stream) sendRows(request *cdcpb.ChangeDataRequest, rows []*cdcpb.Event_Row) {
	for page := range slices.Chunk(rows, pageRowCount) {
		s.sendEvent(request, &cdcpb.Event{Event: &cdcpb.Event_Entries_{Entries: &cdcpb.Event_Entries{Entries: page}}})
	}
}

func (s *stream) sendEvent(request *cdcpb.ChangeDataRequest, event *cdcpb.Event) {
	event.RegionId, event.RequestId = request.RegionId, request.RequestId
	s.send(&cdcpb.ChangeDataEvent{Events: []*cdcpb.Event{event}})
}

func (s *stream) send(message *cdcpb.ChangeDataEvent) {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	_ = s.connection.SendMsg(message) // After a failure gRPC ends the stream, so no later message arrives.
}
