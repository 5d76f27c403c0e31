//go:build fdb

package fdb

import (
	"context"
	"fmt"
	"strings"

	"github.com/parvane/kvbridge/internal/store/kv/fdb/libfdb"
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
	err = db.runReadOnly(ctx, singleCall{func(batch *libfdb.Batch) {
		batch.SetOption(libfdb.ReadSystemKeys)
		batch.SetOption(libfdb.PriorityImmediate)
		batch.Get([]byte(coordinatorsKey))
		batch.Get([]byte(clusterIDKey))
	}, func(call libfdb.Call) {
		connectionString, clusterID = call.GetResult(0).CopyValue(), call.GetResult(1).CopyValue()
	}})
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
