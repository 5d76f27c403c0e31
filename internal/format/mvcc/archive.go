package mvcc

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// A Put that a newer version displaces from the head is appended to the archive: its
// store key starts with the generation, a period of 33 s, in which it was displaced.
// Such writes fill few pages, and a generation below the safe point is all garbage, so
// a range clear collects it. The head has a pointer to each archived record; a pointer
// whose record was collected is harmless. See journal/history-archive.md.

// Generation numbers the periods of SQL time.
type Generation uint32

const (
	// generationShift drops the 18 logical bits and 15 bits of milliseconds.
	generationShift = 18 + 15
	generationBytes = 4
	// maxPointerCount bounds the size of a head. Further records go to the history table,
	// where a seek finds one among any number.
	maxPointerCount = 8
	maxPointerBytes = timestampBytes + binary.MaxVarintLen32
)

// GetGeneration returns the generation of a SQL timestamp.
func GetGeneration(ts uint64) Generation {
	return Generation(ts >> generationShift)
}

// GetArchiveRange returns the store keys of span in the generation of archiveKey.
func GetArchiveRange(archiveKey []byte, span Span) kv.Range {
	return makeGenerationRange(archiveTable, Generation(binary.BigEndian.Uint32(archiveKey[1:])), span)
}

// archivePointer locates an archived record of a key.
type archivePointer struct {
	commitTS uint64
	// generation is not below that of commitTS.
	generation Generation
}

func (p archivePointer) makeKey(key []byte) []byte {
	return binary.BigEndian.AppendUint64(makeGenerationKey(archiveTable, p.generation, key), ^p.commitTS)
}

// pointerList is a head's encoded pointers, in no order.
type pointerList []byte

func (l pointerList) add(p archivePointer) pointerList {
	l = binary.BigEndian.AppendUint64(slices.Grow(slices.Clip(l), maxPointerBytes), p.commitTS)
	return binary.AppendUvarint(l, uint64(p.generation-GetGeneration(p.commitTS)))
}

func (d *decoder) readPointer() archivePointer {
	commitTS, delta := d.ReadBigEndian(), d.ReadUvarint()
	return archivePointer{commitTS: commitTS, generation: GetGeneration(commitTS) + Generation(delta)}
}

func (l pointerList) all(yield func(archivePointer) bool) {
	for d := newDecoder(l); len(d.Rest) > 0 && yield(d.readPointer()); {
	}
}

func (l pointerList) count() (count int) {
	for range l.all {
		count++
	}
	return count
}

// remove returns the list without the matching pointers. It does not modify l.
func (l pointerList) remove(matches func(archivePointer) bool) pointerList {
	for d := newDecoder(l); len(d.Rest) > 0; {
		if start := len(l) - len(d.Rest); matches(d.readPointer()) {
			l = slices.Concat(l[:start], d.Rest)
		}
	}
	return l
}

// seek returns the newest pointer in [minTS, maxTS].
func (l pointerList) seek(minTS, maxTS uint64) (found archivePointer, isFound bool) {
	for p := range l.all {
		if minTS <= p.commitTS && p.commitTS <= maxTS {
			found, isFound, minTS = p, true, p.commitTS
		}
	}
	return found, isFound
}

// DropCollectedPointers forgets the archived records of the generations below first.
func (k *KeyState) DropCollectedPointers(first Generation) {
	k.head.pointers = k.head.pointers.remove(func(p archivePointer) bool { return p.generation < first })
}

// GetCollectedTS returns 0 unless a read has missed an archived record. Otherwise the result
// is at most the safe point, and at least the commit timestamp of the version that replaced it.
func (k *KeyState) GetCollectedTS() uint64 {
	if k.firstKeptGeneration == 0 || k.head.Newest == nil {
		return 0
	}
	return min(uint64(k.firstKeptGeneration)<<generationShift-1, k.head.Newest.CommitTS)
}

// addArchived requests the record of p, unless state has it.
func (r *historyRead) addArchived(state *KeyState, p archivePointer) {
	if _, isLoaded := state.archived[p.commitTS]; isLoaded {
		return
	}
	r.references = append(r.references, archiveReference{state, p})
	r.add(kv.Query{Begin: p.makeKey(state.Key)}, func(result kv.Result) (err error) {
		var record *Record
		// An empty value hides a removed record in a run.
		if len(result.Pairs) > 0 && len(result.Pairs[0].Value) > 0 {
			if record, err = decodeRecord(result.Pairs[0].Value); err != nil || record.CommitTS != p.commitTS || record.Type != RecordPut {
				return fmt.Errorf("%w: archived record does not match its pointer at %d", ErrCorrupt, p.commitTS)
			}
		}
		if state.archived == nil {
			state.archived = map[uint64]*Record{}
		}
		state.archived[p.commitTS] = record
		return nil
	})
}

type archiveReference struct {
	state   *KeyState
	pointer archivePointer
}

func (r archiveReference) isMissing() bool {
	record, isLoaded := r.state.archived[r.pointer.commitTS]
	return isLoaded && record == nil
}

func (r archiveReference) makeHeadQuery() kv.Query {
	return kv.Query{Begin: HeadKey(r.state.Keyspace, r.state.Key)}
}

// isInHead reports whether the result of makeHeadQuery has the pointer.
func (r archiveReference) isInHead(result kv.Result) (bool, error) {
	if len(result.Pairs) == 0 {
		return false, nil
	}
	head, err := decodeHead(result.Pairs[0].Value, new(Record))
	p, isFound := head.pointers.seek(r.pointer.commitTS, r.pointer.commitTS)
	return isFound && p == r.pointer, err
}

// verifyPointers returns ErrValueMissing unless the stored heads still have the pointers to the records that one in the history table
// may supersede. A range deletion removes heads and the history table but not the archive, so an earlier head can lead to a superseded Put.
func verifyPointers(store StoreReader, references []archiveReference) error {
	read := historyRead{isCoalesced: true}
	for _, reference := range references {
		state, commitTS := reference.state, reference.pointer.commitTS
		if state.archived[commitTS] == nil || !state.head.history.reaches(commitTS) {
			continue
		}
		read.add(reference.makeHeadQuery(), func(result kv.Result) error {
			isFound, err := reference.isInHead(result)
			if err == nil && !isFound {
				return ErrValueMissing
			}
			return err
		})
	}
	return read.run(store)
}

// verifyMissingRecords returns ErrCorrupt for a missing record that was not collected. A range clear removes
// only the generations below that of the safe point, and every other removal takes the pointer with it.
func verifyMissingRecords(store LiveReader, references []archiveReference) error {
	safePoint := store.GetMaxCollectedTS()
	for _, reference := range references {
		if !reference.isMissing() || reference.pointer.generation < GetGeneration(safePoint) {
			continue
		}
		// Both are read after the record, so they show any collection that has removed it.
		results, err := store.ReadStore([]kv.Query{reference.makeHeadQuery(), BuildSafePointQuery()})
		if err == nil {
			safePoint, err = DecodeSafePoint(results[1])
		}
		if err != nil {
			return err
		}
		switch isFound, err := reference.isInHead(results[0]); {
		case err != nil:
			return err
		case !isFound || reference.pointer.generation < GetGeneration(safePoint):
		case store.CanMissDeletion():
			// A later owner's checkpoint clears the record before it writes the head.
			return ErrValueMissing
		default:
			return fmt.Errorf("%w: archived version at %d is missing, and GC safe point %d has not passed its generation",
				ErrCorrupt, reference.pointer.commitTS, safePoint)
		}
	}
	return nil
}

// finishMissingRecords takes the missing records for collected, or forgets them if the read has failed.
func finishMissingRecords(references []archiveReference, hasFailed bool) {
	for _, reference := range references {
		if state := reference.state; reference.isMissing() && hasFailed {
			delete(state.archived, reference.pointer.commitTS)
		} else if reference.isMissing() {
			state.firstKeptGeneration = max(state.firstKeptGeneration, reference.pointer.generation+1)
		}
	}
}

// archive stores a record that leaves the head. It reports false if the record
// belongs in the history table.
func (e *keyEncoder) archive(head *Head, record *Record) bool {
	// A Put is garbage once the safe point passes the next version. A range clear would
	// leave its chunks behind.
	successor := head.Version
	if record.Type != RecordPut || record.Value.isChunked() || !e.isGenerationOpen(GetGeneration(successor.CommitTS)) ||
		head.pointers.count() == maxPointerCount || head.computeMaxBytes()+maxPointerBytes > e.Format.Limits.ValueBytes {
		return false
	}
	p := archivePointer{commitTS: record.CommitTS, generation: GetGeneration(successor.CommitTS)}
	head.pointers = head.pointers.add(p)
	e.put(p.makeKey(e.state.Key), encodeRecord(record))
	return true
}

// rewriteArchived replaces an archived record under its store key, and reports whether it could.
// A reader that has an older head would take a moved record for a collected one. record may be nil.
func (e *keyEncoder) rewriteArchived(head *Head, record *Record) bool {
	if record == nil || record.Type != RecordPut || record.Value.isChunked() || e.hasRemovedVersion || head.holds(record.CommitTS) {
		return false
	}
	p, isFound := head.pointers.seek(record.CommitTS, record.CommitTS)
	if isFound {
		e.put(p.makeKey(e.state.Key), encodeRecord(record))
	}
	return isFound
}

// removeArchived removes the archived record at commitTS, and reports whether head pointed to one.
func (e *keyEncoder) removeArchived(head *Head, commitTS uint64) bool {
	p, isFound := head.pointers.seek(commitTS, commitTS)
	if isFound {
		head.pointers = head.pointers.remove(func(other archivePointer) bool { return other == p })
		e.put(p.makeKey(e.state.Key), nil)
	}
	return isFound
}

// unarchiveBelow moves the archived records before commitTS to the history table. Their
// generation relies on the next version, and the version at commitTS is being removed.
func (e *keyEncoder) unarchiveBelow(head *Head, commitTS uint64) error {
	for p := range head.pointers.all {
		if p.commitTS < commitTS && e.state.seekChange(p.commitTS, p.commitTS) == nil {
			record, err := e.state.seekHistory(e.store, p.commitTS, p.commitTS, false)
			if err != nil {
				return err
			}
			if e.removeArchived(head, p.commitTS); record != nil {
				e.putHistory(head, record)
			}
		}
	}
	return nil
}

func (b *Batch) isGenerationOpen(generation Generation) bool {
	return generation >= b.FirstGeneration
}
