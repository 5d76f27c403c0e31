package sqltype

import (
	"bytes"
	"math"
	"strconv"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
)

// FormatReal returns the shortest text without an exponent that converts back to value.
func FormatReal(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }

// TrimNumberText returns the valid UTF-8 prefix of text without surrounding whitespace.
func (c *Context) TrimNumberText(text []byte) ([]byte, error) {
	for length := 0; length < len(text); {
		character, size := utf8.DecodeRune(text[length:])
		if character == utf8.RuneError && size == 1 {
			return bytes.TrimSpace(text[:length]), c.HandleTruncation(ErrTruncated)
		}
		length += size
	}
	return bytes.TrimSpace(text), nil
}

// cutSignedDigits returns the lengths of an optional sign and of the digits after it.
func cutSignedDigits(text []byte) (signLength, digitCount int) {
	if len(text) > 0 && (text[0] == '+' || text[0] == '-') {
		signLength = 1
	}
	digits, _ := cutWhile(text[signLength:], isDigit)
	return signLength, len(digits)
}

// acceptPrefix returns text[:length], or "0" for an empty prefix, and handles
// anything but a complete number as a truncation.
func (c *Context) acceptPrefix(text []byte, length int) ([]byte, error) {
	var err error
	if length == 0 || length < len(text) {
		err = c.HandleTruncation(NewWrongValueError("INTEGER", string(text)))
	}
	if length == 0 {
		return []byte("0"), err
	}
	return text[:length], err
}

// CutIntegerPrefix returns the signed integer at the start of trimmed text.
func (c *Context) CutIntegerPrefix(text []byte) ([]byte, error) {
	signLength, digitCount := cutSignedDigits(text)
	if digitCount == 0 {
		signLength = 0
	}
	return c.acceptPrefix(text, signLength+digitCount)
}

func measureRealPrefix(text []byte) int {
	signLength, digitCount := cutSignedDigits(text)
	length := signLength + digitCount
	if length < len(text) && text[length] == '.' {
		fraction, _ := cutWhile(text[length+1:], isDigit)
		length += 1 + len(fraction)
		digitCount += len(fraction)
	}
	if digitCount == 0 {
		return 0
	}
	if length < len(text) && text[length]|0x20 == 'e' {
		if signLength, digitCount = cutSignedDigits(text[length+1:]); digitCount > 0 {
			length += 1 + signLength + digitCount
		}
	}
	return length
}

// ParseReal converts the number at the start of text, saturated to the finite range.
func (c *Context) ParseReal(text []byte) (float64, error) {
	text, err := c.TrimNumberText(text)
	if err != nil {
		return 0, err
	}
	if text, err = c.acceptPrefix(text, measureRealPrefix(text)); err != nil {
		return 0, err
	}
	// The syntax is valid, so an error means that the value is out of range.
	value, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		return math.Copysign(math.MaxFloat64, value), c.HandleTruncation(NewWrongValueError("DOUBLE", string(text)))
	}
	return value, nil
}

// HandleDecimalStatus applies the flags to an inexact decimal result.
// newOverflowError is called only for an overflow.
func (c *Context) HandleDecimalStatus(status decimal.Status, newOverflowError func() *Error) error {
	switch status {
	case decimal.Truncated:
		return c.HandleTruncation(ErrTruncated)
	case decimal.Overflow:
		return c.HandleOverflow(newOverflowError())
	default:
		return nil
	}
}

// RequireExact returns the error of an inexact decimal result, whatever the flags.
func RequireExact(status decimal.Status) error {
	switch status {
	case decimal.Truncated:
		return ErrTruncated
	case decimal.Overflow:
		return NewOverflowError("", "")
	default:
		return nil
	}
}
