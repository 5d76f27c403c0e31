//go:build fdb

package fdb

import (
	"context"
	"time"
)

const connectionProbeTimeout = 3 * time.Second

func (db *DB) isConnected(ctx context.Context, config Config) bool {
	config.ConnectTimeout = connectionProbeTimeout
	return db.waitUntilConnected(ctx, config) == nil
}

func (db *DB) reconnect(ctx context.Context, config Config, connectionString string, isLost func() bool) error {
	replacement, err := openConnections(ctx, config, connectionString)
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
	if err := checkInstanceID(actualID, db.instanceID.Load()); err != nil || !isLost() {
		return err
	}
	db.connectionMutex.Lock()
	defer db.connectionMutex.Unlock()
	// The closing of replacement ends the requests on the previous connections.
	for index := range db.connections {
		if db.lifetime.Err() == nil {
			replacement.connections[index].Store(db.connections[index].Swap(replacement.getConnection(index)))
		}
	}
	return nil
}
