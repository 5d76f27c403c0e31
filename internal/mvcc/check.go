package mvcc

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/kv"
)

// maxReportedProblems bounds CheckReport.Problems.
const maxReportedProblems = 100

// CheckReport is the result of Check.
type CheckReport struct {
	KeyCount, LockCount, RecordCount, ChunkCount int
	// StagedChunkCount counts the chunks of large commands that are not complete.
	StagedChunkCount, IntentCount int
	ProblemCount                  int
	// Problems describes the first problems.
	Problems []Problem
}

// Problem is an inconsistency in the stored data of one key.
type Problem struct {
	Keyspace    Keyspace
	Key         []byte
	Description string
}

// checker verifies the tables a page at a time. Each page is read from one
// store snapshot, so concurrent commands cause no false problem.
type checker struct {
	store    StoreReader
	keyspace Keyspace
	span     Span
	report   CheckReport
	// pending holds the chunk prefixes of incomplete commands.
	pending map[string]bool
	keys    map[string]*storedKey
}

// storedKey is everything that the tables hold about one key.
type storedKey struct {
	state     KeyState
	hasMarker bool
	history   []*Record
	// chunkLengths holds the lengths of the chunks under each chunk prefix.
	chunkLengths map[string][]int
}

// Check verifies the locks, heads, histories and chunks of all keys, in bounded
// memory for each key. It can run beside a live cluster.
func Check(ctx context.Context, db kv.DB) (CheckReport, error) {
	const concurrency, partCount = 16, 256
	splitKeys, err := FindSplitKeys(ctx, db, Bounds{}, partCount)
	if err != nil {
		return CheckReport{}, err
	}
	var parts []checker
	var start []byte
	for _, end := range append(splitKeys, nil) {
		parts, start = append(parts, checker{span: Span{start, end}}), end
	}
	for keyspace := Raw; keyspace < KeyspaceCount; keyspace++ {
		parts = append(parts, checker{keyspace: keyspace})
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := range parts {
		group.Go(func() error { return parts[index].checkSpan(ctx, db) })
	}
	err = group.Wait()
	var total CheckReport
	for _, part := range parts {
		total.add(part.report)
	}
	return total, err
}

func (r *CheckReport) add(other CheckReport) {
	r.KeyCount += other.KeyCount
	r.LockCount += other.LockCount
	r.RecordCount += other.RecordCount
	r.ChunkCount += other.ChunkCount
	r.StagedChunkCount += other.StagedChunkCount
	r.IntentCount += other.IntentCount
	r.ProblemCount += other.ProblemCount
	r.Problems = append(r.Problems, other.Problems[:min(len(other.Problems), maxReportedProblems-len(r.Problems))]...)
}

// checkSpan checks c.span a page at a time, with smaller pages after one has
// outlasted its store version.
func (c *checker) checkSpan(ctx context.Context, db kv.DB) error {
	const maxPageKeys, maxAttemptCount = 4096, 16
	pageKeys, attemptCount := maxPageKeys, 0
	for rest := c.span; ; {
		version, err := db.GetReadVersion(ctx, kv.PriorityDefault)
		if err != nil {
			return err
		}
		page := checker{store: versionReader{ctx, db, version}, keyspace: c.keyspace, pending: map[string]bool{}, keys: map[string]*storedKey{}}
		end, err := page.checkPage(rest, pageKeys)
		if attemptCount++; kv.IsRetryable(err) && attemptCount < maxAttemptCount {
			pageKeys = max(pageKeys/2, 1)
			continue
		} else if err != nil {
			return err
		}
		if c.report.add(page.report); bytes.Equal(end, rest.End) {
			return nil
		}
		rest.Start, pageKeys, attemptCount = end, min(2*pageKeys, maxPageKeys), 0
	}
}

func (c *checker) addProblem(key []byte, format string, arguments ...any) {
	if c.report.ProblemCount++; len(c.report.Problems) < maxReportedProblems {
		c.report.Problems = append(c.report.Problems, Problem{c.keyspace, key, fmt.Sprintf(format, arguments...)})
	}
}

func (c *checker) checkPage(span Span, pageKeys int) (end []byte, err error) {
	page, err := c.limitSpan(span, pageKeys)
	if err != nil {
		return nil, err
	}
	if err := c.readIncompleteCommands(page); err != nil {
		return nil, err
	}
	for _, keys := range DataRanges(c.keyspace, page) {
		if err := ScanStore(c.store, keys, func(pair kv.Pair) (bool, error) { return true, c.addPair(pair) }); err != nil {
			return nil, err
		}
	}
	for _, key := range c.keys {
		c.checkRecords(key)
		c.checkChunks(key)
	}
	return page.End, nil
}

// limitSpan ends span where the first table has had pageKeys entries.
func (c *checker) limitSpan(span Span, pageKeys int) (Span, error) {
	var queries []kv.Query
	for _, keys := range DataRanges(c.keyspace, span) {
		queries = append(queries, kv.Query{Begin: keys.Begin, End: keys.End, Limit: pageKeys, ByteLimit: ScanPageBytes})
	}
	results, err := c.store.ReadStore(queries)
	for _, result := range results {
		if result.More {
			// A key that does not parse is reported when its page is read.
			if key, _, err := c.parseKey(result.Pairs[len(result.Pairs)-1].Key); err == nil {
				span = span.Intersect(Span{End: kv.KeyAfter(key)})
			}
		}
	}
	return span, err
}

func (c *checker) parseKey(storeKey []byte) (key, suffix []byte, err error) {
	if storeKey[0] == lockTable || storeKey[0] == headTables[c.keyspace] {
		return UserKey(storeKey), nil, nil
	}
	return parseEncodedKey(storeKey)
}

// readIncompleteCommands finds the chunks that are staged, and those that a
// published intent has yet to refer to.
func (c *checker) readIncompleteCommands(page Span) error {
	err := ScanStore(c.store, kv.PrefixRange([]byte{stagingTable}), func(pair kv.Pair) (bool, error) {
		c.pending[string(pair.Key[min(len(pair.Key), 1+chunkIDBytes):])] = true
		return true, nil
	})
	if err != nil {
		return err
	}
	return ScanStore(c.store, IntentRange(), func(pair kv.Pair) (bool, error) {
		intent, err := decodeIntent(pair)
		if err == nil && intent.keyspace == c.keyspace {
			err = c.addIntent(intent)
			if page.Contains(intent.key) {
				c.report.IntentCount++
			}
		}
		if isDamage(err) {
			if len(page.Start) == 0 {
				c.addProblem(intent.key, "intent: %v", err)
			}
			err = nil
		}
		return true, err
	})
}

func isDamage(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, ErrValueMissing)
}

func (c *checker) addIntent(intent intent) error {
	c.pending[string(makeChunkPrefix(c.keyspace, intent.key, intent.steps.chunks))] = true
	steps, err := intent.loadSteps(c.store)
	// The command's own mutations form keys whose references are the pending chunks.
	future := checker{store: c.store, keyspace: c.keyspace, keys: map[string]*storedKey{}}
	for _, step := range steps {
		for _, mutation := range step {
			if mutation.Type == kv.Set && len(mutation.Key) > 0 && err == nil {
				err = future.addPair(kv.Pair{Key: mutation.Key, Value: mutation.Value})
			}
		}
	}
	for _, key := range future.keys {
		for _, value := range key.listChunkedValues() {
			c.pending[string(makeChunkPrefix(c.keyspace, key.state.Key, value.chunks))] = true
		}
	}
	return err
}

// addPair decodes one stored pair. It returns only errors of the store.
func (c *checker) addPair(pair kv.Pair) error {
	userKey, suffix, err := c.parseKey(pair.Key)
	if err == nil {
		key := c.keys[string(userKey)]
		if key == nil {
			key = &storedKey{state: KeyState{Keyspace: c.keyspace, Key: userKey}, chunkLengths: map[string][]int{}}
			c.keys[string(userKey)] = key
		}
		err = key.addPair(c.store, pair, suffix)
	}
	if isDamage(err) {
		c.addProblem(userKey, "table %q: %v", pair.Key[0], err)
		return nil
	}
	return err
}
