package topology

import (
	"context"
	"encoding/binary"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// ReadFenceHolders returns the set of incarnations that hold their fence.
func ReadFenceHolders(ctx context.Context, transaction *kv.Transaction) (map[uint64]bool, error) {
	pairs, err := transaction.GetRange(ctx, makePrefixRange(fencePrefix), 0)
	return parseFenceHolders(pairs), err
}

func parseFenceHolders(pairs []kv.Pair) map[uint64]bool {
	holders := make(map[uint64]bool, len(pairs))
	for _, pair := range pairs {
		if len(pair.Value) == 8 {
			holders[binary.BigEndian.Uint64(pair.Value)] = true
		}
	}
	return holders
}
