package faultkv

import (
	"math/rand/v2"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// Faults are the probabilities of random faults for each request, and the
// maxima of uniform latencies. The zero value injects nothing.
type Faults struct {
	// Seed fixes the sequence of faults, given the order of requests.
	Seed uint64

	// Conflict, CommitTooOld and Throttled refuse a commit.
	Conflict, CommitTooOld, Throttled float64
	// UnknownApplied loses a commit's reply; UnknownNotApplied loses its request.
	UnknownApplied, UnknownNotApplied float64
	// LateCommit reports an unknown result and delivers the commit up to MaxLateDelay later.
	LateCommit   float64
	MaxLateDelay time.Duration
	// Recovery calls StartRecovery with RecoveryStall before a commit.
	Recovery      float64
	RecoveryStall time.Duration
	// SharedVersion lets a commit share its version with a concurrent one.
	SharedVersion float64

	// FutureVersion and ReadTooOld fail a read.
	FutureVersion, ReadTooOld float64
	// ShortBatch cuts the range results of a read to at most three pairs.
	ShortBatch float64

	MaxReadVersionLatency, MaxReadLatency, MaxCommitLatency time.Duration
}

// NewErrorFaults returns every fault except latency, for fast sequential tests.
func NewErrorFaults(seed uint64) Faults {
	return Faults{
		Seed:     seed,
		Conflict: 0.02, CommitTooOld: 0.01, Throttled: 0.01,
		UnknownApplied: 0.02, UnknownNotApplied: 0.02,
		LateCommit: 0.02, MaxLateDelay: 5 * time.Millisecond,
		Recovery:      0.003,
		FutureVersion: 0.01, ReadTooOld: 0.01, ShortBatch: 0.3,
	}
}

// NewAllFaults returns every fault, with latencies of milliseconds.
func NewAllFaults(seed uint64) Faults {
	faults := NewErrorFaults(seed)
	faults.RecoveryStall = 20 * time.Millisecond
	faults.SharedVersion = 0.3
	faults.MaxReadVersionLatency = 2 * time.Millisecond
	faults.MaxReadLatency = time.Millisecond
	faults.MaxCommitLatency = 4 * time.Millisecond
	return faults
}

// SetFaults replaces the random faults and restarts their sequence.
func (db *DB) SetFaults(faults Faults) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	db.faults = faults
	db.random = rand.New(rand.NewPCG(faults.Seed, 0))
}

// The methods below require the mutex.

func (db *DB) drawEvent(probability float64) bool {
	return probability > 0 && db.random.Float64() < probability
}

func (db *DB) drawLatency(maximum time.Duration) time.Duration {
	if maximum <= 0 {
		return 0
	}
	return time.Duration(db.random.Int64N(int64(maximum)))
}

func (db *DB) drawCommitPlan() commitPlan {
	faults := &db.faults
	plan := commitPlan{
		requestDelay:  db.drawLatency(faults.MaxCommitLatency / 2),
		replyLatency:  db.drawLatency(faults.MaxCommitLatency / 2),
		sharesVersion: db.drawEvent(faults.SharedVersion),
	}
	switch {
	case db.drawEvent(faults.Conflict):
		plan.err = kv.ErrConflict
	case db.drawEvent(faults.CommitTooOld):
		plan.err = kv.ErrTooOld
	case db.drawEvent(faults.Throttled):
		plan.err = kv.ErrThrottled
	case db.drawEvent(faults.UnknownNotApplied):
		plan.err = kv.ErrUnknownResult
	case db.drawEvent(faults.UnknownApplied):
		plan.isReplyLost = true
	case db.drawEvent(faults.LateCommit):
		plan.isLate, plan.requestDelay = true, db.drawLatency(faults.MaxLateDelay)
	case db.drawEvent(faults.Recovery):
		plan.startsRecovery, plan.recoveryStall = true, faults.RecoveryStall
	}
	return plan
}

func (db *DB) drawReadPlan() readPlan {
	plan := readPlan{latency: db.drawLatency(db.faults.MaxReadLatency)}
	switch {
	case db.drawEvent(db.faults.FutureVersion):
		plan.err = kv.ErrFutureVersion
	case db.drawEvent(db.faults.ReadTooOld):
		plan.err = kv.ErrTooOld
	case db.drawEvent(db.faults.ShortBatch):
		plan.maxPairCount = 1 + db.random.IntN(3)
	}
	return plan
}
