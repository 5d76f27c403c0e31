//go:build fdb

package fdb

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/fdb/libfdb"
)

const (
	// maxBytesInFlight bounds the commits of one priority that the library holds,
	// including those whose caller has left. Further commits wait.
	maxBytesInFlight = 64 << 20
	// commitOverheadBytes stands for the library's state.
	commitOverheadBytes = 16 << 10
	// A network thread spends about as long on this many mutations, or bytes, as on one query.
	mutationsPerQuery = 8
	bytesPerQuery     = 8 << 10
	// noCommitVersion is the version of a commit that the library did not send.
	noCommitVersion = -1
	// probeTimeout keeps an unavailable shard from stopping the commits to others.
	probeTimeout    = 5 * time.Second
	probeRetryDelay = 10 * time.Millisecond
)

// placeholderRange is a write conflict range that makes the library send a commit.
var placeholderRange = kv.KeyRange([]byte("\xfe\xff\xff\xff"))

// Commit implements kv.DB. It makes one attempt. The end of ctx ends only the
// wait: the library has no timeout for the commit and does not cancel it.
func (db *DB) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if commit.IsReadOnly() {
		return commit.ReadVersion, nil
	}
	if err := db.Limits().ValidateCommit(commit); err != nil {
		return 0, err
	}
	if db.lifetime.Err() != nil {
		return 0, kv.ErrClosed
	}
	endWait := commit.ThrottleQueue.BeginWait()
	err := db.throttle.admitCommit(ctx, commit.Priority, commit.Size())
	if endWait(); err != nil {
		return 0, err
	}
	return db.sendCommit(ctx, commit)
}

// StartCommit implements kv.AsyncDB. Only a commit that is refused or must wait takes a goroutine.
func (db *DB) StartCommit(ctx context.Context, events *eventqueue.Queue, commit *kv.Commit, onDone func(kv.Version, error)) {
	r := db.newCommitRequest(ctx, commit)
	if !r.tryAdmit() {
		kv.StartBlockingCall(events, func() (kv.Version, error) { return db.Commit(ctx, commit) }, onDone)
	} else if err := r.begin(); err != nil {
		kv.PostResult(events, 0, err, onDone)
	} else {
		startRequest(events, &queuedRequest{request: &r.request,
			onDone:      func(err error) { r.finishOnEvents(events, err, onDone) },
			onAbandoned: func() { onDone(0, r.abandon()) }})
	}
}

// commitRequest holds a part of DB.bytesInFlight and its weight on a network thread until finish.
type commitRequest struct {
	request
	db *DB
	// commit is used only until the caller has its result.
	commit                    *kv.Commit
	priority                  kv.Priority
	budgetBytes, threadWeight int64
	threadIndex               int
	samples                   []writeSample
	version                   kv.Version
}

func (db *DB) newCommitRequest(ctx context.Context, commit *kv.Commit) *commitRequest {
	r := &commitRequest{db: db, commit: commit, priority: commit.Priority, budgetBytes: int64(commit.Size() + commitOverheadBytes)}
	r.ctx, r.exchange = ctx, r
	return r
}

// tryAdmit acquires the budget if Commit would send the commit without a wait.
func (r *commitRequest) tryAdmit() bool {
	db, budget := r.db, r.db.bytesInFlight[r.priority]
	if r.commit.IsReadOnly() || r.ctx.Err() != nil || db.Limits().ValidateCommit(r.commit) != nil || !budget.TryAcquire(r.budgetBytes) {
		return false
	}
	if !db.throttle.tryAdmitCommit(r.priority, int(r.budgetBytes-commitOverheadBytes)) {
		budget.Release(r.budgetBytes)
		return false
	}
	return true
}

func (db *DB) sendCommit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	r := db.newCommitRequest(ctx, commit)
	if err := db.bytesInFlight[r.priority].Acquire(ctx, r.budgetBytes); err != nil {
		return 0, newNotSentError(err)
	}
	if err := r.begin(); err != nil {
		return 0, err
	}
	if r.startCall(); !r.waitForCall(ctx) {
		return 0, r.abandon()
	}
	_, err := r.endCall()
	version, err := r.finish(err)
	if version == noCommitVersion {
		return db.sendPlaceholder(ctx, commit)
	}
	return version, err
}

// sendPlaceholder follows a commit of which nothing remained, because the library drops empty
// ranges and clears of oversized keys. The contract still requires a checked commit.
func (db *DB) sendPlaceholder(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	return db.sendCommit(ctx, &kv.Commit{ReadVersion: commit.ReadVersion, ReadConflicts: commit.ReadConflicts,
		WriteConflicts: []kv.Range{placeholderRange}, Priority: commit.Priority})
}

// begin requires the budget. Unless it fails, the caller must call finish or abandon.
func (r *commitRequest) begin() (err error) {
	r.samples = sampleWrites(r.commit.Mutations, rand.IntN(sampleIntervalBytes))
	r.threadWeight = int64(1+len(r.commit.Mutations)/mutationsPerQuery) + r.budgetBytes/bytesPerQuery
	r.threadIndex = r.db.threadLoads.acquireThread(r.threadWeight)
	if r.transaction, err = r.db.getConnection(r.threadIndex).acquireTransaction(); err == nil {
		return nil
	}
	if r.release(); r.db.lifetime.Err() != nil {
		return kv.ErrClosed
	}
	return convertReadError(getErrorCode(err), err) // Nothing was sent.
}

func (r *commitRequest) encode(batch *libfdb.Batch) {
	// The priority applies to the read version with which the library aborts a commit whose reply is lost.
	r.db.setPriority(batch, r.priority)
	// Besides its cost, read-your-writes would drop read conflicts on written keys.
	batch.SetOption(libfdb.DisableReadYourWrites)
	batch.SetReadVersion(r.commit.ReadVersion)
	for _, keys := range r.commit.ReadConflicts {
		batch.AddReadConflict(keys)
	}
	for _, keys := range r.commit.WriteConflicts {
		batch.AddWriteConflict(keys)
	}
	for _, mutation := range r.commit.Mutations {
		batch.AddMutation(mutation)
	}
	batch.Commit()
}

func (r *commitRequest) decode(call libfdb.Call) bool {
	r.version = kv.Version(call.GetResult(0).GetNumber())
	return false
}

// abandon leaves the call in flight to a goroutine, and returns the caller's error.
func (r *commitRequest) abandon() error {
	err := fmt.Errorf("%w: %w", kv.ErrUnknownResult, r.getInterruption())
	r.commit = nil
	go func() {
		r.waitForCall(context.Background())
		_, err := r.endCall()
		_, _ = r.finish(err) // The caller has left.
	}()
	return err
}

func (r *commitRequest) finish(err error) (kv.Version, error) {
	r.transaction.release()
	if r.release(); err != nil {
		return 0, convertCommitError(getErrorCode(err), err)
	}
	if r.version != noCommitVersion {
		for _, sample := range r.samples {
			r.db.throttle.addUnreadableBytes(r.priority, sample.weightBytes)
			go r.db.probeStorage(sample, r.version, r.priority)
		}
	}
	return r.version, nil
}

func (r *commitRequest) finishOnEvents(events *eventqueue.Queue, err error, onDone func(kv.Version, error)) {
	if version, err := r.finish(err); version != noCommitVersion {
		onDone(version, err)
	} else {
		kv.StartBlockingCall(events, func() (kv.Version, error) { return r.db.sendPlaceholder(r.ctx, r.commit) }, onDone)
	}
}

func (r *commitRequest) release() {
	r.db.threadLoads.releaseThread(r.threadIndex, r.threadWeight)
	r.db.bytesInFlight[r.priority].Release(r.budgetBytes)
}

// probeStorage returns sample's bytes to the window once the storage servers of
// its key have reached version.
func (db *DB) probeStorage(sample writeSample, version kv.Version, priority kv.Priority) {
	defer db.throttle.addUnreadableBytes(priority, -sample.weightBytes)
	ctx, cancel := context.WithTimeout(db.lifetime, probeTimeout)
	defer cancel()
	for {
		if _, _, err := kv.ReadKey(ctx, db, version, sample.key); !errors.Is(err, kv.ErrFutureVersion) {
			return
		}
		time.Sleep(probeRetryDelay)
	}
}
