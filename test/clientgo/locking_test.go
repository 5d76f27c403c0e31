package clientgo_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

func (f *fixture) beginPessimistic() *transaction.KVTxn {
	txn := f.beginTransaction()
	txn.SetPessimistic(true)
	return txn
}

// lockKey repeats the statement after a write conflict, as the SQL layer does.
func (f *fixture) lockKey(txn *transaction.KVTxn, key string, isShared bool) (value []byte, err error) {
	for {
		forUpdateTS, err := f.client.GetTimestamp(f.ctx)
		if err != nil {
			return nil, err
		}
		lock := kv.NewLockCtx(forUpdateTS, timeout.Milliseconds(), time.Now())
		if lock.InShareMode = isShared; !isShared {
			lock.InitReturnValues(1)
		}
		if err := txn.LockKeys(f.ctx, lock, []byte(key)); !tikverr.IsErrWriteConflict(err) {
			return lock.Values[key].Value, err
		}
	}
}

// requireDeadlockDetection makes one transaction for each key wait for the next key.
func (f *fixture) requireDeadlockDetection(keys ...string) {
	var transactions []*transaction.KVTxn
	for _, key := range keys {
		txn := f.beginPessimistic()
		_, err := f.lockKey(txn, key, false)
		require.NoError(f.t, err)
		transactions = append(transactions, txn)
	}
	results := make(chan error, len(keys))
	for index, txn := range transactions {
		go func() {
			_, err := f.lockKey(txn, keys[(index+1)%len(keys)], false)
			results <- errors.Join(err, txn.Rollback())
		}()
	}
	victimCount := 0
	for range keys {
		err := <-results
		if deadlock, isDeadlock := errors.AsType[*tikverr.ErrDeadlock](err); isDeadlock {
			require.Len(f.t, deadlock.WaitChain, len(keys))
			victimCount++
		} else {
			require.NoError(f.t, err)
		}
	}
	require.Equal(f.t, 1, victimCount)
}

func TestDeadlockAcrossAdaptersSurvivesDetectorFailure(t *testing.T) {
	f := newFixture(t)
	f.requireDeadlockDetection("a1", "b1", "c1")
	f.KillAdapter(f.FindOwner(nil))
	f.requireDeadlockDetection("b2", "c2")
	f.requireDeadlockDetection("a3", "b3", "c3")
}

func TestDeadlockIsFoundWhileAdaptersCannotReachEachOther(t *testing.T) {
	f := newFixtureWithOptions(t, testcluster.Options{ConfigureAdapter: func(_ int, config *adapter.Config) {
		config.Dial = func(address string) (*grpc.ClientConn, error) {
			if slices.Contains(config.PlacementAddresses, address) {
				return config.Security.DialGRPC(address)
			}
			return config.Security.DialGRPC(address, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}))
		}
	}})
	f.requireDeadlockDetection("b1", "b2")
	f.requireDeadlockDetection("a3", "c3")

	// A waiter on the detector's adapter can be the victim only if the other wait was relayed.
	require.Equal(t, f.FindOwner(nil), f.FindOwner([]byte("a4")))
	require.NotEqual(t, f.FindOwner(nil), f.FindOwner([]byte("c4")))
	for attempt := 1; !f.isSecondWaiterVictim("c4", "a4"); attempt++ {
		require.Less(t, attempt, 20, "the request that closes the cycle is never the victim")
	}
}

// isSecondWaiterVictim creates a cycle of a wait for firstKey and a later one for secondKey.
// A delayed or repeated request for firstKey can reverse that order.
func (f *fixture) isSecondWaiterVictim(firstKey, secondKey string) bool {
	first, second := f.beginPessimistic(), f.beginPessimistic()
	_, firstErr := f.lockKey(first, secondKey, false)
	_, secondErr := f.lockKey(second, firstKey, false)
	require.NoError(f.t, errors.Join(firstErr, secondErr))
	var group errgroup.Group
	group.Go(func() error {
		_, firstErr = f.lockKey(first, firstKey, false)
		return first.Rollback()
	})
	time.Sleep(200 * time.Millisecond)
	_, secondErr = f.lockKey(second, secondKey, false)
	require.NoError(f.t, errors.Join(second.Rollback(), group.Wait()))
	_, isDeadlock := errors.AsType[*tikverr.ErrDeadlock](secondErr)
	return isDeadlock && firstErr == nil
}

func TestSharedLocksBlockOnlyExclusiveLocks(t *testing.T) {
	f := newFixture(t)
	sharers := []*transaction.KVTxn{f.beginPessimistic(), f.beginPessimistic()}
	for index, txn := range sharers {
		_, err := f.lockKey(txn, "a"+strconv.Itoa(index), false)
		require.NoError(t, err)
		_, err = f.lockKey(txn, "b", true)
		require.NoError(t, err)
	}
	writer := f.beginPessimistic()
	require.ErrorIs(t, writer.LockKeysWithWaitTime(f.ctx, kv.LockNoWait, []byte("b")), tikverr.ErrLockAcquireFailAndNoWaitSet)
	require.NoError(t, sharers[0].Commit(f.ctx))
	require.NoError(t, sharers[1].Rollback())
	_, err := f.lockKey(writer, "b", false)
	require.NoError(t, err)
	require.NoError(t, writer.Rollback())
}

// incrementCounter runs one statement that reads and writes the key "b".
func (f *fixture) incrementCounter(txn *transaction.KVTxn, isFair bool) error {
	txn.SetEnable1PC(true)
	if isFair {
		txn.StartAggressiveLocking()
	}
	value, err := f.lockKey(txn, "b", false)
	if err != nil {
		return err
	}
	if isFair {
		txn.DoneAggressiveLocking(f.ctx)
	}
	count, err := strconv.Atoi(string(value))
	if err != nil {
		return err
	}
	return errors.Join(txn.Set([]byte("b"), []byte(strconv.Itoa(count+1))), txn.Commit(f.ctx))
}

func TestHotRowLosesNoUpdateWhileItsRegionMoves(t *testing.T) {
	f := newFixture(t)
	f.putKeys("0", []byte("b"))
	const transactionCount = 200
	var group errgroup.Group
	for index := range transactionCount {
		txn := f.beginPessimistic()
		group.Go(func() error { return f.incrementCounter(txn, index%4 != 0) })
	}
	f.moveRegion("b", 0)
	require.NoError(t, group.Wait())
	require.Equal(t, map[string]int{strconv.Itoa(transactionCount): 1}, f.countLatestValues())
}
