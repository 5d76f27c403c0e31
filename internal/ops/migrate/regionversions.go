package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/tikv/client-go/v2/tikvrpc"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
)

// dagRequestType is coprocessor.Request.Tp for a tipb.DAGRequest.
const dagRequestType = 103

// regionVersion identifies a state of a TiKV region. Every write except UnsafeDestroyRange
// raises appliedIndex, and so do elections and log compactions.
type regionVersion struct {
	flagName                             string
	regionID, epochVersion, appliedIndex uint64
}

// regionVersions holds the span of each region.
type regionVersions map[regionVersion]mvcc.Span

// readRegionVersions covers all keys of those clusters that are TiKV.
func (m *Migration) readRegionVersions(ctx context.Context, clusters []*cluster) (regionVersions, error) {
	versions := regionVersions{}
	var mutex sync.Mutex
	for _, c := range clusters {
		stores, err := c.listStores(ctx)
		if err != nil {
			return nil, err
		} else if !slices.ContainsFunc(stores, isTiKVStore) {
			continue
		}
		ranges, err := c.listRanges(ctx, mvcc.Span{})
		if err != nil {
			return nil, err
		}
		if err := m.visitSpans(ctx, ranges, func(ctx context.Context, rest mvcc.Span) error {
			return c.retry(ctx, "read a region's applied index", func() error {
				for {
					version, span, err := c.readRegionVersion(ctx, rest.Start)
					if err != nil {
						return err
					}
					mutex.Lock()
					versions[version] = span
					mutex.Unlock()
					if rest.Start = span.End; len(span.End) == 0 || rest.IsEmpty() {
						return nil
					}
				}
			})
		}); err != nil {
			return nil, err
		}
	}
	return versions, nil
}

func (m *Migration) visitSpans(ctx context.Context, spans []mvcc.Span, visit func(context.Context, mvcc.Span) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(m.config.Concurrency)
	for _, span := range spans {
		group.Go(func() error { return visit(ctx, span) })
	}
	return group.Wait()
}

// readRegionVersion sends a scan without ranges to the region of key. TiKV's reply has the applied index, for TiDB's coprocessor cache.
func (c *cluster) readRegionVersion(ctx context.Context, key []byte) (version regionVersion, span mvcc.Span, _ error) {
	plan, err := (&tipb.DAGRequest{Executors: []*tipb.Executor{{Tp: tipb.ExecType_TypeTableScan, TblScan: &tipb.TableScan{}}}}).Marshal()
	if err != nil {
		return version, span, err
	}
	backoffer := txnclient.NewBackoffer(ctx)
	location, err := c.store.GetRegionCache().LocateKey(backoffer, key)
	if err != nil {
		return version, span, err
	}
	request := tikvrpc.NewRequest(tikvrpc.CmdCop, &coprocessor.Request{Tp: dagRequestType, Data: plan, StartTs: 1, IsCacheEnabled: true})
	reply, err := c.store.SendReq(backoffer, request, location.Region, placementTimeout)
	if err != nil {
		return version, span, err
	}
	response := reply.Resp.(*coprocessor.Response)
	if response.RegionError != nil {
		// The error's text can contain row keys.
		return version, span, fmt.Errorf("region %d has changed or is unavailable", location.Region.GetID())
	} else if response.OtherError != "" {
		return version, span, errors.New(response.OtherError)
	}
	return regionVersion{c.flagName, location.Region.GetID(), location.Region.GetVer(), response.CacheLastVersion},
		mvcc.Span{Start: location.StartKey, End: location.EndKey}, nil
}

// compareChangedRegions compares the present content of the TiKV regions that have changed since compared was
// read, until none has. A cluster that is not among quietClusters is read at point.
func (m *Migration) compareChangedRegions(ctx context.Context, point SyncPoint, quietClusters []*cluster, compared regionVersions) error {
	for deadline := (time.Time{}); len(compared) > 0; {
		current, err := m.readRegionVersions(ctx, quietClusters)
		var spans []mvcc.Span
		for version, span := range current {
			if _, isCompared := compared[version]; !isCompared {
				spans = append(spans, span)
			}
		}
		if err != nil || len(spans) == 0 {
			return err
		} else if !deadline.IsZero() && time.Now().After(deadline) {
			return fmt.Errorf("TiKV's regions have kept changing for %v; stop all its clients, pause PD's scheduling, and run 'kvbridge migrate cut-over' again", outageTimeout)
		}
		m.printProgress("cut-over: comparing %d TiKV regions again, whose Raft logs have grown; if this repeats, pause PD's scheduling", len(spans))
		if err := m.checkSpansStillEqual(ctx, spans, point, quietClusters); err != nil {
			return err
		}
		if compared = current; deadline.IsZero() {
			deadline = time.Now().Add(outageTimeout)
		}
	}
	return nil
}

func (m *Migration) checkSpansStillEqual(ctx context.Context, spans []mvcc.Span, point SyncPoint, quietClusters []*cluster) (err error) {
	timestamps := map[*cluster]*uint64{m.source: &point.SourceTS, m.target: &point.TargetTS}
	for _, c := range quietClusters {
		if *timestamps[c], err = c.getTimestamp(ctx); err != nil {
			return err
		}
	}
	return m.retainSnapshots(ctx, point, func() error {
		return m.visitSpans(ctx, spans, func(ctx context.Context, span mvcc.Span) error {
			key, err := m.findDifference(ctx, []mvcc.Span{span}, point)
			if key != nil {
				return fmt.Errorf("key %s has changed %w", key.Describe(), errChangedDuringComparison)
			}
			return err
		})
	})
}

// advanceSnapshots returns point with snapshots of quietClusters that follow this call.
func (m *Migration) advanceSnapshots(ctx context.Context, point SyncPoint, quietClusters []*cluster) (_ SyncPoint, err error) {
	if point.SourceTS, err = m.source.getTimestamp(ctx); err != nil || !slices.Contains(quietClusters, m.target) {
		return point, err
	}
	current, err := m.waitForSyncPoint(ctx, point.SourceTS)
	return current.SyncPoint, err
}
