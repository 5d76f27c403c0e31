package admin

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
)

// Adapter describes one adapter, which PD's protocol calls a store.
type Adapter struct {
	ID            uint64 `json:"id"`
	Address       string `json:"address"`
	StatusAddress string `json:"status_address"`
	// State is PD's name: Up, Offline (drained), Disconnected, Down or Tombstone.
	State       string `json:"state"`
	RegionCount int    `json:"region_count"`
	Uptime      string `json:"uptime"`
	// IsDisconnected is set without heartbeats, which State does not show for a drained adapter.
	IsDisconnected bool `json:"is_disconnected"`
}

// ListAdapters returns the adapters that are not removed.
func (c *Client) ListAdapters(ctx context.Context) (adapters []Adapter, err error) {
	var body struct {
		Stores []struct {
			Store struct {
				Adapter
				StateName string `json:"state_name"`
				// State hides Adapter.State from PD's numeric field.
				State int `json:"state"`
			}
			Status struct {
				LeaderCount    int `json:"leader_count"`
				Uptime         string
				IsDisconnected bool `json:"kvbridge_is_disconnected"`
			}
		}
	}
	err = c.callPlacement(ctx, http.MethodGet, "stores", nil, &body)
	for _, entry := range body.Stores {
		adapter := entry.Store.Adapter
		adapter.State, adapter.RegionCount, adapter.Uptime = entry.Store.StateName, entry.Status.LeaderCount, entry.Status.Uptime
		adapter.IsDisconnected = entry.Status.IsDisconnected
		adapters = append(adapters, adapter)
	}
	return adapters, err
}

// FindAdapter returns the adapter whose ID or address is name.
func (c *Client) FindAdapter(ctx context.Context, name string) (Adapter, error) {
	adapters, err := c.ListAdapters(ctx)
	if err != nil {
		return Adapter{}, err
	}
	var known []string
	for _, adapter := range adapters {
		if name == adapter.Address || name == strconv.FormatUint(adapter.ID, 10) {
			return adapter, nil
		}
		known = append(known, fmt.Sprintf("%d (%s)", adapter.ID, adapter.Address))
	}
	return Adapter{}, fmt.Errorf("no adapter has the ID or address %q; the adapters are %v", name, known)
}

// DrainAdapter moves all regions off an adapter and gives it no more.
func (c *Client) DrainAdapter(ctx context.Context, id uint64) error {
	return c.callPlacement(ctx, http.MethodPost, fmt.Sprintf("store/%d/state?state=Offline", id), nil, nil)
}

// ResumeAdapter lets a drained adapter own regions again.
func (c *Client) ResumeAdapter(ctx context.Context, id uint64) error {
	return c.callPlacement(ctx, http.MethodPost, fmt.Sprintf("store/%d/state?state=Up", id), nil, nil)
}

// RemoveAdapter drains an adapter and, if it has stopped, removes it from the cluster.
func (c *Client) RemoveAdapter(ctx context.Context, id uint64) (isRemoved bool, err error) {
	path := fmt.Sprintf("store/%d", id)
	if err := c.callPlacement(ctx, http.MethodDelete, path, nil, nil); err != nil {
		return false, err
	}
	var body struct {
		Store struct {
			StateName string `json:"state_name"`
		}
	}
	err = c.callPlacement(ctx, http.MethodGet, path, nil, &body)
	return body.Store.StateName == "Tombstone", err
}
