package mvcc

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// checker merges the tables of a part in key order at one store version, so that
// concurrent commands cause no false problem and each pair is read once.
type checker struct {
	checkPart
	store  StoreReader
	report CheckReport
	// maxProblemCount bounds report.Problems.
	maxProblemCount int
	// getSafePoint may be nil. safePoint is its last result.
	getSafePoint func() (uint64, error)
	safePoint    uint64
	// pending holds the chunk prefixes of incomplete commands.
	pending map[string]bool
	// intentKeys holds the key of each intent in the span.
	intentKeys [][]byte
}

// tableCursor reads one table a page at a time.
type tableCursor struct {
	// unread is empty once the last page has been read.
	unread kv.Range
	pairs  []kv.Pair
	// key and suffix are parsed from pairs[0] if isParsed is set.
	key, suffix []byte
	isParsed    bool
}

// run checks the span until it ends or the store fails, as it does when the version
// expires. After an error, c.span is what remains and c.report covers the rest.
func (c *checker) run() (err error) {
	var cursors []*tableCursor
	for _, keys := range DataRanges(c.keyspace, c.span) {
		cursors = append(cursors, &tableCursor{unread: keys})
	}
	var completed CheckReport
	var lastKey []byte
	hasProgress := false
	// A pass that fails early still makes progress, because the batches start small.
	const maxBatchKeyCount = 256
	states := make([]storedKey, maxBatchKeyCount)
	err = c.readIncompleteCommands()
	for isFound, batchKeyCount := true, 1; isFound && err == nil; batchKeyCount = min(2*batchKeyCount, maxBatchKeyCount) {
		keyCount := 0
		for isFound && err == nil && keyCount < batchKeyCount {
			if isFound, err = c.readNextKey(cursors, &states[keyCount]); isFound {
				keyCount++
			}
		}
		if err == nil && keyCount > 0 {
			if err = c.checkKeys(states[:keyCount]); err == nil {
				completed, lastKey, hasProgress = c.report, states[keyCount-1].state.Key, true
			}
		}
	}
	if err != nil {
		if c.report = completed; hasProgress {
			c.span.Start = kv.KeyAfter(lastKey)
		}
	}
	for _, key := range c.intentKeys {
		if err == nil || !c.span.Contains(key) {
			c.report.IntentCount++
		}
	}
	return err
}

// checkKeys reads the archived records and queued markers of the keys, and checks the keys.
func (c *checker) checkKeys(keys []storedKey) error {
	var read historyRead
	for index := range keys {
		key := &keys[index]
		firstHandler := len(read.handlers)
		for pointer := range key.state.head.pointers.all {
			read.addArchived(&key.state, pointer)
		}
		for position, handle := range read.handlers[firstHandler:] {
			read.handlers[firstHandler+position] = func(result kv.Result) error {
				if err := handle(result); err != nil {
					c.addProblem(key.state.Key, "table %q: %v", archiveTable, err)
				}
				return nil
			}
		}
		if head := &key.state.head; head.hasQueuedMarker && head.hasGarbage() {
			read.add(kv.Query{Begin: head.makeMarkerKey(key.state.Key)}, func(result kv.Result) error {
				key.hasMarker = len(result.Pairs) > 0 && !key.hasMarker
				return nil
			})
		}
	}
	if err := read.run(c.store); isDamage(err) {
		c.addProblem(keys[0].state.Key, "%d keys were not checked: table %q: %v", len(keys), archiveTable, err)
		return nil
	} else if err != nil {
		return err
	}
	for index := range keys {
		if err := c.checkPointers(&keys[index].state); err != nil {
			return err
		}
		c.checkRecords(&keys[index])
		c.checkChunks(&keys[index])
	}
	return nil
}

// checkPointers reports the missing archived records that garbage collection cannot have removed.
// A collection by key removes the pointer too, so only a range clear of an earlier generation leaves one.
func (c *checker) checkPointers(state *KeyState) (err error) {
	for pointer := range state.head.pointers.all {
		if state.archived[pointer.commitTS] != nil || pointer.generation < GetGeneration(c.safePoint) {
			continue
		}
		// Only a safe point that is read after the record covers every earlier collection.
		if c.safePoint, err = c.readSafePoint(); err != nil {
			return err
		}
		if pointer.generation >= GetGeneration(c.safePoint) {
			c.addProblem(state.Key, "archived version at %d is missing, and the GC safe point has not passed its generation", pointer.commitTS)
		}
	}
	return nil
}

func (c *checker) readSafePoint() (uint64, error) {
	if c.getSafePoint != nil {
		return c.getSafePoint()
	}
	results, err := c.store.ReadStore([]kv.Query{BuildSafePointQuery()})
	if err != nil {
		return 0, err
	}
	return DecodeSafePoint(results[0])
}

// readNextKey fills state with all pairs of the smallest key that the cursors have.
func (c *checker) readNextKey(cursors []*tableCursor, state *storedKey) (isFound bool, err error) {
	var key []byte
	for _, cursor := range cursors {
		if err := c.fill(cursor); err != nil {
			return false, err
		}
		if cursor.isParsed && (!isFound || bytes.Compare(cursor.key, key) < 0) {
			key, isFound = cursor.key, true
		}
	}
	*state = storedKey{state: KeyState{Keyspace: c.keyspace, Key: key}, history: state.history[:0]}
	for _, cursor := range cursors {
		for cursor.isParsed && bytes.Equal(cursor.key, key) {
			pair := cursor.pairs[0]
			cursor.pairs, cursor.isParsed = cursor.pairs[1:], false
			if err := state.addPair(c.store, pair, cursor.suffix); isDamage(err) {
				c.addProblem(key, "table %q: %v", pair.Key[0], err)
			} else if err != nil {
				return false, err
			}
			if err := c.fill(cursor); err != nil {
				return false, err
			}
		}
	}
	return isFound, nil
}

// fill parses the cursor's next pair, unless the table has ended. It reports and skips malformed keys.
func (c *checker) fill(cursor *tableCursor) (err error) {
	for !cursor.isParsed {
		switch {
		case len(cursor.pairs) > 0:
			storeKey := cursor.pairs[0].Key
			if cursor.key, cursor.suffix, err = parseDataKey(storeKey); err != nil {
				c.addProblem(nil, "table %q: %v", storeKey[0], err)
				cursor.pairs = cursor.pairs[1:]
			}
			cursor.isParsed = err == nil
		case cursor.unread.IsEmpty():
			return nil
		default:
			if cursor.pairs, err = readPage(c.store, &cursor.unread); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *checker) addProblem(key []byte, format string, arguments ...any) {
	if c.report.ProblemCount++; len(c.report.Problems) < c.maxProblemCount {
		c.report.Problems = append(c.report.Problems, Problem{c.keyspace, bytes.Clone(key), fmt.Sprintf(format, arguments...)})
	}
}

// readStagedPrefixes finds the chunks and runs that are staged.
func (c *checker) readStagedPrefixes() (err error) {
	c.pending, err = readStagedPrefixes(c.store)
	return err
}

// readIncompleteCommands finds the chunks that are staged, and those that a
// published intent has yet to refer to.
func (c *checker) readIncompleteCommands() error {
	if err := c.readStagedPrefixes(); err != nil {
		return err
	}
	return ScanStore(c.store, IntentRange(), func(pair kv.Pair) (bool, error) {
		intent, err := decodeIntent(pair)
		if err == nil && intent.keyspace == c.keyspace {
			err = c.addIntent(intent)
			if c.span.Contains(intent.key) {
				c.intentKeys = append(c.intentKeys, intent.key)
			}
		}
		if isDamage(err) {
			if len(c.span.Start) == 0 {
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

// addIntent marks as pending the chunks that the command's own mutations refer to.
func (c *checker) addIntent(intent intent) error {
	c.pending[string(makeChunkPrefix(c.keyspace, intent.key, intent.steps.chunks))] = true
	steps, err := intent.loadSteps(c.store)
	if err != nil {
		return err
	}
	for _, step := range steps {
		for _, mutation := range step {
			if mutation.Type != kv.Set || len(mutation.Key) == 0 {
				continue
			}
			key, suffix, err := parseDataKey(mutation.Key)
			future := storedKey{state: KeyState{Keyspace: c.keyspace, Key: key}}
			if err == nil {
				err = future.addPair(c.store, kv.Pair{Key: mutation.Key, Value: mutation.Value}, suffix)
			}
			if err != nil && !isDamage(err) {
				return err
			}
			for _, value := range future.listChunkedValues() {
				c.pending[string(makeChunkPrefix(c.keyspace, key, value.chunks))] = true
			}
		}
	}
	return nil
}
