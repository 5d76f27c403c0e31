package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/format/rowv2"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxChunkBytes is the chunk length. FoundationDB handles values of this order
// best, although it allows 100 kB.
const maxChunkBytes = 16 << 10

// minExcerptRatio is the least length of a value over that of its excerpt, which is stored in addition.
const minExcerptRatio = 8

// FormatVersion3 is the first format that excludes all nodes of release 955d00c, and has one stored form of each key.
const FormatVersion3 = 3

// FormatVersion4 is the first format that excludes all nodes of release 0.5.0. Whatever that release cannot read needs it.
const FormatVersion4 = 4

// Format holds the choices that a writer makes. Readers need none of them.
type Format struct {
	// Version is the format that every node of the cluster can read.
	Version uint64
	Limits  kv.Limits
	// InlineValueBytes is the longest value that is stored inside its lock or record.
	InlineValueBytes int
	// NewChunkID returns an identifier that was never returned before.
	NewChunkID func() ChunkID
}

// ShortenSpan returns a span that contains the same stored keys and whose bounds
// have a limited length.
func (f *Format) ShortenSpan(span Span) Span {
	maxBytes := f.Limits.KeyBytes
	return Span{Start: span.Start[:min(len(span.Start), maxBytes)], End: span.End[:min(len(span.End), maxBytes)]}
}

// Batch turns the buffered changes of one command into store mutations.
type Batch struct {
	Format *Format
	// FirstGeneration is the oldest generation that garbage collection has not begun to clear.
	FirstGeneration Generation
	// RegionStart is the first key of the region in the batch's keyspace.
	RegionStart []byte
	// Updates describes the new state of each changed key.
	Updates []KeyUpdate

	// chunks are invisible until mutations refer to them.
	chunks    []kv.Mutation
	mutations []kv.Mutation
}

// KeyUpdate is what a Batch changes for one key.
type KeyUpdate struct {
	Key                          []byte
	HasLockChange, HasHeadChange bool
	// HasRecordChange covers the head and the history.
	HasRecordChange bool
	// Lock is the lock as it is stored, or nil.
	Lock *Lock
	// Head is the encoded head, or nil.
	Head []byte

	// mutationEnd is the end of the key's mutations in Batch.mutations.
	mutationEnd int
}

// keyEncoder holds the working state of Batch.AddKey.
type keyEncoder struct {
	*Batch
	store StoreReader
	state *KeyState
	// The chunks of a released value are removed unless it is also retained.
	released, retained []Value
	// hasRemovedVersion is set from the newest change that removes a Put or Delete.
	hasRemovedVersion bool
}

// AddKey encodes the buffered changes of state. Its lock must be loaded if the
// lock changes, and its head if a record changes.
func (b *Batch) AddKey(store StoreReader, state *KeyState) error {
	hasLockChange, hasRecordChange := state.DescribeChanges()
	update := KeyUpdate{Key: state.Key, HasLockChange: hasLockChange && state.GetLock() != state.lock, HasRecordChange: hasRecordChange}
	if !update.HasLockChange && !hasRecordChange {
		return nil
	}
	maxBytes := b.Format.getMaxKeyBytes()
	// A key above maxBytes has a record only in format 2.
	isStorable := len(state.Key) <= maxBytes || state.head.Newest != nil
	acceptsAnyChange := len(state.Key) < maxBytes || state.Keyspace != Transactional && isStorable
	if len(state.Key) != maxBytes {
		// Only a result of ShortenKey needs the whole key.
		if err := state.dropAttachedKeys(); err != nil {
			return err
		}
	}
	if !acceptsAnyChange && slices.ContainsFunc(state.changes, func(change Change) bool {
		return change.Lock != nil || change.Record != nil && change.Record.Type != RecordRollback && !change.Record.HasKey
	}) {
		return fmt.Errorf("%w: the limit is %d bytes", ErrKeyTooLarge, maxBytes)
	}
	if !isStorable {
		// A region bound of format 2 separates the key from the result of ShortenKey. The key can never be locked, so its rollback needs no record.
		return nil
	}
	if b.mutations == nil {
		b.mutations = make([]kv.Mutation, 0, 3*max(cap(b.Updates), 1))
	}
	encoder := keyEncoder{Batch: b, store: store, state: state}
	if update.HasLockChange {
		update.Lock = encoder.encodeLockChange()
	}
	if hasRecordChange {
		if err := encoder.encodeRecordChanges(&update); err != nil {
			return err
		}
	}
	encoder.removeReleasedChunks()
	update.mutationEnd = len(b.mutations)
	b.Updates = append(b.Updates, update)
	return nil
}

// put sets key, or clears it if value is nil.
func (b *Batch) put(key, value []byte) {
	mutation := kv.Mutation{Type: kv.Set, Key: key, Value: value}
	if value == nil {
		mutation.Type = kv.Clear
	}
	b.mutations = append(b.mutations, mutation)
}

// addChunks stores data in new chunks of key.
func (b *Batch) addChunks(keyspace Keyspace, key, data []byte) Value {
	value := Value{length: len(data), chunks: b.Format.NewChunkID(), chunkBytes: min(maxChunkBytes, b.Format.Limits.ValueBytes)}
	if b.Format.Version >= FormatVersion4 {
		value.checksum = extendChecksum(0, data)
	}
	prefix := makeChunkPrefix(keyspace, key, value.chunks)
	index := 0
	for chunk := range slices.Chunk(data, value.chunkBytes) {
		b.chunks = append(b.chunks, kv.Mutation{Type: kv.Set, Key: makeChunkKey(prefix, index), Value: chunk})
		index++
	}
	return value
}

// retain returns value in its stored form.
func (e *keyEncoder) retain(value Value, maxInlineBytes int) Value {
	maxInlineBytes = max(0, min(maxInlineBytes, e.Format.Limits.ValueBytes-maxHeadOverheadBytes-len(e.state.head.pointers)))
	if value.isChunked() {
		if value.data = nil; len(value.excerpt) > maxInlineBytes {
			value.excerpt = nil
		}
		e.retained = append(e.retained, value)
	} else if data := value.data; value.length > maxInlineBytes {
		if value = e.addChunks(e.state.Keyspace, e.state.Key, data); e.Format.Version >= FormatVersion3 && e.state.Keyspace == Transactional {
			value.excerpt = rowv2.MakeExcerpt(data, min(maxInlineBytes, len(data)/minExcerptRatio))
		}
	}
	return value
}

func (e *keyEncoder) release(value Value) {
	if value.isChunked() {
		e.released = append(e.released, value)
	}
}

func (e *keyEncoder) removeReleasedChunks() {
	for _, value := range e.released {
		if !slices.ContainsFunc(e.retained, func(other Value) bool { return other.chunks == value.chunks }) {
			e.mutations = append(e.mutations, clearChunks(e.state.Keyspace, e.state.Key, value))
		}
	}
}

func clearChunks(keyspace Keyspace, key []byte, value Value) kv.Mutation {
	prefix := makeChunkPrefix(keyspace, key, value.chunks)
	if value.countChunks() == 1 {
		return kv.Mutation{Type: kv.Clear, Key: makeChunkKey(prefix, 0)}
	}
	return clearRange(kv.PrefixRange(prefix))
}

func (e *keyEncoder) encodeLockChange() *Lock {
	if old := e.state.lock; old != nil {
		e.release(old.Value)
		e.release(old.overflow)
	}
	lock := e.state.GetLock()
	if lock == nil {
		e.put(LockKey(e.state.Key), nil)
		return nil
	}
	if value := e.retain(lock.Value, e.Format.InlineValueBytes); value.isChunked() || lock.overflow.isChunked() {
		stored := *lock
		stored.Value, stored.overflow = value, Value{}
		lock = &stored
	}
	data := appendLock(make([]byte, 0, 64+len(lock.Primary)+len(lock.Value.data)), lock)
	if len(data) > e.Format.Limits.ValueBytes {
		stored := *lock
		stored.overflow = e.addChunks(Transactional, e.state.Key, data)
		lock, data = &stored, appendValue([]byte{lockOverflowHeader}, stored.overflow)
	}
	e.put(LockKey(e.state.Key), data)
	return lock
}

// encodeRecordChanges computes the new head and moves records between it and
// the history, so that each record is in exactly one of the two.
func (e *keyEncoder) encodeRecordChanges(update *KeyUpdate) error {
	state := e.state
	changes := e.retainRecordChanges()
	state.DropCollectedPointers(e.FirstGeneration)
	old := &state.head
	head := Head{history: old.history, rollbacks: old.rollbacks, pointers: old.pointers}
	var err error
	if head.Newest, err = state.SeekRecord(e.store, 0, MaxTimestamp); err != nil {
		return err
	}
	if head.Version = head.Newest; head.Newest != nil && !head.Newest.IsVersion() {
		if head.Version, err = state.GetVersion(e.store, MaxTimestamp); err != nil {
			return err
		}
	}

	for _, change := range changes {
		if err := e.encodeRecordChange(change, &head); err != nil {
			return err
		}
		update.HasHeadChange = update.HasHeadChange || old.holds(change.CommitTS) || head.holds(change.CommitTS)
	}
	for _, record := range old.listRecords() {
		if record != nil && !head.holds(record.CommitTS) && state.seekChange(record.CommitTS, record.CommitTS) == nil && !e.archive(&head, record) {
			e.putHistory(&head, record)
		}
	}
	for _, record := range head.listRecords() {
		if record != nil && !old.holds(record.CommitTS) && state.seekChange(record.CommitTS, record.CommitTS) == nil &&
			!e.removeArchived(&head, record.CommitTS) {
			e.put(makeHistoryKey(state.Key, record.CommitTS), nil)
		}
	}

	e.encodeMarkerChange(&head)
	if update.HasHeadChange = update.HasHeadChange || head.history != old.history || head.rollbacks != old.rollbacks ||
		head.hasQueuedMarker != old.hasQueuedMarker || !bytes.Equal(head.pointers, old.pointers); update.HasHeadChange {
		update.Head = head.encode()
		e.put(HeadKey(state.Keyspace, state.Key), update.Head)
	}
	return nil
}

// encodeMarkerChange gives head its garbage marker. One in the history table stays there.
func (e *keyEncoder) encodeMarkerChange(head *Head) {
	old := &e.state.head
	head.hasQueuedMarker = head.hasGarbage() && (old.hasQueuedMarker || !old.hasGarbage()) && e.isGenerationOpen(head.getGarbageGeneration())
	oldKey, newKey := old.makeMarkerKey(e.state.Key), head.makeMarkerKey(e.state.Key)
	if bytes.Equal(oldKey, newKey) {
		return
	}
	// A range clear removes the markers of a generation that is being collected.
	if oldKey != nil && (!old.hasQueuedMarker || e.isGenerationOpen(old.getGarbageGeneration())) {
		e.put(oldKey, nil)
	}
	if newKey != nil {
		e.put(newKey, []byte{})
	}
}

// retainRecordChanges returns the record changes, newest first, after giving each its stored value.
func (e *keyEncoder) retainRecordChanges() []*Change {
	changes := make([]*Change, 0, len(e.state.changes))
	for index := range e.state.changes {
		change := &e.state.changes[index]
		if change.IsLock {
			continue
		}
		if change.Record != nil {
			maxInlineBytes := e.Format.InlineValueBytes
			if _, isArchived := e.state.head.pointers.seek(change.CommitTS, change.CommitTS); isArchived {
				// rewriteArchived needs an inline value, even if InlineValueBytes was lowered.
				maxInlineBytes = e.Format.Limits.ValueBytes
			}
			if value := e.retain(change.Record.Value, maxInlineBytes); value.isChunked() {
				stored := *change.Record
				stored.Value = value
				change.Record = &stored
			}
		}
		changes = append(changes, change)
	}
	slices.SortFunc(changes, func(a, b *Change) int { return cmp.Compare(b.CommitTS, a.CommitTS) })
	return changes
}

func (e *keyEncoder) encodeRecordChange(change *Change, head *Head) error {
	replaced, err := e.state.seekStored(e.store, change.CommitTS, change.CommitTS, false)
	if err != nil {
		return err
	}
	if replaced != nil {
		e.release(replaced.Value)
		if replaced.IsVersion() && (change.Record == nil || !change.Record.IsVersion()) {
			e.hasRemovedVersion = true
			if err := e.unarchiveBelow(head, change.CommitTS); err != nil {
				return err
			}
		}
	}
	if change.Record != nil && change.Record.IsRollback() {
		head.rollbacks.add(change.CommitTS)
	}
	if replaced != nil && e.rewriteArchived(head, change.Record) {
		return nil
	}
	wasArchived := e.removeArchived(head, change.CommitTS)
	if change.Record != nil && !head.holds(change.CommitTS) {
		e.putHistory(head, change.Record)
	} else if replaced != nil && !wasArchived && !e.state.head.holds(change.CommitTS) {
		e.put(makeHistoryKey(e.state.Key, change.CommitTS), nil)
	}
	return nil
}

func (e *keyEncoder) putHistory(head *Head, record *Record) {
	head.history.add(record.CommitTS)
	e.put(makeHistoryKey(e.state.Key, record.CommitTS), encodeRecord(record))
}
