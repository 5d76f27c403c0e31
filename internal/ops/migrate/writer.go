package migrate

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	tikvkv "github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"

	"github.com/parvane/kvbridge/internal/ops/admin"
)

// maxRenewalInterval is the period at which the service safe points advance.
const maxRenewalInterval = 10 * time.Second

var (
	// ErrSuperseded means that another process has taken the migration over or released it.
	ErrSuperseded = errors.New("another 'kvbridge migrate' command has taken over or released this migration")
	// ErrCutOver means that the target no longer takes the source's changes.
	ErrCutOver = errors.New("the migration to --to-pd was cut over; to return, exchange --from-pd and --to-pd")

	errEntryTooLarge = errors.New("exceeds the entry limit of --to-pd; raise its adapters' --max-entry-mib, or TiKV's raftstore.raft-entry-max-size")
)

// writer is the process that state.WriterID names, or one that has joined its copy.
type writer struct {
	*Migration
	id        string
	hasJoined bool
	// syncPoint is the value last stored in state.SyncPoint.
	syncPoint           atomic.Pointer[SyncPoint]
	keyCount, byteCount atomic.Int64
	// targetFeed and ownCommits are set only in Follow.
	targetFeed *feed
	ownCommits *ownCommits
	// targetCheckpointTS is state.getTargetCheckpointTS as of the last round.
	targetCheckpointTS uint64
	// minimalLocksMutex prevents write conflicts on minimalPrimaryKey.
	minimalLocksMutex sync.Mutex
	// isStateless is set only in RestoreRange, which no other process takes over.
	isStateless bool
}

func (w *writer) checkOwnership(current *state) error {
	switch {
	case !w.hasJoined && current.WriterID != w.id:
		return ErrSuperseded
	case w.hasJoined && current.hasSyncPoint():
		return errSnapshotComplete
	case current.IsCutOver:
		return ErrCutOver
	case !current.hasSyncPoint() && current.Assignments[w.id].HeartbeatCount == 0:
		return errAssignmentRevoked
	}
	return nil
}

func (w *writer) updateState(ctx context.Context, change func(*state)) error {
	return w.target.updateState(ctx, func(current *state) error {
		err := w.checkOwnership(current)
		change(current)
		return err
	})
}

func (w *writer) verifyOwnership(ctx context.Context) error {
	if w.isStateless {
		return nil
	}
	current, err := w.target.readState(ctx)
	if err != nil {
		return err
	}
	return w.checkOwnership(&current)
}

// newCommitFence returns an interceptor for one two-phase transaction, which verifies
// the ownership after each commit timestamp is chosen and before it is sent.
//
// A replaced writer can therefore commit only keys that it locked before the takeover,
// and only at a timestamp from before it. Every later snapshot of the target
// either has such a commit or prevents it, whichever keys the successor writes.
func (w *writer) newCommitFence(ctx context.Context, rows []row) interceptor.RPCInterceptor {
	var verifiedTS atomic.Uint64
	return interceptor.NewRPCInterceptor("commit fence", func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
		return func(address string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
			if request.Type == tikvrpc.CmdCommit && request.Commit().CommitVersion != verifiedTS.Load() {
				if err := w.verifyOwnership(ctx); err != nil {
					// client-go would retry a transport error. After a key error it rolls back.
					return &tikvrpc.Response{Resp: &kvrpcpb.CommitResponse{Error: &kvrpcpb.KeyError{Abort: err.Error()}}}, nil
				}
				verifiedTS.Store(request.Commit().CommitVersion)
				w.ownCommits.addCommit(request.Commit().CommitVersion, rows)
			}
			return next(address, request)
		}
	})
}

// writeRows commits rows to the target in one transaction.
func (w *writer) writeRows(ctx context.Context, rows []row) error {
	err := w.commitRows(ctx, rows, false)
	if errors.Is(err, errEntryTooLarge) {
		w.minimalLocksMutex.Lock()
		defer w.minimalLocksMutex.Unlock()
		return w.commitRows(ctx, rows, true)
	}
	return err
}

func (w *writer) commitRows(ctx context.Context, rows []row, usesMinimalLocks bool) error {
	return w.target.retry(ctx, "write rows", func() error {
		transaction, err := w.target.store.Begin()
		if err != nil {
			return err
		}
		err = w.verifyOwnership(ctx)
		byteCount := 0
		for index := 0; index < len(rows) && err == nil; index++ {
			written := &rows[index]
			if byteCount += written.getSize(); written.isDeleted {
				err = transaction.Delete(written.key)
			} else if err = transaction.Set(written.key, encodeValue(written.value)); err != nil {
				err = fmt.Errorf("key %s with a value of %d bytes: %w", admin.Key(written.key).Describe(), len(written.value), err)
			}
		}
		if err != nil {
			return permanentError{err}
		}
		transaction.SetEnable1PC(false)
		transaction.SetEnableAsyncCommit(false)
		transaction.SetRPCInterceptor(interceptor.ChainRPCInterceptors(w.newCommitFence(ctx, rows), interceptor.NewRPCInterceptor("empty values", translateEmptyValues)))
		if usesMinimalLocks {
			transaction.AddRPCInterceptor(interceptor.NewRPCInterceptor("minimal locks", minimizeLocks))
			if err := transaction.LockKeys(ctx, &tikvkv.LockCtx{}, minimalPrimaryKey); err != nil {
				return err
			}
		}
		if err := transaction.Commit(ctx); tikverr.IsErrWriteConflict(err) {
			return errors.New("write conflict") // client-go's message has the row key, and retry logs it.
		} else if err != nil && strings.Contains(err.Error(), "raft_entry_too_large") { // client-go returns only the text.
			return permanentError{fmt.Errorf("the write of %d bytes from key %s %w", byteCount, admin.Key(rows[0].key).Describe(), errEntryTooLarge)}
		} else if err != nil {
			return err
		}
		w.keyCount.Add(int64(len(rows)))
		w.byteCount.Add(int64(byteCount))
		return nil
	})
}

// storeSyncPoint records that the target now has the source's content at sourceTS.
func (w *writer) storeSyncPoint(ctx context.Context, sourceTS uint64, change func(*state)) error {
	// Collection could have hidden a row or a deletion from the reads since the last sync point.
	if err := w.source.checkRetained(ctx, w.syncPoint.Load().SourceTS); err != nil {
		return err
	}
	targetTS, err := w.target.getTimestamp(ctx)
	if err != nil {
		return err
	}
	point := SyncPoint{SourceTS: sourceTS, TargetTS: targetTS}
	if err := w.updateState(ctx, func(current *state) {
		current.SyncPoint = point
		change(current)
	}); err != nil {
		return err
	}
	w.syncPoint.Store(&point)
	return nil
}

// renewSafePoints is retainVersions for a process that may no longer be the writer.
func (w *writer) renewSafePoints(ctx context.Context, point SyncPoint) error {
	if err := w.verifyOwnership(ctx); err != nil {
		return err
	}
	defer w.removeSafePointsIfReleased(ctx)
	return w.retainVersions(ctx, point)
}

func isOwnershipLost(err error) bool {
	return errors.Is(err, ErrSuperseded) || errors.Is(err, ErrCutOver)
}

// startRenewal renews the service safe points, and calls cancel if this process is no longer the writer.
// They stay one period behind the sync point, so that compare can set its own at any sync point that it reads.
func (w *writer) startRenewal(ctx context.Context, cancel context.CancelCauseFunc) (stop func()) {
	point := *w.syncPoint.Load()
	return startPeriodicTask(ctx, min(maxRenewalInterval, w.config.Retention/4), func(ctx context.Context) {
		if err := w.renewSafePoints(ctx, point); isOwnershipLost(err) {
			cancel(err)
		} else if err != nil {
			// storeSyncPoint fails if this has lost anything.
			w.source.logFailure(ctx, "renew the service safe points", err)
		}
		point = *w.syncPoint.Load()
	})
}
