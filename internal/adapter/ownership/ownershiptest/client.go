package ownershiptest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/routing"
)

// GetRoute returns the router's region for the raw key.
func (c *Cluster) GetRoute(key string) routing.Route {
	route, _ := c.Router().GetRegion(topology.EncodeKey([]byte(key)))
	return route
}

// GetOwner returns the adapter that the router names for the raw key.
func (c *Cluster) GetOwner(key string) *Adapter { return c.GetAdapter(c.GetRoute(key).Leader.StoreId) }

// NewContext returns the request context with which a client addresses the
// route's peer on the adapter.
func NewContext(route routing.Route, adapter *Adapter) *kvrpcpb.Context {
	request := &kvrpcpb.Context{RegionId: route.Region.Id, RegionEpoch: route.Region.RegionEpoch}
	request.Peer = topology.Peer{StoreID: adapter.StoreID()}.Meta()
	for _, peer := range route.Region.Peers {
		if peer.StoreId == adapter.StoreID() {
			request.Peer = peer
		}
	}
	return request
}

// Split splits the region of the first raw key at all keys.
func (c *Cluster) Split(keys ...string) []routing.Route {
	c.t.Helper()
	var encodedKeys [][]byte
	for _, key := range keys {
		encodedKeys = append(encodedKeys, topology.EncodeKey([]byte(key)))
	}
	routes, err := c.Router().SplitRegion(c.t.Context(), c.GetRoute(keys[0]).Region.Id, encodedKeys)
	require.NoError(c.t, err)
	return routes
}

// SplitEvenly splits the rightmost region at FormatKey(1) to FormatKey(regionCount-1).
func (c *Cluster) SplitEvenly(regionCount int) {
	for first := 1; first < regionCount; first += 2048 {
		var keys []string
		for index := first; index < min(first+2048, regionCount); index++ {
			keys = append(keys, FormatKey(index))
		}
		c.Split(keys...)
	}
}

// FormatKey returns keys that sort like their indexes.
func FormatKey(index int) string { return fmt.Sprintf("key%08d", index) }

// Transfer moves the region of the raw key to the adapter.
func (c *Cluster) Transfer(key string, adapter *Adapter) {
	c.t.Helper()
	require.NoError(c.t, c.Router().TransferLeader(c.t.Context(), c.GetRoute(key).Region.Id, adapter.StoreID()))
}

// RunInRegion calls run with the region of the raw key on its owner, and
// repeats both for as long as the error means that nothing was applied.
func (c *Cluster) RunInRegion(ctx context.Context, key string, writeBytes int, run func(*ownership.Region) error) error {
	for ; ; time.Sleep(5 * time.Millisecond) {
		if err := ctx.Err(); err != nil {
			return err
		}
		route := c.GetRoute(key)
		owner := c.GetAdapter(route.Leader.StoreId)
		if owner == nil {
			continue
		}
		found, regionErr := owner.Lookup(ctx, NewContext(route, owner), ownership.LookupOptions{Key: []byte(key), WriteBytes: writeBytes})
		if regionErr != nil {
			continue
		}
		err := run(found)
		if !errors.Is(err, engine.ErrRangeClosed) && !errors.Is(err, engine.ErrNotOwner) && !errors.Is(err, engine.ErrUnavailable) {
			return err
		}
	}
}

// Put commits value under the raw key.
func (c *Cluster) Put(key, value string) {
	c.t.Helper()
	require.NoError(c.t, c.RunInRegion(c.t.Context(), key, len(value), func(found *ownership.Region) error {
		return c.Update(c.t.Context(), found, key, func(string) string { return value })
	}))
}

// Get returns the newest value of the raw key, or "".
func (c *Cluster) Get(key string) (value string) {
	c.t.Helper()
	require.NoError(c.t, c.RunInRegion(c.t.Context(), key, 0, func(found *ownership.Region) (err error) {
		value, err = c.Read(c.t.Context(), found, key)
		return err
	}))
	return value
}

// Read returns the value of the raw key at a new timestamp.
func (c *Cluster) Read(ctx context.Context, found *ownership.Region, key string) (value string, err error) {
	timestamp := c.NextTimestamp()
	err = found.Range.Read(ctx, engine.ReadOptions{Timestamp: timestamp}, func(snapshot mvcc.Snapshot) (err error) {
		value, err = readValue(snapshot, key, timestamp)
		return err
	})
	return value, err
}

// Update replaces the value of the raw key atomically.
func (c *Cluster) Update(ctx context.Context, found *ownership.Region, key string, update func(string) string) error {
	return found.Range.Write(ctx, engine.WriteOptions{Keys: [][]byte{[]byte(key)}}, func(writer mvcc.Writer) error {
		value, err := readValue(writer, key, mvcc.MaxTimestamp)
		writer.PutRecord([]byte(key), c.NewRecord(update(value)))
		return err
	})
}

// NewRecord returns a committed Put with new timestamps.
func (c *Cluster) NewRecord(value string) *mvcc.Record {
	return &mvcc.Record{Type: mvcc.RecordPut, StartTS: c.NextTimestamp(), CommitTS: c.NextTimestamp(), Value: mvcc.NewValue([]byte(value))}
}

func readValue(reader mvcc.KeyReader, key string, timestamp uint64) (string, error) {
	record, err := reader.GetVersion([]byte(key), timestamp)
	if err != nil || record == nil {
		return "", err
	}
	value, err := reader.LoadValue([]byte(key), record.Value)
	return string(value), err
}
