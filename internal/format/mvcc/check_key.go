package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// storedKey is everything that the tables hold about one key.
type storedKey struct {
	state     KeyState
	hasMarker bool
	history   []*Record
	// chunkLengths holds the lengths of the chunks under each chunk prefix.
	chunkLengths map[string][]int
	// chunkChecksums holds the checksum of their content.
	chunkChecksums map[string]uint32
}

func (k *storedKey) addPair(store StoreReader, pair kv.Pair, suffix []byte) error {
	switch table := pair.Key[0]; {
	case table == lockTable:
		lock, err := DecodeLock(store, k.state.Key, pair.Value)
		if err == nil {
			k.state.SetLock(lock)
		}
		return err
	case table == headTables[k.state.Keyspace]:
		err := k.state.SetHead(pair.Value)
		if err != nil || len(pair.Value) == 0 {
			k.state.head = Head{}
			return fmt.Errorf("%w: invalid head of %d bytes", ErrCorrupt, len(pair.Value))
		}
		return nil
	case table == historyTable && len(suffix) == 0:
		k.hasMarker = true
		return nil
	case table == historyTable:
		record, err := decodeRecord(pair.Value)
		if err != nil || !bytes.Equal(pair.Key, makeHistoryKey(k.state.Key, record.CommitTS)) {
			return fmt.Errorf("%w: history record does not decode or match its store key", ErrCorrupt)
		}
		// Only the value's location matters, and the history can be long.
		record.Value.data, record.Value.excerpt = nil, nil
		k.history = append(k.history, record)
		return nil
	case len(suffix) != chunkIDBytes+chunkIndexBytes:
		return fmt.Errorf("%w: chunk key has a suffix of %d bytes", ErrCorrupt, len(suffix))
	default:
		prefix := pair.Key[:len(pair.Key)-chunkIndexBytes]
		lengths := k.chunkLengths[string(prefix)]
		if !bytes.Equal(pair.Key, makeChunkKey(prefix, len(lengths))) {
			return fmt.Errorf("%w: chunk %d is missing", ErrCorrupt, len(lengths))
		}
		if k.chunkLengths == nil {
			k.chunkLengths, k.chunkChecksums = map[string][]int{}, map[string]uint32{}
		}
		k.chunkLengths[string(prefix)] = append(lengths, len(pair.Value))
		k.chunkChecksums[string(prefix)] = extendChecksum(k.chunkChecksums[string(prefix)], pair.Value)
		return nil
	}
}

// visitRecords is an iterator over the records of the head and the history.
func (k *storedKey) visitRecords(yield func(*Record) bool) {
	for _, record := range k.state.head.listRecords() {
		if record != nil && !yield(record) {
			return
		}
	}
	slices.Values(k.history)(yield)
}

func (k *storedKey) listChunkedValues() []Value {
	var values []Value
	add := func(value Value) {
		if value.isChunked() {
			values = append(values, value)
		}
	}
	if lock := k.state.lock; lock != nil {
		add(lock.Value)
		add(lock.overflow)
	}
	for record := range k.visitRecords {
		add(record.Value)
	}
	return values
}

// checkRecords verifies that the head summarizes the history correctly.
func (c *checker) checkRecords(key *storedKey) {
	head, userKey := &key.state.head, key.state.Key
	if key.state.lock != nil {
		c.report.LockCount++
	}
	if head.Newest != nil {
		c.report.KeyCount++
	}
	if key.hasMarker != head.hasGarbage() {
		c.addProblem(userKey, "garbage marker present: %t, expected: %t, for the head at %d",
			key.hasMarker, head.hasGarbage(), cmp.Or(head.Newest, &Record{}).CommitTS)
	}
	tableRecordCount := len(key.history)
	for _, record := range key.state.archived {
		if record != nil {
			key.history = append(key.history, record)
		}
	}
	for index, record := range key.history {
		switch ts := record.CommitTS; {
		case head.Newest == nil || ts > head.Newest.CommitTS || head.holds(ts):
			c.addProblem(userKey, "history record at %d is not older than the head", ts)
		case index < tableRecordCount && key.state.archived[ts] != nil:
			c.addProblem(userKey, "history record at %d is also in the archive", ts)
		case index < tableRecordCount && !head.history.reaches(ts):
			c.addProblem(userKey, "history record at %d is above the head's history bound", ts)
		case record.IsVersion() && (head.Version == nil || ts > head.Version.CommitTS):
			c.addProblem(userKey, "history version at %d is newer than the head's version", ts)
		}
	}
	for record := range key.visitRecords {
		c.report.RecordCount++
		if record.IsRollback() && !head.rollbacks.reaches(record.CommitTS) {
			c.addProblem(userKey, "rollback at %d is above the head's rollback bound", record.CommitTS)
		}
		if record.Type == RecordRollback && record.StartTS != record.CommitTS {
			c.addProblem(userKey, "rollback at %d has start timestamp %d", record.CommitTS, record.StartTS)
		}
	}
}

// checkChunks verifies that each value is complete and that each chunk has
// exactly one owner.
func (c *checker) checkChunks(key *storedKey) {
	for _, value := range key.listChunkedValues() {
		prefix := string(makeChunkPrefix(c.keyspace, key.state.Key, value.chunks))
		lengths := key.chunkLengths[prefix]
		delete(key.chunkLengths, prefix)
		c.report.ChunkCount += len(lengths)
		isComplete := len(lengths) == value.countChunks()
		for index, length := range lengths {
			isComplete = isComplete && length == min(value.chunkBytes, value.length-index*value.chunkBytes)
		}
		if !isComplete {
			c.addProblem(key.state.Key, "value %v of %d bytes is incomplete or has two owners", value.chunks, value.length)
		} else if value.checksum != 0 && key.chunkChecksums[prefix] != value.checksum {
			c.addProblem(key.state.Key, "value %v of %d bytes does not match its checksum", value.chunks, value.length)
		}
	}
	for prefix, lengths := range key.chunkLengths {
		if c.pending[prefix] {
			c.report.StagedChunkCount += len(lengths)
		} else {
			c.addProblem(key.state.Key, "%d chunks of value %x have no owner", len(lengths), prefix[len(prefix)-chunkIDBytes:])
		}
	}
}
