package txnclient

import (
	"bytes"
	"context"
	"slices"

	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv/txnlock"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const lockPageSize = 1024

// ListRegionSpans returns the parts into which the cluster's regions divide span.
func ListRegionSpans(ctx context.Context, store *tikv.KVStore, span mvcc.Span) (parts []mvcc.Span, _ error) {
	regions, err := store.GetRegionCache().LoadRegionsInKeyRange(NewBackoffer(ctx), span.Start, span.End)
	if err != nil {
		return nil, err
	}
	for _, region := range regions {
		if part := (mvcc.Span{Start: span.Start, End: region.EndKey()}); len(part.End) > 0 && !part.IsEmpty() && span.Contains(part.End) {
			parts, span.Start = append(parts, part), part.End
		}
	}
	return append(parts, span), nil
}

// VisitLocks calls visit with each page of the locks in span whose start
// timestamp is at most maxStartTS.
func VisitLocks(ctx context.Context, store *tikv.KVStore, span mvcc.Span, maxStartTS uint64, visit func([]*txnlock.Lock) error) error {
	scanner := tikv.NewRegionLockResolver("kvbridge", store)
	for limit := lockPageSize; ; {
		locks, location, err := scanner.ScanLocksInOneRegion(NewBackoffer(ctx), span.Start, maxStartTS, uint32(limit))
		if err != nil {
			return err
		}
		next := location.EndKey
		if len(locks) >= limit {
			// A full page can end among the holders of a shared lock, so the next one repeats its last key.
			next = locks[len(locks)-1].Key
			if locks = slices.DeleteFunc(locks, func(lock *txnlock.Lock) bool { return bytes.Equal(lock.Key, next) }); len(locks) == 0 {
				limit *= 2
				continue
			}
		}
		if locks = slices.DeleteFunc(locks, func(lock *txnlock.Lock) bool { return !span.Contains(lock.Key) }); len(locks) > 0 {
			if err := visit(locks); err != nil {
				return err
			}
		}
		if span.Start = next; len(next) == 0 || span.IsEmpty() {
			return nil
		}
	}
}

// ResolveExpiredLocks does what a client does on meeting locks: it completes the
// transactions that have ended and rolls back those that have expired. A live
// transaction is not changed.
func ResolveExpiredLocks(ctx context.Context, store *tikv.KVStore, locks []*txnlock.Lock) error {
	// A caller timestamp of 0 pushes no min_commit_ts.
	_, err := store.GetLockResolver().ResolveLocks(NewBackoffer(ctx), 0, locks)
	return err
}
