package sqltype

import (
	"bytes"
	"cmp"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
)

// FormatReal returns the shortest text without an exponent that converts back to value.
func FormatReal(value float64) string { return string(AppendReal(nil, value, Unspecified, 64)) }

// AppendReal appends a float of bitSize bits with scale fraction digits, or as few as identify it.
func AppendReal(output []byte, value float64, scale, bitSize int) []byte {
	if bitSize == 32 {
		value = float64(float32(value))
	}
	switch {
	case math.IsInf(value, 1):
		return append(output, "inf"...)
	case math.IsInf(value, -1):
		return append(output, "-inf"...)
	case scale < 0:
		return decimal.AppendShortestFloat(output, value, bitSize)
	}
	return strconv.AppendFloat(output, value, 'f', scale, bitSize)
}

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

// measureIntegerPrefix returns the length of the signed integer at the start of text.
func measureIntegerPrefix(text []byte) int {
	signLength, digitCount := cutSignedDigits(text)
	return min(signLength, digitCount) + digitCount
}

// CutIntegerPrefix returns the signed integer at the start of trimmed text.
func (c *Context) CutIntegerPrefix(text []byte) ([]byte, error) {
	return c.acceptPrefix(text, measureIntegerPrefix(text))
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

func (c *Context) cutRealPrefix(text []byte) ([]byte, error) {
	text, err := c.TrimNumberText(text)
	if err != nil {
		return nil, err
	}
	return c.acceptPrefix(text, measureRealPrefix(text))
}

// roundNumberText rounds the text of a real to the text of an integer. It leaves
// a number whose exponent is too large unchanged.
func (c *Context) roundNumberText(number string) string {
	const maxIntegerLength = 21
	significand, exponentText, hasExponent := strings.Cut(strings.ToLower(number), "e")
	signedInteger, fraction, hasPoint := strings.Cut(significand, ".")
	exponent, err := strconv.Atoi(cmp.Or(exponentText, "0"))
	if err != nil || (!hasExponent && !hasPoint) {
		return number
	} else if hasExponent && exponent > maxIntegerLength-len(signedInteger) {
		c.AddWarning(NewOverflowError("BIGINT", number))
		return number
	}
	integer := strings.TrimLeft(signedInteger, "+-")
	sign, length := signedInteger[:len(signedInteger)-len(integer)], len(integer)+exponent
	if length < 0 {
		return "0"
	}
	// digits[0] takes a carry, and digits[length+1] decides the rounding.
	digits := []byte("0" + integer + fraction + strings.Repeat("0", max(exponent, 0)+1))
	if digits[length+1] >= '5' {
		index := length
		for ; digits[index] == '9'; index-- {
			digits[index] = '0'
		}
		digits[index]++
	}
	rounded := cmp.Or(strings.TrimPrefix(string(digits[:length+1]), "0"), "0")
	if (rounded == "0" && (length == 0 || !hasExponent)) || (sign == "+" && !hasExponent) {
		return rounded
	}
	return sign + rounded
}

// ParseRoundedInteger rounds the real at the start of text to a saturated 64-bit integer.
func (c *Context) ParseRoundedInteger(text []byte, isUnsigned bool) (int64, error) {
	text, err := c.cutRealPrefix(text)
	if err != nil {
		return 0, err
	}
	rounded := c.roundNumberText(string(text))
	number, err := strconv.ParseInt(rounded, 10, 64)
	typeName, minimum, maximum := "BIGINT", int64(math.MinInt64), int64(math.MaxInt64)
	if isUnsigned {
		var unsigned uint64
		unsigned, err = strconv.ParseUint(strings.TrimPrefix(rounded, "+"), 10, 64)
		number, typeName, minimum, maximum = int64(unsigned), "BIGINT UNSIGNED", 0, -1
	}
	if err == nil {
		return number, nil
	} else if number = maximum; rounded[0] == '-' {
		number = minimum
	}
	return number, c.HandleOverflow(NewOverflowError(typeName, rounded))
}

// ParseReal converts the number at the start of text, saturated to the finite range.
func (c *Context) ParseReal(text []byte) (float64, error) {
	text, err := c.cutRealPrefix(text)
	if err != nil {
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
