package mvcc

import "encoding/binary"

// Head holds the records of a key that almost every command needs. All other
// records of the key are in its history, so a scan costs rows and not versions.
// The zero Head is a key without records.
type Head struct {
	// Newest is the newest record of any type.
	Newest *Record
	// Version is the newest Put or Delete. It is either Newest or older.
	Version *Record

	// history bounds the commit timestamps in the key's history.
	history upperBound
	// rollbacks bounds the commit timestamps of the records with IsRollback.
	rollbacks upperBound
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

// Bits of a head's first byte.
const (
	headHasOlderVersion = 0x01
	headHasHistory      = 0x02
	headHasRollbacks    = 0x04
	headUnusedBits      = 0xf8

	// maxHeadOverheadBytes bounds an encoded head without its inline content.
	maxHeadOverheadBytes = 1 + 2*timestampBytes + 2*maxRecordOverheadBytes
)

// encode returns nil for the zero Head.
func (h *Head) encode() []byte {
	if h.Newest == nil {
		return nil
	}
	capacity := 64
	if h.Version != nil {
		capacity += len(h.Version.Value.data)
	}
	hasOlderVersion := h.Version != nil && h.Version != h.Newest
	buffer := append(make([]byte, 0, capacity), getFlag(hasOlderVersion, headHasOlderVersion)|
		getFlag(h.history.isSet, headHasHistory)|getFlag(h.rollbacks.isSet, headHasRollbacks))
	for _, bound := range [...]upperBound{h.history, h.rollbacks} {
		if bound.isSet {
			buffer = binary.BigEndian.AppendUint64(buffer, bound.ts)
		}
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
	head := Head{Newest: storage}
	if flags&headHasHistory != 0 {
		head.history.add(d.ReadBigEndian())
	}
	if flags&headHasRollbacks != 0 {
		head.rollbacks.add(d.ReadBigEndian())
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
	return head, d.finish("head")
}
