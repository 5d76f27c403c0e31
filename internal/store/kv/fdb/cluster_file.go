package fdb

import (
	"context"
	"log/slog"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const clusterFilePollInterval = time.Second

// reconnector is the part of DB that followClusterFile uses.
type reconnector interface {
	// isConnected reports whether every handle gets a read version.
	isConnected(ctx context.Context, config Config) bool
	// reconnect replaces the handles, or fails and keeps them.
	reconnect(ctx context.Context, config Config, connectionString string) error
}

// followClusterFile reconnects db, which was opened with connectionString, if it has lost the
// cluster and the file has changed. A handle learns of new coordinators only from the old ones.
func followClusterFile(ctx context.Context, db reconnector, config Config, connectionString string) {
	for clock.Sleep(ctx, clusterFilePollInterval) == nil {
		current, err := config.readConnectionString()
		if err != nil || current == connectionString || db.isConnected(ctx, config) {
			continue
		}
		if err := db.reconnect(ctx, config, current); err == nil {
			connectionString = current
			slog.Info("reconnected to the coordinators in the FoundationDB cluster file", "path", config.ClusterFile)
		} else if ctx.Err() == nil {
			slog.Warn("cannot reconnect to the coordinators in the FoundationDB cluster file", "path", config.ClusterFile, "error", err)
		}
	}
}
