package trace

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

// fakeCluster is a Cluster made of a second model, with faults and bugs to inject.
type fakeCluster struct {
	mutex   sync.Mutex
	state   *model.Model
	random  *rand.Rand
	now     uint64
	waiters []chan proto.Message
	// faultPercent is the probability of each kind of fault.
	faultPercent int
	variation    model.Variation
	// changeRequest and changeResponse inject a bug.
	changeRequest  func(proto.Message)
	changeResponse func(proto.Message)
}

func newFakeCluster() *fakeCluster {
	c := &fakeCluster{state: model.New(), random: rand.New(rand.NewPCG(1, 2)), now: 1_700_000_000_000 << logicalBits}
	c.state.SetRegions(newInitialRegions())
	c.state.SetCurrentTS(c.now + 1<<50)
	return c
}

func (c *fakeCluster) GetTimestamp(context.Context) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.now += 100 << logicalBits
	return c.now, nil
}

func (c *fakeCluster) ScanRegions(_ context.Context, start, end []byte) ([]model.Region, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.state.GetRegions()), func(r model.Region) bool {
		return bytes.Compare(r.Meta.StartKey, end) >= 0 || (len(r.Meta.EndKey) > 0 && bytes.Compare(r.Meta.EndKey, start) <= 0)
	}), nil
}

func (*fakeCluster) ListStores(context.Context) ([]uint64, error) { return []uint64{1}, nil }

func (c *fakeCluster) TransferLeader(_ context.Context, regionID, _ uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.moveLeader(regionID)
	return nil
}

func (c *fakeCluster) MergeRegions(_ context.Context, sourceID, targetID uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	regions := c.state.GetRegions()
	index := slices.IndexFunc(regions, func(r model.Region) bool { return r.Meta.Id == sourceID || r.Meta.Id == targetID })
	source := regions[slices.IndexFunc(regions, func(r model.Region) bool { return r.Meta.Id == sourceID })]
	c.state.SetRegions(slices.Concat(regions[:index], mergeRegions(regions[index:index+2], source), regions[index+2:]))
	return nil
}

func (c *fakeCluster) moveLeader(regionID uint64) {
	regions := c.state.GetRegions()
	if index := slices.IndexFunc(regions, func(r model.Region) bool { return r.Meta.Id == regionID }); index >= 0 {
		c.state.SetRegions(replaceLeader(regions, regions[index]))
	}
}

// SetSafePoint collects garbage only at times, as a slow collector would.
func (c *fakeCluster) SetSafePoint(_ context.Context, ts uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.random.IntN(2) == 0 {
		c.state.CollectGarbage(ts)
	}
	return nil
}

func (c *fakeCluster) Send(ctx context.Context, storeID uint64, request proto.Message, _ Transport) (proto.Message, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	response, waiter, err := c.deliver(storeID, cloneMessage(request))
	for waiter != nil {
		select {
		case response = <-waiter:
			waiter = nil
		case <-time.After(maxLockWait):
			c.mutex.Lock()
			c.publishReplies(c.state.ExpireWaiters())
			c.mutex.Unlock()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if err != nil {
		return nil, err
	}
	if response = cloneMessage(response); c.changeResponse != nil {
		c.changeResponse(response)
	}
	return response, nil
}

func (c *fakeCluster) hasFault() bool { return c.random.IntN(100) < c.faultPercent }

func (c *fakeCluster) deliver(storeID uint64, request proto.Message) (proto.Message, chan proto.Message, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	command, _ := model.FindCommand(request)
	busy := command.NewResponse()
	switch regionError := reflect.ValueOf(busy).Elem().FieldByName("RegionError"); {
	case c.hasFault():
		return nil, nil, errors.New("the request was lost")
	case c.hasFault() && regionError.IsValid():
		regionError.Set(reflect.ValueOf(&errorpb.Error{ServerIsBusy: &errorpb.ServerIsBusy{}}))
		return busy, nil, nil
	case c.hasFault() && c.random.IntN(10) == 0:
		c.state.RaiseMaxTS(storeID, c.now)
	case c.hasFault():
		c.moveLeader(getContext(request).GetRegionId())
	}
	if c.changeRequest != nil {
		c.changeRequest(request)
	}
	call := model.Call{Request: request, StoreID: storeID, Variation: c.variation}
	if c.hasFault() {
		// max_ts rises between two keys of the request.
		raisedKey, raisedTS := "", c.now+1
		if mutations, isPrewrite := request.(*kvrpcpb.PrewriteRequest); isPrewrite && len(mutations.Mutations) > 0 {
			raisedKey = string(mutations.Mutations[len(mutations.Mutations)-1].Key)
		}
		call.Variation.RaiseMinCommitTS = func(key string) uint64 { return map[string]uint64{raisedKey: raisedTS}[key] }
	}
	if lockRequest, isLock := request.(*kvrpcpb.PessimisticLockRequest); isLock && lockRequest.WaitTimeout == 0 {
		c.waiters = append(c.waiters, make(chan proto.Message, 1))
		call.WaiterID = len(c.waiters)
	}
	before := c.state.Clone()
	result := c.state.Apply(call)
	if result.PanicReason != "" {
		c.state = before
	}
	c.publishReplies(result.Replies)
	if result.Response == nil {
		return nil, c.waiters[call.WaiterID-1], nil
	} else if c.hasFault() {
		return nil, nil, errors.New("the response was lost")
	}
	return result.Response, nil, nil
}

func (c *fakeCluster) publishReplies(replies []model.Reply) {
	for _, reply := range replies {
		c.waiters[reply.WaiterID-1] <- reply.Response
	}
}
