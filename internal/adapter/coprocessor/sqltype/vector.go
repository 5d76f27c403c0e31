package sqltype

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// Vector is an encoded VECTOR value: a dimension count and that many float32
// elements, each of 32 little-endian bits.
type Vector []byte

// GetVector returns a value of KindVector.
func (v *Value) GetVector() Vector { return v.Bytes }

// CountDimensions returns the count of elements.
func (v Vector) CountDimensions() int { return len(v)/4 - 1 }

// GetElement returns the element at index.
func (v Vector) GetElement(index int) float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(v[4+4*index:]))
}

func (v Vector) validate() error {
	if len(v) < 4 || len(v) != 4+4*int(binary.LittleEndian.Uint32(v)) {
		return fmt.Errorf("vector of %d bytes does not match its dimension count", len(v))
	}
	const exponentMask = 0xff << 23
	for elements := v[4:]; len(elements) >= 4; elements = elements[4:] {
		if binary.LittleEndian.Uint32(elements)&exponentMask == exponentMask {
			return errors.New("NaN and infinite values are not allowed in a vector")
		}
	}
	return nil
}

func (v Vector) compare(other Vector) int {
	for index := range min(v.CountDimensions(), other.CountDimensions()) {
		if order := cmp.Compare(v.GetElement(index), other.GetElement(index)); order != 0 {
			return order
		}
	}
	return cmp.Compare(len(v), len(other))
}

// AppendText appends v as "[1,2.5]".
func (v Vector) AppendText(output []byte) []byte {
	output = append(output, '[')
	for index := range v.CountDimensions() {
		if index > 0 {
			output = append(output, ',')
		}
		output = AppendReal(output, float64(v.GetElement(index)), Unspecified, 32)
	}
	return append(output, ']')
}
