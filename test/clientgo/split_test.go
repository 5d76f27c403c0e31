package clientgo_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOversizedSplitFailsWithoutRetries(t *testing.T) {
	f := newFixture(t)
	for keyCount, keyBytes := range map[int]int{1: 45_000, 1000: 3000} {
		keys := make([][]byte, keyCount)
		for index := range keys {
			keys[index] = fmt.Appendf(nil, "%0*d", keyBytes, index)
		}
		ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
		_, err := f.client.SplitRegions(ctx, keys, false, nil)
		cancel()
		require.ErrorContains(t, err, "raft_entry_too_large", "%d keys", keyCount)
	}
}
