package client

import (
	"context"
	"strconv"
)

// GetLocation returns the ID of the stand-in cluster and the HOST:PORT of its log nodes.
func (db *DB) GetLocation(ctx context.Context) (instanceID string, addresses []string, err error) {
	view, err := db.waitForShards(ctx)
	if err != nil {
		return "", nil, err
	}
	return strconv.FormatUint(view.Map.ClusterID, 16), listAddresses(view.Members), nil
}
