package trace

import (
	"reflect"
	"slices"
	"strings"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

// Routing is a deliberate mistake in the address of a request.
type Routing string

// The mistakes that a step can make.
const (
	RoutingStaleEpoch       Routing = "stale_epoch"
	RoutingFutureEpoch      Routing = "future_epoch"
	RoutingWrongConfVersion Routing = "wrong_conf_version"
	RoutingFollower         Routing = "follower"
	RoutingWrongStore       Routing = "wrong_store"
	RoutingWrongPeer        Routing = "wrong_peer"
	RoutingUnknownRegion    Routing = "unknown_region"
	RoutingNoPeer           Routing = "no_peer"
	RoutingNoEpoch          Routing = "no_epoch"
	RoutingNoRegionID       Routing = "no_region_id"
	RoutingNoContext        Routing = "no_context"
)

var routings = []Routing{
	RoutingStaleEpoch, RoutingFutureEpoch, RoutingWrongConfVersion, RoutingFollower,
	RoutingWrongStore, RoutingWrongPeer, RoutingUnknownRegion,
	RoutingNoPeer, RoutingNoEpoch, RoutingNoRegionID, RoutingNoContext,
}

// unusedID is above every ID that a cluster allocates.
const unusedID = 1 << 60

var keyFieldNames = []string{"key", "keys", "start_key", "end_key", "primary_lock", "primary_key", "secondaries", "split_key", "split_keys"}

// usesRawKeys reports whether the step's keys are compared with region bounds
// without encoding.
func (s Step) usesRawKeys() bool {
	split, isSplit := s.Request.(*kvrpcpb.SplitRegionRequest)
	return strings.HasPrefix(s.Op, "raw_") || (isSplit && split.IsRawKv)
}

// getRouteKey returns the key by which the step's region is found. A reverse
// scan starts above its range, so it is routed by end_key.
func (s Step) getRouteKey() []byte {
	if s.Route != nil || s.Request == nil {
		return s.Route
	}
	reverser, canReverse := s.Request.(interface{ GetReverse() bool })
	isReverse := canReverse && reverser.GetReverse()
	var keys [][]byte
	visitValues(reflect.ValueOf(s.Request), field{}, func(value reflect.Value, f field) {
		isAbsent := f.name == "split_key" && value.Len() == 0
		if slices.Contains(keyFieldNames, f.name) && !isAbsent && (f.name != "start_key" || !isReverse) {
			keys = append(keys, value.Bytes())
		}
	})
	return append(keys, nil)[0]
}

// findRegion returns the region of a key as it is compared with region bounds,
// or the first region if the key is below all of them.
func findRegion(regions []model.Region, boundKey []byte) model.Region {
	return regions[max(0, slices.IndexFunc(regions, func(r model.Region) bool { return r.Contains(boundKey) }))]
}

// getNextPeer returns the peer after the leader, which is the leader if it is alone.
func getNextPeer(region model.Region) *metapb.Peer {
	peers := region.Meta.Peers
	return peers[(slices.IndexFunc(peers, func(p *metapb.Peer) bool { return p.Id == region.Leader.Id })+1)%len(peers)]
}

// findMergeTarget returns the right neighbour of source, or the left one of the
// last region. There must be at least two regions.
func findMergeTarget(regions []model.Region, source model.Region) model.Region {
	index := slices.Index(regions, source)
	if index == len(regions)-1 {
		return regions[index-1]
	}
	return regions[index+1]
}

// newCall addresses a copy of request to region.
func newCall(request proto.Message, region model.Region, routing Routing) model.Call {
	copied := reflect.New(reflect.TypeOf(request).Elem())
	copied.Elem().Set(reflect.ValueOf(request).Elem())
	var context kvrpcpb.Context
	if original := getContext(request); original != nil {
		context = *original
	}
	peer, epoch := *region.Leader, *region.Meta.RegionEpoch
	if routing == RoutingFollower {
		peer = *getNextPeer(region)
	}
	call := model.Call{Request: copied.Interface().(proto.Message), StoreID: peer.StoreId}
	context.RegionId, context.Peer, context.RegionEpoch = region.Meta.Id, &peer, &epoch
	switch routing {
	case RoutingStaleEpoch:
		epoch.Version--
	case RoutingFutureEpoch:
		epoch.Version += 1000
	case RoutingWrongConfVersion:
		epoch.ConfVer += 1000
	case RoutingWrongStore:
		peer.StoreId = unusedID
	case RoutingWrongPeer:
		peer.Id = unusedID
	case RoutingUnknownRegion:
		context.RegionId = unusedID
	case RoutingNoPeer:
		context.Peer = nil
	case RoutingNoEpoch:
		context.RegionEpoch = nil
	case RoutingNoRegionID:
		context.RegionId = 0
	case RoutingNoContext:
		// An exact replay needs request_origin for its future timestamps.
		if context = (kvrpcpb.Context{RequestOrigin: context.RequestOrigin}); context.Size() == 0 {
			setContext(call.Request, nil)
			return call
		}
	}
	setContext(call.Request, &context)
	return call
}

func getContext(request proto.Message) *kvrpcpb.Context {
	return request.(interface{ GetContext() *kvrpcpb.Context }).GetContext()
}

func setContext(request proto.Message, context *kvrpcpb.Context) {
	reflect.ValueOf(request).Elem().FieldByName("Context").Set(reflect.ValueOf(context))
}
