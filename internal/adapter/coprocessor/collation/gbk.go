package collation

import (
	"cmp"
	"sync"

	"golang.org/x/text/encoding/simplifiedchinese"
)

// getGBKCodes returns the GBK code of each code point, or '?' if it has none.
var getGBKCodes = sync.OnceValue(func() *[1 << 16]uint16 {
	codes, encoder := new([1 << 16]uint16), simplifiedchinese.GBK.NewEncoder()
	for character := range rune(len(codes)) {
		encoded, err := encoder.String(string(character))
		if err != nil {
			encoded = "?"
		}
		for index := range len(encoded) {
			codes[character] = codes[character]<<8 | uint16(encoded[index])
		}
	}
	return codes
})

// readGBKCode consumes one character of text, which TiDB stores as UTF-8 in a
// GBK column too. An invalid byte is '?'.
func readGBKCode(text []byte) (code uint16, rest []byte) {
	character, size := decodeValid(text)
	if size == 0 || character > 0xffff {
		return '?', text[max(size, 1):]
	}
	return getGBKCodes()[character], text[size:]
}

func compareGBK(left, right []byte) int {
	for len(left) > 0 && len(right) > 0 {
		var leftCode, rightCode uint16
		leftCode, left = readGBKCode(left)
		if rightCode, right = readGBKCode(right); leftCode != rightCode {
			return cmp.Compare(leftCode, rightCode)
		}
	}
	return cmp.Compare(len(left), len(right))
}

func appendGBK(output, text []byte) []byte {
	for len(text) > 0 {
		var code uint16
		if code, text = readGBKCode(text); code > 0xff {
			output = append(output, byte(code>>8))
		}
		output = append(output, byte(code))
	}
	return output
}
