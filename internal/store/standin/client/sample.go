package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

const sampleTimeout = time.Second

// EstimateSize implements kv.DB.
func (db *DB) EstimateSize(ctx context.Context, keys kv.Range) (int64, error) {
	total, err := db.sampleRange(ctx, keys, 0)
	return total.Bytes, err
}

// GetSplitPoints implements kv.DB.
func (db *DB) GetSplitPoints(ctx context.Context, keys kv.Range, partBytes int64) ([][]byte, error) {
	if partBytes <= 0 {
		return nil, fmt.Errorf("partBytes is %d, expected a positive size", partBytes)
	}
	total, err := db.sampleRange(ctx, keys, partBytes)
	if len(total.SplitPoints) > 0 && bytes.Equal(total.SplitPoints[0], keys.Begin) {
		total.SplitPoints = total.SplitPoints[1:]
	}
	return total.SplitPoints, err
}

// sampleRange asks one replica of each shard in turn.
func (db *DB) sampleRange(ctx context.Context, keys kv.Range, partBytes int64) (total protocol.SampleResponse, err error) {
	if err := kv.ValidateRange(keys); err != nil {
		return total, err
	}
	for failureCount := 0; !keys.IsEmpty(); {
		view, err := db.waitForShards(ctx)
		if err != nil {
			return protocol.SampleResponse{}, err
		}
		current := db.getRoutes(view.Map)
		shardIndex := current.clusterMap.FindShard(keys.Begin)
		request := protocol.SampleRequest{
			Keys: protocol.IntersectRanges(keys, current.clusterMap.GetShardRange(shardIndex)), PartBytes: partBytes, CarryBytes: total.CarryBytes,
		}
		var response protocol.SampleResponse
		callContext, cancel := context.WithTimeout(ctx, sampleTimeout*time.Duration(1+failureCount))
		node := current.shards[shardIndex].chooseReplica(failureCount)
		err = protocol.CallJSON(callContext, node.bulkEndpoint, protocol.KindSample, request, &response)
		cancel()
		if err != nil {
			// Otherwise each further shard of an unresponsive node would cost a timeout.
			if ctx.Err() == nil && !errors.Is(err, protocol.ErrStaleMap) {
				db.markSuspect(node)
			}
			failureCount++
			db.waitForRetry(ctx, view)
			continue
		}
		total.Bytes, total.CarryBytes = total.Bytes+response.Bytes, response.CarryBytes
		total.SplitPoints = append(total.SplitPoints, response.SplitPoints...)
		keys.Begin, failureCount = request.Keys.End, 0
	}
	return total, db.checkOpen(ctx)
}
