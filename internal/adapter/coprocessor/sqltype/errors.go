package sqltype

import "fmt"

// MySQL's error codes.
const (
	CodeUnknown             = 1105
	CodeDataTruncated       = 1265
	CodeTruncatedWrongValue = 1292
	CodeUnknownTimeZone     = 1298
	CodeDivisionByZero      = 1365
	CodeDataTooLong         = 1406
	CodeScaleExceedsLength  = 1427
	CodeOutOfRange          = 1690
)

// Error is an evaluation error with a MySQL code. TiDB shows its message to the
// user, so the wording is TiKV's.
type Error struct {
	Code    int32
	Message string
}

// Error implements the error interface.
func (e *Error) Error() string { return e.Message }

// NewError returns an Error with a formatted message.
func NewError(code int32, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewOverflowError reports that the result of expression does not fit typeName.
func NewOverflowError(typeName, expression string) *Error {
	return NewError(CodeOutOfRange, "%s value is out of range in '%s'", typeName, expression)
}

// NewWrongValueError reports that text is not a valid value of typeName.
func NewWrongValueError(typeName, text string) *Error {
	return NewError(CodeTruncatedWrongValue, "Truncated incorrect %s value: '%s'", typeName, text)
}

// NewDatetimeError reports that text is not a valid date or time.
func NewDatetimeError(text string) *Error {
	return NewError(CodeTruncatedWrongValue, "Incorrect datetime value: '%s'", text)
}

var (
	// ErrTruncated reports that part of a value was dropped.
	ErrTruncated = &Error{Code: CodeDataTruncated, Message: "Data Truncated"}
	// ErrDivisionByZero reports a zero divisor.
	ErrDivisionByZero = &Error{Code: CodeDivisionByZero, Message: "Division by 0"}
)
