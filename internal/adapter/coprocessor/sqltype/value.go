package sqltype

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/binaryjson"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/collation"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
)

// Value is one SQL value. Its type's Kind selects the meaningful fields.
type Value struct {
	IsNull bool
	// FSP is the count of fractional-second digits of a duration.
	FSP uint8
	// Int holds an integer (unsigned ones as their bit pattern), an ENUM's
	// number, a Time, or a duration's nanoseconds.
	Int  int64
	Real float64
	// Bytes holds a string, an ENUM's name, or an encoded JSON or vector value.
	// It is borrowed, and valid until the next row is read.
	Bytes   []byte
	Decimal decimal.Decimal
}

// GetTime returns a value of KindTime.
func (v *Value) GetTime() Time { return Time(v.Int) }

// GetDuration returns a value of KindDuration.
func (v *Value) GetDuration() Duration { return Duration{Nanoseconds: v.Int, FSP: v.FSP} }

// SetDuration stores a value of KindDuration.
func (v *Value) SetDuration(duration Duration) { v.Int, v.FSP = duration.Nanoseconds, duration.FSP }

// SetBool stores 1 or 0.
func (v *Value) SetBool(isTrue bool) {
	v.Int = 0
	if isTrue {
		v.Int = 1
	}
}

// CopyFrom makes v a copy of source that reuses and owns v.Bytes.
func (v *Value) CopyFrom(source *Value) {
	buffer := v.Bytes[:0]
	*v = *source
	v.Bytes = buffer
	if !source.IsNull {
		v.Bytes = append(buffer, source.Bytes...)
	}
}

// ValidateEncoding checks the bytes of a JSON value or a vector before they are interpreted.
func (v *Value) ValidateEncoding(kind Kind) error {
	switch {
	case v.IsNull:
	case kind == KindJSON:
		return binaryjson.Validate(v.Bytes)
	case kind == KindVector:
		return v.GetVector().validate()
	}
	return nil
}

// Ordering compares the values of one type.
type Ordering struct {
	Kind       Kind
	IsUnsigned bool
	Collation  collation.Collation
	// hashesOnlyUTF8 is set for the strings whose character set is stored as UTF-8.
	hashesOnlyUTF8 bool
}

// NewOrdering returns the ordering of a type, or an error if it has none here.
func NewOrdering(fieldType *FieldType) (Ordering, error) {
	ordering := Ordering{Kind: fieldType.Kind, IsUnsigned: fieldType.IsUnsigned()}
	var err error
	switch fieldType.Kind {
	case KindString:
		ordering.Collation, err = collation.Lookup(fieldType.CollationID)
		ordering.hashesOnlyUTF8 = ordering.Collation != collation.Binary && fieldType.CollationID != collation.Latin1BinID
	case KindNone:
		err = fmt.Errorf("unsupported type: values of field type code %d cannot be compared", fieldType.Code)
	default:
	}
	return ordering, err
}

// Compare returns -1, 0 or 1. NULL sorts first.
func (o Ordering) Compare(left, right *Value) int {
	switch {
	case left.IsNull && right.IsNull:
		return 0
	case left.IsNull:
		return -1
	case right.IsNull:
		return 1
	}
	switch o.Kind {
	case KindReal:
		return cmp.Compare(left.Real, right.Real)
	case KindDecimal:
		return left.Decimal.Compare(right.Decimal)
	case KindString:
		return o.Collation.Compare(left.Bytes, right.Bytes)
	case KindJSON:
		return binaryjson.Compare(left.GetJSON(), right.GetJSON())
	case KindVector:
		return left.GetVector().compare(right.GetVector())
	case KindTime:
		return cmp.Compare(left.GetTime().getFieldBits(), right.GetTime().getFieldBits())
	default:
		if o.IsUnsigned && o.Kind == KindInt {
			return cmp.Compare(uint64(left.Int), uint64(right.Int))
		}
		return cmp.Compare(left.Int, right.Int)
	}
}

// CheckHashable returns ErrEncoding for a string that TiKV refuses as the key of a hash table.
func (o Ordering) CheckHashable(value *Value) error {
	if o.hashesOnlyUTF8 && !value.IsNull && !utf8.Valid(value.Bytes) {
		return ErrEncoding
	}
	return nil
}

// GetMaxHashKeySize bounds the bytes that AppendHashKey appends, with one to spare for the caller.
func (o Ordering) GetMaxHashKeySize(value *Value) int {
	const fixedBytes, maxDecimalBytes = 10, 128
	switch {
	case value.IsNull:
	case o.Kind == KindString:
		return fixedBytes + o.Collation.GetMaxSortKeySize(value.Bytes)
	case o.Kind == KindJSON || o.Kind == KindVector:
		return fixedBytes + len(value.Bytes)
	case o.Kind == KindDecimal:
		return maxDecimalBytes
	}
	return fixedBytes
}

// AppendHashKey appends a self-delimiting key that is equal exactly for equal values.
// As in TiKV, JSON values and vectors must also have the same encoding.
func (o Ordering) AppendHashKey(output []byte, value *Value) []byte {
	if value.IsNull {
		return append(output, 0)
	}
	output = append(output, 1)
	bits := uint64(value.Int)
	switch o.Kind {
	case KindString:
		start := len(output)
		output = o.Collation.AppendSortKey(append(output, 0, 0, 0, 0), value.Bytes)
		binary.LittleEndian.PutUint32(output[start:], uint32(len(output)-start))
		return output
	case KindJSON, KindVector:
		return append(output, value.Bytes...)
	case KindDecimal:
		return append(value.Decimal.AppendCanonicalText(output), 0)
	case KindReal:
		bits = math.Float64bits(value.Real)
		if value.Real == 0 {
			bits = 0 // Negative zero equals zero.
		}
	case KindTime:
		bits = value.GetTime().getFieldBits()
	default:
	}
	return binary.LittleEndian.AppendUint64(output, bits)
}
