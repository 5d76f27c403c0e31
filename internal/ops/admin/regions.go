package admin

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// Region describes one region. An empty key is unbounded.
type Region struct {
	ID       uint64 `json:"id"`
	StartKey Key    `json:"start_key"`
	EndKey   Key    `json:"end_key"`
	// OwnerID is 0 while no adapter owns the region.
	OwnerID uint64 `json:"owner_id"`
	SizeMiB int64  `json:"size_mib"`
	// The rates are averages of about 2 s. RequestsPerSecond is nil if placement runs EarlierRelease.
	RequestsPerSecond     *float64 `json:"requests_per_second"`
	ReadBytesPerSecond    float64  `json:"read_bytes_per_second"`
	WrittenBytesPerSecond float64  `json:"written_bytes_per_second"`
}

// placementRegion is a region in PD's HTTP API. Its keys are memcomparable, in hexadecimal.
type placementRegion struct {
	ID       uint64              `json:"id"`
	StartKey string              `json:"start_key"`
	EndKey   string              `json:"end_key"`
	Epoch    *metapb.RegionEpoch `json:"epoch"`
	Leader   *metapb.Peer        `json:"leader"`
	SizeMiB  int64               `json:"approximate_size"`
	// ReadBytes and WrittenBytes are per minute.
	ReadBytes         uint64   `json:"read_bytes"`
	WrittenBytes      uint64   `json:"written_bytes"`
	RequestsPerSecond *float64 `json:"kvbridge_requests_per_second"`
}

func (r placementRegion) convert() (Region, error) {
	startKey, startErr := decodeRegionKey(r.StartKey)
	endKey, endErr := decodeRegionKey(r.EndKey)
	return Region{
		ID: r.ID, StartKey: startKey, EndKey: endKey, OwnerID: r.Leader.GetStoreId(), SizeMiB: r.SizeMiB,
		RequestsPerSecond: r.RequestsPerSecond, ReadBytesPerSecond: float64(r.ReadBytes / 60), WrittenBytesPerSecond: float64(r.WrittenBytes / 60),
	}, errors.Join(startErr, endErr)
}

func decodeRegionKey(text string) (Key, error) {
	encoded, err := hex.DecodeString(text)
	if err != nil {
		return nil, err
	}
	return topology.DecodeKey(encoded)
}

func encodeRegionKey(key Key) string {
	return hex.EncodeToString(topology.EncodeKey(key))
}

// ListRegions returns all regions in key order.
func (c *Client) ListRegions(ctx context.Context) ([]Region, error) {
	var body struct{ Regions []placementRegion }
	err := c.callPlacement(ctx, http.MethodGet, "regions", nil, &body)
	regions := make([]Region, len(body.Regions))
	for index := 0; err == nil && index < len(regions); index++ {
		regions[index], err = body.Regions[index].convert()
	}
	return regions, err
}

func (c *Client) locateKey(ctx context.Context, key Key) (placementRegion, error) {
	var body struct{ Regions []placementRegion }
	if err := c.callPlacement(ctx, http.MethodGet, "regions/key?format=hex&limit=1&key="+encodeRegionKey(key), nil, &body); err != nil {
		return placementRegion{}, err
	}
	if len(body.Regions) == 0 {
		return placementRegion{}, fmt.Errorf("no region contains key %s", key)
	}
	return body.Regions[0], nil
}

// FindRegion returns the region that contains key.
func (c *Client) FindRegion(ctx context.Context, key Key) (Region, error) {
	located, err := c.locateKey(ctx, key)
	if err != nil {
		return Region{}, err
	}
	return located.convert()
}

// SplitAtKey makes key the start of a region. It does nothing if key is one already.
func (c *Client) SplitAtKey(ctx context.Context, key Key) error {
	located, err := c.FindRegion(ctx, key)
	if err != nil || string(located.StartKey) == string(key) {
		return err
	}
	return c.runOperator(ctx, "split-region", located.ID, map[string]any{"policy": "usekey", "keys": []string{encodeRegionKey(key)}})
}

// SplitInHalf splits a region near the middle of its data.
func (c *Client) SplitInHalf(ctx context.Context, regionID uint64) error {
	return c.runOperator(ctx, "split-region", regionID, map[string]any{"policy": "approximate"})
}

// MoveRegion makes an adapter the owner of a region.
func (c *Client) MoveRegion(ctx context.Context, regionID, adapterID uint64) error {
	return c.runOperator(ctx, "transfer-leader", regionID, map[string]any{"to_store_id": adapterID})
}

// PauseScheduling stops automatic region changes for duration, or resumes them if it is 0.
func (c *Client) PauseScheduling(ctx context.Context, duration time.Duration) error {
	return c.callPlacement(ctx, http.MethodPost, "schedulers/all", map[string]any{"delay": int64(duration / time.Second)}, nil)
}

func (c *Client) runOperator(ctx context.Context, name string, regionID uint64, fields map[string]any) error {
	fields["name"], fields["region_id"] = name, regionID
	return c.callPlacement(ctx, http.MethodPost, "operators", fields, nil)
}
