package binaryjson

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"
)

// The characters with a short escape sequence, and the letter of each.
const (
	escapedCharacters = "\"\\\b\f\n\r\t"
	escapeLetters     = `"\bfnrt`
)

// AppendText appends v as MySQL displays it. appendTemporal appends the text of a
// date, time or duration without quotes.
func (v Value) AppendText(output []byte, appendTemporal func(output []byte, temporal Value) []byte) []byte {
	switch v.Type {
	case TypeObject, TypeArray:
		return v.appendContainerText(output, appendTemporal)
	case TypeLiteral:
		if v.isNull() {
			return append(output, "null"...)
		}
		return strconv.AppendBool(output, v.IsTrue())
	case TypeInt:
		return strconv.AppendInt(output, int64(v.GetBits()), 10)
	case TypeUint:
		return strconv.AppendUint(output, v.GetBits(), 10)
	case TypeDouble:
		return appendDouble(output, v.GetFloat())
	case TypeString:
		return appendQuoted(output, v.GetBytes())
	case TypeOpaque:
		output = base64.StdEncoding.AppendEncode(fmt.Appendf(output, `"base64:type%d:`, v.Body[0]), v.GetBytes())
	default:
		output = appendTemporal(append(output, '"'), v)
	}
	return append(output, '"')
}

func (v Value) appendContainerText(output []byte, appendTemporal func([]byte, Value) []byte) []byte {
	brackets := "[]"
	if v.Type == TypeObject {
		brackets = "{}"
	}
	output = append(output, brackets[0])
	for index := range v.CountElements() {
		if index > 0 {
			output = append(output, ", "...)
		}
		if v.Type == TypeObject {
			output = append(appendQuoted(output, v.GetKey(index)), ": "...)
		}
		output = v.GetElement(index).AppendText(output, appendTemporal)
	}
	return append(output, brackets[1])
}

func appendDouble(output []byte, number float64) []byte {
	switch magnitude := math.Abs(number); {
	case math.IsNaN(number) || math.IsInf(number, 0):
		return append(output, "null"...)
	case magnitude != 0 && (magnitude < 1e-5 || magnitude >= 1e16):
		significand, exponentText, _ := strings.Cut(strconv.FormatFloat(number, 'e', -1, 64), "e")
		exponent, _ := strconv.Atoi(exponentText)
		return fmt.Appendf(output, "%se%d", significand, exponent)
	case number == math.Trunc(number):
		return append(strconv.AppendFloat(output, number, 'f', -1, 64), ".0"...)
	}
	return strconv.AppendFloat(output, number, 'f', -1, 64)
}

func appendQuoted(output, text []byte) []byte {
	output = append(output, '"')
	for _, character := range text {
		if character >= ' ' && character != '"' && character != '\\' {
			output = append(output, character)
		} else if index := strings.IndexByte(escapedCharacters, character); index >= 0 {
			output = append(output, '\\', escapeLetters[index])
		} else {
			output = fmt.Appendf(output, `\u%04x`, character)
		}
	}
	return append(output, '"')
}

// AppendUnescaped appends text with its escape sequences replaced, as JSON_UNQUOTE
// does: an unknown one stands for its second character, and a surrogate is an error.
//
//nolint:staticcheck // The errors have TiKV's wording.
func AppendUnescaped(output, text []byte) ([]byte, error) {
	for {
		plain, rest, hasEscape := bytes.Cut(text, []byte(`\`))
		switch output = append(output, plain...); {
		case !hasEscape:
			return output, nil
		case len(rest) == 0:
			return output, errors.New("Incomplete escaped sequence")
		case rest[0] != 'u':
			character := rest[0]
			if index := strings.IndexByte(escapeLetters, character); index >= 0 {
				character = escapedCharacters[index]
			}
			output, text = append(output, character), rest[1:]
			continue
		case len(rest) < len("u0000"):
			return output, fmt.Errorf("Invalid unicode, byte len too short: %s", strings.ReplaceAll(fmt.Sprint(rest[1:]), " ", ", "))
		}
		digits := rest[1:len("u0000")]
		switch character, err := strconv.ParseUint(strings.TrimPrefix(string(digits), "+"), 16, 16); {
		case !utf8.Valid(digits):
			return output, errors.New("encoding failed")
		case err != nil:
			return output, errors.New("invalid digit found in string")
		case !utf8.ValidRune(rune(character)):
			return output, fmt.Errorf("invalid char from: %s", digits)
		default:
			output, text = utf8.AppendRune(output, rune(character)), rest[len("u0000"):]
		}
	}
}
