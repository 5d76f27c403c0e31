package ownership

import (
	"context"
	"slices"
	"sync"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Topology changes are serial in the whole cluster. So the concurrent splits of empty regions, as before an import,
// share one. A region with rows splits alone, because its checkpoint would keep the others closed.
const (
	maxQueuedSplitCount = 64
	// A split with more keys or key bytes is not queued.
	maxQueuedSplitKeyCount, maxQueuedSplitKeyBytes = 64, 8 << 10
	// minSharedChangeBytes is the least transaction size of a store in which such a split fits beside a full topology.Change.
	minSharedChangeBytes = 256 << 10
)

// splitRequest is a split of the region id at the ascending raw keys, if check passes.
type splitRequest struct {
	id    uint64
	keys  [][]byte
	check func(*topology.Region) *regionError

	// The holder of the transition lock sets the fields below.
	region                 *Region
	splitKeys, encodedKeys [][]byte
	// parts is the result. Without it and without unknownErr, the split was not applied.
	parts      []*topology.Region
	unknownErr error
	// released is closed once the transition that took the request from the queue has ended.
	released chan struct{}
}

func (r *splitRequest) checkTopology(view *topology.Topology, storeID uint64) *regionError {
	if err := checkOwner(view, r.id, storeID); err != nil {
		return err
	}
	return r.check(view.GetRegion(r.id))
}

func (r *splitRequest) isSmall(limits kv.Limits) bool {
	byteCount := 0
	for _, key := range r.keys {
		byteCount += len(key)
	}
	return len(r.keys) <= maxQueuedSplitKeyCount && byteCount <= maxQueuedSplitKeyBytes && limits.TransactionBytes >= minSharedChangeBytes
}

// splitQueue holds the splits that wait for the transition lock, and that its holder may apply.
type splitQueue struct {
	mutex    sync.Mutex
	requests []*splitRequest
}

func (q *splitQueue) add(request *splitRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.requests) < maxQueuedSplitCount {
		request.released, q.requests = make(chan struct{}), append(q.requests, request)
	}
}

// withdraw returns once no transition uses request.
func (q *splitQueue) withdraw(request *splitRequest) {
	q.mutex.Lock()
	index := slices.Index(q.requests, request)
	if index >= 0 {
		q.requests = slices.Delete(q.requests, index, index+1)
	}
	if q.mutex.Unlock(); index < 0 && request.released != nil {
		<-request.released
	}
}

// takeAll empties the queue. The caller must close released of each request.
func (q *splitQueue) takeAll() (requests []*splitRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	requests, q.requests = q.requests, nil
	return requests
}

// offerSplit loads the region of a small, valid request, and queues the request if the region is empty.
// It reports no error, because the request is checked again under the transition lock.
func (i *incarnation) offerSplit(ctx context.Context, request *splitRequest) {
	if !request.isSmall(i.manager.config.DB.Limits()) || request.checkTopology(i.manager.Topology(), i.storeID) != nil {
		return
	}
	if opened, _, refusal := i.openRegion(request.id); refusal == nil && opened.Range.Load(ctx) == nil && opened.Range.IsEmpty() {
		i.splits.add(request)
	}
}

// appendValidSplits appends to batch the queued requests that need no wait. The caller holds the transition lock.
func (i *incarnation) appendValidSplits(batch, queued []*splitRequest) []*splitRequest {
	for _, request := range queued {
		opened := i.getOpenRegion(request.id)
		if opened != nil && opened.Range.IsEmpty() && request.checkTopology(i.manager.Topology(), i.storeID) == nil &&
			!slices.ContainsFunc(batch, func(other *splitRequest) bool { return other.id == request.id }) &&
			request.selectKeys(opened, i.manager.config.DB.Limits()) == nil {
			batch = append(batch, request)
		}
	}
	return batch
}
