package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv/txnlock"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
)

const (
	// maxTransactionCount bounds the memory of ListLocks; past it the list is incomplete.
	maxTransactionCount = 1_000_000
	lockConcurrency     = 32
)

// The values of Transaction.State. Locks in any state but StateLive can be resolved.
const (
	StateLive       = "live"
	StateExpired    = "expired"
	StateCommitted  = "committed"
	StateRolledBack = "rolled back"
)

// AllKeys is the whole key space.
var AllKeys = []mvcc.Span{{}}

var errTooManyTransactions = errors.New("too many transactions hold locks")

// Transaction describes the locks of one transaction.
type Transaction struct {
	StartTS    uint64  `json:"start_ts"`
	AgeSeconds float64 `json:"age_seconds"`
	State      string  `json:"state"`
	// ExpiresInSeconds is negative once the TTL has passed. A live client keeps extending it.
	ExpiresInSeconds float64 `json:"expires_in_seconds"`
	LockCount        int     `json:"lock_count"`
	// WaiterCount counts the lock requests that are queued behind the transaction.
	WaiterCount int `json:"waiter_count"`
	Primary     Key `json:"primary"`
	// Key is the locked key with the most waiters, or else the first.
	Key      Key    `json:"key"`
	Location string `json:"location,omitempty"`

	ttlMilliseconds uint64
}

// LockList describes the locks of a cluster.
type LockList struct {
	LockCount        int `json:"lock_count"`
	TransactionCount int `json:"transaction_count"`
	// IsComplete is false if the scan ended at a limit.
	IsComplete bool `json:"is_complete"`
	// Transactions holds the oldest ones, in order.
	Transactions []*Transaction `json:"transactions"`
}

// ListLocks scans spans for locks for up to scanTimeout, and describes the limit
// oldest transactions. It changes no transaction.
func (c *Client) ListLocks(ctx context.Context, spans []mvcc.Span, limit int, scanTimeout time.Duration) (list LockList, _ error) {
	if len(spans) == 0 {
		return LockList{IsComplete: true}, nil
	}
	store, err := txnclient.Connect(ctx, "pd", []string{c.placementAddress})
	if err != nil {
		return list, err
	}
	defer store.Close()
	transactions := map[uint64]*Transaction{}
	var mutex sync.Mutex
	scanContext, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	err = visitLocks(scanContext, store, spans, func(locks []*txnlock.Lock) error {
		mutex.Lock()
		defer mutex.Unlock()
		list.LockCount += len(locks)
		return addLocks(transactions, locks)
	})
	if list.IsComplete = err == nil; err != nil && scanContext.Err() == nil && !errors.Is(err, errTooManyTransactions) {
		return list, err
	}
	if err := countWaiters(ctx, store, transactions); err != nil {
		return list, err
	}
	sorted := slices.SortedFunc(maps.Values(transactions), func(a, b *Transaction) int { return cmp.Compare(a.StartTS, b.StartTS) })
	list.TransactionCount, list.Transactions = len(sorted), append([]*Transaction{}, sorted[:min(len(sorted), limit)]...)
	return list, runConcurrently(list.Transactions, func(transaction *Transaction) error { return transaction.fetchState(ctx, store) })
}

// ResolveLocks completes or rolls back every transaction that is not live.
func (c *Client) ResolveLocks(ctx context.Context) error {
	return c.resolveAllLocks(ctx, txnclient.ResolveExpiredLocks)
}

// ResolveAbandonedPrewrites resolves the locks that hold the safe timestamp, but rolls back no transaction within the grace period.
func (c *Client) ResolveAbandonedPrewrites(ctx context.Context) error {
	grace := txnclient.LockGrace{Period: txnclient.DefaultLockGracePeriod}
	return c.resolveAllLocks(ctx, func(ctx context.Context, store *tikv.KVStore, locks []*txnlock.Lock) error {
		return grace.ResolvePrewrites(ctx, store, locks, grace.Period)
	})
}

func (c *Client) resolveAllLocks(ctx context.Context, resolve func(context.Context, *tikv.KVStore, []*txnlock.Lock) error) error {
	store, err := txnclient.Connect(ctx, "pd", []string{c.placementAddress})
	if err != nil {
		return err
	}
	defer store.Close()
	return visitLocks(ctx, store, AllKeys, func(locks []*txnlock.Lock) error { return resolve(ctx, store, locks) })
}

func runConcurrently[Item any](items []Item, task func(Item) error) error {
	var group errgroup.Group
	group.SetLimit(lockConcurrency)
	for _, item := range items {
		group.Go(func() error { return task(item) })
	}
	return group.Wait()
}

func visitLocks(ctx context.Context, store *tikv.KVStore, spans []mvcc.Span, visit func([]*txnlock.Lock) error) error {
	now, err := txnclient.GetTimestamp(ctx, store)
	if err != nil {
		return err
	}
	var parts []mvcc.Span
	for _, span := range spans {
		spanParts, err := txnclient.ListRegionSpans(ctx, store, span)
		if err != nil {
			return err
		}
		parts = append(parts, spanParts...)
	}
	return runConcurrently(parts, func(span mvcc.Span) error {
		return addFlashbackRemedy(ctx, store, span.Start, txnclient.VisitLocks(ctx, store, span, now, visit))
	})
}

func addLocks(transactions map[uint64]*Transaction, locks []*txnlock.Lock) error {
	for _, lock := range locks {
		transaction := transactions[lock.TxnID]
		if transaction == nil {
			transaction = &Transaction{StartTS: lock.TxnID, Primary: lock.Primary, Key: lock.Key}
			transactions[lock.TxnID] = transaction
		} else if bytes.Compare(lock.Key, transaction.Key) < 0 {
			transaction.Key = lock.Key
		}
		// A pessimistic transaction can change its primary key. The present one is locked as its own primary.
		if bytes.Equal(lock.Key, lock.Primary) {
			transaction.Primary = lock.Primary
		}
		transaction.LockCount++
		transaction.ttlMilliseconds = max(transaction.ttlMilliseconds, lock.TTL)
	}
	if len(transactions) >= maxTransactionCount {
		return errTooManyTransactions
	}
	return nil
}

// countWaiters skips the adapters that do not answer, since their waiters move to the new owners.
func countWaiters(ctx context.Context, store *tikv.KVStore, transactions map[uint64]*Transaction) error {
	nodes, err := store.GetPDClient().GetAllStores(ctx)
	if err != nil || len(transactions) == 0 {
		return err
	}
	var mutex sync.Mutex
	keyWaiterCounts := map[string]int{}
	return runConcurrently(nodes, func(node *metapb.Store) error {
		request := tikvrpc.NewRequest(tikvrpc.CmdLockWaitInfo, &kvrpcpb.GetLockWaitInfoRequest{})
		response, err := store.GetTiKVClient().SendRequest(ctx, node.Address, request, probeTimeout)
		if err != nil {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, entry := range response.Resp.(*kvrpcpb.GetLockWaitInfoResponse).Entries {
			if holder := transactions[entry.WaitForTxn]; holder != nil {
				holder.WaiterCount++
				if keyWaiterCounts[string(entry.Key)]++; keyWaiterCounts[string(entry.Key)] > keyWaiterCounts[string(holder.Key)] {
					holder.Key = entry.Key
				}
			}
		}
		return nil
	})
}

// fetchState asks the primary key, which alone decides the outcome and carries the heartbeats.
func (t *Transaction) fetchState(ctx context.Context, store *tikv.KVStore) error {
	now, err := txnclient.GetTimestamp(ctx, store)
	if err != nil {
		return err
	}
	status, err := readTransactionStatus(ctx, store, t.StartTS, t.Primary)
	if err != nil {
		return fmt.Errorf("read the status of transaction %d: %w", t.StartTS, err)
	}
	t.Location = t.Key.Location()
	t.AgeSeconds = float64(oracle.ExtractPhysical(now)-oracle.ExtractPhysical(t.StartTS)) / 1000
	t.ExpiresInSeconds = float64(cmp.Or(status.LockTtl, t.ttlMilliseconds))/1000 - t.AgeSeconds
	switch {
	case status.CommitVersion > 0:
		t.State = StateCommitted
	case status.LockInfo == nil && status.Error == nil:
		t.State = StateRolledBack
	case t.ExpiresInSeconds < 0:
		t.State = StateExpired
	default:
		t.State = StateLive
	}
	return nil
}

// readTransactionStatus changes nothing, because no lock has expired at a current_ts of 0.
func readTransactionStatus(ctx context.Context, store *tikv.KVStore, startTS uint64, primary []byte) (*kvrpcpb.CheckTxnStatusResponse, error) {
	for backoffer := txnclient.NewBackoffer(ctx); ; {
		location, err := store.GetRegionCache().LocateKey(backoffer, primary)
		if err != nil {
			return nil, err
		}
		request := tikvrpc.NewRequest(tikvrpc.CmdCheckTxnStatus, &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: primary, LockTs: startTS})
		response, err := store.SendReq(backoffer, request, location.Region, probeTimeout)
		if err != nil {
			return nil, err
		}
		status := response.Resp.(*kvrpcpb.CheckTxnStatusResponse)
		if status.RegionError == nil {
			return status, nil
		}
		if err := backoffer.Backoff(tikv.BoRegionMiss(), errors.New(status.RegionError.String())); err != nil {
			return nil, err
		}
	}
}

func formatSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
}

// String returns the list as a table.
func (l LockList) String() string {
	var t table
	if len(l.Transactions) > 0 {
		t.addLine("START_TS\tAGE\tSTATE\tLOCKS\tWAITERS\tKEY")
	}
	for _, transaction := range l.Transactions {
		t.addLine("%d\t%s\t%s\t%d\t%d\t%s", transaction.StartTS, formatSeconds(transaction.AgeSeconds), transaction.State,
			transaction.LockCount, transaction.WaiterCount, transaction.Key.Describe())
	}
	t.addLine("%d locks of %d transactions; %d are shown.", l.LockCount, l.TransactionCount, len(l.Transactions))
	if !l.IsComplete {
		t.addLine("The scan ended early, so there may be more.")
	}
	return t.String()
}
