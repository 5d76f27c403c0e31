//go:build !fdb

package connect

import (
	"context"
	"errors"
)

var errNoFoundationDB = errors.New("--fdb-cluster-file needs a build with FoundationDB support: " +
	"install FoundationDB's client package and run `go build -tags fdb ./cmd/kvbridge` (see docs/operators/foundationdb.md)")

func (Config) validateFoundationDB() error {
	return errNoFoundationDB
}

func (Config) openFoundationDB(context.Context) (BackEnd, error) {
	return nil, errNoFoundationDB
}
