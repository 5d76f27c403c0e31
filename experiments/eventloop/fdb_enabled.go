//go:build fdb

package main

import (
	"context"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/fdb"
	"github.com/parvane/kvbridge/internal/store/kv/prefixkv"
)

func openFoundationDB(clusterFile string, threadCount int) (kv.DB, error) {
	db, err := fdb.Open(context.Background(), fdb.Config{ClusterFile: clusterFile, ThreadCount: threadCount})
	if err != nil {
		return nil, err
	}
	return prefixkv.Wrap(db, []byte("el/")), nil
}
