package migrate

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
)

// maxFenceKeyBytes is below each server's limit for a split key.
const maxFenceKeyBytes = 512

// fenceIngests returns once no file that was written for span before the call can be ingested.
// A server ingests a file only at the region epoch for which it was written, so it splits each region in span.
func (c *cluster) fenceIngests(ctx context.Context, span mvcc.Span) error {
	for hasRest := true; hasRest; {
		if err := c.retry(ctx, "split a region to fence earlier ingests", func() error {
			end, err := c.fenceRegion(ctx, span.Start)
			if err == nil {
				span.Start = end
				hasRest = len(end) > 0 && !span.IsEmpty()
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// fenceRegion raises the epoch of the region of key, and returns the end that the region had.
func (c *cluster) fenceRegion(ctx context.Context, key []byte) (end []byte, _ error) {
	backoffer, cache := txnclient.NewBackoffer(ctx), c.store.GetRegionCache()
	location, err := cache.LocateKey(backoffer, key)
	if err != nil {
		return nil, err
	}
	// The server checks the epoch of each request, so its success shows that location was current.
	request := tikvrpc.NewRequest(tikvrpc.CmdScanLock, &kvrpcpb.ScanLockRequest{StartKey: location.StartKey, EndKey: location.EndKey, Limit: 1})
	if fenceKey := findFenceKey(mvcc.Span{Start: location.StartKey, End: location.EndKey}); fenceKey != nil {
		request = tikvrpc.NewRequest(tikvrpc.CmdSplitRegion, &kvrpcpb.SplitRegionRequest{SplitKeys: [][]byte{fenceKey}})
	}
	response, err := c.store.SendReq(backoffer, request, location.Region, splitTimeout)
	cache.InvalidateCachedRegion(location.Region)
	if err != nil {
		return nil, err
	} else if regionErr, err := response.GetRegionError(); regionErr != nil || err != nil {
		return nil, errRegionChanged
	}
	return location.EndKey, nil
}

// findFenceKey returns a short key at which region can be split, or nil. No file is written for a region that has none.
func findFenceKey(region mvcc.Span) []byte {
	// The zeros let the search continue below an end that extends the start.
	padded := append(slices.Clone(region.Start), make([]byte, maxFenceKeyBytes)...)
	for index, current := range padded[:maxFenceKeyBytes] {
		if key := append(bytes.Clone(padded[:index]), current+1); current < math.MaxUint8 && region.Contains(key) {
			return key
		}
	}
	return nil
}
