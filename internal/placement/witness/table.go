package witness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/format/witnessproto"
)

const (
	// These bound what the encoding adds to an entry's data, and to a batch's entries.
	entryOverheadBytes, batchOverheadBytes = 2 * binary.MaxVarintLen64, 3 * binary.MaxVarintLen64
	// Entries may take 1/4 of the file and batch headers 1/16, so a snapshot leaves space in its half.
	entryShareDivisor, batchShareDivisor = 4, 16
)

var (
	errSealed = errors.New("incarnation is sealed")
	errFull   = errors.New("witness is full")
)

// table holds the entries that the store may lack, in memory and in a blockLog.
type table struct {
	maxEntryBytes, maxIncarnationCount int

	mutex        sync.Mutex
	incarnations map[uint64]*incarnationState
	entryBytes   int
	// addedCount counts the entries ever added.
	addedCount uint64

	// syncLock guards the fields below. It is taken before mutex.
	syncLock *semaphore.Weighted
	log      blockLog
	// syncedCount is the addedCount that the log has reached. It can be read without syncLock.
	syncedCount atomic.Uint64
	payload     []byte
}

type incarnationState struct {
	witnessproto.Batch
	// lastIndex is that of the newest entry, and writtenIndex that of the newest one passed to the log.
	lastIndex, writtenIndex uint64
	// isComplete is witnessproto.Message.IsComplete. Neither flag is stored: a disk may be old,
	// and the revoked fence stands for the seal after a restart.
	isComplete, isSealed bool
}

func loadTable(file File, clusterID uint64) (*table, error) {
	t := &table{
		maxEntryBytes: file.GetSize() / entryShareDivisor, maxIncarnationCount: file.GetSize() / batchShareDivisor / batchOverheadBytes,
		incarnations: map[uint64]*incarnationState{}, syncLock: semaphore.NewWeighted(1), log: blockLog{file: file, clusterID: clusterID},
	}
	// A killed process can leave the newest half unsynced, and the next snapshot overwrites the other.
	if err := file.Sync(); err != nil {
		return nil, err
	}
	payloads, err := t.log.load()
	if err != nil {
		return nil, err
	}
	batches, err := witnessproto.DecodeBatches(payloads)
	if err != nil {
		return nil, err
	}
	for _, batch := range batches {
		state, err := t.getState(batch.Incarnation)
		if err != nil {
			return nil, err
		}
		t.raiseFloor(state, batch.Floor)
		t.appendEntries(state, state.selectNew(batch.Entries))
	}
	return t, nil
}

// getState creates the incarnation's state if necessary.
func (t *table) getState(incarnation uint64) (*incarnationState, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.incarnations[incarnation] == nil {
		if len(t.incarnations) >= t.maxIncarnationCount {
			return nil, fmt.Errorf("%w: it has %d incarnations", errFull, len(t.incarnations))
		}
		t.incarnations[incarnation] = &incarnationState{Batch: witnessproto.Batch{Incarnation: incarnation}}
	}
	return t.incarnations[incarnation], nil
}

// selectFrom returns the entries at or above index.
func selectFrom(entries []witnessproto.Entry, index uint64) []witnessproto.Entry {
	start, _ := slices.BinarySearchFunc(entries, index, func(entry witnessproto.Entry, index uint64) int { return cmp.Compare(entry.Index, index) })
	return entries[start:]
}

// selectNew skips the entries that a new stream repeats.
func (s *incarnationState) selectNew(entries []witnessproto.Entry) []witnessproto.Entry {
	return selectFrom(entries, max(s.Floor, s.lastIndex+1))
}

func sumBytes(entries []witnessproto.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += entryOverheadBytes + len(entry.Data)
	}
	return byteCount
}

// raiseFloor requires the mutex.
func (t *table) raiseFloor(state *incarnationState, floor uint64) {
	state.Floor = max(state.Floor, floor)
	kept := selectFrom(state.Entries, state.Floor)
	dropped := state.Entries[:len(state.Entries)-len(kept)]
	state.Entries, t.entryBytes = kept, t.entryBytes-sumBytes(dropped)
	clear(dropped)
}

// appendEntries requires the mutex.
func (t *table) appendEntries(state *incarnationState, entries []witnessproto.Entry) {
	for _, entry := range entries {
		// An alias would keep the whole message in memory.
		state.Entries, state.lastIndex = append(state.Entries, witnessproto.Entry{Index: entry.Index, Data: bytes.Clone(entry.Data)}), entry.Index
	}
	t.entryBytes, t.addedCount = t.entryBytes+sumBytes(entries), t.addedCount+uint64(len(entries))
	heldBytes.Set(float64(t.entryBytes))
}

// add takes all of a batch's entries or none. After an error its stream must end, so that no entry is skipped.
func (t *table) add(state *incarnationState, batch witnessproto.Batch) (addedCount uint64, _ error) {
	if batch.Incarnation != state.Incarnation {
		return 0, fmt.Errorf("batch of incarnation %d is on a stream of incarnation %d", batch.Incarnation, state.Incarnation)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state.isSealed {
		return 0, errSealed
	}
	t.raiseFloor(state, batch.Floor)
	entries := state.selectNew(batch.Entries)
	if byteCount := sumBytes(entries); t.entryBytes+byteCount > t.maxEntryBytes {
		return 0, fmt.Errorf("%w: it holds %d of %d bytes, and the batch has %d", errFull, t.entryBytes, t.maxEntryBytes, byteCount)
	}
	t.appendEntries(state, entries)
	state.isComplete = true
	return t.addedCount, nil
}

// sync makes the entries durable up to requiredCount, a result of add. Concurrent calls share a write.
func (t *table) sync(ctx context.Context, requiredCount uint64) error {
	if t.syncedCount.Load() >= requiredCount {
		return nil
	}
	if err := t.syncLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.syncLock.Release(1)
	if t.syncedCount.Load() >= requiredCount {
		return nil
	}
	startTime := time.Now()
	addedCount := t.encodePayload(false)
	isSnapshot := !t.log.hasSpace(len(t.payload))
	if isSnapshot {
		addedCount = t.encodePayload(true)
	}
	if err := t.log.write(t.payload, isSnapshot); err != nil {
		syncFailures.Inc()
		return fmt.Errorf("write %s: %w", fileName, err)
	}
	t.syncedCount.Store(addedCount)
	syncSeconds.Observe(time.Since(startTime).Seconds())
	return nil
}

// encodePayload encodes all entries, or those that no earlier payload had. It requires syncLock.
func (t *table) encodePayload(isSnapshot bool) (addedCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.payload = t.payload[:0]
	for _, state := range t.incarnations {
		batch := state.Batch
		if !isSnapshot {
			batch.Entries = selectFrom(batch.Entries, state.writtenIndex+1)
		}
		if state.writtenIndex = state.lastIndex; len(batch.Entries) > 0 {
			t.payload = batch.Append(t.payload)
		}
	}
	return t.addedCount
}

// seal returns every entry that add has accepted or ever will, synced or not.
func (t *table) seal(state *incarnationState) witnessproto.Message {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state.isSealed = true
	response := witnessproto.Message{IsComplete: state.isComplete, Batch: state.Batch}
	response.Batch.Entries = slices.Clone(state.Entries)
	return response
}

func (t *table) listStates() []*incarnationState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.incarnations))
}

// remove leaves state sealed for the streams that still refer to it.
func (t *table) remove(state *incarnationState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.incarnations, state.Incarnation)
	t.entryBytes -= sumBytes(state.Entries)
	state.Entries, state.isSealed, state.isComplete = nil, true, false
	heldBytes.Set(float64(t.entryBytes))
}
