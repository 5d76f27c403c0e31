// Package continuity stops a process from using a store that has lost commits
// of that process, as after a restore in place or a rollback of the store's disks.
//
// Every commit of a Guard writes its rising number to a slot, a key that no other
// commit in flight uses, and read-conflicts on all the guard's slots. A version is
// verified once a read at it has found the newest acknowledged commit in its slot.
// A successful commit whose read version is verified verifies its own version
// too, because a restore must clear the slots first. So a busy process pays one
// mutation a commit and no read. See journal/store-identity.md.
package continuity

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// progressPrefix is followed by a random process ID and a slot index. The value is a commit number.
	progressPrefix = "Qp"
	// verificationLifetime is less than a restart of the store on older disks
	// takes. Such a store reuses versions, so an older verification proves nothing.
	verificationLifetime = 2 * time.Second
	// unknownCommitWindowCount is how many version windows after its read version
	// a commit with an unknown result keeps its slot. The contract says one.
	unknownCommitWindowCount = 12
	releaseTimeout           = 500 * time.Millisecond
)

// ErrRolledBack means that the store lacks a commit that it has acknowledged.
var ErrRolledBack = errors.New("the store has gone back in time")

// Guard is a kv.DB that fails for good once its store has lost one of its
// commits. Its errors then match ErrRolledBack and kv.ErrClosed.
type Guard struct {
	kv.DB
	// slots is the range of this process's keys.
	slots kv.Range
	// lifetime ends at the detection, with the error as its cause.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	isClosed    atomic.Bool
	// verified is replaced under mutex. Its version is at least lastCommit.version.
	verified atomic.Pointer[verification]

	mutex      sync.Mutex
	lastNumber uint64
	// lastCommit is the acknowledged commit with the highest version.
	lastCommit sentCommit
	slotCount  uint32
	idleSlots  [][]byte
	// unknownCommits may still be applied, so their slots are not reused.
	unknownCommits []sentCommit
}

type sentCommit struct {
	slot   []byte
	number uint64
	// version is the commit version or, after an unknown result, an upper bound of it.
	version kv.Version
}

// verification states that the store had lost no commit up to version, according
// to a request that was sent at sendTime.
type verification struct {
	version  kv.Version
	sendTime time.Time
}

// Start writes the first slot in a transaction that admit can refuse or add to.
// Closing the guard closes inner.
func Start(ctx context.Context, inner kv.DB, admit func(*kv.Transaction) error) (*Guard, error) {
	g := &Guard{DB: inner, slots: kv.PrefixRange(binary.BigEndian.AppendUint64([]byte(progressPrefix), rand.Uint64()))}
	first := g.beginCommit()
	sendTime := time.Now()
	options := kv.TransactOptions{Priority: kv.PriorityImmediate, RetryUnknown: true}
	version, err := kv.Transact(ctx, inner, options, func(transaction *kv.Transaction) error {
		err := admit(transaction) // It may call RevokeGuards.
		transaction.Set(first.slot, encodeNumber(first.number))
		return err
	})
	if err != nil {
		return nil, err
	}
	g.lifetime, g.endLifetime = context.WithCancelCause(context.Background())
	first.version = version
	g.lastCommit, g.idleSlots = first, [][]byte{first.slot}
	g.verified.Store(&verification{version: version, sendTime: sendTime})
	return g, nil
}

// RevokeGuards makes every guard of the store fail once transaction has committed.
func RevokeGuards(transaction *kv.Transaction) {
	transaction.ClearRange(kv.PrefixRange([]byte(progressPrefix)))
}

func encodeNumber(number uint64) []byte {
	return binary.BigEndian.AppendUint64(nil, number)
}

// Done returns a channel that is closed once a rollback was detected.
func (g *Guard) Done() <-chan struct{} { return g.lifetime.Done() }

// Err returns nil until a rollback was detected.
func (g *Guard) Err() error {
	if g.lifetime.Err() == nil {
		return nil
	}
	return context.Cause(g.lifetime)
}

func (g *Guard) reportRollback(evidence string) error {
	if g.isClosed.Load() {
		return kv.ErrClosed
	}
	g.endLifetime(fmt.Errorf("%w, because %w: %s", kv.ErrClosed, ErrRolledBack, evidence))
	return g.Err()
}

// GetReadVersion implements kv.DB.
func (g *Guard) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	if err := g.Err(); err != nil {
		return 0, err
	}
	lastCommitVersion := g.getLastCommitVersion()
	version, err := g.DB.GetReadVersion(ctx, priority)
	return g.checkReadVersion(lastCommitVersion, version, err)
}

func (g *Guard) getLastCommitVersion() kv.Version {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.lastCommit.version
}

// checkReadVersion takes the result of a request that followed getLastCommitVersion.
func (g *Guard) checkReadVersion(lastCommitVersion, version kv.Version, err error) (kv.Version, error) {
	if err == nil && version < lastCommitVersion {
		return 0, g.reportRollback(fmt.Sprintf("read version %d is below commit version %d", version, lastCommitVersion))
	}
	return version, err
}

// Read implements kv.DB.
func (g *Guard) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	expected, err := g.planVerification(ctx, version)
	if err != nil {
		return nil, err
	}
	if expected == nil {
		return g.DB.Read(ctx, version, queries)
	}
	return g.readAndVerify(ctx, version, queries, expected)
}

// expectation is a commit that a read sent at sendTime must find.
type expectation struct {
	sentCommit
	sendTime time.Time
}

// getExpectation also returns the verified version as of the expectation.
func (g *Guard) getExpectation() (*expectation, kv.Version) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return &expectation{sentCommit: g.lastCommit, sendTime: time.Now()}, g.verified.Load().version
}

// planVerification returns nil if version is verified, and otherwise what a read
// at version must find.
func (g *Guard) planVerification(ctx context.Context, version kv.Version) (*expectation, error) {
	if err := g.Err(); err != nil {
		return nil, err
	}
	if expected, isCurrent := g.findExpectation(version); isCurrent {
		return expected, nil
	}
	expected, _ := g.getExpectation()
	freshVersion, err := g.GetReadVersion(ctx, kv.PriorityImmediate)
	if err == nil {
		_, err = g.readAndVerify(ctx, freshVersion, nil, expected)
	}
	return nil, err
}

// findExpectation is planVerification without a request. Unless isCurrent, the verification has expired.
func (g *Guard) findExpectation(version kv.Version) (_ *expectation, isCurrent bool) {
	if version > g.verified.Load().version {
		if expected, verifiedVersion := g.getExpectation(); version > verifiedVersion {
			return expected, true
		}
	}
	return nil, time.Since(g.verified.Load().sendTime) < verificationLifetime
}

func (e *expectation) extendQueries(queries []kv.Query) []kv.Query {
	return append(slices.Clip(queries), kv.Query{Begin: e.slot})
}

func (g *Guard) readAndVerify(ctx context.Context, version kv.Version, queries []kv.Query, expected *expectation) ([]kv.Result, error) {
	results, err := g.DB.Read(ctx, version, expected.extendQueries(queries))
	return g.verifyResults(version, expected, results, err)
}

// verifyResults takes the results of extendQueries, and returns those of the caller's queries.
func (g *Guard) verifyResults(version kv.Version, expected *expectation, results []kv.Result, err error) ([]kv.Result, error) {
	if err != nil {
		return nil, err
	}
	last := len(results) - 1
	if pairs := results[last].Pairs; len(pairs) == 0 || bytes.Compare(pairs[0].Value, encodeNumber(expected.number)) < 0 {
		return nil, g.reportRollback(fmt.Sprintf("version %d lacks what this process committed at version %d", version, expected.version))
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.raiseVerified(version, expected.sendTime)
	return results[:last], nil
}

// raiseVerified requires the mutex.
func (g *Guard) raiseVerified(version kv.Version, sendTime time.Time) {
	current := g.verified.Load()
	if sendTime.Before(current.sendTime) {
		sendTime = current.sendTime
	}
	g.verified.Store(&verification{version: max(version, current.version), sendTime: sendTime})
}

// Commit implements kv.DB.
func (g *Guard) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if commit.IsReadOnly() {
		return commit.ReadVersion, nil
	}
	expected, err := g.planVerification(ctx, commit.ReadVersion)
	if expected != nil {
		_, err = g.readAndVerify(ctx, commit.ReadVersion, nil, expected)
	}
	if err != nil {
		return 0, err
	}
	sendTime, sent := time.Now(), g.beginCommit()
	version, err := g.DB.Commit(ctx, g.addProgress(commit, sent))
	return g.finishCommit(commit, sent, sendTime, version, err)
}

func (g *Guard) finishCommit(commit *kv.Commit, sent sentCommit, sendTime time.Time, version kv.Version, err error) (kv.Version, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err != nil && !kv.IsNotCommitted(err) {
		sent.version = commit.ReadVersion + unknownCommitWindowCount*g.DB.Limits().VersionWindow
		g.unknownCommits = append(g.unknownCommits, sent)
		return version, err
	}
	g.idleSlots = append(g.idleSlots, sent.slot)
	if err == nil {
		if sent.version = version; version > g.lastCommit.version {
			g.lastCommit = sent
		}
		g.raiseVerified(version, sendTime)
	}
	return version, err
}

// beginCommit allocates a number and a slot.
func (g *Guard) beginCommit() sentCommit {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.lastNumber++
	sent := sentCommit{number: g.lastNumber}
	switch last := len(g.idleSlots) - 1; {
	case len(g.unknownCommits) > 0 && g.unknownCommits[0].version < g.verified.Load().version:
		sent.slot, g.unknownCommits = g.unknownCommits[0].slot, g.unknownCommits[1:]
	case last >= 0:
		sent.slot, g.idleSlots = g.idleSlots[last], g.idleSlots[:last]
	default:
		sent.slot = g.makeSlotKey(g.slotCount)
		g.slotCount++
	}
	return sent
}

func (g *Guard) makeSlotKey(index uint32) []byte {
	return binary.BigEndian.AppendUint32(slices.Clone(g.slots.Begin), index)
}

func (g *Guard) addProgress(commit *kv.Commit, sent sentCommit) *kv.Commit {
	extended := *commit
	extended.ReadConflicts = slices.Concat(commit.ReadConflicts, []kv.Range{g.slots})
	extended.Mutations = slices.Concat(commit.Mutations, []kv.Mutation{{Key: sent.slot, Value: encodeNumber(sent.number)}})
	return &extended
}

// Unwrap returns the guarded store.
func (g *Guard) Unwrap() kv.DB { return g.DB }

// Limits implements kv.DB.
func (g *Guard) Limits() kv.Limits {
	limits := g.DB.Limits()
	limits.TransactionBytes -= g.addProgress(&kv.Commit{}, sentCommit{slot: g.makeSlotKey(0)}).Size()
	return limits
}

// Close implements kv.DB. It removes the slots if the store answers
// within releaseTimeout; otherwise they stay until RevokeGuards.
func (g *Guard) Close() error {
	// Requests in flight must not take the removal for a rollback.
	g.isClosed.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	_, _ = kv.Transact(ctx, g.DB, kv.TransactOptions{Priority: kv.PriorityImmediate}, func(transaction *kv.Transaction) error {
		transaction.ClearRange(g.slots)
		return nil
	})
	return g.DB.Close()
}
