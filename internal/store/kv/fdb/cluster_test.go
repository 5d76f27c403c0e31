//go:build fdb

package fdb

import (
	"context"
	"crypto/rand"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/kvtest"
	"github.com/parvane/kvbridge/internal/store/kv/prefixkv"
)

func getClusterFile(t testing.TB) string {
	clusterFile := os.Getenv("FDB_CLUSTER_FILE")
	if clusterFile == "" {
		t.Skip("FDB_CLUSTER_FILE is not set")
	}
	return clusterFile
}

func openCluster(t testing.TB) *DB {
	db, err := Open(t.Context(), Config{ClusterFile: getClusterFile(t), ThreadCount: *threadCountFlag, ConnectTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

// reservePrefix returns an unused key prefix, which is cleared after the test.
func reservePrefix(t testing.TB, db kv.DB) []byte {
	prefix := []byte("test" + rand.Text()[:8])
	t.Cleanup(func() {
		_, err := kv.Transact(context.Background(), db, kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
			transaction.ClearRange(kv.PrefixRange(prefix))
			return nil
		})
		require.NoError(t, err)
	})
	return prefix
}

func TestContract(t *testing.T) {
	prefix := reservePrefix(t, openCluster(t))
	kvtest.Run(t, kvtest.Config{Open: func(t *testing.T) kv.DB { return prefixkv.Wrap(openCluster(t), prefix) }})
}

// TestLimitsMatchLibrary bypasses kv.Limits.ValidateCommit, so that FoundationDB
// itself accepts each exact size and refuses one byte more.
func TestLimitsMatchLibrary(t *testing.T) {
	db := openCluster(t)
	prefix, limits := reservePrefix(t, db), db.Limits()
	newSetCommit := func(keyBytes, valueBytes int) *kv.Commit {
		key := make([]byte, keyBytes)
		copy(key, prefix)
		return &kv.Commit{Mutations: []kv.Mutation{{Key: key, Value: make([]byte, valueBytes)}}}
	}
	for expected, newCommit := range map[error]func(extraBytes int) *kv.Commit{
		kv.ErrKeyTooLarge:   func(extraBytes int) *kv.Commit { return newSetCommit(limits.KeyBytes+extraBytes, 0) },
		kv.ErrValueTooLarge: func(extraBytes int) *kv.Commit { return newSetCommit(20, limits.ValueBytes+extraBytes) },
		kv.ErrTransactionTooLarge: func(extraBytes int) *kv.Commit {
			return kvtest.NewCommitOfSize(string(prefix), limits.TransactionBytes+extraBytes, limits.ValueBytes)
		},
	} {
		for extraBytes, expected := range []error{nil, expected} {
			commit := newCommit(extraBytes)
			var err error
			commit.ReadVersion, err = db.GetReadVersion(t.Context(), kv.PriorityDefault)
			require.NoError(t, err)
			_, err = db.sendCommit(t.Context(), commit)
			require.ErrorIs(t, err, expected)
		}
	}
}

// runInBothForms calls test with a new connection, and with a view of another that uses its asynchronous calls.
func runInBothForms(t *testing.T, test func(t *testing.T, db kv.DB)) {
	t.Run("blocking", func(t *testing.T) { test(t, openCluster(t)) })
	t.Run("asynchronous", func(t *testing.T) { test(t, kvtest.UseAsyncCalls(openCluster(t))) })
}

func TestCommitOutlivesItsContext(t *testing.T) {
	runInBothForms(t, testCommitOutlivesItsContext)
}

func testCommitOutlivesItsContext(t *testing.T, db kv.DB) {
	key := reservePrefix(t, db)
	var commitErr error
	// A commit takes more than 200 microseconds; a shorter timeout may prevent sending it.
	for timeout := 200 * time.Microsecond; commitErr == nil || kv.IsNotCommitted(commitErr); {
		transaction, err := kv.Begin(t.Context(), db, kv.PriorityDefault)
		require.NoError(t, err)
		key = append(key, 'k')
		transaction.Set(key, nil)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		_, commitErr = transaction.Commit(ctx)
		cancel()
	}
	require.ErrorIs(t, commitErr, kv.ErrUnknownResult)
	require.Eventually(t, func() bool {
		version, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
		if err != nil {
			return false
		}
		_, found, _ := kv.ReadKey(t.Context(), db, version, key)
		return found
	}, time.Minute, 10*time.Millisecond)
}

// startBlockedRead reads at a future version, for which storage waits a second.
func startBlockedRead(ctx context.Context, db kv.DB) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, _, err := kv.ReadKey(ctx, db, 1<<60, []byte("key"))
		result <- err
	}()
	return result
}

func TestContextAndCloseEndReads(t *testing.T) {
	runInBothForms(t, testContextAndCloseEndReads)
}

func testContextAndCloseEndReads(t *testing.T, db kv.DB) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	second := startBlockedRead(t.Context(), db)
	require.ErrorIs(t, <-startBlockedRead(ctx, db), context.DeadlineExceeded)
	require.NoError(t, db.Close())
	require.ErrorIs(t, <-second, kv.ErrClosed)
}

func TestRangeReadContinuesToItsByteLimit(t *testing.T) {
	runInBothForms(t, func(t *testing.T, db kv.DB) {
		client := &costClient{db: prefixkv.Wrap(db, reservePrefix(t, db))}
		require.NoError(t, client.refreshVersion(t.Context()))
		rows := newSequentialRows(0, 500, 1000)
		require.NoError(t, client.commitMutations(t.Context(), rows))
		results, err := client.db.Read(t.Context(), kv.Version(client.version.Load()), []kv.Query{
			{End: []byte{0xff}, ByteLimit: 300_000}, {Begin: rows[7].Key}, {End: []byte{0xff}, ByteLimit: 1 << 20, Limit: 400, Reverse: true}})
		require.NoError(t, err)
		require.True(t, results[0].More)
		require.InDelta(t, 295, len(results[0].Pairs), 10)
		require.Equal(t, []kv.Pair{{Key: rows[7].Key, Value: rows[7].Value}}, results[1].Pairs)
		require.Len(t, results[2].Pairs, 400)
		for index, pair := range results[2].Pairs {
			require.Equal(t, rows[499-index].Key, pair.Key)
		}
	})
}

func TestClusterReportsEveryHealthSignal(t *testing.T) {
	db := openCluster(t)
	var document []byte
	require.Eventually(t, func() bool {
		document, _ = db.readKeyWithTimeout(healthKey, healthTimeout)
		return document != nil
	}, time.Minute, healthPollInterval)
	for _, field := range []string{"limiting_storage_queue", "worst_log_queue", "tps_limit"} {
		require.Contains(t, string(document), `"`+field+`"`)
	}
	_, err := decodeHealth(document)
	require.NoError(t, err)
}

func TestOpenErrors(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	config := Config{ThreadCount: *threadCountFlag, ConnectTimeout: 200 * time.Millisecond}

	config.ClusterFile = writeClusterFile(t, "test:test@"+listener.Addr().String())
	_, err = Open(t.Context(), config)
	require.ErrorContains(t, err, "is not available after 200ms")

	config.ClusterFile = writeClusterFile(t, "not valid@")
	_, err = Open(t.Context(), config)
	require.ErrorContains(t, err, "Connection string invalid")
}
