package sqltype

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
)

// MySQL's error codes.
const (
	CodeUnknown             = 1105
	CodeRegexp              = 1139
	CodeZlibLength          = 1258
	CodeZlibData            = 1259
	CodeDataTruncated       = 1265
	CodeTruncatedWrongValue = 1292
	CodeUnknownTimeZone     = 1298
	CodeDivisionByZero      = 1365
	CodeDataTooLong         = 1406
	CodeScaleExceedsLength  = 1427
	CodeDatetimeOverflow    = 1441
	CodeIncorrectParameters = 1583
	CodeOutOfRange          = 1690
	CodeCannotConvertString = 3854
	// CodeOther marks an error without a MySQL code. As a warning it has CodeUnknown.
	CodeOther = 10000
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
	return NewError(CodeTruncatedWrongValue, "Truncated incorrect %s value: '%s'", typeName, ReplaceInvalidUTF8([]byte(text)))
}

// NewDatetimeError reports that text is not a valid date or time.
func NewDatetimeError(text string) *Error {
	return NewError(CodeTruncatedWrongValue, "Incorrect datetime value: '%s'", ReplaceInvalidUTF8([]byte(text)))
}

var (
	// ErrEncoding reports a string that is not valid UTF-8.
	ErrEncoding = &Error{Code: CodeOther, Message: "encoding failed"}
	// ErrTruncated reports that part of a value was dropped.
	ErrTruncated = &Error{Code: CodeDataTruncated, Message: "Data Truncated"}
	// ErrDivisionByZero reports a zero divisor.
	ErrDivisionByZero = &Error{Code: CodeDivisionByZero, Message: "Division by 0"}
)

// ReplaceInvalidUTF8 replaces each maximal invalid sequence with U+FFFD.
func ReplaceInvalidUTF8(text []byte) []byte {
	if !utf8.Valid(text) {
		text, _ = unicode.UTF8.NewDecoder().Bytes(text) // The decoder accepts all input.
	}
	return text
}

// ReserveUTF8Replacement accounts for ReplaceInvalidUTF8(text), which can triple
// the length of text, and for the copies of its result in a search or a warning.
func (c *Context) ReserveUTF8Replacement(text []byte) error {
	const bytesPerReplacedByte = 16
	if byteCount := bytesPerReplacedByte * len(text); byteCount > c.temporaryBytes && !utf8.Valid(text) {
		return c.ReserveTemporaryMemory(byteCount)
	}
	return nil
}

// ErrorBytesPerQuotedByte covers the copies of an error text that lists or quotes a value.
const ErrorBytesPerQuotedByte = 32

// ListBytes formats data for an error message, as [1, 2, 3]. The caller first
// reserves ErrorBytesPerQuotedByte for each byte of data.
func ListBytes(data []byte) string {
	return strings.ReplaceAll(fmt.Sprintf("%d", data), " ", ", ")
}
