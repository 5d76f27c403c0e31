package operations

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/rawkv"
)

const documentBytes = 5 << 20

// rowSet is consecutive keys whose values repeat the last byte of the key.
type rowSet struct {
	prefix     string
	keys       [][]byte
	valueBytes int
}

func newRowSet(prefix string, rowCount, valueBytes int) rowSet {
	rows := rowSet{prefix: prefix, valueBytes: valueBytes}
	for index := range rowCount {
		rows.keys = append(rows.keys, fmt.Appendf(nil, "%s%04d", prefix, index))
	}
	return rows
}

func (r rowSet) makeValue(key []byte) []byte {
	return bytes.Repeat(key[len(key)-1:], r.valueBytes)
}

func (r rowSet) isValue(key, value []byte) bool {
	return len(value) == r.valueBytes && bytes.Count(value, key[len(key)-1:]) == r.valueBytes
}

func (f *limitsFixture) putRows(rows rowSet) {
	for _, key := range rows.keys {
		f.put(f.client, string(key), string(rows.makeValue(key)))
	}
}

// scanRows asserts that a scan that succeeds has returned every row.
func (f *limitsFixture) scanRows(rows rowSet, batchSize int) error {
	snapshot := f.client.GetSnapshot(f.getTimestamp(f.client))
	snapshot.SetScanBatchSize(batchSize)
	iterator, err := snapshot.Iter([]byte(rows.prefix), kv.PrefixNextKey([]byte(rows.prefix)))
	var keys [][]byte
	for ; err == nil && iterator.Valid(); err = iterator.Next() {
		keys = append(keys, iterator.Key())
		assert.True(f.t, rows.isValue(iterator.Key(), iterator.Value()))
	}
	if err == nil {
		assert.Equal(f.t, rows.keys, keys)
	}
	return err
}

func (f *limitsFixture) getRows(rows rowSet, keys [][]byte) error {
	entries, err := f.client.GetSnapshot(f.getTimestamp(f.client)).BatchGet(f.ctx, keys)
	for index := 0; err == nil && index < len(keys); index++ {
		assert.True(f.t, rows.isValue(keys[index], entries[string(keys[index])].Value))
	}
	return err
}

func (f *limitsFixture) lockRows(rows rowSet) error {
	txn, err := f.client.Begin()
	require.NoError(f.t, err)
	defer func() { assert.NoError(f.t, txn.Rollback()) }()
	txn.SetPessimistic(true)
	lockContext := kv.NewLockCtx(f.getTimestamp(f.client), kv.LockAlwaysWait, time.Now())
	lockContext.InitReturnValues(len(rows.keys))
	if err := txn.LockKeys(f.ctx, lockContext, rows.keys...); err != nil {
		return err
	}
	for _, key := range rows.keys {
		assert.True(f.t, rows.isValue(key, lockContext.Values[string(key)].Value))
	}
	return nil
}

// runConcurrently repeats a failed call, because on a slow machine the retries
// of a refused command can outlast client-go's backoff budget.
func (f *limitsFixture) runConcurrently(callCount int, call func() error) {
	var group sync.WaitGroup
	for range callCount {
		group.Go(func() {
			for call() != nil && assert.NoError(f.t, f.ctx.Err()) {
				time.Sleep(pollInterval)
			}
		})
	}
	group.Wait()
}

func (f *limitsFixture) waitUntilRepliesAreReleased() {
	require.EventuallyWithT(f.t, func(collect *assert.CollectT) {
		assert.True(collect, bytes.Contains(f.fetch(collect, f.adapter.StatusAddress, "/metrics"), []byte("\nkvbridge_reply_reserved_bytes 0\n")))
	}, 2*timeout, pollInterval)
}

func TestAdapterStaysUnderAMemoryCapWithLargeReplies(t *testing.T) {
	f := startLimitsFixture(t)
	documents, rows := newRowSet("document", 8, documentBytes), newRowSet("row", 250, 4000)
	f.putRows(documents)
	f.putRows(rows)

	require.ErrorContains(t, f.getRows(documents, slices.Repeat(documents.keys, 128)), "--max-reply-mib")
	f.requireServing("a batch get of 5 GiB")
	require.NoError(t, f.getRows(documents, slices.Repeat(documents.keys, 12)))
	f.requireServing("a batch get of 480 MiB")
	f.runConcurrently(80, func() error { return f.scanRows(documents, 256) })
	f.requireServing("concurrent scans of 3 GiB of documents")
	f.runConcurrently(3000, func() error { return f.scanRows(rows, 256) })
	f.requireServing("concurrent scans of 3 GB of inline values")
	f.runConcurrently(150, func() error { return f.getRows(rows, slices.Repeat(rows.keys, 20)) })
	f.requireServing("concurrent batch gets of 3 GB of cached values")
	f.waitUntilRepliesAreReleased()

	f.abandonReplies(documents)
	f.runConcurrently(1, func() error { return f.scanRows(documents, 256) })
	f.requireServing("3 GiB of replies that were never read")
	f.waitUntilRepliesAreReleased()
}

// abandonReplies asks for one large reply on each of many streams, one after the
// other, and closes the connection without reading any.
func (f *limitsFixture) abandonReplies(documents rowSet) {
	connection := f.dialAdapter()
	defer connection.Close()
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	request := &tikvpb.BatchCommandsRequest{RequestIds: []uint64{1}, Requests: []*tikvpb.BatchCommandsRequest_Request{{
		Cmd: &tikvpb.BatchCommandsRequest_Request_BatchGet{BatchGet: &kvrpcpb.BatchGetRequest{
			Context: f.regionContext, Keys: documents.keys, Version: f.getTimestamp(f.client)}}}}}
	for range 80 {
		stream, err := tikvpb.NewTikvClient(connection).BatchCommands(ctx)
		require.NoError(f.t, err)
		require.NoError(f.t, stream.Send(request))
		// The header arrives once the adapter has queued the reply.
		_, err = stream.Header()
		require.NoError(f.t, err)
	}
	f.requireServing("replies that are not being read")
	require.NoError(f.t, connection.Close())
}

func TestReplyPastTheLimitFailsInClientGo(t *testing.T) {
	f := startLimitsFixture(t, "--max-reply-mib", "128")
	rawClient, err := rawkv.NewClient(f.ctx, f.GetPDAddresses(), config.Security{})
	require.NoError(t, err)
	defer rawClient.Close()
	documents := newRowSet("document", 26, documentBytes)
	f.putRows(documents)
	for _, key := range documents.keys {
		require.NoError(t, rawClient.Put(f.ctx, key, documents.makeValue(key)))
	}

	const message = "reply is too large: it needs more than 128 MiB (--max-reply-mib)"
	require.ErrorContains(t, f.scanRows(documents, 256), message)
	require.ErrorContains(t, f.getRows(documents, documents.keys), message)
	require.ErrorContains(t, f.lockRows(documents), message)
	_, _, err = rawClient.Scan(f.ctx, nil, nil, 256)
	require.ErrorContains(t, err, message)
	_, err = rawClient.BatchGet(f.ctx, documents.keys)
	require.ErrorContains(t, err, message)
	locks, err := tikvpb.NewTikvClient(f.dialAdapter()).KvScanLock(f.ctx, &kvrpcpb.ScanLockRequest{
		Context: f.regionContext, MaxVersion: f.getTimestamp(f.client)})
	require.NoError(t, err)
	require.Equal(t, &kvrpcpb.ScanLockResponse{ExecDetailsV2: locks.ExecDetailsV2}, locks)

	// One row less fits.
	require.NoError(t, f.scanRows(documents, 25))
	documents.keys = documents.keys[:25]
	require.NoError(t, f.lockRows(documents))
	keys, _, err := rawClient.Scan(f.ctx, nil, nil, 25)
	require.NoError(t, err)
	require.Equal(t, documents.keys, keys)
	f.waitUntilRepliesAreReleased()
}
