//go:build fdb

package connect

import (
	"context"

	"github.com/parvane/kvbridge/internal/store/kv/fdb"
)

var _ CopyBackEnd = (*fdb.DB)(nil)

func (c Config) getFoundationDBConfig() fdb.Config {
	return fdb.Config{ClusterFile: c.FDBClusterFile, ThreadCount: c.FDBClientThreads, AcceptsLockedDatabase: c.acceptsLockedStore}
}

func (c Config) validateFoundationDB() error {
	return c.getFoundationDBConfig().Validate()
}

func (c Config) openFoundationDB(ctx context.Context) (BackEnd, error) {
	return fdb.Open(ctx, c.getFoundationDBConfig())
}
