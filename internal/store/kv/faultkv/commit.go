package faultkv

import (
	"context"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// partnerTimeout is how long a commit waits for another to share its version.
	partnerTimeout = time.Millisecond
	// storeTimeout bounds a commit that no caller waits for.
	storeTimeout = time.Minute
)

// commitPlan is the set of faults chosen for one commit.
type commitPlan struct {
	// err is returned without passing the commit to the store.
	err error
	// isReplyLost replaces the store's reply with kv.ErrUnknownResult.
	isReplyLost bool
	// isLate returns kv.ErrUnknownResult before the commit reaches the store.
	isLate                     bool
	sharesVersion              bool
	startsRecovery             bool
	recoveryStall              time.Duration
	requestDelay, replyLatency time.Duration
	hold                       *Hold
}

func (p commitPlan) isDeliveredPromptly() bool {
	return !p.isLate && (p.hold == nil || p.hold.point != BeforeStore)
}

// commitResult is valid once done is closed.
type commitResult struct {
	version kv.Version
	err     error
	done    chan struct{}
}

// Commit implements kv.DB. As in the real store, a commit that was sent
// proceeds even if its caller's context ends.
func (db *DB) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if commit.IsReadOnly() {
		return commit.ReadVersion, nil
	}
	if err := db.Limits().ValidateCommit(commit); err != nil {
		return 0, err
	}
	var plan commitPlan
	if err := db.waitUntilConnected(ctx, func() { plan = db.planCommit(commit) }); err != nil {
		return 0, err
	}
	if plan.err != nil {
		return 0, plan.err
	}
	result := &commitResult{done: make(chan struct{})}
	go db.deliverCommit(context.WithoutCancel(ctx), commit.Clone(), plan, result)
	if plan.isLate {
		return 0, kv.ErrUnknownResult
	}
	err := runSteps(
		func() error { return db.waitForSignal(ctx, result.done) },
		func() error { return db.waitForRelease(ctx, plan.hold, AfterStore) },
		func() error { return db.sleep(ctx, plan.replyLatency) },
		func() error { return db.waitUntilConnected(ctx, nil) },
	)
	switch {
	case err != nil:
		return 0, newUnknownResult(err)
	case plan.isReplyLost:
		return 0, kv.ErrUnknownResult
	}
	return result.version, result.err
}

// deliverCommit passes commit to the store and completes result.
func (db *DB) deliverCommit(ctx context.Context, commit *kv.Commit, plan commitPlan, result *commitResult) {
	defer close(result.done)
	if plan.isDeliveredPromptly() {
		defer db.finishDelivery()
	}
	if plan.hold != nil {
		defer func() { plan.hold.finishCommit(result.err) }()
		if plan.hold.point == BeforeStore {
			close(plan.hold.reached)
			<-plan.hold.released
		}
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	result.err = runSteps(
		func() error { return db.sleep(ctx, plan.requestDelay) },
		func() error {
			if plan.startsRecovery {
				return db.StartRecovery(ctx, plan.recoveryStall)
			}
			return nil
		},
		func() error { return db.waitForRecovery(ctx) },
		func() error { return db.checkRecoveryVersion(commit) },
		func() (err error) {
			if plan.sharesVersion {
				result.version, err = db.commitWithPartner(ctx, commit)
			} else {
				result.version, err = db.inner.Commit(ctx, commit)
			}
			return err
		},
	)
}

func (db *DB) finishDelivery() {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	db.deliveryCount--
}

func (db *DB) checkRecoveryVersion(commit *kv.Commit) error {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	if commit.ReadVersion < db.recoveryVersion {
		return kv.ErrTooOld
	}
	return nil
}

type sharedCommit struct {
	commitResult
	commit *kv.Commit
}

// commitWithPartner merges commit with a concurrent one, so that both get one version.
func (db *DB) commitWithPartner(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	own := &sharedCommit{commit: commit, commitResult: commitResult{done: make(chan struct{})}}
	select {
	case db.partners <- own:
		<-own.done
		return own.version, own.err
	case <-time.After(partnerTimeout):
		return db.inner.Commit(ctx, commit)
	case partner := <-db.partners:
		defer close(partner.done)
		if merged := mergeCommits(partner.commit, commit); merged != nil {
			partner.version, partner.err = db.inner.Commit(ctx, merged)
			if !kv.IsNotCommitted(partner.err) {
				db.mutex.Lock()
				defer db.mutex.Unlock()
				db.stats.SharedVersionCount++
				return partner.version, partner.err
			}
		}
		partner.version, partner.err = db.inner.Commit(ctx, partner.commit)
		return db.inner.Commit(ctx, commit)
	}
}

// mergeCommits returns a commit that succeeds only if first and then second
// would both succeed, or nil if second conflicts with first.
func mergeCommits(first, second *kv.Commit) *kv.Commit {
	for _, written := range first.WriteConflicts {
		if slices.ContainsFunc(second.ReadConflicts, written.Overlaps) {
			return nil
		}
	}
	return &kv.Commit{
		ReadVersion:    min(first.ReadVersion, second.ReadVersion),
		ReadConflicts:  slices.Concat(first.ReadConflicts, second.ReadConflicts),
		WriteConflicts: slices.Concat(first.WriteConflicts, second.WriteConflicts),
		Mutations:      slices.Concat(first.Mutations, second.Mutations),
		Priority:       first.Priority,
	}
}
