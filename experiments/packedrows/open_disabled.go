//go:build !fdb

package main

import (
	"errors"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func openStore(string) (kv.DB, error) {
	return nil, errors.New("build packedrows with -tags fdb")
}
