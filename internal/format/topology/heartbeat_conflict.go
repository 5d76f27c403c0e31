package topology

import (
	"context"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// GetHeartbeats is ReadHeartbeats in a transaction, which then conflicts with every renewal.
func GetHeartbeats(ctx context.Context, transaction *kv.Transaction) (map[uint64][]byte, error) {
	pairs, err := transaction.GetRange(ctx, makePrefixRange(heartbeatPrefix), 0)
	heartbeats := make(map[uint64][]byte, len(pairs))
	for _, pair := range pairs {
		heartbeats[parseKeyNumber(pair.Key)] = pair.Value
	}
	return heartbeats, err
}
