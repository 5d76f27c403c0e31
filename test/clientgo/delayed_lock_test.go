package clientgo_test

import (
	"bytes"
	"context"
	"errors"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv/transaction"
	"github.com/tikv/client-go/v2/txnkv/txnlock"
)

// delayingTransport fails the first lock request and the first prewrite of key, as a broken
// connection does, and keeps them. client-go then retries each.
type delayingTransport struct {
	tikv.Client
	key     []byte
	mutex   sync.Mutex
	delayed map[tikvrpc.CmdType]proto.Message
}

func (d *delayingTransport) SendRequest(ctx context.Context, address string, request *tikvrpc.Request, timeout time.Duration) (*tikvrpc.Response, error) {
	type mutatingRequest interface {
		proto.Message
		GetMutations() []*kvrpcpb.Mutation
	}
	if body, hasMutations := request.Req.(mutatingRequest); hasMutations && bytes.Equal(body.GetMutations()[0].Key, d.key) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.delayed[request.Type] == nil {
			d.delayed[request.Type] = proto.Clone(body)
			return nil, errors.New("connection reset")
		}
	}
	return d.Client.SendRequest(ctx, address, request, timeout)
}

// delayedLockFixture has a transaction whose statement has locked key fairly, and is about to run again.
type delayedLockFixture struct {
	*fixture
	*delayingTransport
	txn *transaction.KVTxn
}

func newDelayedLockFixture(t *testing.T, key string) *delayedLockFixture {
	f := &delayedLockFixture{fixture: newFixture(t)}
	f.putKeys("initial", []byte(key))
	client := f.NewClient()
	f.delayingTransport = &delayingTransport{Client: client.GetTiKVClient(), key: []byte(key), delayed: map[tikvrpc.CmdType]proto.Message{}}
	client.SetTiKVClient(f.delayingTransport)
	var err error
	f.txn, err = client.Begin()
	require.NoError(t, err)
	f.txn.SetPessimistic(true)
	f.txn.StartAggressiveLocking()
	f.lockRows(key)
	f.txn.RetryAggressiveLocking(f.ctx)
	return f
}

// lockRows leaves fair mode if it has several keys, so that their prewrites have no for_update_ts constraint.
func (f *delayedLockFixture) lockRows(keys ...string) {
	var byteKeys [][]byte
	for _, key := range keys {
		byteKeys = append(byteKeys, []byte(key))
	}
	require.NoError(f.t, f.txn.LockKeys(f.ctx, kv.NewLockCtx(f.getTimestamp(), timeout.Milliseconds(), time.Now()), byteKeys...))
}

// deliverLockRequest requires that the delayed request gets its lock, as on TiKV.
func (f *delayedLockFixture) deliverLockRequest() {
	response := f.sendRequest(f.key, tikvrpc.CmdPessimisticLock, f.delayed[tikvrpc.CmdPessimisticLock]).(*kvrpcpb.PessimisticLockResponse)
	require.Empty(f.t, response.Errors)
}

// updateRow commits value in a pessimistic transaction of the other client.
func (f *delayedLockFixture) updateRow(value string) {
	txn := f.beginPessimistic()
	_, err := f.lockKey(txn, string(f.key), false)
	require.NoError(f.t, err)
	require.NoError(f.t, txn.Set(f.key, []byte(value)))
	require.NoError(f.t, txn.Commit(f.ctx))
	f.waitUntilUnlocked()
}

func (f *delayedLockFixture) waitUntilUnlocked() {
	require.Eventually(f.t, func() bool { return f.getMvccInfo(f.key).GetLock() == nil }, timeout, pollInterval)
}

func TestDelayedFairLockAndPrewriteRepeatNoCommit(t *testing.T) {
	for name, options := range map[string]struct {
		key     string
		isAsync bool
	}{"two-phase secondary": {"c", false}, "two-phase primary": {"a", false}, "async secondary": {"c", true}} {
		t.Run(name, func(t *testing.T) {
			f := newDelayedLockFixture(t, options.key)
			f.txn.SetEnableAsyncCommit(options.isAsync)
			f.lockRows("b", options.key)
			require.NoError(t, f.txn.Set(f.key, []byte("first")))
			require.NoError(t, f.txn.Commit(f.ctx))
			f.updateRow("second")

			f.deliverLockRequest()
			response := f.sendRequest(f.key, tikvrpc.CmdPrewrite, f.delayed[tikvrpc.CmdPrewrite]).(*kvrpcpb.PrewriteResponse)
			require.Empty(t, response.Errors)
			require.Equal(t, kvrpcpb.Op_PessimisticLock, f.getMvccInfo(f.key).GetLock().GetType())
			require.Equal(t, map[string]int{"second": 1}, f.countLatestValues())
			_, err := f.client.GC(f.ctx, f.getTimestamp())
			require.NoError(t, err)
		})
	}
}

func TestDelayedFairLockHidesNoLockExpiry(t *testing.T) {
	for name, hasLaterStatement := range map[string]bool{"last statement": false, "later statement": true} {
		t.Run(name, func(t *testing.T) {
			f := newDelayedLockFixture(t, "b")
			f.lockRows("a", "b")
			require.NoError(t, f.txn.Set(f.key, []byte("first")))
			// A resolver sends this for an expired lock.
			f.sendRequest(f.key, tikvrpc.CmdPessimisticRollback, &kvrpcpb.PessimisticRollbackRequest{
				StartVersion: f.txn.StartTS(), ForUpdateTs: math.MaxUint64, Keys: [][]byte{f.key}})
			f.updateRow("second")

			if f.deliverLockRequest(); hasLaterStatement {
				f.lockRows("c")
			}
			require.ErrorContains(t, f.txn.Commit(f.ctx), "PessimisticLockNotFound")
			require.Equal(t, map[string]int{"second": 1}, f.countLatestValues())
		})
	}
}

func TestDelayedLockOnFormerPrimaryKeyBlocksNoClientWithCachedOutcome(t *testing.T) {
	f := newDelayedLockFixture(t, "a")
	f.lockRows("b")
	f.txn.DoneAggressiveLocking(f.ctx)
	require.NoError(t, f.txn.Set([]byte("b"), []byte("first")))
	require.NoError(t, f.txn.Commit(f.ctx))
	// The other client caches the outcome, as if it had met a secondary lock.
	_, err := f.client.GetLockResolver().ResolveLocks(tikv.NewBackoffer(f.ctx, int(timeout.Milliseconds())), 0, []*txnlock.Lock{
		{Key: []byte("b"), Primary: []byte("b"), TxnID: f.txn.StartTS(), TTL: 1}})
	require.NoError(t, err)
	f.waitUntilUnlocked()

	// The short TTL stands for a request that arrives 20 s late.
	f.delayed[tikvrpc.CmdPessimisticLock].(*kvrpcpb.PessimisticLockRequest).LockTtl = 1
	f.deliverLockRequest()
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(f.ctx, timeout)
	defer cancel()
	f.updateRow("second")
	require.Equal(t, map[string]int{"first": 1, "second": 1}, f.countLatestValues())
}

func TestDelayedLockOutsideAsyncCommitBlocksNoClientThatResolvedIt(t *testing.T) {
	f := newDelayedLockFixture(t, "a")
	f.lockRows("b")
	f.txn.DoneAggressiveLocking(f.ctx)
	f.waitUntilUnlocked()
	// A new lock can have a short TTL. The transaction's client then crashes, and the other client resolves it.
	primaryKey := []byte("b")
	f.sendRequest(primaryKey, tikvrpc.CmdPessimisticRollback, &kvrpcpb.PessimisticRollbackRequest{
		StartVersion: f.txn.StartTS(), ForUpdateTs: math.MaxUint64, Keys: [][]byte{primaryKey}})
	prewritten := f.sendRequest(primaryKey, tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Key: primaryKey, Value: []byte("first")}}, PrimaryLock: primaryKey,
		StartVersion: f.txn.StartTS(), LockTtl: 1, UseAsyncCommit: true}).(*kvrpcpb.PrewriteResponse)
	require.Empty(t, prewritten.Errors)
	require.Equal(t, map[string]int{"initial": 1, "first": 1}, f.countLatestValues())

	// As if an earlier statement had chosen the primary key.
	f.delayed[tikvrpc.CmdPessimisticLock].(*kvrpcpb.PessimisticLockRequest).PrimaryLock = primaryKey
	f.deliverLockRequest()
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(f.ctx, timeout)
	defer cancel()
	f.updateRow("second")
	require.Equal(t, map[string]int{"first": 1, "second": 1}, f.countLatestValues())
}
