package binaryjson

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf16"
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

var errEscape = errors.New("JSON string has an incomplete or invalid escape sequence")

// AppendUnescaped appends text with its escape sequences replaced, as JSON_UNQUOTE
// does: an unknown one stands for its second character, and a surrogate is an error.
func AppendUnescaped(output, text []byte) ([]byte, error) {
	return appendUnescaped(output, text, false)
}

func appendUnescaped(output, text []byte, joinsSurrogates bool) ([]byte, error) {
	for {
		plain, rest, hasEscape := bytes.Cut(text, []byte(`\`))
		switch output = append(output, plain...); {
		case !hasEscape:
			return output, nil
		case len(rest) == 0:
			return output, errEscape
		case rest[0] != 'u':
			character := rest[0]
			if index := strings.IndexByte(escapeLetters, character); index >= 0 {
				character = escapedCharacters[index]
			}
			output, text = append(output, character), rest[1:]
			continue
		}
		character, rest := cutCodeUnit(rest[1:])
		if second, hasSecond := bytes.CutPrefix(rest, []byte(`\u`)); hasSecond && joinsSurrogates && utf16.IsSurrogate(character) {
			if low, afterPair := cutCodeUnit(second); utf16.DecodeRune(character, low) != utf8.RuneError {
				character, rest = utf16.DecodeRune(character, low), afterPair
			}
		}
		if !utf8.ValidRune(character) {
			return output, errEscape
		}
		output, text = utf8.AppendRune(output, character), rest
	}
}

// cutCodeUnit reads four hexadecimal digits, and returns -1 if there are none.
func cutCodeUnit(text []byte) (codeUnit rune, rest []byte) {
	if len(text) >= 4 {
		if number, err := strconv.ParseUint(string(text[:4]), 16, 16); err == nil {
			return rune(number), text[4:]
		}
	}
	return -1, nil
}
