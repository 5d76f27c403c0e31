//go:build !fdb

package main

import (
	"errors"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func openFoundationDB(string, int) (kv.DB, error) {
	return nil, errors.New("--fdb-cluster-file needs a build with -tags fdb")
}
