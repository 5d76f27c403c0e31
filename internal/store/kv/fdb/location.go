//go:build fdb

package fdb

import (
	"context"
	"errors"
	"fmt"
	"strings"

	binding "github.com/apple/foundationdb/bindings/go/src/fdb"
)

// Neither a backup nor disaster recovery copies these keys. A copy of the disks
// keeps the first, and its first recovery rewrites the second.
const (
	clusterIDKey    = "\xff\xff/cluster_id"
	coordinatorsKey = "\xff/coordinators"
)

// GetLocation returns the ID of the FoundationDB cluster and the HOST:PORT of its coordinators.
func (db *DB) GetLocation(ctx context.Context) (instanceID string, addresses []string, err error) {
	var clusterID, connectionString []byte
	err = db.runReadOnly(ctx, 1, func(transaction binding.Transaction) (err error) {
		options := transaction.Options()
		if err := errors.Join(options.SetReadSystemKeys(), options.SetPrioritySystemImmediate()); err != nil {
			return err
		}
		if connectionString, err = transaction.Get(binding.Key(coordinatorsKey)).Get(); err == nil {
			clusterID, err = transaction.Get(binding.Key(clusterIDKey)).Get()
		}
		return err
	})
	if err != nil {
		return "", nil, err
	}
	_, coordinators, _ := strings.Cut(string(connectionString), "@")
	if len(clusterID) == 0 || coordinators == "" {
		return "", nil, fmt.Errorf("FoundationDB reports the cluster ID %q and the connection string %q", clusterID, connectionString)
	}
	db.instanceID.CompareAndSwap(nil, new(string(clusterID)))
	return string(clusterID), strings.Split(strings.NewReplacer(":tls", "", "(fromHostname)", "").Replace(coordinators), ","), nil
}
