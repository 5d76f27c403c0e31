package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// mebibyteDB answers every read with 1 MiB.
type mebibyteDB struct{ kv.DB }

func (mebibyteDB) GetReadVersion(context.Context, kv.Priority) (kv.Version, error) { return 1, nil }

func (mebibyteDB) Read(context.Context, kv.Version, []kv.Query) ([]kv.Result, error) {
	return []kv.Result{{Pairs: []kv.Pair{{Value: make([]byte, 1<<20)}}}}, nil
}

func TestThrottleDelaysMostlyBetweenVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, startTime := ThrottleReads(mebibyteDB{}, 1<<20), time.Now()
		for range 8 {
			_, err := db.Read(t.Context(), 1, nil)
			require.NoError(t, err)
		}
		require.Equal(t, 8*maxReadDelay, time.Since(startTime))
		_, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
		require.NoError(t, err)
		require.InDelta(t, 8, time.Since(startTime).Seconds(), 0.1)
	})
}
