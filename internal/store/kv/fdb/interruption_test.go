//go:build fdb

package fdb

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/kvtest"
	"github.com/parvane/kvbridge/internal/store/kv/prefixkv"
)

// Timeouts near the requests' latency race with their completions. With -asan the test also checks package libfdb's memory.
func TestTimeoutsAndReconnectionsReleaseEveryRequest(t *testing.T) {
	const callerCount, requestCount = 8, 400
	db := openCluster(t)
	client := &costClient{db: prefixkv.Wrap(db, reservePrefix(t, db))}
	require.NoError(t, client.refreshVersion(t.Context()))
	rows := newSequentialRows(0, 10, costValueBytes)
	require.NoError(t, client.commitMutations(t.Context(), rows))
	views := []kv.DB{client.db, kvtest.UseAsyncCalls(client.db)}
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			view, random := views[caller%2], rand.New(rand.NewPCG(1, uint64(caller)))
			for index := range requestCount {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(4*time.Millisecond))))
				version, row := kv.Version(client.version.Load()), rows[index%len(rows)]
				var err error
				var results []kv.Result
				if index%4 == 0 {
					_, err = view.Commit(ctx, &kv.Commit{ReadVersion: version, Mutations: []kv.Mutation{row}})
				} else if results, err = view.Read(ctx, version, []kv.Query{{Begin: row.Key}, {End: []byte{0xff}}}); err == nil {
					assert.True(t, bytes.Equal(row.Value, results[0].Pairs[0].Value) && len(results[1].Pairs) == len(rows))
				}
				cancel()
				assert.True(t, err == nil || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, kv.ErrUnknownResult) || kv.IsRetryable(err), "%v", err)
			}
		})
	}
	config := Config{ClusterFile: getClusterFile(t), ConnectTimeout: time.Minute}.fillDefaults()
	connectionString, err := config.readConnectionString()
	require.NoError(t, err)
	_, _, err = db.GetLocation(t.Context())
	for count := 0; count < 5 && err == nil; count++ {
		err = db.reconnect(t.Context(), config, connectionString, func() bool { return true })
	}
	callers.Wait()
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for index := range db.threadLoads {
			require.Zero(collect, db.threadLoads[index].Load())
		}
		require.True(collect, db.bytesInFlight[kv.PriorityDefault].TryAcquire(maxBytesInFlight))
		db.bytesInFlight[kv.PriorityDefault].Release(maxBytesInFlight)
	}, time.Minute, 7*time.Millisecond)
}
