package mvcc

import (
	"encoding/binary"
	"fmt"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
)

// maxValueBytes bounds the length that a decoder accepts for a chunked value.
const maxValueBytes = 1 << 31

// checksumShift places a value's checksum above its chunk length, in one integer.
const checksumShift = 32

func appendValue(buffer []byte, value Value) []byte {
	if !value.isChunked() {
		return append(binary.AppendUvarint(buffer, uint64(value.length)<<1), value.data...)
	}
	buffer = binary.AppendUvarint(buffer, uint64(value.length)<<1|1)
	buffer = binary.AppendUvarint(buffer, value.chunks.Incarnation)
	buffer = binary.AppendUvarint(buffer, value.chunks.Sequence)
	if value.excerpt != nil {
		// No value has the chunk length 0.
		buffer = binaryreader.AppendPrefixed(append(buffer, 0), value.excerpt)
	}
	return binary.AppendUvarint(buffer, uint64(value.checksum)<<checksumShift|uint64(value.chunkBytes))
}

func (d *decoder) readValue() Value {
	header := d.ReadUvarint()
	length := header >> 1
	if header&1 == 0 {
		return NewValue(d.ReadBytes(length))
	}
	id := ChunkID{Incarnation: d.ReadUvarint(), Sequence: d.ReadUvarint()}
	var excerpt []byte
	chunkBytes := d.ReadUvarint()
	if chunkBytes == 0 {
		if excerpt, chunkBytes = d.ReadPrefixed(), d.ReadUvarint(); len(excerpt) == 0 {
			d.Fail()
		}
	}
	checksum, chunkBytes := uint32(chunkBytes>>checksumShift), chunkBytes&(1<<checksumShift-1)
	if id.Sequence == 0 || length == 0 || length > maxValueBytes || chunkBytes == 0 || chunkBytes > maxValueBytes {
		d.Fail()
		return Value{}
	}
	return Value{length: int(length), chunks: id, chunkBytes: int(chunkBytes), checksum: checksum, excerpt: excerpt}
}

// appendLastChange appends nothing for an unknown reference.
func appendLastChange(buffer []byte, lastChange LastChange) []byte {
	if lastChange.VersionCount == 0 {
		return buffer
	}
	return binary.AppendUvarint(binary.AppendUvarint(buffer, lastChange.CommitTS), lastChange.VersionCount)
}

func (d *decoder) readLastChange() LastChange {
	lastChange := LastChange{CommitTS: d.ReadUvarint(), VersionCount: d.ReadUvarint()}
	if lastChange.VersionCount == 0 {
		d.Fail()
	}
	return lastChange
}

// Bits of a record's first byte.
const (
	recordTypeMask      = 0x03
	recordIsProtected   = 0x04
	recordHasOverlap    = 0x08
	recordHasSource     = 0x10
	recordHasLastChange = 0x20
	recordHasKey        = 0x40
	recordUnusedBits    = 0x80

	// maxRecordOverheadBytes bounds an encoded record without its inline content.
	maxRecordOverheadBytes = 64
)

func appendRecord(buffer []byte, record *Record) []byte {
	buffer = append(buffer, byte(record.Type)|getFlag(record.IsProtected, recordIsProtected)|
		getFlag(record.HasOverlappedRollback, recordHasOverlap)|getFlag(record.TxnSource != 0, recordHasSource)|
		getFlag(record.LastChange.VersionCount != 0, recordHasLastChange)|getFlag(record.HasKey, recordHasKey))
	buffer = binary.BigEndian.AppendUint64(buffer, record.CommitTS)
	buffer = binary.AppendUvarint(buffer, record.CommitTS-record.StartTS)
	if record.TxnSource != 0 {
		buffer = binary.AppendUvarint(buffer, record.TxnSource)
	}
	buffer = appendLastChange(buffer, record.LastChange)
	if record.Type == RecordPut || record.HasKey {
		buffer = appendValue(buffer, record.Value)
	}
	return buffer
}

func (d *decoder) readRecord(record *Record) {
	flags := d.ReadUint8()
	if flags&recordUnusedBits != 0 {
		d.Fail()
	}
	*record = Record{
		Type:                  RecordType(flags & recordTypeMask),
		IsProtected:           flags&recordIsProtected != 0,
		HasOverlappedRollback: flags&recordHasOverlap != 0,
		HasKey:                flags&recordHasKey != 0,
		CommitTS:              d.ReadBigEndian(),
	}
	record.StartTS = record.CommitTS - d.ReadUvarint()
	if flags&recordHasSource != 0 {
		record.TxnSource = d.ReadUvarint()
	}
	if flags&recordHasLastChange != 0 {
		record.LastChange = d.readLastChange()
	}
	if record.Type == RecordPut || record.HasKey {
		record.Value = d.readValue()
	}
}

func encodeRecord(record *Record) []byte {
	return appendRecord(make([]byte, 0, 32+len(record.Value.data)), record)
}

func decodeRecord(data []byte) (*Record, error) {
	var record Record
	d := newDecoder(data)
	d.readRecord(&record)
	return &record, d.checkEnd("record")
}

// Bits of a lock's first byte.
const (
	lockTypeMask       = 0x07
	lockUsesAsync      = 0x08
	lockHasConflict    = 0x10
	lockIsShrinkOnly   = 0x20 // in a LockShared
	lockHasLastChange  = 0x20 // in the other types
	lockHasRareFields  = 0x40
	lockOverflowHeader = 0x80 // the whole byte; a chunked Value with the encoded lock follows
)

func appendLock(buffer []byte, lock *Lock) []byte {
	hasRareFields := lock.Generation != 0 || lock.TxnSource != 0 || len(lock.RollbackTS) > 0
	buffer = append(buffer, byte(lock.Type)|getFlag(lock.UseAsyncCommit, lockUsesAsync)|
		getFlag(lock.IsLockedWithConflict, lockHasConflict)|getFlag(lock.IsShrinkOnly, lockIsShrinkOnly)|
		getFlag(lock.LastChange.VersionCount != 0, lockHasLastChange)|getFlag(hasRareFields, lockHasRareFields))
	buffer = binaryreader.AppendPrefixed(buffer, lock.Primary)
	buffer = binary.BigEndian.AppendUint64(buffer, lock.StartTS)
	for _, field := range [...]uint64{lock.TTL, lock.ForUpdateTS, lock.TxnSize, lock.MinCommitTS} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(lock.Secondaries)))
	for _, secondary := range lock.Secondaries {
		buffer = binaryreader.AppendPrefixed(buffer, secondary)
	}
	buffer = appendLastChange(buffer, lock.LastChange)
	if hasRareFields {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, lock.Generation), lock.TxnSource)
		buffer = binary.AppendUvarint(buffer, uint64(len(lock.RollbackTS)))
		for _, ts := range lock.RollbackTS {
			buffer = binary.AppendUvarint(buffer, ts)
		}
	}
	if lock.Type == LockShared {
		buffer = binary.AppendUvarint(buffer, uint64(len(lock.Members)))
		for _, member := range lock.Members {
			buffer = appendLock(buffer, member)
		}
	}
	return appendValue(buffer, lock.Value)
}

func (d *decoder) readLock(maxType LockType) *Lock {
	flags := d.ReadUint8()
	lock := &Lock{
		Type:                 LockType(flags & lockTypeMask),
		UseAsyncCommit:       flags&lockUsesAsync != 0,
		IsLockedWithConflict: flags&lockHasConflict != 0,
		IsShrinkOnly:         flags&lockIsShrinkOnly != 0 && LockType(flags&lockTypeMask) == LockShared,
		Primary:              d.ReadPrefixed(),
		StartTS:              d.ReadBigEndian(),
		TTL:                  d.ReadUvarint(),
		ForUpdateTS:          d.ReadUvarint(),
		TxnSize:              d.ReadUvarint(),
		MinCommitTS:          d.ReadUvarint(),
	}
	if lock.Type > maxType || flags&lockOverflowHeader != 0 {
		d.Fail()
	}
	for range d.ReadCount() {
		lock.Secondaries = append(lock.Secondaries, d.ReadPrefixed())
	}
	if flags&lockHasLastChange != 0 && lock.Type != LockShared {
		lock.LastChange = d.readLastChange()
	}
	if flags&lockHasRareFields != 0 {
		lock.Generation = d.ReadUvarint()
		lock.TxnSource = d.ReadUvarint()
		for range d.ReadCount() {
			lock.RollbackTS = append(lock.RollbackTS, d.ReadUvarint())
		}
	}
	if lock.Type == LockShared {
		for remaining := d.ReadCount(); remaining > 0 && !d.IsInvalid; remaining-- {
			lock.Members = append(lock.Members, d.readLock(LockPessimistic))
		}
	}
	lock.Value = d.readValue()
	return lock
}

// DecodeLock decodes the stored lock of key. It reads the store only for a lock
// that exceeds one store value. The lock aliases data.
func DecodeLock(store StoreReader, key, data []byte) (*Lock, error) {
	var overflow Value
	if len(data) == 0 {
		return nil, fmt.Errorf("%w: the store has lost a lock", ErrCorrupt)
	} else if data[0] == lockOverflowHeader {
		d := newDecoder(data[1:])
		overflow = d.readValue()
		if err := d.checkEnd("lock overflow"); err != nil {
			return nil, err
		}
		var err error
		if data, err = LoadValue(store, Transactional, key, overflow); err != nil {
			return nil, err
		}
	}
	d := newDecoder(data)
	lock := d.readLock(LockShared)
	lock.overflow = overflow
	return lock, d.checkEnd("lock")
}
