package command

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// checkKeysFitEntry refuses, after the region checks, a write whose keys alone exceed
// Config.MaxEntryBytes. The state of so many keys could exhaust the adapter's memory.
func (s *Service) checkKeysFitEntry(ctx context.Context, request *kvrpcpb.Context, keyspace mvcc.Keyspace, keys [][]byte) error {
	size := txn.EstimateEntryBytes(keyspace, keys)
	if size <= s.config.MaxEntryBytes {
		return nil
	}
	return s.runInRegion(ctx, request, ownership.LookupOptions{}, func(region *ownership.Region) error {
		return regionerror.NewEntryTooLarge(region.ID, size)
	})
}
