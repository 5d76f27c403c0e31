package fdb

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const clusterFilePollInterval = time.Second

// reconnector is the part of DB that followClusterFile uses.
type reconnector interface {
	// isConnected reports whether every handle gets a read version.
	isConnected(ctx context.Context, config Config) bool
	// reconnect opens new handles, and then replaces the present ones if isLost. After an error it keeps them.
	reconnect(ctx context.Context, config Config, connectionString string, isLost func() bool) error
}

// followClusterFile reconnects db, which was opened with connectionString, if it has lost the
// cluster and the file has changed. A handle learns of new coordinators only from the old ones.
func followClusterFile(ctx context.Context, db reconnector, config Config, connectionString string) {
	// An ordinary recovery also fails the first probe. It has ended once the new handles have connected, and
	// replacing healthy handles would cancel their commits.
	isLost := func() bool { return !db.isConnected(ctx, config) }
	for clock.Sleep(ctx, clusterFilePollInterval) == nil {
		current, err := config.readConnectionString()
		if err != nil || current == connectionString || !isLost() {
			continue
		}
		if err := db.reconnect(ctx, config, current, isLost); err == nil {
			connectionString = current
			slog.Info("connected to the coordinators in the FoundationDB cluster file", "path", config.ClusterFile)
		} else if ctx.Err() == nil {
			slog.Warn("cannot reconnect to the coordinators in the FoundationDB cluster file", "path", config.ClusterFile, "error", err)
		}
	}
}

// checkInstanceID refuses the coordinators of another cluster, such as a standby, because a node
// checks its store's binding only at its start.
func checkInstanceID(actualID string, expectedID *string) error {
	if expectedID == nil {
		return errors.New("the ID of the previous FoundationDB cluster is unknown; restart this process")
	} else if actualID != *expectedID {
		return fmt.Errorf("they belong to FoundationDB cluster %s, expected %s", actualID, *expectedID)
	}
	return nil
}
