//go:build fdb

package fdb

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	binding "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// maxBytesInFlight bounds the commits of one priority that the library holds,
	// including those whose caller has left. Further commits wait.
	maxBytesInFlight = 64 << 20
	// commitOverheadBytes stands for the goroutine and the library's state.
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
	if err := db.throttle.admitCommit(ctx, commit.Priority, commit.Size()); err != nil {
		return 0, err
	}
	version, err := db.sendCommit(ctx, commit)
	if err == nil && version == noCommitVersion {
		// The library drops empty ranges and clears of oversized keys, and nothing
		// remained. The contract still requires a checked commit.
		checked := kv.Commit{ReadVersion: commit.ReadVersion, ReadConflicts: commit.ReadConflicts,
			WriteConflicts: []kv.Range{placeholderRange}, Priority: commit.Priority}
		return db.sendCommit(ctx, &checked)
	}
	return version, err
}

type commitResult struct {
	version int64
	err     error
}

func (db *DB) sendCommit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	budget, budgetBytes := db.bytesInFlight[commit.Priority], int64(commit.Size()+commitOverheadBytes)
	if err := budget.Acquire(ctx, budgetBytes); err != nil {
		return 0, newNotSentError(err)
	}
	threadWeight := int64(1+len(commit.Mutations)/mutationsPerQuery) + budgetBytes/bytesPerQuery
	threadIndex := db.threadLoads.acquireThread(threadWeight)
	current := db.handles[threadIndex]
	transaction, err := current.acquireTransaction()
	if err != nil {
		budget.Release(budgetBytes)
		db.threadLoads.releaseThread(threadIndex, threadWeight)
		return 0, err
	}
	// The library copies the arguments, so the goroutine does not use commit.
	// The priority applies to the read version with which the library aborts a commit whose reply is lost.
	fillErr := errors.Join(db.setPriority(transaction, commit.Priority), fillTransaction(transaction, commit))
	samples, priority := sampleWrites(commit.Mutations, rand.IntN(sampleIntervalBytes)), commit.Priority
	results := make(chan commitResult, 1)
	go func() {
		defer budget.Release(budgetBytes)
		defer db.threadLoads.releaseThread(threadIndex, threadWeight)
		defer current.releaseTransaction(transaction)
		result := commitResult{err: fillErr}
		if result.err == nil {
			result.err = transaction.Commit().Get()
		}
		if result.err == nil {
			result.version, result.err = transaction.GetCommittedVersion()
		}
		if result.err == nil && result.version != noCommitVersion {
			for _, sample := range samples {
				db.throttle.addUnreadableBytes(priority, sample.weightBytes)
				go db.probeStorage(sample, kv.Version(result.version), priority)
			}
		}
		results <- result
	}()
	select {
	case <-ctx.Done():
		return 0, fmt.Errorf("%w: %w", kv.ErrUnknownResult, ctx.Err())
	case result := <-results:
		if result.err != nil {
			return 0, convertCommitError(getErrorCode(result.err), result.err)
		}
		return kv.Version(result.version), nil
	}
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

func fillTransaction(transaction binding.Transaction, commit *kv.Commit) error {
	options := transaction.Options()
	// Besides its cost, read-your-writes would drop read conflicts on written keys.
	if err := options.SetReadYourWritesDisable(); err != nil {
		return err
	}
	transaction.SetReadVersion(int64(commit.ReadVersion))
	for _, keys := range commit.ReadConflicts {
		if err := transaction.AddReadConflictRange(convertRange(keys)); err != nil {
			return err
		}
	}
	for _, keys := range commit.WriteConflicts {
		if err := transaction.AddWriteConflictRange(convertRange(keys)); err != nil {
			return err
		}
	}
	for _, mutation := range commit.Mutations {
		if err := options.SetNextWriteNoWriteConflictRange(); err != nil {
			return err
		}
		switch mutation.Type {
		case kv.Set:
			transaction.Set(binding.Key(mutation.Key), mutation.Value)
		case kv.Clear:
			transaction.Clear(binding.Key(mutation.Key))
		case kv.ClearRange:
			transaction.ClearRange(convertRange(kv.Range{Begin: mutation.Key, End: mutation.Value}))
		}
	}
	return nil
}
