package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
)

// AbortFlashback reopens a region that a flashback has closed. It restores no key and undoes no restored one.
func (c *Client) AbortFlashback(ctx context.Context, regionID uint64) error {
	store, err := txnclient.Connect(ctx, "pd", []string{c.placementAddress})
	if err != nil {
		return err
	}
	defer store.Close()
	for backoffer := txnclient.NewBackoffer(ctx); ; {
		location, err := store.GetRegionCache().LocateRegionByID(backoffer, regionID)
		if err != nil {
			return err
		}
		// No key has changed since the maximum timestamp, so the request only clears the mark.
		request := &kvrpcpb.FlashbackToVersionRequest{StartKey: location.StartKey, EndKey: location.EndKey, Version: mvcc.MaxTimestamp, CommitTs: 1}
		response, err := store.SendReq(backoffer, tikvrpc.NewRequest(tikvrpc.CmdFlashbackToVersion, request), location.Region, operationTimeout)
		if err != nil {
			return err
		}
		result := response.Resp.(*kvrpcpb.FlashbackToVersionResponse)
		if result.Error != "" {
			return fmt.Errorf("abort the flashback of region %d: %s", regionID, result.Error)
		} else if result.RegionError == nil {
			return nil
		}
		if err := backoffer.Backoff(tikv.BoRegionMiss(), errors.New(result.RegionError.String())); err != nil {
			return err
		}
	}
}

// addFlashbackRemedy extends cause if the region of key is in a flashback.
func addFlashbackRemedy(ctx context.Context, store *tikv.KVStore, key []byte, cause error) error {
	if cause == nil {
		return nil
	}
	region, err := store.GetPDClient().GetRegion(ctx, key)
	if err != nil || region == nil || !region.Meta.GetIsInFlashback() {
		return cause
	}
	return fmt.Errorf("%w; if the flashback's client is gone, run 'kvbridge locks --resolve --abort-flashback %d'", cause, region.Meta.Id)
}
