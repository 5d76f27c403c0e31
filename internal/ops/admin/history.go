package admin

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	// historyTimeout spans a failover of the key's region.
	historyTimeout       = 15 * time.Second
	historyRetryInterval = 100 * time.Millisecond
)

// History is the lock and the retained versions of one key.
type History struct {
	Key      Key      `json:"key"`
	RegionID uint64   `json:"region_id"`
	Lock     *Version `json:"lock"`
	// Versions is ordered from newest to oldest.
	Versions []Version `json:"versions"`
}

// Version is a commit record or a lock.
type Version struct {
	Type    string `json:"type"`
	StartTS uint64 `json:"start_ts"`
	// CommitTS is set for a commit record, and Primary for a lock.
	CommitTS uint64 `json:"commit_ts,omitempty"`
	Primary  Key    `json:"primary,omitempty"`
	Value    Key    `json:"value,omitempty"`
}

// GetHistory asks the owner of key for its history.
func (c *Client) GetHistory(ctx context.Context, key Key) (History, error) {
	if len(key) == 0 {
		return History{}, errors.New("key is empty")
	}
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	for {
		regionID, response, err := c.requestHistory(ctx, key)
		if err == nil && response.Error != "" {
			return History{}, errors.New(response.Error)
		} else if err == nil {
			return convertHistory(key, regionID, response.Info), nil
		}
		if clock.Sleep(ctx, historyRetryInterval) != nil {
			return History{}, err
		}
	}
}

func (c *Client) requestHistory(ctx context.Context, key Key) (regionID uint64, _ *kvrpcpb.MvccGetByKeyResponse, _ error) {
	located, err := c.locateKey(ctx, key)
	if err != nil {
		return 0, nil, err
	}
	owner, err := c.FindAdapter(ctx, strconv.FormatUint(located.Leader.GetStoreId(), 10))
	if err != nil {
		return 0, nil, fmt.Errorf("find the owner of region %d: %w", located.ID, err)
	}
	connection, err := c.security.DialGRPC(owner.Address)
	if err != nil {
		return 0, nil, err
	}
	defer connection.Close()
	response, err := tikvpb.NewTikvClient(connection).MvccGetByKey(ctx, &kvrpcpb.MvccGetByKeyRequest{
		Context: &kvrpcpb.Context{RegionId: located.ID, RegionEpoch: located.Epoch, Peer: located.Leader}, Key: key,
	})
	if err == nil && response.RegionError != nil {
		err = fmt.Errorf("region %d: %s", located.ID, response.RegionError)
	}
	return located.ID, response, err
}

func convertHistory(key Key, regionID uint64, info *kvrpcpb.MvccInfo) History {
	longValues := map[uint64]Key{}
	for _, value := range info.GetValues() {
		longValues[value.StartTs] = value.Value
	}
	newVersion := func(operation kvrpcpb.Op, startTS uint64, shortValue []byte) Version {
		version := Version{Type: operation.String(), StartTS: startTS}
		// The short value of a rollback record is a marker.
		if operation == kvrpcpb.Op_Put {
			if version.Value = shortValue; len(shortValue) == 0 {
				version.Value = longValues[startTS]
			}
		}
		return version
	}
	history := History{Key: key, RegionID: regionID, Versions: []Version{}}
	if lock := info.GetLock(); lock != nil {
		history.Lock = new(newVersion(lock.Type, lock.StartTs, lock.ShortValue))
		history.Lock.Primary = lock.Primary
	}
	for _, write := range info.GetWrites() {
		version := newVersion(write.Type, write.StartTs, write.ShortValue)
		version.CommitTS = write.CommitTs
		history.Versions = append(history.Versions, version)
	}
	return history
}
