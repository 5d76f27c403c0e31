package expression

import (
	"math"
	"strings"
	"unicode/utf8"
)

// stringUnit is what the positions and lengths of a function count. Its value is
// the largest byte count of one unit.
type stringUnit int

const (
	byteUnit      stringUnit = 1
	characterUnit stringUnit = utf8.UTFMax
)

func (u stringUnit) countUnits(text []byte) int {
	count := len(text)
	if u == characterUnit {
		for _, part := range text {
			if !utf8.RuneStart(part) {
				count--
			}
		}
	}
	return count
}

// findOffset returns the byte offset after count units, limited to the bounds of text.
func (u stringUnit) findOffset(text []byte, count int64) int {
	if u == byteUnit || count <= 0 || count >= int64(len(text)) {
		return clampCount(count, len(text))
	}
	for offset, part := range text {
		if utf8.RuneStart(part) {
			if count--; count < 0 {
				return offset
			}
		}
	}
	return len(text)
}

func (r registry) addPositionalStrings() {
	for suffix, unit := range map[string]stringUnit{"": byteUnit, "UTF8": characterUnit} {
		define := func(name, prototype string, compute method) {
			if unit == byteUnit {
				prototype = strings.ReplaceAll(prototype, "text", "string")
			}
			r.define(name+suffix, prototype, compute)
		}
		define("CharLength", "text -> int", func(call *Expression, arguments []*value) error {
			return call.setInt(unit.countUnits(arguments[0].Bytes))
		})
		define("Left", "string int -> string", func(call *Expression, arguments []*value) error {
			return unit.selectSubstring(call, arguments[0].Bytes, 1, arguments[1].Int)
		})
		define("Right", "string int -> string", func(call *Expression, arguments []*value) error {
			length := min(arguments[1].Int, int64(max(unit.countUnits(arguments[0].Bytes), 1)))
			return unit.selectSubstring(call, arguments[0].Bytes, -length, length)
		})
		define("Substring2Args", "string int -> string", func(call *Expression, arguments []*value) error {
			return unit.selectSubstring(call, arguments[0].Bytes, arguments[1].Int, math.MaxInt64)
		})
		define("Substring3Args", "string int int -> string", func(call *Expression, arguments []*value) error {
			return unit.selectSubstring(call, arguments[0].Bytes, arguments[1].Int, arguments[2].Int)
		})
		define("Lpad", "text int text -> string", unit.newPadding(true))
		define("Rpad", "text int text -> string", unit.newPadding(false))
		define("Insert", "text int int text -> string", unit.insertSubstring)
		define("Reverse", "text -> string", unit.reverseString)
	}
}

// selectSubstring counts position from 1, or from the end if it is negative.
func (u stringUnit) selectSubstring(call *Expression, text []byte, position, length int64) error {
	if position == 0 || length <= 0 {
		return call.setBytes(nil)
	}
	if u == characterUnit && !utf8.Valid(text) {
		return validateUTF8(text)
	}
	if position < 0 {
		if position += int64(u.countUnits(text)) + 1; position < 1 {
			return call.setBytes(nil)
		}
	}
	text = text[u.findOffset(text, position-1):]
	return call.setBytes(text[:u.findOffset(text, length)])
}

func (u stringUnit) newPadding(isLeft bool) method {
	return func(call *Expression, arguments []*value) error {
		text, length, padding := arguments[0].Bytes, arguments[1].Int, arguments[2].Bytes
		missingCount := int(length) - u.countUnits(text)
		switch {
		case length < 0 || length > maxPaddedBytes/int64(u) || (missingCount > 0 && len(padding) == 0):
			return call.setNull()
		case missingCount <= 0:
			return call.setBytes(text[:u.findOffset(text, length)])
		}
		paddingLength := u.countUnits(padding)
		byteCount := missingCount/paddingLength*len(padding) + u.findOffset(padding, int64(missingCount%paddingLength))
		if isLeft {
			return call.setRepetition(nil, padding, byteCount, text)
		}
		return call.setRepetition(text, padding, byteCount, nil)
	}
}

// insertSubstring checks its bounds in units but, as TiKV does, always cuts at byte offsets.
func (u stringUnit) insertSubstring(call *Expression, arguments []*value) error {
	text, position, length := arguments[0].Bytes, arguments[1].Int, arguments[2].Int
	end := int64(u.countUnits(text))
	if position < 1 || position > end {
		return call.setBytes(text)
	}
	if 0 <= length && length <= end-position {
		end = position - 1 + length
	}
	return call.setBuffer(append(append(append(call.buffer, text[:position-1]...), arguments[3].Bytes...), text[end:]...))
}

func (u stringUnit) reverseString(call *Expression, arguments []*value) error {
	text, output := arguments[0].Bytes, call.buffer
	for start := len(text) - 1; start >= 0; start-- {
		if u == byteUnit || utf8.RuneStart(text[start]) {
			output, text = append(output, text[start:]...), text[:start]
		}
	}
	return call.setBuffer(output)
}
