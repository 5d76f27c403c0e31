// Package codec decodes TiDB's rows and index entries and encodes reply rows.
//
// Decoders only locate each column's bytes. A Cell converts them to a value when
// an expression or the chunk encoding first needs it.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"

	keycodec "github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/binaryjson"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// A datum is one of these flags followed by a payload.
const (
	FlagNull         = 0
	FlagBytes        = 1 // Memcomparable groups.
	FlagCompactBytes = 2
	FlagInt          = 3
	FlagUint         = 4
	FlagFloat        = 5
	FlagDecimal      = 6
	FlagDuration     = 7
	FlagVarint       = 8
	FlagUvarint      = 9
	FlagJSON         = 10
	FlagVector       = 20
)

const signBit = 1 << 63

// ErrCorrupt is wrapped by every error about malformed stored data.
var ErrCorrupt = errors.New("corrupted data")

var errShortDatum = fmt.Errorf("%w: datum is truncated", ErrCorrupt)

// corruptionError is an ErrCorrupt with TiKV's wording.
type corruptionError string

func (e corruptionError) Error() string { return string(e) }
func (corruptionError) Unwrap() error   { return ErrCorrupt }

func newCorruptionError(format string, arguments ...any) error {
	return corruptionError(fmt.Sprintf(format, arguments...))
}

const errShortNumber = corruptionError("Codec: Io error: Unexpected EOF")

// newShortDatumError reports that data ends inside its first datum.
func newShortDatumError(data []byte) error {
	if len(data) > 0 {
		switch data[0] {
		case FlagVarint:
			return corruptionError("invalid data type: Failed to decode datum payload as var_i64")
		case FlagUvarint:
			return corruptionError("invalid data type: Failed to decode datum payload as var_u64")
		case FlagBytes, FlagCompactBytes, FlagJSON, FlagVector:
			return errShortDatum
		case FlagDecimal:
			if _, err := decimal.GetEncodedSize(data[1:]); err != nil {
				return errShortDatum
			}
		}
	}
	var escaped []byte
	for _, character := range data {
		if index := strings.IndexByte("\n\r\t\"\\", character); index >= 0 {
			escaped = append(escaped, '\\', `nrt"\`[index])
		} else if character < ' ' || character > '~' {
			escaped = fmt.Appendf(escaped, `\%03o`, character)
		} else {
			escaped = append(escaped, character)
		}
	}
	return newCorruptionError("%s is too short", escaped)
}

var nullDatum = []byte{FlagNull}

// SplitDatum returns the first datum of data, with its flag, and the remaining bytes.
func SplitDatum(data []byte) (datum, rest []byte, err error) {
	if len(data) == 0 {
		return nil, nil, newShortDatumError(data)
	}
	size, err := measurePayload(data[0], data[1:])
	if err != nil {
		return nil, nil, err
	}
	if size >= uint64(len(data)) {
		return nil, nil, newShortDatumError(data)
	}
	return data[:size+1], data[size+1:], nil
}

// invalidSize is a payload size that no input can hold.
const invalidSize = math.MaxUint32 << 8

func measurePayload(flag byte, payload []byte) (uint64, error) {
	switch flag {
	case FlagNull:
		return 0, nil
	case FlagInt, FlagUint, FlagFloat, FlagDuration:
		return 8, nil
	case FlagVarint, FlagUvarint:
		if _, size := binary.Uvarint(payload); size > 0 {
			return uint64(size), nil
		}
	case FlagBytes:
		for size := 9; size <= len(payload); size += 9 {
			if payload[size-1] != 0xff {
				return uint64(size), nil
			}
		}
	case FlagCompactBytes:
		if length, size := binary.Varint(payload); size > 0 && length >= 0 {
			return uint64(size) + uint64(length), nil
		}
	case FlagDecimal:
		if size, err := decimal.GetEncodedSize(payload); err == nil {
			return uint64(size), nil
		}
	case FlagJSON:
		if len(payload) > 1 {
			return 1 + binaryjson.MeasureBody(payload[0], payload[1:]), nil
		}
	case FlagVector:
		if len(payload) >= 4 {
			return 4 + 4*uint64(binary.LittleEndian.Uint32(payload)), nil
		}
	default:
		return 0, newCorruptionError("invalid data type: unsupported data type `%d`", flag)
	}
	return invalidSize, nil
}

// DecodeIntegerDatum returns the bit pattern of a complete integer or duration datum.
func DecodeIntegerDatum(datum []byte) (value int64, isInteger bool) {
	switch datum[0] {
	case FlagInt, FlagDuration:
		return int64(binary.BigEndian.Uint64(datum[1:]) ^ signBit), true
	case FlagUint:
		return int64(binary.BigEndian.Uint64(datum[1:])), true
	case FlagVarint:
		value, _ = binary.Varint(datum[1:])
		return value, true
	case FlagUvarint:
		unsigned, _ := binary.Uvarint(datum[1:])
		return int64(unsigned), true
	}
	return 0, false
}

// DecodeFloat decodes the first 8 bytes of a memcomparable float.
func DecodeFloat(payload []byte) float64 {
	bits := binary.BigEndian.Uint64(payload)
	if bits&signBit != 0 {
		return math.Float64frombits(bits ^ signBit)
	}
	return math.Float64frombits(^bits)
}

// AppendFloat appends the memcomparable form of value.
func AppendFloat(output []byte, value float64) []byte {
	bits := math.Float64bits(value)
	if bits&signBit != 0 {
		return binary.BigEndian.AppendUint64(output, ^bits)
	}
	return binary.BigEndian.AppendUint64(output, bits|signBit)
}

// AppendIntDatum appends a memcomparable integer datum.
func AppendIntDatum(output []byte, value int64, isUnsigned bool) []byte {
	if isUnsigned {
		return keycodec.EncodeUint(append(output, FlagUint), uint64(value))
	}
	return keycodec.EncodeInt(append(output, FlagInt), value)
}

// AppendBytesDatum appends a compact string datum.
func AppendBytesDatum(output, value []byte) []byte {
	return append(binary.AppendVarint(append(output, FlagCompactBytes), int64(len(value))), value...)
}

// AppendValueDatum appends value as a datum of its type.
func AppendValueDatum(output []byte, context *sqltype.Context, fieldType *sqltype.FieldType, value *sqltype.Value) ([]byte, error) {
	if value.IsNull {
		return append(output, FlagNull), nil
	}
	switch fieldType.Kind {
	case sqltype.KindInt, sqltype.KindEnum:
		return AppendIntDatum(output, value.Int, fieldType.IsUnsigned() || fieldType.Kind == sqltype.KindEnum), nil
	case sqltype.KindReal:
		return AppendFloat(append(output, FlagFloat), value.Real), nil
	case sqltype.KindDecimal:
		return value.Decimal.AppendBinary(append(output, FlagDecimal)), nil
	case sqltype.KindString:
		return AppendBytesDatum(output, value.Bytes), nil
	case sqltype.KindTime:
		packed, err := context.PackTime(value.GetTime())
		return AppendIntDatum(output, int64(packed), true), err
	case sqltype.KindDuration:
		return keycodec.EncodeInt(append(output, FlagDuration), value.Int), nil
	case sqltype.KindJSON:
		return append(append(output, FlagJSON), value.Bytes...), nil
	case sqltype.KindVector:
		return append(append(output, FlagVector), value.Bytes...), nil
	default:
		return nil, fieldType.CheckEvaluable()
	}
}
