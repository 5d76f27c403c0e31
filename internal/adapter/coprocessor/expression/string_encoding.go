package expression

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/collation"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

func (r registry) addStringEncodings() {
	r.define("ASCII", "string -> int", func(call *Expression, arguments []*value) error {
		return call.setInt64(decodeBigEndian(arguments[0].Bytes[:min(len(arguments[0].Bytes), 1)]))
	})
	r.define("Ord", "nullable collated string -> int", computeOrdinal)
	for name, base := range map[string]int{"Bin": 2, "OctInt": 8, "HexIntArg": 16} {
		r.define(name, "int -> string", func(call *Expression, arguments []*value) error {
			return call.setUppercaseDigits(strconv.AppendUint(call.buffer, uint64(arguments[0].Int), base))
		})
	}
	r.define("OctString", "string -> string", convertStringToOctal)
	r.define("Conv", "string int int -> string", convertBase)
	r.define("HexStrArg", "string -> string", func(call *Expression, arguments []*value) error {
		output, err := call.growBuffer(call.buffer, hex.EncodedLen(len(arguments[0].Bytes)))
		if err != nil {
			return err
		}
		return call.setUppercaseDigits(hex.AppendEncode(output, arguments[0].Bytes))
	})
	r.define("UnHex", "string -> string", func(call *Expression, arguments []*value) error {
		digits := arguments[0].Bytes
		if len(digits)%2 != 0 {
			digits = append([]byte("0"), digits...)
		}
		return call.setDecodedOrNull(hex.AppendDecode(call.buffer, digits))
	})
	r.define("ToBase64", "string -> string", encodeBase64)
	r.define("FromBase64", "string -> string", decodeBase64)
	r.define("Quote", "nullable string -> string", func(call *Expression, arguments []*value) error {
		if arguments[0].IsNull {
			return call.setString("NULL")
		}
		return call.setQuoted(arguments[0].Bytes, "'\\\x00\x1a", `'\0Z`)
	})
	r.defineBuilder("ToBinary", "string -> string", buildCharsetEncoding)
	r.defineBuilder("FromBinary", "string -> string", buildCharsetDecoding)
}

func (e *Expression) setUppercaseDigits(digits []byte) error {
	for index, digit := range digits {
		if digit >= 'a' {
			digits[index] -= 'a' - 'A'
		}
	}
	return e.setBuffer(digits)
}

func (e *Expression) setDecodedOrNull(decoded []byte, decodingError error) error {
	e.result.IsNull = decodingError != nil
	return e.setBuffer(decoded)
}

// setQuoted encloses text in special[0]. It writes each character in special as a
// backslash and the character at the same index of escapes.
func (e *Expression) setQuoted(text []byte, special, escapes string) error {
	output, err := e.growBuffer(e.buffer, 2*len(text)+2)
	if err != nil {
		return err
	}
	output = append(output, special[0])
	for offset := bytes.IndexAny(text, special); offset >= 0; offset = bytes.IndexAny(text, special) {
		output = append(append(output, text[:offset]...), '\\', escapes[strings.IndexByte(special, text[offset])])
		text = text[offset+1:]
	}
	return e.setBuffer(append(append(output, text...), special[0]))
}

// computeOrdinal gives 0 for NULL, as in TiKV.
func computeOrdinal(call *Expression, arguments []*value) error {
	if arguments[0].IsNull {
		return call.setInt(0)
	}
	_, size := utf8.DecodeRune(arguments[0].Bytes)
	if call.collation == collation.Binary || call.Type.CollationID == collation.Latin1BinID {
		size = min(size, 1)
	}
	return call.setInt64(decodeBigEndian(arguments[0].Bytes[:size]))
}

// cutNumberInBase returns the digits at the start of text, after an optional sign.
func cutNumberInBase(text []byte, base int) (digits []byte, isNegative bool) {
	if text, isNegative = bytes.CutPrefix(text, []byte("-")); !isNegative {
		text = bytes.TrimPrefix(text, []byte("+"))
	}
	const allDigits = "0123456789AaBbCcDdEeFfGgHhIiJjKkLlMmNnOoPpQqRrSsTtUuVvWwXxYyZz"
	return text[:len(text)-len(bytes.TrimLeft(text, allDigits[:base+max(base-10, 0)]))], isNegative
}

func convertStringToOctal(call *Expression, arguments []*value) error {
	if len(arguments[0].Bytes) == 0 {
		return call.setNull()
	}
	digits, isNegative := cutNumberInBase(bytes.TrimLeft(arguments[0].Bytes, " \t\n\f\r"), 10)
	// The number is 0 without digits, and saturated on overflow.
	number, err := strconv.ParseUint(string(digits), 10, 64)
	if isNegative && err == nil {
		number = -number
	}
	return call.setBuffer(strconv.AppendUint(call.buffer, number, 8))
}

// convertBase is CONV. A negative base means a signed number.
func convertBase(call *Expression, arguments []*value) error {
	source, target := widen(arguments[1].Int, false), widen(arguments[2].Int, false)
	if min(source.magnitude, target.magnitude) < 2 || max(source.magnitude, target.magnitude) > 36 {
		return call.setNull()
	}
	digits, isNegative := cutNumberInBase(bytes.TrimSpace(arguments[0].Bytes), int(source.magnitude))
	if len(digits) == 0 {
		return call.setString("0")
	}
	number, err := strconv.ParseUint(string(digits), int(source.magnitude), 64)
	switch {
	case err != nil:
		return sqltype.NewOverflowError("BIGINT UNSIGNED", "conv("+string(digits)+")")
	case source.isNegative && isNegative:
		number = min(number, 1<<63)
	case source.isNegative:
		number = min(number, math.MaxInt64)
	}
	output := call.buffer
	if isNegative && target.isNegative {
		output = append(output, '-')
	} else if isNegative && number <= math.MaxInt64 {
		number = -number
	}
	return call.setUppercaseDigits(strconv.AppendUint(output, number, int(target.magnitude)))
}

func encodeBase64(call *Expression, arguments []*value) error {
	const bytesPerLine = 76 / 4 * 3
	if len(arguments[0].Bytes) > maxPaddedBytes {
		return call.setBytes(nil)
	}
	output := call.buffer
	for line := range slices.Chunk(arguments[0].Bytes, bytesPerLine) {
		output = append(base64.StdEncoding.AppendEncode(output, line), '\n')
	}
	return call.setBuffer(output[:max(len(output)-1, 0)])
}

var strictBase64 = base64.StdEncoding.Strict()

func decodeBase64(call *Expression, arguments []*value) error {
	encoded := slices.DeleteFunc(bytes.Clone(arguments[0].Bytes), func(character byte) bool {
		return character == ' ' || ('\t' <= character && character <= '\r')
	})
	if len(encoded)%4 != 0 {
		return call.setBytes(nil)
	}
	return call.setDecodedOrNull(strictBase64.AppendDecode(call.buffer, encoded))
}

func buildCharsetEncoding(call *Expression) (method, error) {
	charset, err := collation.LookupCharset(call.arguments[0].declaredType.Charset)
	return func(call *Expression, arguments []*value) error {
		encoded, isValid := charset.AppendEncoded(call.buffer, arguments[0].Bytes)
		if !isValid {
			return sqltype.ErrEncoding
		}
		return call.setBuffer(encoded)
	}, err
}

func buildCharsetDecoding(call *Expression) (method, error) {
	charset, err := collation.LookupCharset(call.Type.Charset)
	return func(call *Expression, arguments []*value) error {
		decoded, isValid := charset.AppendDecoded(call.buffer, arguments[0].Bytes)
		if !isValid {
			return sqltype.NewError(sqltype.CodeCannotConvertString, "Cannot convert string '%s' from binary to %s", abbreviateBytes(arguments[0].Bytes), charset)
		}
		return call.setBuffer(decoded)
	}, err
}

func abbreviateBytes(data []byte) (text []byte) {
	const shownByteCount = 6
	for index, part := range data {
		switch {
		case index == shownByteCount:
			return append(text, "..."...)
		case part < utf8.RuneSelf:
			text = append(text, part)
		default:
			text = fmt.Appendf(text, `\x%X`, part)
		}
	}
	return text
}
