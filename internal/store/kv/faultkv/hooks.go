package faultkv

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// CommitMatcher selects a commit; nil selects any. It must not call the DB.
type CommitMatcher func(*kv.Commit) bool

// ReadMatcher selects a read; nil selects any. It must not call the DB.
type ReadMatcher func([]kv.Query) bool

// MatchWrittenKey selects a commit that mutates a key containing substring.
func MatchWrittenKey(substring []byte) CommitMatcher {
	return func(commit *kv.Commit) bool {
		return slices.ContainsFunc(commit.Mutations, func(mutation kv.Mutation) bool { return bytes.Contains(mutation.Key, substring) })
	}
}

// MatchWrittenData selects a commit with substring in a key or a value, such as a log record.
func MatchWrittenData(substring []byte) CommitMatcher {
	return func(commit *kv.Commit) bool {
		return slices.ContainsFunc(commit.Mutations, func(mutation kv.Mutation) bool {
			return bytes.Contains(mutation.Key, substring) || bytes.Contains(mutation.Value, substring)
		})
	}
}

// MatchReadKey selects a read with a query whose Begin contains substring.
func MatchReadKey(substring []byte) ReadMatcher {
	return func(queries []kv.Query) bool {
		return slices.ContainsFunc(queries, func(query kv.Query) bool { return bytes.Contains(query.Begin, substring) })
	}
}

// HoldPoint is where a Hold stops a request.
type HoldPoint int

const (
	// BeforeStore stops the request before the store sees it.
	BeforeStore HoldPoint = iota
	// AfterStore stops the reply after the store has executed the request.
	AfterStore
)

// Hold stops one request until Release.
type Hold struct {
	point                       HoldPoint
	reached, released, finished chan struct{}
	releaseOnce                 sync.Once
	commitErr                   error
}

func newHold(point HoldPoint) *Hold {
	return &Hold{point: point, reached: make(chan struct{}), released: make(chan struct{}), finished: make(chan struct{})}
}

// Reached is closed once a request has stopped at the hold.
func (h *Hold) Reached() <-chan struct{} {
	return h.reached
}

// Release lets the request continue. It may be called early and repeatedly.
func (h *Hold) Release() {
	h.releaseOnce.Do(func() { close(h.released) })
}

// ReleaseCommit releases a held commit, waits until the store has executed it
// and returns the store's own result.
func (h *Hold) ReleaseCommit() error {
	h.Release()
	<-h.finished
	return h.commitErr
}

func (h *Hold) finishCommit(err error) {
	h.commitErr = err
	close(h.finished)
}

func (db *DB) waitForRelease(ctx context.Context, hold *Hold, point HoldPoint) error {
	if hold == nil || hold.point != point {
		return nil
	}
	close(hold.reached)
	return db.waitForSignal(ctx, hold.released)
}

// A rule applies once, to the first request that it matches, instead of the
// random faults. Older rules take precedence.
type commitRule struct {
	matches CommitMatcher
	plan    commitPlan
}

type readRule struct {
	matches ReadMatcher
	plan    readPlan
}

// readPlan is the set of faults chosen for one read.
type readPlan struct {
	err          error
	maxPairCount int
	latency      time.Duration
	hold         *Hold
}

// HoldCommit stops the next matching commit at point. If its caller's context
// ends first, the caller gets kv.ErrUnknownResult and the commit stays held.
func (db *DB) HoldCommit(matches CommitMatcher, point HoldPoint) *Hold {
	hold := newHold(point)
	db.addCommitRule(matches, commitPlan{hold: hold})
	return hold
}

// TimeOutCommit makes the next matching commit return kv.ErrUnknownResult at
// once and reach the store when the hold is released.
func (db *DB) TimeOutCommit(matches CommitMatcher) *Hold {
	hold := newHold(BeforeStore)
	db.addCommitRule(matches, commitPlan{hold: hold, isLate: true})
	return hold
}

// FailCommit makes the next matching commit return err without reaching the store.
func (db *DB) FailCommit(matches CommitMatcher, err error) {
	db.addCommitRule(matches, commitPlan{err: err})
}

// LoseCommitReply makes the next matching commit return kv.ErrUnknownResult
// after the store has executed it.
func (db *DB) LoseCommitReply(matches CommitMatcher) {
	db.addCommitRule(matches, commitPlan{isReplyLost: true})
}

// HoldRead stops the next matching read at point.
func (db *DB) HoldRead(matches ReadMatcher, point HoldPoint) *Hold {
	hold := newHold(point)
	db.addReadRule(matches, readPlan{hold: hold})
	return hold
}

// FailRead makes the next matching read return err.
func (db *DB) FailRead(matches ReadMatcher, err error) {
	db.addReadRule(matches, readPlan{err: err})
}

func (db *DB) addCommitRule(matches CommitMatcher, plan commitPlan) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	db.commitRules = append(db.commitRules, commitRule{matches, plan})
}

func (db *DB) addReadRule(matches ReadMatcher, plan readPlan) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	db.readRules = append(db.readRules, readRule{matches, plan})
}

// planCommit requires the mutex.
func (db *DB) planCommit(commit *kv.Commit) commitPlan {
	plan := db.drawCommitPlan()
	index := slices.IndexFunc(db.commitRules, func(rule commitRule) bool { return rule.matches == nil || rule.matches(commit) })
	if index >= 0 {
		plan = db.commitRules[index].plan
		db.commitRules = slices.Delete(db.commitRules, index, index+1)
	}
	if plan.err != nil || plan.isLate || plan.isReplyLost {
		db.stats.ErrorCount++
	}
	if plan.err == nil {
		db.stats.CommitCount++
		if plan.isDeliveredPromptly() {
			db.deliveryCount++
		}
		if db.commitsUntilCutOff == 1 {
			db.cutOffLocked()
		}
		db.commitsUntilCutOff = max(db.commitsUntilCutOff-1, 0)
	}
	return plan
}

// planRead requires the mutex.
func (db *DB) planRead(queries []kv.Query) readPlan {
	plan := db.drawReadPlan()
	index := slices.IndexFunc(db.readRules, func(rule readRule) bool { return rule.matches == nil || rule.matches(queries) })
	if index >= 0 {
		plan = db.readRules[index].plan
		db.readRules = slices.Delete(db.readRules, index, index+1)
	}
	db.stats.ReadCount++
	if plan.err != nil {
		db.stats.ErrorCount++
	}
	return plan
}
