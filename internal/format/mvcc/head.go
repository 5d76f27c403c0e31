package mvcc

import (
	"encoding/binary"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
)

// Head holds the records of a key that almost every command needs. All other
// records of the key are in its history, so a scan costs rows and not versions.
// The zero Head is a key without records.
type Head struct {
	// Newest is the newest record of any type.
	Newest *Record
	// Version is the newest Put or Delete. It is either Newest or older.
	Version *Record

	// history bounds the commit timestamps of the key's records in the history table.
	history upperBound
	// rollbacks bounds the commit timestamps of the records with IsRollback.
	rollbacks upperBound
	pointers  pointerList
	// hasQueuedMarker means that the garbage marker is in the queue and not in the history table.
	hasQueuedMarker bool
}

// upperBound is an inclusive bound on a set of timestamps. Removing an element
// does not lower it.
type upperBound struct {
	ts    uint64
	isSet bool
}

func (b *upperBound) add(ts uint64) {
	b.ts, b.isSet = max(b.ts, ts), true
}

// reaches reports whether the set may have an element at or above ts.
func (b upperBound) reaches(ts uint64) bool {
	return b.isSet && b.ts >= ts
}

// holds reports whether the record at commitTS is in the head.
func (h *Head) holds(commitTS uint64) bool {
	return h.Newest != nil && h.Newest.CommitTS == commitTS || h.Version != nil && h.Version.CommitTS == commitTS
}

// listRecords returns the head's distinct records; an unused element is nil.
func (h *Head) listRecords() [2]*Record {
	if h.Version == h.Newest {
		return [2]*Record{h.Newest}
	}
	return [2]*Record{h.Newest, h.Version}
}

// hasGarbage reports whether a high enough safe point removes a record of the head.
func (h *Head) hasGarbage() bool {
	return h.Newest != nil && h.Newest.Type != RecordPut
}

// getGarbageGeneration returns the generation of the head's oldest record that is not a Put.
func (h *Head) getGarbageGeneration() Generation {
	if h.Version != nil && h.Version.Type == RecordDelete {
		return GetGeneration(h.Version.CommitTS)
	}
	return GetGeneration(h.Newest.CommitTS)
}

// makeMarkerKey returns the store key by which garbage collection finds the head of
// key, or nil if it has no garbage.
func (h *Head) makeMarkerKey(key []byte) []byte {
	switch {
	case !h.hasGarbage():
		return nil
	case h.hasQueuedMarker:
		return makeGenerationKey(queueTable, h.getGarbageGeneration(), key)
	}
	return makeEncodedKey(historyTable, key, 0)
}

// computeMaxBytes bounds the length of the encoded head.
func (h *Head) computeMaxBytes() int {
	byteCount := maxHeadOverheadBytes + len(h.pointers)
	for _, record := range h.listRecords() {
		if record != nil {
			byteCount += len(record.Value.data) + len(record.Value.excerpt)
		}
	}
	return byteCount
}

// Bits of a head's first byte.
const (
	headHasOlderVersion = 0x01
	headHasHistory      = 0x02
	headHasRollbacks    = 0x04
	headHasPointers     = 0x08
	headHasQueuedMarker = 0x10
	headUnusedBits      = 0xe0

	// maxHeadOverheadBytes bounds an encoded head without its inline content and pointers.
	maxHeadOverheadBytes = 2 + 2*timestampBytes + 2*maxRecordOverheadBytes
)

// encode returns nil for the zero Head.
func (h *Head) encode() []byte {
	if h.Newest == nil {
		return nil
	}
	capacity := 48 + len(h.pointers)
	if h.Version != nil {
		capacity += len(h.Version.Value.data) + len(h.Version.Value.excerpt)
	}
	hasOlderVersion := h.Version != nil && h.Version != h.Newest
	buffer := append(make([]byte, 0, capacity), getFlag(hasOlderVersion, headHasOlderVersion)|
		getFlag(h.history.isSet, headHasHistory)|getFlag(h.rollbacks.isSet, headHasRollbacks)|
		getFlag(len(h.pointers) > 0, headHasPointers)|getFlag(h.hasQueuedMarker, headHasQueuedMarker))
	for _, bound := range [...]upperBound{h.history, h.rollbacks} {
		if bound.isSet {
			buffer = binary.BigEndian.AppendUint64(buffer, bound.ts)
		}
	}
	if len(h.pointers) > 0 {
		buffer = binaryreader.AppendPrefixed(buffer, h.pointers)
	}
	buffer = appendRecord(buffer, h.Newest)
	if hasOlderVersion {
		buffer = appendRecord(buffer, h.Version)
	}
	return buffer
}

// decodeHead decodes data, placing the newest record in storage. Empty data is
// the zero Head.
func decodeHead(data []byte, storage *Record) (Head, error) {
	if len(data) == 0 {
		return Head{}, nil
	}
	d := newDecoder(data)
	flags := d.ReadUint8()
	head := Head{Newest: storage, hasQueuedMarker: flags&headHasQueuedMarker != 0}
	if flags&headHasHistory != 0 {
		head.history.add(d.ReadBigEndian())
	}
	if flags&headHasRollbacks != 0 {
		head.rollbacks.add(d.ReadBigEndian())
	}
	if flags&headHasPointers != 0 {
		head.pointers = d.ReadPrefixed()
		pointers := newDecoder(head.pointers)
		for pointers.readPointer(); len(pointers.Rest) > 0; {
			pointers.readPointer()
		}
		if pointers.IsInvalid {
			d.Fail()
		}
	}
	d.readRecord(storage)
	if flags&headHasOlderVersion != 0 {
		head.Version = new(Record)
		d.readRecord(head.Version)
		if storage.IsVersion() || !head.Version.IsVersion() || head.Version.CommitTS >= storage.CommitTS {
			d.Fail()
		}
	} else if storage.IsVersion() {
		head.Version = storage
	}
	if flags&headUnusedBits != 0 {
		d.Fail()
	}
	return head, d.checkEnd("head")
}
