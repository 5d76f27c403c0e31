package binaryjson

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// maxTextDepth is the deepest nesting that TiKV parses.
const maxTextDepth = 127

const (
	reasonInvalidNumber = "invalid number"
	reasonOutOfRange    = "number out of range"
	reasonLoneSurrogate = "lone leading surrogate in hex escape"
	reasonControl       = `control character (\u0000-\u001F) found while parsing a string`
	reasonInvalidEscape = "invalid escape"

	inValue, inString, inArray, inObject = "a value", "a string", "a list", "an object"
)

type textParser struct {
	text, rest []byte
	// onlyChecksGrammar accepts unpaired surrogates.
	onlyChecksGrammar bool
}

// Parse converts a JSON document, which must be valid UTF-8.
func Parse(text []byte) (Value, error) {
	return (&textParser{text: text, rest: text}).parseDocument()
}

// CheckQuoted returns JSON_UNQUOTE's error if text, which starts with a quotation mark, is not one string.
func CheckQuoted(text []byte) error {
	_, err := (&textParser{text: text, rest: text, onlyChecksGrammar: true}).parseDocument()
	return err
}

func (p *textParser) parseDocument() (Value, error) {
	document, err := p.parseValue(maxTextDepth)
	if p.peekToken(); err == nil && len(p.rest) > 0 {
		return Value{}, p.refuseNext("trailing characters", inValue)
	}
	return document, err
}

// refuseConsumed returns an error, in TiKV's words, at the last byte that was read.
func (p *textParser) refuseConsumed(reason string) error {
	subject, consumed := "invalid data type: Illegal Json text", p.text[:len(p.text)-len(p.rest)]
	if p.onlyChecksGrammar {
		subject = "invalid json value"
	}
	line, column := 1+bytes.Count(consumed, []byte("\n")), len(consumed)-1-bytes.LastIndexByte(consumed, '\n')
	return fmt.Errorf("%s: Error(%q, line: %d, column: %d)", subject, reason, line, column)
}

// refuseNext returns an error at the next byte, or one for the end of the text inside construct.
func (p *textParser) refuseNext(reason, construct string) error {
	if len(p.rest) == 0 {
		return p.refuseConsumed("EOF while parsing " + construct)
	}
	p.rest = p.rest[1:]
	return p.refuseConsumed(reason)
}

// peekByte returns 0 at the end of the text.
func (p *textParser) peekByte() byte {
	if len(p.rest) == 0 {
		return 0
	}
	return p.rest[0]
}

// peekToken skips whitespace and returns the next byte.
func (p *textParser) peekToken() byte {
	for ; ; p.rest = p.rest[1:] {
		if next := p.peekByte(); next != ' ' && next != '\n' && next != '\t' && next != '\r' {
			return next
		}
	}
}

func (p *textParser) consumeByte(expected byte) bool {
	isFound := p.peekByte() == expected
	if isFound {
		p.rest = p.rest[1:]
	}
	return isFound
}

// requireBytes consumes expected, or fails at the first byte that differs.
func (p *textParser) requireBytes(expected, reason, construct string) error {
	for index := range len(expected) {
		if !p.consumeByte(expected[index]) {
			return p.refuseNext(reason, construct)
		}
	}
	return nil
}

func (p *textParser) parseValue(remainingDepth int) (Value, error) {
	switch first := p.peekToken(); {
	case first == 'n':
		return Null, p.requireBytes("null", "expected ident", inValue)
	case first == 't':
		return True, p.requireBytes("true", "expected ident", inValue)
	case first == 'f':
		return False, p.requireBytes("false", "expected ident", inValue)
	case p.consumeByte('"'):
		text, err := p.parseString()
		return View(AppendString(make([]byte, 0, len(text)+4), text)), err
	case first == '-' || isDigit(first):
		return p.parseNumber()
	case first != '[' && first != '{':
		return Value{}, p.refuseNext("expected value", inValue)
	case remainingDepth == 0:
		return Value{}, p.refuseNext("recursion limit exceeded", inValue)
	}
	return p.parseContainer(remainingDepth)
}

func (p *textParser) parseContainer(remainingDepth int) (container Value, err error) {
	isObject, closing, construct := p.rest[0] == '{', byte(']'), inArray
	if p.rest = p.rest[1:]; isObject {
		closing, construct = '}', inObject
	}
	var members []Member
	for p.peekToken() != closing {
		if len(p.rest) == 0 || (len(members) > 0 && !p.consumeByte(',')) {
			return container, p.refuseNext("expected `,` or `"+string(closing)+"`", construct)
		} else if p.peekToken() == closing {
			return container, p.refuseNext("trailing comma", construct)
		}
		var member Member
		if isObject {
			if member.Key, err = p.parseKey(); err != nil {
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

// parseKey also consumes the colon.
func (p *textParser) parseKey() ([]byte, error) {
	if !p.consumeByte('"') {
		return nil, p.refuseNext("key must be a string", inValue)
	}
	key, err := p.parseString()
	if err != nil {
		return nil, err
	}
	p.peekToken()
	return key, p.requireBytes(":", "expected `:`", inObject)
}

// parseString reads what follows an opening quotation mark.
func (p *textParser) parseString() (content []byte, err error) {
	for {
		length := 0
		for length < len(p.rest) && p.rest[length] >= ' ' && p.rest[length] != '"' && p.rest[length] != '\\' {
			length++
		}
		if content == nil {
			content = p.rest[:length:length] // A string without an escape sequence is not copied.
		} else {
			content = append(content, p.rest[:length]...)
		}
		if p.rest = p.rest[length:]; p.consumeByte('"') {
			return content, nil
		} else if p.onlyChecksGrammar && len(p.rest) > 0 && p.rest[0] < ' ' {
			return nil, p.refuseConsumed(reasonControl)
		} else if !p.consumeByte('\\') {
			return nil, p.refuseNext(reasonControl, inString)
		}
		character, err := p.parseEscape()
		if err != nil {
			return nil, err
		}
		content = utf8.AppendRune(content, character)
	}
}

func (p *textParser) parseEscape() (rune, error) {
	if index := strings.IndexByte(`"\/bfnrt`, p.peekByte()); index >= 0 {
		p.rest = p.rest[1:]
		return rune("\"\\/\b\f\n\r\t"[index]), nil
	}
	first, err := p.parseCodeUnit("u", reasonInvalidEscape)
	if err != nil || p.onlyChecksGrammar || !utf16.IsSurrogate(first) {
		return first, err
	}
	var second rune
	if first < 0xdc00 {
		if second, err = p.parseCodeUnit(`\u`, "unexpected end of hex escape"); err != nil {
			return 0, err
		}
	}
	if character := utf16.DecodeRune(first, second); character != utf8.RuneError {
		return character, nil
	}
	return 0, p.refuseConsumed(reasonLoneSurrogate)
}

// parseCodeUnit reads prefix, whose absence has prefixReason, and four hexadecimal digits.
func (p *textParser) parseCodeUnit(prefix, prefixReason string) (rune, error) {
	if err := p.requireBytes(prefix, prefixReason, inString); err != nil {
		return 0, err
	} else if len(p.rest) < 4 {
		p.rest = nil
		return 0, p.refuseNext(reasonInvalidEscape, inString)
	}
	codeUnit, err := strconv.ParseUint(string(p.rest[:4]), 16, 16)
	if p.rest = p.rest[4:]; err != nil {
		return 0, p.refuseConsumed(reasonInvalidEscape)
	}
	return rune(codeUnit), nil
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

// readDigits requires at least one digit.
func (p *textParser) readDigits() (digits []byte, err error) {
	if digits, p.rest = cutDigits(p.rest); len(digits) == 0 {
		return nil, p.refuseNext(reasonInvalidNumber, inValue)
	}
	return digits, nil
}

// parseExponent reads what follows the letter e. Beyond 31 bits, the number is zero or out of range.
func (p *textParser) parseExponent(significand uint64) (exponent int, err error) {
	isNegative := !p.consumeByte('+') && p.consumeByte('-')
	start := p.rest
	digits, err := p.readDigits()
	for index, digit := range digits {
		if exponent = min(10*exponent+int(digit-'0'), math.MaxInt32+1); exponent > math.MaxInt32 && !isNegative && significand != 0 {
			p.rest = start[index+1:]
			return 0, p.refuseConsumed(reasonOutOfRange)
		}
	}
	if isNegative {
		exponent = -exponent
	}
	return exponent, err
}

func cutDigits(text []byte) (digits, rest []byte) {
	count := 0
	for count < len(text) && isDigit(text[count]) {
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
	isNegative := p.consumeByte('-')
	if len(p.rest) > 1 && p.rest[0] == '0' && isDigit(p.rest[1]) {
		p.rest = p.rest[1:]
		return Value{}, p.refuseNext(reasonInvalidNumber, inValue)
	}
	digits, err := p.readDigits()
	significand, digitCount := accumulateDigits(0, digits)
	exponent, integerRest := len(digits)-digitCount, p.rest
	if err == nil && p.consumeByte('.') {
		digits, err = p.readDigits()
		significand, digitCount = accumulateDigits(significand, digits)
		exponent -= digitCount
	}
	if err == nil && (p.consumeByte('e') || p.consumeByte('E')) {
		var written int
		written, err = p.parseExponent(significand)
		exponent += written
	}
	if err != nil {
		return Value{}, err
	}
	isInteger := exponent == 0 && len(p.rest) == len(integerRest)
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
		return Value{}, p.refuseConsumed(reasonOutOfRange)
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
