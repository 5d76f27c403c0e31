//go:build fdb

package main

import (
	"context"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/fdb"
)

func openStore(clusterFile string) (kv.DB, error) {
	return fdb.Open(context.Background(), fdb.Config{ClusterFile: clusterFile, ThreadCount: 2})
}
