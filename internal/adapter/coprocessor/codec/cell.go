package codec

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	keycodec "github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

type cellFormat uint8

const (
	// formatValue is a computed value without an encoded form.
	formatValue cellFormat = iota
	// formatDatum is a datum whose size SplitDatum has validated.
	formatDatum
	// formatRowV2 is a non-null column of row format 2.
	formatRowV2
)

// Cell is one column of the current row. It borrows the bytes it is given.
type Cell struct {
	encoded   []byte
	format    cellFormat
	isDecoded bool
	value     sqltype.Value
	// buffer holds strings that differ from their encoded form.
	buffer []byte
	// retained holds the bytes that CopyFrom took or ConvertToDatum produced.
	retained []byte
}

// Row is the current row of an executor. The next row overwrites it.
type Row []Cell

func (c *Cell) setEncoded(encoded []byte, format cellFormat) {
	c.encoded, c.format, c.isDecoded = encoded, format, false
}

// SetNextDatum stores the first datum of data and returns the remaining bytes.
func (c *Cell) SetNextDatum(data []byte) (rest []byte, err error) {
	datum, rest, err := SplitDatum(data)
	if err == nil {
		c.setEncoded(datum, formatDatum)
	}
	return rest, err
}

// SetValue stores a computed value.
func (c *Cell) SetValue(value *sqltype.Value) {
	c.format, c.isDecoded, c.value = formatValue, true, *value
}

// SetInt stores a computed integer.
func (c *Cell) SetInt(value int64) {
	c.format, c.isDecoded, c.value.IsNull, c.value.Int = formatValue, true, false, value
}

// BorrowFrom makes c refer to the content of source.
func (c *Cell) BorrowFrom(source *Cell) {
	if source.format == formatValue {
		c.SetValue(&source.value)
	} else {
		c.setEncoded(source.encoded, source.format)
	}
}

// CopyFrom makes c an independent copy of source, and reserves the bytes that c newly allocates.
func (c *Cell) CopyFrom(context *sqltype.Context, source *Cell) (err error) {
	c.BorrowFrom(source)
	borrowed := &c.encoded
	if c.format == formatValue {
		borrowed = &c.value.Bytes
	}
	if c.retained, err = context.GrowBuffer(c.retained[:0], len(*borrowed)); err != nil {
		return err
	}
	c.retained = append(c.retained, *borrowed...)
	*borrowed = c.retained
	return nil
}

// GetByteCount returns the length of the cell's stored form, or of its value's bytes if it has none.
func (c *Cell) GetByteCount() int {
	switch {
	case c.format != formatValue:
		return len(c.encoded)
	case c.value.IsNull:
		return 0
	}
	return len(c.value.Bytes)
}

// ConvertToDatum replaces a value that SetValue has stored with its encoded form.
func (c *Cell) ConvertToDatum(context *sqltype.Context, fieldType *sqltype.FieldType) (err error) {
	if c.retained, err = AppendValueDatum(c.retained[:0], context, fieldType, &c.value); err == nil {
		c.setEncoded(c.retained, formatDatum)
	}
	return err
}

// GetValue returns the cell's value, which is valid until the cell changes.
func (c *Cell) GetValue(context *sqltype.Context, fieldType *sqltype.FieldType) (*sqltype.Value, error) {
	if c.isDecoded {
		return &c.value, nil
	}
	var err error
	c.value.IsNull = false
	if c.format == formatRowV2 {
		err = c.decodeRowV2(context, fieldType)
	} else {
		err = c.decodeDatum(context, fieldType)
	}
	c.isDecoded = err == nil
	return &c.value, err
}

// ConvertToValue is GetValue for a column that an expression reads. As in TiKV, the
// cell loses its stored form, so that AppendDatum encodes the value anew.
func (c *Cell) ConvertToValue(context *sqltype.Context, fieldType *sqltype.FieldType) (*sqltype.Value, error) {
	value, err := c.GetValue(context, fieldType)
	if err == nil {
		c.format = formatValue
	}
	return value, err
}

// datumFlagsByKind is the set of datum flags that each kind accepts.
var datumFlagsByKind = [...]uint32{
	sqltype.KindInt:      1<<FlagInt | 1<<FlagUint | 1<<FlagVarint | 1<<FlagUvarint,
	sqltype.KindReal:     1 << FlagFloat,
	sqltype.KindDecimal:  1 << FlagDecimal,
	sqltype.KindString:   1<<FlagBytes | 1<<FlagCompactBytes,
	sqltype.KindTime:     1<<FlagUint | 1<<FlagUvarint,
	sqltype.KindDuration: 1<<FlagDuration | 1<<FlagVarint,
	sqltype.KindEnum:     1<<FlagUint | 1<<FlagUvarint | 1<<FlagCompactBytes,
	sqltype.KindJSON:     1 << FlagJSON,
	sqltype.KindVector:   1 << FlagVector,
}

func (c *Cell) decodeDatum(context *sqltype.Context, fieldType *sqltype.FieldType) error {
	flag, payload := c.encoded[0], c.encoded[1:]
	if flag == FlagNull {
		c.value.IsNull = true
		return nil
	}
	if datumFlagsByKind[fieldType.Kind]&(1<<flag) == 0 {
		return fmt.Errorf("invalid data type: Unsupported datum flag %d for %s vector", flag, fieldType.Kind)
	}
	if integer, isInteger := DecodeIntegerDatum(c.encoded); isInteger {
		return ConvertInteger(&c.value, context, fieldType, integer)
	}
	switch flag {
	case FlagBytes:
		_, decoded, err := keycodec.DecodeBytes(payload, c.buffer)
		if err != nil {
			return fmt.Errorf("%w: invalid memcomparable string", ErrCorrupt)
		}
		c.buffer, payload = decoded, decoded
	case FlagCompactBytes:
		_, size := binary.Varint(payload)
		payload = payload[size:]
		if fieldType.Kind == sqltype.KindEnum {
			number, _ := binary.Uvarint(payload)
			return ConvertInteger(&c.value, context, fieldType, int64(number))
		}
	}
	return ConvertPayload(&c.value, fieldType, payload)
}

func (c *Cell) decodeRowV2(context *sqltype.Context, fieldType *sqltype.FieldType) error {
	switch fieldType.Kind {
	case sqltype.KindInt, sqltype.KindTime, sqltype.KindDuration, sqltype.KindEnum:
		integer, err := decodeRowV2Integer(c.encoded, isStoredUnsigned(fieldType))
		if err != nil {
			return err
		}
		return ConvertInteger(&c.value, context, fieldType, integer)
	default:
		c.value.IsNull = fieldType.Code == sqltype.TypeNull
		return ConvertPayload(&c.value, fieldType, c.encoded)
	}
}

func isStoredUnsigned(fieldType *sqltype.FieldType) bool {
	switch fieldType.Code {
	case sqltype.TypeYear, sqltype.TypeDuration:
		return false
	case sqltype.TypeBit:
		return true
	}
	return fieldType.Kind != sqltype.KindInt || fieldType.IsUnsigned()
}

// TimeError reports a stored time or duration that is not valid. It does not wrap Cause,
// because TiKV shows that and its MySQL code only when it encodes a chunk.
type TimeError struct {
	Kind  sqltype.Kind
	Cause error
}

// Error implements the error interface.
func (e *TimeError) Error() string {
	return "invalid data type: Failed to decode datum payload as " + strings.ToLower(e.Kind.String())
}

// ConvertInteger sets value from the stored integer of an integer, ENUM, time or duration.
func ConvertInteger(value *sqltype.Value, context *sqltype.Context, fieldType *sqltype.FieldType, stored int64) error {
	value.Int = stored
	switch fieldType.Kind {
	case sqltype.KindInt:
		return nil
	case sqltype.KindEnum:
		if uint64(stored) > uint64(len(fieldType.Elements)) {
			return fmt.Errorf("%w: ENUM value %d exceeds the element count %d", ErrCorrupt, uint64(stored), len(fieldType.Elements))
		}
		value.Bytes = nil
		if stored > 0 {
			value.Bytes = viewString(fieldType.Elements[stored-1])
		}
		return nil
	default:
	}
	fsp, err := fieldType.GetFSP()
	if err == nil && fieldType.Kind == sqltype.KindDuration {
		var duration sqltype.Duration
		duration, err = sqltype.NewDuration(stored, fsp)
		value.SetDuration(duration)
	} else if err == nil {
		var datetime sqltype.Time
		datetime, err = context.UnpackTime(uint64(stored), fieldType.Code, fsp)
		value.Int = int64(datetime)
	}
	if err != nil {
		return &TimeError{Kind: fieldType.Kind, Cause: err}
	}
	return nil
}

// ConvertPayload sets value from the stored bytes of a real, decimal, string, JSON or vector.
func ConvertPayload(value *sqltype.Value, fieldType *sqltype.FieldType, payload []byte) (err error) {
	switch fieldType.Kind {
	case sqltype.KindReal:
		if len(payload) < 8 {
			return errShortDatum
		}
		value.Real = DecodeFloat(payload)
		if fieldType.Code == sqltype.TypeFloat {
			value.Real = float64(float32(value.Real))
		}
		value.IsNull = math.IsNaN(value.Real)
	case sqltype.KindDecimal:
		value.Decimal, err = decimal.Decode(payload)
	default:
		value.Bytes = payload
		err = fieldType.CheckEvaluable()
	}
	return err
}

// AppendDatum appends the cell as a datum. Stored bytes are not decoded, so this
// also serves types that cannot be evaluated.
func (c *Cell) AppendDatum(output []byte, context *sqltype.Context, fieldType *sqltype.FieldType) ([]byte, error) {
	switch {
	case c.format == formatValue:
		return AppendValueDatum(output, context, fieldType, &c.value)
	case c.format == formatDatum:
		return append(output, c.encoded...), nil
	case fieldType.Code == sqltype.TypeNull:
		return append(output, FlagNull), nil
	case fieldType.Kind == sqltype.KindString || fieldType.Code == sqltype.TypeGeometry:
		return AppendBytesDatum(output, c.encoded), nil
	case fieldType.Kind == sqltype.KindNone && fieldType.Code != sqltype.TypeSet:
		return nil, fieldType.CheckEvaluable()
	}
	if flag := payloadFlagsByKind[fieldType.Kind]; flag != FlagNull {
		return append(append(output, flag), c.encoded...), nil
	}
	isUnsigned := isStoredUnsigned(fieldType)
	integer, err := decodeRowV2Integer(c.encoded, isUnsigned)
	if fieldType.Kind == sqltype.KindDuration {
		return keycodec.EncodeInt(append(output, FlagDuration), integer), err
	}
	return AppendIntDatum(output, integer, isUnsigned), err
}

// payloadFlagsByKind has the kinds whose bytes in row format 2 are a datum's payload.
var payloadFlagsByKind = [...]byte{
	sqltype.KindReal: FlagFloat, sqltype.KindDecimal: FlagDecimal,
	sqltype.KindJSON: FlagJSON, sqltype.KindVector: FlagVector,
}
