package binaryjson

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
)

// maxTextDepth is the deepest nesting that TiKV parses.
const maxTextDepth = 127

// ErrSyntax means that text is not a JSON document that TiKV accepts.
var ErrSyntax = errors.New("invalid data type: Illegal Json text")

// textParser converts text whose grammar has been checked.
type textParser struct{ rest []byte }

// Parse converts a JSON document, which must be valid UTF-8.
func Parse(text []byte) (Value, error) {
	if !json.Valid(text) {
		return Value{}, ErrSyntax
	}
	return (&textParser{text}).parseValue(maxTextDepth)
}

// peekToken skips whitespace and separators, and returns the next byte.
func (p *textParser) peekToken() byte {
	for p.rest[0] <= ' ' || p.rest[0] == ',' || p.rest[0] == ':' {
		p.rest = p.rest[1:]
	}
	return p.rest[0]
}

func (p *textParser) parseValue(remainingDepth int) (Value, error) {
	switch p.peekToken() {
	case 'n':
		p.rest = p.rest[len("null"):]
		return Null, nil
	case 't':
		p.rest = p.rest[len("true"):]
		return True, nil
	case 'f':
		p.rest = p.rest[len("false"):]
		return False, nil
	case '"':
		text, err := p.parseString()
		return View(AppendString(make([]byte, 0, len(text)+4), text)), err
	case '[', '{':
		return p.parseContainer(remainingDepth)
	}
	return p.parseNumber()
}

func (p *textParser) parseContainer(remainingDepth int) (container Value, err error) {
	if remainingDepth == 0 {
		return container, fmt.Errorf("%w: nested deeper than %d levels", ErrSyntax, maxTextDepth)
	}
	isObject := p.rest[0] == '{'
	var members []Member
	for p.rest = p.rest[1:]; p.peekToken() != ']' && p.peekToken() != '}'; {
		var member Member
		if isObject {
			if member.Key, err = p.parseString(); err != nil {
				return container, err
			}
		}
		if member.Value, err = p.parseValue(remainingDepth - 1); err != nil {
			return container, err
		}
		members = append(members, member)
	}
	if p.rest = p.rest[1:]; isObject {
		return NewObject(members)
	}
	return newContainer(TypeArray, members), nil
}

func (p *textParser) parseString() ([]byte, error) {
	end, hasEscape := 1, false
	for ; p.rest[end] != '"'; end++ {
		if p.rest[end] == '\\' {
			end, hasEscape = end+1, true
		}
	}
	text := p.rest[1:end]
	if p.rest = p.rest[end+1:]; !hasEscape {
		return text, nil
	}
	return appendUnescaped(nil, text, true)
}

func cutDigits(text []byte) (digits, rest []byte) {
	count := 0
	for count < len(text) && '0' <= text[count] && text[count] <= '9' {
		count++
	}
	return text[:count], text[count:]
}

// accumulateDigits appends digits to significand until it would exceed 64 bits.
func accumulateDigits(significand uint64, digits []byte) (result uint64, digitCount int) {
	for index, digit := range digits {
		if significand > (math.MaxUint64-uint64(digit-'0'))/10 {
			return significand, index
		}
		significand = significand*10 + uint64(digit-'0')
	}
	return significand, len(digits)
}

// parseNumber rounds a double as TiKV does: it converts the leading digits and
// then scales them, which can miss the nearest double.
func (p *textParser) parseNumber() (Value, error) {
	rest, isNegative := bytes.CutPrefix(p.rest, []byte("-"))
	integer, rest := cutDigits(rest)
	significand, digitCount := accumulateDigits(0, integer)
	exponent, integerRest := len(integer)-digitCount, rest
	if len(rest) > 0 && rest[0] == '.' {
		var fraction []byte
		fraction, rest = cutDigits(rest[1:])
		significand, digitCount = accumulateDigits(significand, fraction)
		exponent -= digitCount
	}
	if len(rest) > 0 && rest[0]|0x20 == 'e' {
		_, afterExponent := cutDigits(rest[2:])
		// A range error gives the saturated exponent.
		written, _ := strconv.ParseInt(string(rest[1:len(rest)-len(afterExponent)]), 10, 32)
		exponent, rest = exponent+int(written), afterExponent
	}
	p.rest = rest
	isInteger := exponent == 0 && len(rest) == len(integerRest)
	switch {
	case isInteger && !isNegative && significand < math.MaxInt64:
		return newNumber(TypeInt, significand), nil
	case isInteger && !isNegative:
		return newNumber(TypeUint, significand), nil
	case isInteger && int64(-significand) < 0:
		return newNumber(TypeInt, -significand), nil
	}
	number := scaleByPowerOfTen(float64(significand), exponent)
	if math.IsInf(number, 0) {
		return Value{}, fmt.Errorf("%w: number out of range", ErrSyntax)
	} else if isNegative {
		number = -number
	}
	return newNumber(TypeDouble, math.Float64bits(number)), nil
}

func newNumber(typeCode byte, bits uint64) Value {
	return Value{typeCode, binary.LittleEndian.AppendUint64(nil, bits)}
}

func scaleByPowerOfTen(number float64, exponent int) float64 {
	for ; number != 0 && exponent < 0; exponent = min(exponent+maxExponent, 0) {
		number /= powersOfTen[min(-exponent, maxExponent)]
	}
	if number == 0 {
		return 0
	}
	return number * powersOfTen[min(exponent, maxExponent+1)]
}

const maxExponent = 308

// powersOfTen are correctly rounded, which those of math.Pow10 are not. The last is infinite.
var powersOfTen = func() (powers [maxExponent + 2]float64) {
	for exponent := range powers {
		powers[exponent], _ = strconv.ParseFloat("1e"+strconv.Itoa(exponent), 64)
	}
	return powers
}()
