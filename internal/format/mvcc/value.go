package mvcc

import (
	"unsafe"

	"github.com/parvane/kvbridge/internal/format/rowv2"
)

// Value is a handle to a user value, which KeyReader.LoadValue reads. The zero
// Value is the empty value.
//
// A stored Value has one owner. It may move between the lock and the records of
// its key within one write, without being copied. To store the same bytes a
// second time, load them and call NewValue.
type Value struct {
	// data is the content, or nil while it is not loaded.
	data   []byte
	length int
	// chunks identifies the chunks that hold the content. It is zero for a value
	// that is stored inline or not stored yet.
	chunks ChunkID
	// chunkBytes is the length of every chunk but the last.
	chunkBytes int
	// checksum is the CRC-32C of chunked content from format 4. The value 0 verifies nothing.
	checksum uint32
	// excerpt is stored with the handle of a chunked row from format 3, and can be nil.
	excerpt rowv2.Excerpt
}

// ExcerptFilter reports whether a read can use excerpt in place of the row of key. A nil ExcerptFilter accepts none.
type ExcerptFilter func(key []byte, excerpt rowv2.Excerpt) bool

// GetExcerptRow returns the row of the excerpt of key's value if isUsable accepts it, and otherwise nil.
func (v *Value) GetExcerptRow(key []byte, isUsable ExcerptFilter) []byte {
	if v.excerpt == nil || isUsable == nil || !isUsable(key, v.excerpt) {
		return nil
	}
	return v.excerpt.GetRow()
}

// ChunkID identifies the chunks of one value. Each write attempt takes new
// identifiers, so removing one attempt's chunks never affects another's.
type ChunkID struct {
	Incarnation uint64
	// Sequence is greater than 0.
	Sequence uint64
}

// NewValue returns a Value with the content data, which must not change afterwards.
func NewValue(data []byte) Value {
	return Value{data: data, length: len(data)}
}

// Len returns the length of the content in bytes.
func (v Value) Len() int {
	return v.length
}

// Bytes returns the content and true if it is in memory.
func (v Value) Bytes() ([]byte, bool) {
	return v.data, len(v.data) == v.length
}

func (v Value) isChunked() bool {
	return v.chunks.Sequence != 0
}

// IsOmitted reports whether the value is stored inside its lock but was left
// out of the in-memory copy by Lock.OmitValue.
func (v Value) IsOmitted() bool {
	return len(v.data) != v.length && !v.isChunked()
}

func (v Value) countChunks() int {
	return (v.length + v.chunkBytes - 1) / v.chunkBytes
}

// OmitValue returns a copy of the lock that does not hold the value's content.
func (l *Lock) OmitValue() *Lock {
	lock := *l
	lock.Value.data = nil
	return &lock
}

// EstimateMemory returns the heap bytes of the lock and, of these, the bytes
// that OmitValue frees.
func (l *Lock) EstimateMemory() (totalBytes, valueBytes int) {
	const sliceHeaderBytes = 24
	totalBytes = int(unsafe.Sizeof(*l)) + len(l.Primary) + len(l.Value.data) + len(l.Value.excerpt) + timestampBytes*len(l.RollbackTS)
	for _, secondary := range l.Secondaries {
		totalBytes += sliceHeaderBytes + len(secondary)
	}
	for _, member := range l.Members {
		memberBytes, _ := member.EstimateMemory()
		totalBytes += memberBytes
	}
	return totalBytes, len(l.Value.data)
}
