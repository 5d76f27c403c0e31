// Package kvtest is the contract suite that every kv.DB must pass.
package kvtest

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// maxAttemptCount bounds the reruns of a case after transient store errors.
	maxAttemptCount = 20
	caseTimeout     = 3 * time.Minute
)

// Config describes the store under test.
type Config struct {
	// Open returns a connection that the suite closes. It is called once for each
	// case and may return a connection to the same store every time. The suite
	// deletes all data that the connection can reach.
	Open func(t *testing.T) kv.DB
	// AdvanceVersion, if set, advances the store's version by delta. Otherwise the
	// suite waits for the version window to pass.
	AdvanceVersion func(delta kv.Version)
}

type contractCase struct {
	name string
	run  func(*tester)
}

var contractCases = []contractCase{
	{"PointReads", testPointReads},
	{"RangeReads", testRangeReads},
	{"LargeRangeRead", testLargeRangeRead},
	{"RandomSnapshots", testRandomSnapshots},
	{"BufferOwnership", testBufferOwnership},
	{"SizeEstimates", testSizeEstimates},
	{"Conflicts", testConflicts},
	{"ConflictOnOwnWrite", testConflictOnOwnWrite},
	{"BlindWrites", testBlindWrites},
	{"ReadOnlyCommit", testReadOnlyCommit},
	{"ChainedCommits", testChainedCommits},
	{"VersionWindow", testVersionWindow},
	{"FutureVersion", testFutureVersion},
	{"KeyAndValueLimits", testKeyAndValueLimits},
	{"LongRangeBounds", testLongRangeBounds},
	{"TransactionLimit", testTransactionLimit},
	{"InvalidKeys", testInvalidKeys},
	{"StrictSerializability", testStrictSerializability},
	{"CallsInFlight", testCallsInFlight},
	{"Close", testClose},
}

// blockingOnlyCases gain nothing from UseAsyncCalls.
var blockingOnlyCases = []string{"SizeEstimates", "VersionWindow", "CallsInFlight"}

// Run runs the suite as subtests of t, with blocking and with asynchronous calls.
// A case starts again after a transient
// store error, so the store may recover or report spurious conflicts meanwhile.
func Run(t *testing.T, config Config) {
	for _, current := range contractCases {
		t.Run(current.name, func(t *testing.T) {
			runCase(t, config.Open(t), config.AdvanceVersion, current.run)
		})
		if !slices.Contains(blockingOnlyCases, current.name) {
			t.Run("Async"+current.name, func(t *testing.T) {
				runCase(t, UseAsyncCalls(config.Open(t)), config.AdvanceVersion, current.run)
			})
		}
	}
}

// tester holds the state of one case.
type tester struct {
	require.TestingT
	ctx            context.Context
	db             kv.DB
	advanceVersion func(kv.Version)
}

// transientError is the panic value that ends an attempt.
type transientError struct {
	err error
}

func runCase(t require.TestingT, db kv.DB, advanceVersion func(kv.Version), run func(*tester)) {
	defer func() { require.NoError(t, db.Close()) }()
	ctx, cancel := context.WithTimeout(context.Background(), caseTimeout)
	defer cancel()
	c := &tester{TestingT: t, ctx: ctx, db: db, advanceVersion: advanceVersion}
	var err error
	for range maxAttemptCount {
		if err = c.runAttempt(run); err == nil {
			return
		}
	}
	require.NoError(t, err, "all %d attempts failed", maxAttemptCount)
}

func (c *tester) runAttempt(run func(*tester)) (err error) {
	defer func() {
		value := recover()
		if transient, isTransient := value.(transientError); isTransient {
			err = transient.err
		} else if value != nil {
			panic(value)
		}
	}()
	c.clearStore()
	run(c)
	return nil
}

func isTransient(err error) bool {
	return kv.IsRetryable(err) || errors.Is(err, kv.ErrUnknownResult)
}

// requireError asserts that err matches expected, which may be nil. Any other
// transient error ends the attempt.
func (c *tester) requireError(err, expected error, messageAndArguments ...any) {
	if !errors.Is(err, expected) && isTransient(err) {
		panic(transientError{err})
	}
	require.ErrorIs(c, err, expected, messageAndArguments...)
}

func (c *tester) clearStore() {
	_, err := kv.Transact(c.ctx, c.db, kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
		transaction.ClearRange(kv.PrefixRange(nil))
		return nil
	})
	require.NoError(c, err)
}

func (c *tester) getReadVersion() kv.Version {
	version, err := c.db.GetReadVersion(c.ctx, kv.PriorityDefault)
	c.requireError(err, nil)
	return version
}

func (c *tester) commit(commit *kv.Commit) kv.Version {
	version, err := c.db.Commit(c.ctx, commit)
	c.requireError(err, nil)
	require.Greater(c, version, commit.ReadVersion, "commit version")
	return version
}

func (c *tester) requireCommitError(commit *kv.Commit, expected error, messageAndArguments ...any) {
	_, err := c.db.Commit(c.ctx, commit)
	c.requireError(err, expected, messageAndArguments...)
}

// write commits the mutations without conflict ranges.
func (c *tester) write(mutations ...kv.Mutation) kv.Version {
	return c.commit(&kv.Commit{ReadVersion: c.getReadVersion(), Mutations: mutations})
}

func (c *tester) read(version kv.Version, queries ...kv.Query) []kv.Result {
	results, err := c.db.Read(c.ctx, version, queries)
	c.requireError(err, nil)
	require.Len(c, results, len(queries))
	for index, result := range results {
		require.False(c, result.More && len(result.Pairs) == 0, "More is set on an empty result")
		if queries[index].End == nil {
			require.False(c, result.More, "More is set on a point read")
		} else if queries[index].Limit > 0 {
			require.LessOrEqual(c, len(result.Pairs), queries[index].Limit)
		}
	}
	return results
}

// readPairs follows Result.More and returns the pairs as "key=value".
func (c *tester) readPairs(version kv.Version, query kv.Query) []string {
	var pairs []string
	for hasNext := true; hasNext; {
		result := c.read(version, query)[0]
		pairs = append(pairs, formatPairs(result.Pairs)...)
		query, hasNext = query.Resume(result)
	}
	return pairs
}

func (c *tester) readAllPairs() []string {
	return c.readPairs(c.getReadVersion(), kv.Query{End: []byte{0xff}})
}

func formatPairs(pairs []kv.Pair) []string {
	var formatted []string
	for _, pair := range pairs {
		formatted = append(formatted, string(pair.Key)+"="+string(pair.Value))
	}
	return formatted
}

func newSet(key, value string) kv.Mutation {
	return kv.Mutation{Type: kv.Set, Key: []byte(key), Value: []byte(value)}
}

func newRange(begin, end string) kv.Range {
	return kv.Range{Begin: []byte(begin), End: []byte(end)}
}

func newKeyRanges(key string) []kv.Range {
	return []kv.Range{kv.KeyRange([]byte(key))}
}

// KeepOpen returns a connection to db whose Close leaves db open.
func KeepOpen(db kv.DB) kv.DB {
	return &sharedDB{DB: db}
}

type sharedDB struct {
	kv.DB
	isClosed atomic.Bool
}

func (db *sharedDB) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	if db.isClosed.Load() {
		return 0, kv.ErrClosed
	}
	return db.DB.GetReadVersion(ctx, priority)
}

func (db *sharedDB) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	if db.isClosed.Load() {
		return nil, kv.ErrClosed
	}
	return db.DB.Read(ctx, version, queries)
}

func (db *sharedDB) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if db.isClosed.Load() {
		return 0, kv.ErrClosed
	}
	return db.DB.Commit(ctx, commit)
}

func (db *sharedDB) Close() error {
	db.isClosed.Store(true)
	return nil
}
