package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// operationTimeout bounds the attempts to change one key or bound. It covers a failover.
	operationTimeout = time.Minute
	// callTimeout ends a call to an adapter that has lost the store, whose region then fails over.
	callTimeout = 15 * time.Second
	retryDelay  = 100 * time.Millisecond
)

// retryOnTopology calls attempt with the current topology until it succeeds or operationTimeout has passed.
func (m *migration) retryOnTopology(ctx context.Context, attempt func(context.Context, *topology.Topology) error) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for previousErr := error(nil); ; {
		view, err := m.catalog.Refresh(ctx)
		if err == nil {
			err = attempt(ctx, view)
		}
		if err != nil && ctx.Err() != nil && previousErr != nil {
			// The error of an interrupted attempt would hide the cause.
			return previousErr
		}
		if err == nil || clock.Sleep(ctx, retryDelay) != nil {
			return err
		}
		previousErr = err
	}
}

// executeOnOwner sends operation to the adapter that owns region.
func (m *migration) executeOnOwner(ctx context.Context, view *topology.Topology, region *topology.Region, operation *topology.Operation) error {
	owner := view.GetAdapter(region.OwnerStoreID)
	if !owner.HoldsFence() {
		return fmt.Errorf("region %d has no running adapter; start the cluster, then repeat the command", region.ID)
	}
	connection, err := m.dial(owner.Address)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := (topology.ControlClient{Connection: connection}).Execute(ctx, operation); err != nil {
		return fmt.Errorf("adapter %s of region %d: %w", owner.Address, region.ID, err)
	}
	return nil
}

// mergeLongBounds removes the longest bound first, so that no merged region has a larger record than its parts.
func (m *migration) mergeLongBounds(ctx context.Context) error {
	view, err := m.catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	var bounds [][]byte
	for region := range view.ScanRegions(nil, nil) {
		if topology.IsLongBound(region.StartKey) {
			bounds = append(bounds, region.StartKey)
		}
	}
	slices.SortStableFunc(bounds, func(a, b []byte) int { return len(b) - len(a) })
	for _, bound := range bounds {
		if err := m.retryOnTopology(ctx, func(ctx context.Context, view *topology.Topology) error { return m.mergeAtBound(ctx, view, bound) }); err != nil {
			return err
		}
	}
	return nil
}

func (m *migration) mergeAtBound(ctx context.Context, view *topology.Topology, bound []byte) error {
	right := view.FindRegion(bound)
	if !bytes.Equal(right.StartKey, bound) {
		return nil
	}
	// No bound is a prefix of another, so this key is in the left neighbor.
	left := view.FindRegion(bound[:len(bound)-1])
	if right.OwnerStoreID != left.OwnerStoreID {
		transfer := &topology.TransferOperation{Destinations: map[uint64]uint64{right.ID: left.OwnerStoreID}}
		if err := m.executeOnOwner(ctx, view, right, &topology.Operation{Transfer: transfer}); err != nil {
			return err
		}
	}
	return m.executeOnOwner(ctx, view, left, &topology.Operation{Merge: &topology.MergeOperation{SourceID: right.ID, TargetID: left.ID}})
}

// rewriteLongKeys needs one pass, because only the excluded releases write the forms of format 2.
func (m *migration) rewriteLongKeys(ctx context.Context) error {
	rewriteKey := func(keyspace mvcc.Keyspace, storedKey []byte) error {
		regionKey := storedKey
		if keyspace == mvcc.Transactional {
			regionKey = topology.EncodeKey(storedKey)
		}
		return m.retryOnTopology(ctx, func(ctx context.Context, view *topology.Topology) error {
			region := view.FindRegion(regionKey)
			return m.executeOnOwner(ctx, view, region, &topology.Operation{
				RewriteKey: &topology.RewriteKeyOperation{RegionID: region.ID, Keyspace: keyspace, StoredKey: storedKey}})
		})
	}
	// An intent of an excluded release can still add such keys.
	if err := mvcc.VisitIntentKeys(m.newTableReader(ctx), rewriteKey); err != nil {
		return err
	}
	return mvcc.VisitFormat2Keys(m.newTableReader(ctx), rewriteKey)
}

// tableReader reads the tables with the commit logs applied, at a newer version whenever one expires.
type tableReader struct {
	ctx      context.Context
	source   commitlog.SnapshotSource
	snapshot *commitlog.Snapshot
}

func (m *migration) newTableReader(ctx context.Context) *tableReader {
	return &tableReader{ctx: ctx, source: commitlog.SnapshotSource{DB: m.db}}
}

// ReadStore implements mvcc.StoreReader.
func (r *tableReader) ReadStore(queries []kv.Query) (results []kv.Result, err error) {
	for deadline := time.Now().Add(operationTimeout); ; {
		if r.snapshot == nil || err != nil {
			r.snapshot, err = r.source.GetSnapshot(r.ctx, r.snapshot)
		}
		if err == nil {
			results, err = r.snapshot.ReadStore(queries)
		}
		if !kv.IsRetryable(err) || time.Now().After(deadline) || clock.Sleep(r.ctx, retryDelay) != nil {
			return results, err
		}
	}
}
