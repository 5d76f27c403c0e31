package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/oracle"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/clients/router"
	"github.com/tikv/pd/client/clients/tso"
	"github.com/tikv/pd/client/opt"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/routing"
)

const clusterID = 1

// placement is the pd.Client of all adapters and clients. The production router
// answers for regions and stores; timestamps and safe points are kept in memory.
type placement struct {
	// Client is nil, so a method that is not implemented below panics.
	pd.Client
	router     atomic.Pointer[routing.Router]
	random     *rand.Rand
	maxLatency time.Duration
	// partition blocks the allocation of timestamps.
	partition partition

	mutex             sync.Mutex
	lastTimestamp     uint64
	gcSafePoint       uint64
	serviceSafePoints map[string]uint64
}

func (*placement) GetClusterID(context.Context) uint64 { return clusterID }

func (*placement) Close() {}

func (p *placement) allocateTimestamp() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastTimestamp = max(p.lastTimestamp+1, oracle.GoTimeToTS(time.Now()))
	return p.lastTimestamp
}

func (p *placement) GetTS(ctx context.Context) (physical, logical int64, err error) {
	if err := p.partition.waitUntilHealed(ctx); err != nil {
		return 0, 0, err
	}
	timestamp := p.allocateTimestamp()
	return oracle.ExtractPhysical(timestamp), oracle.ExtractLogical(timestamp), clock.Sleep(ctx, drawDuration(p.random, p.maxLatency))
}

type timestampFuture func() (physical, logical int64, err error)

func (f timestampFuture) Wait() (physical, logical int64, err error) { return f() }

func (p *placement) GetTSAsync(ctx context.Context) tso.TSFuture {
	return timestampFuture(func() (int64, int64, error) { return p.GetTS(ctx) })
}

func (p *placement) UpdateGCSafePoint(_ context.Context, safePoint uint64) (uint64, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.gcSafePoint = max(p.gcSafePoint, safePoint)
	return p.gcSafePoint, nil
}

func (p *placement) getGCSafePoint() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.gcSafePoint
}

// UpdateServiceGCSafePoint keeps a safe point until a call with ttl 0 removes it.
func (p *placement) UpdateServiceGCSafePoint(_ context.Context, serviceID string, ttl int64, safePoint uint64) (uint64, error) {
	if ttl == 0 {
		safePoint = maxTimestamp
	}
	return p.setServiceSafePoint(serviceID, safePoint), nil
}

// setServiceSafePoint returns the minimum over all services.
func (p *placement) setServiceSafePoint(serviceID string, safePoint uint64) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.serviceSafePoints[serviceID] = safePoint
	for _, other := range p.serviceSafePoints {
		safePoint = min(safePoint, other)
	}
	return safePoint
}

// convertRoute copies the route's region, since client-go decodes its keys in place.
func convertRoute(route routing.Route, exists bool) *router.Region {
	if !exists {
		return nil
	}
	return &router.Region{Meta: proto.Clone(route.Region).(*metapb.Region), Leader: route.Leader}
}

func (p *placement) GetRegion(_ context.Context, key []byte, _ ...opt.GetRegionOption) (*router.Region, error) {
	return convertRoute(p.router.Load().GetRegion(key)), nil
}

func (p *placement) GetPrevRegion(_ context.Context, key []byte, _ ...opt.GetRegionOption) (*router.Region, error) {
	return convertRoute(p.router.Load().GetPrevRegion(key)), nil
}

func (p *placement) GetRegionByID(ctx context.Context, regionID uint64, _ ...opt.GetRegionOption) (*router.Region, error) {
	current := p.router.Load()
	route, exists, err := coordinator.FindCurrent(ctx, current, func() (routing.Route, bool) { return current.GetRegionByID(regionID) })
	return convertRoute(route, exists), err
}

func (p *placement) ScanRegions(ctx context.Context, start, end []byte, limit int, _ ...opt.GetRegionOption) ([]*router.Region, error) {
	return p.BatchScanRegions(ctx, []router.KeyRange{{StartKey: start, EndKey: end}}, limit)
}

// BatchScanRegions also returns the regions between keyRanges.
func (p *placement) BatchScanRegions(_ context.Context, keyRanges []router.KeyRange, limit int, _ ...opt.GetRegionOption) (regions []*router.Region, _ error) {
	for _, route := range p.router.Load().ScanRegions(keyRanges[0].StartKey, keyRanges[len(keyRanges)-1].EndKey, limit) {
		regions = append(regions, convertRoute(route, true))
	}
	return regions, nil
}

// GetStore must not wait: client-go calls it under a sync.Mutex, which would stop virtual time.
func (p *placement) GetStore(_ context.Context, storeID uint64) (*metapb.Store, error) {
	store, exists := p.router.Load().GetStore(storeID)
	if !exists {
		return nil, fmt.Errorf("the router does not know store %d", storeID)
	}
	return store.Meta, nil
}

func (p *placement) GetAllStores(context.Context, ...opt.GetStoreOption) (stores []*metapb.Store, _ error) {
	for _, store := range p.router.Load().ListStores() {
		stores = append(stores, store.Meta)
	}
	return stores, nil
}

// partitionedPlacement is the pd.Client of one adapter, which gets no timestamp during its partition.
type partitionedPlacement struct {
	pd.Client
	partition *partition
}

func (p partitionedPlacement) GetTS(ctx context.Context) (physical, logical int64, err error) {
	if physical, logical, err = p.Client.GetTS(ctx); err != nil {
		return 0, 0, err
	}
	return physical, logical, p.partition.waitUntilHealed(ctx)
}
