package expression

import (
	"bytes"
	"fmt"
	"math"
	"unicode"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/collation"
)

// maxPaddedBytes is the size above which SPACE, LPAD and RPAD return NULL.
const maxPaddedBytes = 16 << 20

func (r registry) addStrings() {
	r.addPositionalStrings()
	r.addStringSearches()
	r.addStringEncodings()
	r.define("Length", "string -> int", func(call *Expression, arguments []*value) error { return call.setInt(len(arguments[0].Bytes)) })
	r.define("BitLength", "string -> int", func(call *Expression, arguments []*value) error { return call.setInt(8 * len(arguments[0].Bytes)) })
	r.define("Lower Upper", "string -> string", returnFirstArgument)
	r.defineBuilder("LowerUTF8", "text -> string", newCaseConversion(unicode.LowerCase))
	r.defineBuilder("UpperUTF8", "text -> string", newCaseConversion(unicode.UpperCase))
	r.define("Concat", "string {string} -> string", func(call *Expression, arguments []*value) error {
		return joinStrings(call, arguments, nil, -1)
	})
	r.define("ConcatWS", "nullable string string {string} -> string", func(call *Expression, arguments []*value) error {
		if arguments[0].IsNull {
			return call.setNull()
		}
		return joinStrings(call, arguments[1:], arguments[0].Bytes, -1)
	})
	r.define("MakeSet", "nullable int string {string} -> string", func(call *Expression, arguments []*value) error {
		if arguments[0].IsNull {
			return call.setNull()
		}
		return joinStrings(call, arguments[1:min(len(arguments), 1+64)], []byte(","), arguments[0].Int)
	})
	r.define("Elt", "nullable int string {string} -> string", func(call *Expression, arguments []*value) error {
		if index := arguments[0]; !index.IsNull && 0 < index.Int && index.Int < int64(len(arguments)) {
			return call.setValue(arguments[index.Int])
		}
		return call.setNull()
	})
	r.define("Repeat", "string int -> string", func(call *Expression, arguments []*value) error {
		return call.setRepetition(nil, arguments[0].Bytes, len(arguments[0].Bytes)*clampCount(arguments[1].Int, math.MaxInt32), nil)
	})
	r.define("Space", "int -> string", func(call *Expression, arguments []*value) error {
		if arguments[0].Int > maxPaddedBytes {
			return call.setNull()
		}
		return call.setRepetition(nil, []byte(" "), clampCount(arguments[0].Int, maxPaddedBytes), nil)
	})
	r.define("Replace", "string string string -> string", replaceSubstrings)
	for name, trim := range map[string]func([]byte, string) []byte{"LTrim": bytes.TrimLeft, "RTrim": bytes.TrimRight, "Trim1Arg": bytes.Trim} {
		r.define(name, "string -> string", func(call *Expression, arguments []*value) error { return call.setBytes(trim(arguments[0].Bytes, " ")) })
	}
	r.define("Trim2Args", "string string -> string", trimAffixes)
	r.define("Trim3Args", "string string int -> string", trimAffixes)
}

func clampCount(count int64, limit int) int { return int(max(min(count, int64(limit)), 0)) }

func newCaseConversion(letterCase int) func(*Expression) (method, error) {
	return func(call *Expression) (method, error) {
		charset, err := collation.LookupCharset(call.arguments[0].declaredType.Charset)
		return func(call *Expression, arguments []*value) error {
			return call.setBuffer(charset.AppendWithCase(call.buffer, arguments[0].Bytes, letterCase))
		}, err
	}
}

// joinStrings joins the parts that are not NULL and whose bit is set in mask. The mask -1 selects any count of parts.
func joinStrings(call *Expression, parts []*value, separator []byte, mask int64) (err error) {
	output := call.buffer
	var prefix []byte
	for index, part := range parts {
		if part.IsNull || mask>>index&1 == 0 {
			continue
		}
		if output, err = call.appendWithinLimit(output, prefix, part.Bytes); err != nil {
			return err
		}
		prefix = separator
	}
	return call.setBuffer(output)
}

// setRepetition stores prefix, then byteCount bytes of copies of pattern, then suffix.
func (e *Expression) setRepetition(prefix, pattern []byte, byteCount int, suffix []byte) error {
	output, err := e.growBuffer(e.buffer, len(prefix)+byteCount+len(suffix))
	if err != nil {
		return err
	}
	output = append(output, prefix...)
	repeated := output[len(output) : len(output)+byteCount]
	for filled := copy(repeated, pattern); filled < byteCount; {
		filled += copy(repeated[filled:], repeated[:filled])
	}
	return e.setBuffer(append(output[:len(output)+byteCount], suffix...))
}

func replaceSubstrings(call *Expression, arguments []*value) error {
	text, target, replacement := arguments[0].Bytes, arguments[1].Bytes, arguments[2].Bytes
	count := bytes.Count(text, target)
	if len(target) == 0 || count == 0 {
		return call.setBytes(text)
	}
	output, err := call.growBuffer(call.buffer, len(text)+count*(len(replacement)-len(target)))
	if err != nil {
		return err
	}
	for range count {
		var unchanged []byte
		unchanged, text, _ = bytes.Cut(text, target)
		output = append(append(output, unchanged...), replacement...)
	}
	return call.setBuffer(append(output, text...))
}

// The third argument of TRIM.
const (
	trimBoth = iota + 1
	trimLeading
	trimTrailing
)

func trimAffixes(call *Expression, arguments []*value) error {
	text, affix, direction := arguments[0].Bytes, arguments[1].Bytes, int64(trimBoth)
	if len(arguments) > 2 {
		direction = arguments[2].Int
	}
	if direction < trimBoth || direction > trimTrailing {
		return fmt.Errorf("invalid direction value: %d", direction)
	}
	start, end := 0, len(text)
	for len(affix) > 0 && direction != trimTrailing && bytes.HasPrefix(text[start:], affix) {
		start += len(affix)
	}
	for len(affix) > 0 && direction != trimLeading && bytes.HasSuffix(text[:end], affix) {
		end -= len(affix)
	}
	return call.setBytes(text[start:max(start, end)])
}
