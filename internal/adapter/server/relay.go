package server

import (
	"context"
	"errors"
	"hash/maphash"
	"reflect"
	"sync"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

const (
	// minRedirectCount retries of one command at a follower show that its client cannot reach the owner.
	minRedirectCount = 5
	// relayPeriod follows that, and each relayed command. All retries for the same owner are relayed in it.
	relayPeriod         = 10 * time.Second
	maxRedirectedHashes = 1 << 16
)

var relayedRetries = promauto.NewCounter(prometheus.CounterOpts{
	Name: "kvbridge_server_relayed_retries_total",
	Help: "Retried commands sent on to their region's owner. A lasting rate means that a client cannot reach an adapter.",
})

var errNotConnected = errors.New("no connection to the region's owner is ready")

// redirectTracker finds the owners that some client cannot reach.
type redirectTracker struct {
	mutex sync.Mutex
	// counts is indexed by hashCommand, and relayEnds by store id.
	counts    map[uint64]int
	relayEnds map[uint64]time.Time
}

// addRedirect reports whether the retry with commandHash must be relayed to ownerID.
func (t *redirectTracker) addRedirect(commandHash, ownerID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Now().After(t.relayEnds[ownerID]) {
		if t.counts == nil || len(t.counts) >= maxRedirectedHashes {
			t.counts = map[uint64]int{}
		}
		if t.counts[commandHash]++; t.counts[commandHash] < minRedirectCount {
			return false
		}
		delete(t.counts, commandHash)
	}
	if t.relayEnds == nil {
		t.relayEnds = map[uint64]time.Time{}
	}
	t.relayEnds[ownerID] = time.Now().Add(relayPeriod)
	return true
}

var commandHashSeed = maphash.MakeSeed()

// hashCommand omits what changes between the attempts of one command: most of the context, and a lock's TTL and timeouts.
func hashCommand(request contextRequest) uint64 {
	header := request.GetContext()
	switch request := request.(type) {
	case *kvrpcpb.PessimisticLockRequest:
		return maphash.Comparable(commandHashSeed, [...]uint64{header.RegionId, request.StartVersion, request.ForUpdateTs})
	case *kvrpcpb.PrewriteRequest:
		return maphash.Comparable(commandHashSeed, [...]uint64{header.RegionId, request.StartVersion})
	}
	original := *header
	*header = kvrpcpb.Context{RegionId: header.RegionId}
	encoded, _ := proto.Marshal(request.(proto.Message)) // A decoded message can be encoded.
	*header = original
	return maphash.Bytes(commandHashSeed, encoded)
}

// relayRetry returns the owner's answer to a retried request if response redirects it there in vain. client-go ignores a
// redirect to an adapter that it cannot reach, and retries at the region's other peers. A first attempt is never
// relayed, so clients return to the owner when they can. See journal/unreachable-adapter.md.
func relayRetry[Response any](ctx context.Context, s *service, method string, request contextRequest, response Response) (Response, error) {
	header := request.GetContext()
	answer, _ := any(response).(interface{ GetRegionError() *errorpb.Error })
	if answer == nil || answer.GetRegionError().GetNotLeader().GetLeader() == nil || allowsFollower(header) {
		return response, nil
	}
	if query, isQuery := request.(*coprocessor.Request); isQuery && len(query.Tasks) > 0 {
		return response, nil // Each task names a peer. The client retries them one by one.
	}
	scheduler.Detach(ctx)
	follower, owner := header.Peer, answer.GetRegionError().NotLeader.Leader
	if !s.redirects.addRedirect(hashCommand(request), owner.StoreId) {
		return response, nil
	}
	header.Peer = owner
	defer func() { header.Peer = follower }()
	relayed := reflect.New(reflect.TypeOf(response).Elem()).Interface()
	err := s.callAdapter(ctx, owner.StoreId, func(ctx context.Context, connection *grpc.ClientConn) error {
		// After a call that fails, the outcome is unknown. So none is made to an owner that has just been killed.
		if connection.Connect(); connection.GetState() != connectivity.Ready {
			return errNotConnected
		}
		relayedRetries.Inc()
		ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
		defer cancel()
		return connection.Invoke(ctx, "/tikvpb.Tikv/"+method, request, relayed, peerCallOption)
	})
	if errors.Is(err, errNotConnected) {
		return response, nil
	}
	return relayed.(Response), err
}
