package dataset

import (
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/txnkv/txnsnapshot"

	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// FindForeignKey returns the first key outside the workloads' catalog and tables, or nil.
func FindForeignKey(snapshot *txnsnapshot.KVSnapshot) ([]byte, error) {
	snapshot.SetKeyOnly(true)
	tables := table.GetTableRange(firstTableID, firstTableID)
	for _, bounds := range [][2][]byte{{nil, []byte(catalogPrefix)}, {kv.PrefixNextKey([]byte(catalogPrefix)), tables.Start}, {tables.End, nil}} {
		if iterator, err := snapshot.Iter(bounds[0], bounds[1]); err != nil {
			return nil, err
		} else if iterator.Valid() {
			return iterator.Key(), nil
		}
	}
	return nil, nil
}
