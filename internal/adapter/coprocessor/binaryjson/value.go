// Package binaryjson implements TiDB's binary JSON format and the operations of
// MySQL's JSON functions on it.
//
// A value is a type code and a body. The body of an array or object has an element
// count and its own size, an object's key entries (offset and length), the value
// entries (type code and offset, or an inline literal), the keys in byte order, and
// the values. Integers are little-endian, and offsets count from the body's start.
package binaryjson

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"
)

// Type codes.
const (
	TypeObject    = 0x01
	TypeArray     = 0x03
	TypeLiteral   = 0x04
	TypeInt       = 0x09
	TypeUint      = 0x0a
	TypeDouble    = 0x0b
	TypeString    = 0x0c
	TypeOpaque    = 0x0d
	TypeDate      = 0x0e
	TypeDatetime  = 0x0f
	TypeTimestamp = 0x10
	TypeDuration  = 0x11
)

const (
	literalNull = iota
	literalTrue
	literalFalse
)

const (
	headerSize     = 8
	keyEntrySize   = 6
	valueEntrySize = 5
	// maxStoredDepth bounds recursion. TiDB stores at most 100 levels.
	maxStoredDepth = 2048
	// invalidSize is a body size that no input can hold.
	invalidSize = math.MaxUint32 << 8
)

// Value is a well-formed JSON value. Its body is read-only.
type Value struct {
	Type byte
	Body []byte
}

// Member is an entry of an object.
type Member struct {
	Key   []byte
	Value Value
}

// The literals.
var (
	Null  = Value{TypeLiteral, []byte{literalNull}}
	True  = Value{TypeLiteral, []byte{literalTrue}}
	False = Value{TypeLiteral, []byte{literalFalse}}
)

// ErrMalformed means that bytes are not a binary JSON value.
var ErrMalformed = errors.New("malformed binary JSON value")

// View returns the value of encoded, which this package has produced or Validate has accepted.
func View(encoded []byte) Value { return Value{encoded[0], encoded[1:]} }

// AppendEncoded appends the type code and the body.
func (v Value) AppendEncoded(output []byte) []byte { return append(append(output, v.Type), v.Body...) }

// MeasureBody returns the size of the body at the start of data. The size exceeds
// len(data) if the body is truncated or typeCode is unknown.
func MeasureBody(typeCode byte, data []byte) uint64 {
	switch typeCode {
	case TypeObject, TypeArray:
		if len(data) >= headerSize {
			return uint64(binary.LittleEndian.Uint32(data[4:]))
		}
	case TypeLiteral:
		return 1
	case TypeInt, TypeUint, TypeDouble, TypeDate, TypeDatetime, TypeTimestamp:
		return 8
	case TypeDuration:
		return 12
	case TypeOpaque:
		if len(data) > 0 {
			return 1 + MeasureBody(TypeString, data[1:])
		}
	case TypeString:
		if length, size := binary.Uvarint(data); size > 0 {
			return uint64(size) + min(length, invalidSize)
		}
	}
	return invalidSize
}

// Validate checks that encoded is exactly one value whose parts are in bounds and
// do not overlap, so that a traversal takes time in proportion to its size.
func Validate(encoded []byte) error {
	if len(encoded) < 2 || measureValidBody(encoded[0], encoded[1:], maxStoredDepth) != len(encoded)-1 {
		return ErrMalformed
	}
	return nil
}

// measureValidBody returns 0 for a malformed body.
func measureValidBody(typeCode byte, data []byte, remainingDepth int) int {
	size := MeasureBody(typeCode, data)
	if size > uint64(len(data)) {
		return 0
	}
	v := Value{typeCode, data[:size]}
	if !v.isContainer() {
		return len(v.Body)
	}
	if size < headerSize || remainingDepth == 0 {
		return 0
	}
	count := v.CountElements()
	end := v.getEntryOffset(count)
	for index := 0; typeCode == TypeObject && index < count && end <= len(v.Body); index++ {
		start, length := v.locateKey(index)
		if start < end {
			return 0
		}
		end = start + length
	}
	if end > len(v.Body) {
		return 0
	}
	for entries := v.Body[v.getEntryOffset(0):v.getEntryOffset(count)]; len(entries) > 0; entries = entries[valueEntrySize:] {
		if entries[0] == TypeLiteral {
			continue
		}
		start := int(binary.LittleEndian.Uint32(entries[1:]))
		if start < end || start > len(v.Body) {
			return 0
		}
		if end = start + measureValidBody(entries[0], v.Body[start:], remainingDepth-1); end == start {
			return 0
		}
	}
	return len(v.Body)
}

func (v Value) isContainer() bool { return v.Type == TypeObject || v.Type == TypeArray }

func (v Value) isNull() bool {
	return v.Type == TypeLiteral && !v.IsTrue() && v.Body[0] != literalFalse
}

// IsTrue reports whether v is the literal true.
func (v Value) IsTrue() bool { return v.Type == TypeLiteral && v.Body[0] == literalTrue }

// CountElements returns the size of an array or object, and 0 for a scalar.
func (v Value) CountElements() int {
	if !v.isContainer() {
		return 0
	}
	return int(binary.LittleEndian.Uint32(v.Body))
}

func (v Value) getEntryOffset(index int) int {
	if v.Type == TypeObject {
		return headerSize + v.CountElements()*keyEntrySize + index*valueEntrySize
	}
	return headerSize + index*valueEntrySize
}

// GetElement returns an element of an array, or the value of an object's member.
func (v Value) GetElement(index int) Value {
	entry := v.Body[v.getEntryOffset(index):]
	if entry[0] == TypeLiteral {
		return Value{TypeLiteral, entry[1:2]}
	}
	data := v.Body[binary.LittleEndian.Uint32(entry[1:]):]
	return Value{entry[0], data[:MeasureBody(entry[0], data)]}
}

func (v Value) locateKey(index int) (start, length int) {
	entry := v.Body[headerSize+index*keyEntrySize:]
	return int(binary.LittleEndian.Uint32(entry)), int(binary.LittleEndian.Uint16(entry[4:]))
}

// GetKey returns the key of an object's member.
func (v Value) GetKey(index int) []byte {
	start, length := v.locateKey(index)
	return v.Body[start : start+length]
}

func (v Value) findKey(key []byte) (index int, isFound bool) {
	if v.Type != TypeObject {
		return 0, false
	}
	return sort.Find(v.CountElements(), func(index int) int { return bytes.Compare(key, v.GetKey(index)) })
}

// GetBits returns the first 64 bits of a number, a time or a duration.
func (v Value) GetBits() uint64 { return binary.LittleEndian.Uint64(v.Body) }

// IsNumber reports whether v is an integer or a double.
func (v Value) IsNumber() bool {
	return v.Type == TypeInt || v.Type == TypeUint || v.Type == TypeDouble
}

// GetFloat returns a number as a float64.
func (v Value) GetFloat() float64 {
	switch v.Type {
	case TypeInt:
		return float64(int64(v.GetBits()))
	case TypeUint:
		return float64(v.GetBits())
	}
	return math.Float64frombits(v.GetBits())
}

// GetBytes returns the content of a string or of an opaque value.
func (v Value) GetBytes() []byte {
	data := v.Body
	if v.Type == TypeOpaque {
		data = data[1:]
	}
	_, size := binary.Uvarint(data)
	return data[size:]
}

// AppendBits appends an encoded number or time.
func AppendBits(output []byte, typeCode byte, bits uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(output, typeCode), bits)
}

// AppendString appends an encoded string.
func AppendString(output, text []byte) []byte {
	return append(binary.AppendUvarint(append(output, TypeString), uint64(len(text))), text...)
}

// AppendOpaque appends the encoded form of data, a value of a MySQL column type.
func AppendOpaque(output []byte, columnType byte, data []byte) []byte {
	return append(binary.AppendUvarint(append(output, TypeOpaque, columnType), uint64(len(data))), data...)
}

// listMembers returns the entries of a container. An array's have no keys.
func (v Value) listMembers() []Member {
	members := make([]Member, v.CountElements(), v.CountElements()+1)
	for index := range members {
		if members[index].Value = v.GetElement(index); v.Type == TypeObject {
			members[index].Key = v.GetKey(index)
		}
	}
	return members
}

// NewArray returns the array of elements.
func NewArray(elements ...Value) Value {
	members := make([]Member, len(elements))
	for index, element := range elements {
		members[index].Value = element
	}
	return newContainer(TypeArray, members)
}

// ErrKeyTooLong means that a key does not fit the 16-bit length of its entry.
var ErrKeyTooLong = errors.New("JSON object has a key of more than 65535 bytes")

// NewObject returns the object of members, which it reorders. The last of equal keys wins.
func NewObject(members []Member) (Value, error) {
	if slices.ContainsFunc(members, func(member Member) bool { return len(member.Key) > math.MaxUint16 }) {
		return Value{}, ErrKeyTooLong
	}
	return newContainer(TypeObject, members), nil
}

func newContainer(typeCode byte, members []Member) Value {
	entriesStart := headerSize
	if typeCode == TypeObject {
		slices.Reverse(members)
		slices.SortStableFunc(members, func(left, right Member) int { return bytes.Compare(left.Key, right.Key) })
		members = slices.CompactFunc(members, func(left, right Member) bool { return bytes.Equal(left.Key, right.Key) })
		entriesStart += len(members) * keyEntrySize
	}
	entriesEnd := entriesStart + len(members)*valueEntrySize
	capacity := entriesEnd
	for _, member := range members {
		capacity += len(member.Key) + len(member.Value.Body)
	}
	body := make([]byte, entriesEnd, capacity)
	for index := 0; typeCode == TypeObject && index < len(members); index++ {
		entry := body[headerSize+index*keyEntrySize:]
		binary.LittleEndian.PutUint32(entry, uint32(len(body)))
		binary.LittleEndian.PutUint16(entry[4:], uint16(len(members[index].Key)))
		body = append(body, members[index].Key...)
	}
	for index, member := range members {
		entry := body[entriesStart+index*valueEntrySize:]
		if entry[0] = member.Value.Type; entry[0] == TypeLiteral {
			entry[1] = member.Value.Body[0]
			continue
		}
		binary.LittleEndian.PutUint32(entry[1:], uint32(len(body)))
		body = append(body, member.Value.Body...)
	}
	binary.LittleEndian.PutUint32(body, uint32(len(members)))
	binary.LittleEndian.PutUint32(body[4:], uint32(len(body)))
	return Value{typeCode, body}
}

// MeasureDepth returns the result of JSON_DEPTH.
func (v Value) MeasureDepth() int {
	depth := 0
	for index := range v.CountElements() {
		depth = max(depth, v.GetElement(index).MeasureDepth())
	}
	return depth + 1
}
