// Package binaryreader reads the fields of stored and received records.
package binaryreader

import "encoding/binary"

// Reader consumes Rest. After the first failure every read returns zero, so a
// decoder checks IsInvalid once. Returned slices alias the input and have no
// spare capacity.
type Reader struct {
	Rest      []byte
	IsInvalid bool
}

// Fail marks the input as invalid.
func (r *Reader) Fail() {
	r.Rest, r.IsInvalid = nil, true
}

// ReadBytes reads length bytes.
func (r *Reader) ReadBytes(length uint64) []byte {
	if length > uint64(len(r.Rest)) {
		r.Fail()
		return nil
	}
	result := r.Rest[:length:length]
	r.Rest = r.Rest[length:]
	return result
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() byte {
	if data := r.ReadBytes(1); len(data) == 1 {
		return data[0]
	}
	return 0
}

// ReadBigEndian reads a number of 8 bytes.
func (r *Reader) ReadBigEndian() uint64 {
	if data := r.ReadBytes(8); len(data) == 8 {
		return binary.BigEndian.Uint64(data)
	}
	return 0
}

// ReadLittleEndian reads a number of 8 bytes.
func (r *Reader) ReadLittleEndian() uint64 {
	if data := r.ReadBytes(8); len(data) == 8 {
		return binary.LittleEndian.Uint64(data)
	}
	return 0
}

// ReadUvarint reads a number that binary.AppendUvarint wrote.
func (r *Reader) ReadUvarint() uint64 {
	value, length := binary.Uvarint(r.Rest)
	if length <= 0 {
		r.Fail()
		return 0
	}
	r.Rest = r.Rest[length:]
	return value
}

// ReadCount reads the length of a list whose elements take at least one byte each.
func (r *Reader) ReadCount() int {
	count := r.ReadUvarint()
	if count > uint64(len(r.Rest)) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadPrefixed reads a field that AppendPrefixed wrote.
func (r *Reader) ReadPrefixed() []byte {
	return r.ReadBytes(r.ReadUvarint())
}

// AppendPrefixed appends the length of data as a varint, and data.
func AppendPrefixed(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}
