package kvtest

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	registerCount = 8
	workerCount   = 6
	// attemptsPerWorker keeps one history small enough to check in a second.
	attemptsPerWorker = 150
)

// registers holds the id of the attempt that last wrote each key, or "" if the key is absent.
type registers [registerCount]string

// attempt is one transaction of the workload. It reads the registers in
// [readBegin, readEnd), writes or clears some, and sets a marker key that shows
// afterwards whether it was applied.
type attempt struct {
	id                 string
	readBegin, readEnd int
	observed           registers
	writes             map[int]string
	// isChained is set when the read version is the worker's last commit version,
	// at which a read may be stale.
	isChained                    bool
	commitErr                    error
	startTime, readTime, endTime int64
}

// History counts the results of one CheckSerializability run.
type History struct {
	CommittedCount, NotCommittedCount int
	// UnknownCount commits had an unknown result, of which UnknownAppliedCount were applied.
	UnknownCount, UnknownAppliedCount int
}

// CheckSerializability runs concurrent transactions on db and asserts that the
// history is strictly serializable, that every acknowledged commit was applied
// and that no refused one was. The store may fail and recover meanwhile. It
// deletes all data that db can reach.
func CheckSerializability(ctx context.Context, t require.TestingT, db kv.DB, seed uint64) History {
	c := &tester{TestingT: t, ctx: ctx, db: db}
	c.clearStore()
	return c.checkSerializability(seed)
}

func testStrictSerializability(c *tester) {
	c.checkSerializability(1)
}

type workload struct {
	db kv.DB
	// clock orders the calls and returns of all workers.
	clock atomic.Int64
}

func (c *tester) checkSerializability(seed uint64) History {
	load := &workload{db: c.db}
	attempts := make([][]*attempt, workerCount)
	var group errgroup.Group
	for worker := range workerCount {
		group.Go(func() (err error) {
			attempts[worker], err = load.runWorker(c.ctx, worker, rand.New(rand.NewPCG(seed, uint64(worker))))
			return err
		})
	}
	require.NoError(c, group.Wait())

	final := &attempt{readEnd: registerCount, startTime: load.clock.Add(1)}
	isApplied := c.readFinalState(final)
	operations := []porcupine.Operation{{Input: final, Call: final.startTime, Return: load.clock.Add(1)}}
	var history History
	for _, current := range slices.Concat(attempts...) {
		operation := porcupine.Operation{Input: current, Call: current.startTime, Return: current.endTime}
		switch {
		case current.commitErr == nil:
			history.CommittedCount++
			require.True(c, isApplied[current.id], "acknowledged commit %s is lost", current.id)
		case kv.IsNotCommitted(current.commitErr):
			history.NotCommittedCount++
			require.False(c, isApplied[current.id], "commit %s is applied after %v", current.id, current.commitErr)
		default:
			history.UnknownCount++
			operation.Return = math.MaxInt64
			if isApplied[current.id] {
				history.UnknownAppliedCount++
			}
		}
		if !isApplied[current.id] {
			if current.isChained {
				continue
			}
			current.writes, operation.Return = nil, current.readTime
		}
		operations = append(operations, operation)
	}
	require.Positive(c, history.CommittedCount)
	result := porcupine.CheckOperationsTimeout(registerModel, operations, time.Minute)
	require.Equal(c, porcupine.Ok, result, "the history is not strictly serializable (seed %d)", seed)
	return history
}

var registerModel = porcupine.Model{
	Init: func() any { return registers{} },
	Step: func(state, input, _ any) (bool, any) {
		values, current := state.(registers), input.(*attempt)
		if !slices.Equal(values[current.readBegin:current.readEnd], current.observed[current.readBegin:current.readEnd]) {
			return false, state
		}
		for index, value := range current.writes {
			values[index] = value
		}
		return true, values
	},
}

func getRegisterKey(index int) []byte {
	return []byte{'r', byte(index)}
}

func (a *attempt) getReadRange() kv.Range {
	return kv.Range{Begin: getRegisterKey(a.readBegin), End: getRegisterKey(a.readEnd)}
}

func (a *attempt) observePairs(pairs []kv.Pair) {
	for _, pair := range pairs {
		a.observed[pair.Key[1]] = string(pair.Value)
	}
}

// readFinalState aborts the commits still in flight, fills final.observed and
// returns the ids of the applied attempts.
func (c *tester) readFinalState(final *attempt) map[string]bool {
	options := kv.TransactOptions{RetryUnknown: true}
	_, err := kv.Transact(c.ctx, c.db, options, func(transaction *kv.Transaction) error {
		transaction.AddWriteConflict(kv.PrefixRange(nil))
		return nil
	})
	require.NoError(c, err)
	var markers, pairs []kv.Pair
	_, err = kv.Transact(c.ctx, c.db, options, func(transaction *kv.Transaction) (err error) {
		if markers, err = transaction.GetRange(c.ctx, kv.PrefixRange([]byte("m")), 0); err != nil {
			return err
		}
		pairs, err = transaction.GetRange(c.ctx, final.getReadRange(), 0)
		return err
	})
	require.NoError(c, err)
	final.observePairs(pairs)
	isApplied := map[string]bool{}
	for _, marker := range markers {
		isApplied[string(marker.Key[1:])] = true
	}
	return isApplied
}

func (w *workload) runWorker(ctx context.Context, worker int, random *rand.Rand) ([]*attempt, error) {
	var attempts []*attempt
	var lastCommitVersion kv.Version
	for len(attempts) < attemptsPerWorker {
		current := &attempt{id: fmt.Sprintf("%d-%d", worker, len(attempts)), readBegin: random.IntN(registerCount)}
		current.readEnd = min(current.readBegin+1+random.IntN(3), registerCount)
		current.isChained = lastCommitVersion != 0 && random.IntN(4) == 0
		current.startTime = w.clock.Add(1)
		readVersion, err := w.readRegisters(ctx, current, lastCommitVersion)
		if kv.IsRetryable(err) {
			lastCommitVersion = 0
			continue
		} else if err != nil {
			return nil, err
		}
		current.readTime = w.clock.Add(1)
		lastCommitVersion, current.commitErr = w.db.Commit(ctx, current.buildCommit(readVersion, random))
		current.endTime = w.clock.Add(1)
		if current.commitErr != nil && !isTransient(current.commitErr) {
			return nil, current.commitErr
		}
		attempts = append(attempts, current)
	}
	return attempts, nil
}

func (w *workload) readRegisters(ctx context.Context, current *attempt, version kv.Version) (_ kv.Version, err error) {
	if !current.isChained {
		if version, err = w.db.GetReadVersion(ctx, kv.PriorityDefault); err != nil {
			return 0, err
		}
	}
	keys := current.getReadRange()
	query := kv.Query{Begin: keys.Begin, End: keys.End}
	if current.readEnd == current.readBegin+1 {
		query.End = nil
	}
	pairs, err := kv.ReadRange(ctx, w.db, version, query)
	current.observePairs(pairs)
	return version, err
}

func (a *attempt) buildCommit(readVersion kv.Version, random *rand.Rand) *kv.Commit {
	commit := &kv.Commit{
		ReadVersion:   readVersion,
		ReadConflicts: []kv.Range{a.getReadRange()},
		Mutations:     []kv.Mutation{newSet("m"+a.id, "")},
	}
	a.writes = map[int]string{}
	for range 1 + random.IntN(2) {
		index := random.IntN(registerCount)
		mutation := kv.Mutation{Type: kv.Set, Key: getRegisterKey(index), Value: []byte(a.id)}
		if random.IntN(8) == 0 {
			mutation.Type, mutation.Value = kv.Clear, nil
		}
		a.writes[index] = string(mutation.Value)
		commit.Mutations = append(commit.Mutations, mutation)
		commit.WriteConflicts = append(commit.WriteConflicts, kv.KeyRange(mutation.Key))
	}
	return commit
}
