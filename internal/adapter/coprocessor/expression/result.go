package expression

import (
	"math"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// The setters store the result of a call. They return an error so that a method can end with one.

func (e *Expression) setNull() error {
	e.result.IsNull = true
	return nil
}

// setNullWith stores NULL and returns err, the outcome of one of the context's handlers.
func (e *Expression) setNullWith(err error) error {
	e.result.IsNull = true
	return err
}

func (e *Expression) setNullWithWarning(warning *sqltype.Error) error {
	e.context.AddWarning(warning)
	return e.setNull()
}

// setInvalidTime stores NULL with a warning, or fails a strict write statement.
func (e *Expression) setInvalidTime(err *sqltype.Error) error {
	return e.setNullWith(e.context.HandleInvalidTime(err))
}

func (e *Expression) setValue(source *value) error {
	e.result = *source
	return nil
}

func (e *Expression) setInt64(number int64) error {
	e.result.Int = number
	return nil
}

func (e *Expression) setInt(number int) error { return e.setInt64(int64(number)) }

func (e *Expression) setBool(isTrue bool) error {
	e.result.SetBool(isTrue)
	return nil
}

// setReal stores NULL for NaN.
func (e *Expression) setReal(number float64) error {
	e.result.Real, e.result.IsNull = number, math.IsNaN(number)
	return nil
}

// setExactDecimal fails unless status is decimal.Exact.
func (e *Expression) setExactDecimal(number decimal.Decimal, status decimal.Status) error {
	e.result.Decimal = number
	return sqltype.RequireExact(status)
}

func (e *Expression) setTime(datetime sqltype.Time) error { return e.setInt64(int64(datetime)) }

func (e *Expression) setDuration(duration sqltype.Duration) error {
	e.result.SetDuration(duration)
	return nil
}

// setBytes stores bytes that belong to an argument or whose memory is already reserved.
func (e *Expression) setBytes(data []byte) error {
	e.result.Bytes = data
	return nil
}

// setBuffer stores data, which was appended to e.buffer, and reuses its memory for the next row.
func (e *Expression) setBuffer(data []byte) error {
	e.result.Bytes, e.buffer = data, data[:0]
	return e.reserveMemory(cap(data))
}

func (e *Expression) setString(text string) error { return e.setBuffer(append(e.buffer, text...)) }

// reserveMemory accounts for byteCount bytes that the call holds until its next evaluation.
func (e *Expression) reserveMemory(byteCount int) error {
	if byteCount <= e.reservedBytes {
		return nil
	}
	growth := byteCount - e.reservedBytes
	e.reservedBytes = byteCount
	return e.context.ReserveMemory(growth)
}

// growBuffer makes room for byteCount more bytes after data, which was appended
// to e.buffer. A result that can be far larger than one argument must use it,
// because it checks the request's memory limit before it allocates.
func (e *Expression) growBuffer(data []byte, byteCount int) ([]byte, error) {
	if err := e.reserveMemory(len(data) + byteCount); err != nil {
		return nil, err
	}
	return slices.Grow(data, byteCount), nil
}

// appendWithinLimit is append with growBuffer.
func (e *Expression) appendWithinLimit(data []byte, parts ...[]byte) (extended []byte, err error) {
	for _, part := range parts {
		if data, err = e.growBuffer(data, len(part)); err != nil {
			return nil, err
		}
		data = append(data, part...)
	}
	return data, nil
}

// returnFirstArgument is the method of the functions that leave their argument unchanged.
func returnFirstArgument(call *Expression, arguments []*value) error {
	if len(arguments) == 0 {
		return call.setNull()
	}
	return call.setValue(arguments[0])
}
