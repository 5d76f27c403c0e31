package expression

import (
	"bytes"
	"cmp"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/ucd"
)

func (r registry) addStringSearches() {
	r.define("Locate2Args", "string string -> int", byteUnit.locateSubstring)
	r.define("Locate3Args", "string string int -> int", byteUnit.locateSubstring)
	r.define("Locate2ArgsUTF8", "collated text text -> int", characterUnit.locateSubstring)
	r.define("Locate3ArgsUTF8", "collated string string int -> int", func(call *Expression, arguments []*value) error {
		if arguments[2].Int > 0 && (!utf8.Valid(arguments[0].Bytes) || !utf8.Valid(arguments[1].Bytes)) {
			return cmp.Or(validateUTF8(arguments[0].Bytes), validateUTF8(arguments[1].Bytes))
		}
		return characterUnit.locateSubstring(call, arguments)
	})
	r.define("Instr", "string string -> int", func(call *Expression, arguments []*value) error {
		return call.setInt(1 + bytes.Index(arguments[0].Bytes, arguments[1].Bytes))
	})
	// TiKV's INSTR ignores case under every collation.
	r.define("InstrUTF8", "string string -> int", func(call *Expression, arguments []*value) error {
		for _, argument := range arguments {
			if err := call.context.ReserveUTF8Replacement(argument.Bytes); err != nil {
				return err
			}
		}
		text, target := sqltype.ReplaceInvalidUTF8(arguments[0].Bytes), sqltype.ReplaceInvalidUTF8(arguments[1].Bytes)
		return characterUnit.setPosition(call, text, target, 1, true)
	})
	r.define("Strcmp", "collated string string -> int", func(call *Expression, arguments []*value) error {
		return call.setInt(call.collation.Compare(arguments[0].Bytes, arguments[1].Bytes))
	})
	r.define("FindInSet", "collated string string -> int", findInSet)
	r.define("SubstringIndex", "string string int -> string", cutAtDelimiter)
}

// setPosition stores the position of target in text, whose first unit has firstPosition, or 0.
func (u stringUnit) setPosition(call *Expression, text, target []byte, firstPosition int, ignoresCase bool) error {
	if ignoresCase {
		text = ucd.AppendLowercase(call.buffer, text)
		both := ucd.AppendLowercase(text, target)
		if err := call.setBuffer(both); err != nil {
			return err
		}
		target = both[len(text):]
	}
	offset := bytes.Index(text, target)
	if offset < 0 {
		return call.setInt(0)
	}
	return call.setInt(firstPosition + u.countUnits(text[:offset]))
}

func (u stringUnit) locateSubstring(call *Expression, arguments []*value) error {
	text, position := arguments[1].Bytes, int64(1)
	if len(arguments) > 2 {
		if position = arguments[2].Int; position < 1 || position-1 > int64(u.countUnits(text)) {
			return call.setInt(0)
		}
	}
	return u.setPosition(call, text[u.findOffset(text, position-1):], arguments[0].Bytes, int(position), call.collation.IsCaseInsensitive())
}

func findInSet(call *Expression, arguments []*value) error {
	if len(arguments[1].Bytes) == 0 {
		return call.setInt(0)
	}
	position := 0
	for element := range bytes.SplitSeq(arguments[1].Bytes, []byte(",")) {
		if position++; call.collation.Compare(element, arguments[0].Bytes) == 0 {
			return call.setInt(position)
		}
		if err := call.context.ChargeWork(len(arguments[0].Bytes)); err != nil {
			return err
		}
	}
	return call.setInt(0)
}

func cutAtDelimiter(call *Expression, arguments []*value) error {
	text, delimiter, count := arguments[0].Bytes, arguments[1].Bytes, arguments[2].Int
	if count == 0 || len(delimiter) == 0 {
		return call.setBytes(nil)
	}
	for start, end := 0, len(text); ; {
		offset := -1
		if count > 0 {
			offset = bytes.Index(text[start:], delimiter)
			start, count = start+offset+len(delimiter), count-1
		} else if end = bytes.LastIndex(text[:end], delimiter); end >= 0 {
			offset, count = end, count+1
		}
		switch {
		case offset < 0:
			return call.setBytes(text)
		case count == 0 && start > 0:
			return call.setBytes(text[:start-len(delimiter)])
		case count == 0:
			return call.setBytes(text[end+len(delimiter):])
		}
	}
}
