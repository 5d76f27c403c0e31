//go:build fdb

package fdb

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const connectionProbeTimeout = 3 * time.Second

func (db *DB) isConnected(ctx context.Context, config Config) bool {
	config.ConnectTimeout = connectionProbeTimeout
	return db.waitUntilConnected(ctx, config) == nil
}

// reconnect refuses another cluster, such as a standby, because a node checks its store's binding only at its start.
func (db *DB) reconnect(ctx context.Context, config Config, connectionString string) error {
	expectedID := db.instanceID.Load()
	if expectedID == nil {
		return errors.New("the ID of the previous FoundationDB cluster is unknown; restart this process")
	}
	replacement, err := connectHandles(ctx, config, connectionString)
	if err != nil {
		return err
	}
	defer replacement.Close()
	ctx, cancel := context.WithTimeout(ctx, config.ConnectTimeout)
	defer cancel()
	actualID, _, err := replacement.GetLocation(ctx)
	if err != nil {
		return err
	}
	if actualID != *expectedID {
		return fmt.Errorf("they belong to FoundationDB cluster %s, expected %s", actualID, *expectedID)
	}
	for index, current := range db.handles {
		current.swapDatabase(replacement.handles[index])
	}
	return nil
}
