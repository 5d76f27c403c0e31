package ownership

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxSizeSplitParts bounds one split by size. Parts that are still too large
// are split again.
const maxSizeSplitParts = 64

// SplitRegion answers TiKV's SplitRegion RPC. An error means that the outcome
// is unknown, and must fail the transport.
//
// Region bounds are always memcomparable forms of non-empty keys, since the
// transactional client cannot decode others. A key of an is_raw_kv request that
// does not begin with such a form is therefore encoded too.
func (m *Manager) SplitRegion(ctx context.Context, request *kvrpcpb.SplitRegionRequest) (*kvrpcpb.SplitRegionResponse, error) {
	keys := slices.SortedFunc(slices.Values(request.SplitKeys), bytes.Compare)
	if key := request.SplitKey; len(key) > 0 {
		keys = [][]byte{key}
	}
	if request.IsRawKv {
		keys = decodeRawSplitKeys(keys)
	}
	id := request.GetContext().GetRegionId()
	parts, err := m.splitRegion(ctx, id, keys, func(record *topology.Region) *regionError {
		return checkSplitRequest(record, request, keys)
	})
	if err != nil {
		regionErr, err := convertTransitionError(id, err)
		if err != nil {
			return nil, err
		}
		return &kvrpcpb.SplitRegionResponse{RegionError: regionErr}, nil
	}
	m.monitor.waitForPlacement(ctx)
	response := &kvrpcpb.SplitRegionResponse{Regions: make([]*metapb.Region, len(parts))}
	for index, part := range parts {
		response.Regions[index] = part.Meta()
	}
	if len(parts) == 2 {
		response.Left, response.Right = parts[0].Meta(), parts[1].Meta()
	}
	return response, nil
}

// decodeRawSplitKeys drops what follows the memcomparable form in a key, as TiKV does.
func decodeRawSplitKeys(keys [][]byte) [][]byte {
	for index, key := range keys {
		if _, decoded, err := codec.DecodeBytes(key, nil); err == nil && len(decoded) > 0 {
			keys[index] = decoded
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

func checkSplitRequest(record *topology.Region, request *kvrpcpb.SplitRegionRequest, keys [][]byte) *regionError {
	if len(keys) == 0 {
		return newRefusal(regionerror.NewMissingSplitKey(record.ID, record.Leader().Id))
	}
	if epoch := request.GetContext().GetRegionEpoch(); epoch.GetVersion() != record.Version {
		return newEpochNotMatchError(record, epoch, nil)
	}
	for _, key := range keys {
		if len(key) == 0 && request.IsRawKv {
			return newRefusal(regionerror.NewEmptySplitKey(record.ID, record.Leader().Id))
		}
		if !record.Contains(topology.EncodeKey(key)) {
			return newKeyNotInRegionError(record, key)
		}
	}
	return nil
}

func newRefusal(err *regionerror.Error) *regionError {
	return &regionError{kind: "other", wireError: *err.Wire}
}

// convertTransitionError returns a region error if the transition was certainly
// not applied, and otherwise err.
func convertTransitionError(id uint64, err error) (*errorpb.Error, error) {
	var refusal *regionError
	switch {
	case errors.Is(err, kv.ErrUnknownResult):
		return nil, err
	case errors.As(err, &refusal):
	case kv.IsInvalid(err):
		refusal = newMessageError("change of region %d exceeds the store's limits: %v", id, err)
		// client-go repeats a request after any other region error.
		refusal.RaftEntryTooLarge = &errorpb.RaftEntryTooLarge{RegionId: id}
	default:
		refusal = newNotLeaderError(id, nil)
	}
	return refusal.report(), nil
}

// lockRegion takes the transition lock and returns the region id, opened, if
// check passes. check must include checkOwner.
func (m *Manager) lockRegion(ctx context.Context, id uint64, check func(*topology.Topology) *regionError) (*incarnation, *Region, func(), error) {
	current := m.current.Load()
	unlock, err := current.lockTransitions(ctx)
	if err != nil {
		return nil, nil, nil, err
	}
	found, refusal := current.waitForLockedRegion(ctx, id, check)
	if refusal != nil {
		unlock()
		return nil, nil, nil, refusal
	}
	return current, found, unlock, nil
}

// waitForLockedRegion is Manager.waitForRegion for the holder of the transition lock.
func (i *incarnation) waitForLockedRegion(ctx context.Context, id uint64, check func(*topology.Topology) *regionError) (*Region, *regionError) {
	found, refusal := i.manager.waitForRegion(ctx, id, check)
	if refusal == nil && i.manager.current.Load() != i {
		return nil, newNotLeaderError(id, nil)
	}
	return found, refusal
}

// splitRegion splits the owned region id at the ascending raw keys, if check
// passes. Duplicates and the region's start key are dropped.
func (m *Manager) splitRegion(ctx context.Context, id uint64, keys [][]byte, check func(*topology.Region) *regionError) ([]*topology.Region, error) {
	current, request := m.current.Load(), &splitRequest{id: id, keys: keys, check: check}
	current.offerSplit(ctx, request)
	unlock, err := current.lockTransitions(ctx)
	if err == nil {
		defer unlock()
	}
	if current.splits.withdraw(request); request.parts != nil || request.unknownErr != nil {
		return request.parts, request.unknownErr
	} else if err != nil {
		return nil, err
	}
	found, refusal := current.waitForLockedRegion(ctx, id, func(view *topology.Topology) *regionError {
		return request.checkTopology(view, m.StoreID())
	})
	if refusal != nil {
		return nil, refusal
	}
	if err := request.selectKeys(found, m.config.DB.Limits()); err != nil {
		return nil, err
	}
	// An interrupted command can span a split key, so it is finished first.
	if err := found.Range.Load(ctx); err != nil {
		return nil, err
	}
	if err := found.Range.PrepareSplit(ctx, request.splitKeys); err != nil {
		return nil, err
	}
	batch := []*splitRequest{request}
	if found.Range.IsEmpty() && request.isSmall(m.config.DB.Limits()) {
		queued := current.splits.takeAll()
		for _, other := range queued {
			defer close(other.released)
		}
		batch = current.appendValidSplits(batch, queued)
	}
	err = current.runSplits(batch)
	return request.parts, err
}

// selectKeys sets the request's region, and its keys without duplicates and the region's start key.
func (r *splitRequest) selectKeys(found *Region, limits kv.Limits) error {
	if found.Record.IsInFlashback {
		return newFlashbackInProgressError(found.Record)
	}
	r.region, r.splitKeys, r.encodedKeys = found, nil, nil
	for index, key := range r.keys {
		if !found.Contains(key) {
			return newKeyNotInRegionError(found.Record, key)
		}
		if !bytes.Equal(key, found.Start) && (index == 0 || !bytes.Equal(key, r.keys[index-1])) {
			r.splitKeys, r.encodedKeys = append(r.splitKeys, key), append(r.encodedKeys, topology.EncodeKey(key))
		}
	}
	if len(r.encodedKeys) == 0 {
		return newRefusal(regionerror.NewUselessSplit())
	}
	return topology.CheckSplitSize(limits, r.encodedKeys)
}

// runSplits applies the first of batch, and those others that fit in its change. The caller holds the transition lock.
func (i *incarnation) runSplits(batch []*splitRequest) error {
	t := newTransition()
	for _, request := range batch {
		t.regionIDs[request.id], t.splitting = true, append(t.splitting, request.region.Record)
	}
	parts := make([][]*topology.Region, len(batch))
	err := i.runTransition("split", t, func() error {
		for _, request := range batch {
			if err := request.region.Range.CutForSplit(request.splitKeys); err != nil {
				return err
			}
		}
		return i.commitChange(func(change *topology.Change) (err error) {
			clear(parts)
			parts[0], err = change.Split(batch[0].id, batch[0].encodedKeys)
			for index := 1; index < len(batch) && err == nil && !change.IsFull(); index++ {
				// A refused split changes no region. Its own call repeats it, and reports the error.
				parts[index], _ = change.Split(batch[index].id, batch[index].encodedKeys)
			}
			return err
		})
	})
	for index, request := range batch {
		if err == nil {
			request.parts = parts[index]
		} else if errors.Is(err, kv.ErrUnknownResult) {
			request.unknownErr = err
		}
	}
	return err
}

// executeSplit chooses the keys that operation asks for and splits there.
func (m *Manager) executeSplit(ctx context.Context, operation *topology.SplitOperation, result *topology.OperationResult) error {
	found, refusal := m.OpenRegion(ctx, operation.RegionID)
	if refusal != nil {
		return errors.New(refusal.Message)
	}
	var keys [][]byte
	var err error
	switch {
	case len(operation.Keys) > 0:
		keys, err = decodeSplitKeys(operation.Keys)
	case operation.LoadFraction > 0:
		keys, result.LoadFractions = chooseKeysByLoad(found, operation.LoadFraction, operation.LoadPartCount)
	default:
		keys, err = m.chooseKeysBySize(ctx, found, operation.PartBytes)
		if err == nil && len(keys) == 0 && operation.PartBytes > 0 {
			return nil // No split key divides the data, which can all belong to one key.
		}
	}
	if err != nil {
		return err
	}
	parts, err := m.splitRegion(ctx, operation.RegionID, keys, func(record *topology.Region) *regionError {
		if record.Version != operation.Version {
			return newEpochNotMatchError(record, &metapb.RegionEpoch{Version: operation.Version}, nil)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, part := range parts {
		result.RegionIDs = append(result.RegionIDs, part.ID)
	}
	return nil
}

func decodeSplitKeys(encodedKeys [][]byte) ([][]byte, error) {
	keys := make([][]byte, len(encodedKeys))
	for index, encoded := range encodedKeys {
		var err error
		if keys[index], err = topology.DecodeKey(encoded); err != nil {
			return nil, fmt.Errorf("split key %d: %w", index, err)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys, nil
}

// chooseKeysBySize divides the region into parts of about partBytes, or in half
// if partBytes is 0. A region too small for the store's size sample is halved
// by load.
func (m *Manager) chooseKeysBySize(ctx context.Context, found *Region, partBytes int64) ([][]byte, error) {
	// The store samples only the tables.
	if err := found.Range.Checkpoint(ctx); err != nil {
		return nil, err
	}
	partCount := 2
	if partBytes > 0 {
		size, err := mvcc.EstimateSize(ctx, m.config.DB, found.Range.Bounds())
		if err != nil {
			return nil, err
		}
		partCount = int(min(max((size+partBytes/2)/partBytes, 2), maxSizeSplitParts))
	}
	keys, err := mvcc.FindSplitKeys(ctx, m.config.DB, found.Range.Bounds(), partCount)
	if err == nil && len(keys) == 0 && partBytes == 0 {
		keys, _ = chooseKeysByLoad(found, 0.5, 1)
	}
	return keys, err
}
