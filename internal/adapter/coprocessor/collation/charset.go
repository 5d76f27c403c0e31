package collation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
)

// Charset is the name of a character set.
type Charset string

// The character sets with conversions of their own. The others hold UTF-8.
const (
	CharsetBinary  Charset = "binary"
	CharsetASCII   Charset = "ascii"
	CharsetGBK     Charset = "gbk"
	CharsetGB18030 Charset = "gb18030"
)

// LookupCharset returns an error if TiKV has no character set of that name.
func LookupCharset(name string) (Charset, error) {
	switch charset := Charset(name); charset {
	case "utf8", "utf8mb4", "latin1", CharsetBinary, CharsetASCII, CharsetGBK, CharsetGB18030:
		return charset, nil
	}
	return "", fmt.Errorf("invalid schema: UnsupportedCharset { name: %q }", name)
}

// gb18030Revision lists the pairs of code points that exchanged their codes in
// GB 18030-2022. Conversions use that revision, and the collations the one of 2005.
var gb18030Revision = func() map[rune]rune {
	pairs := []rune("\u9fb4\ue81e\u9fb5\ue826\u9fb6\ue82b\u9fb7\ue82c\u9fb8\ue832\u9fb9\ue843\u9fba\ue854\u9fbb\ue864" +
		"\ufe10\ue78d\ufe11\ue78f\ufe12\ue78e\ufe13\ue790\ufe14\ue791\ufe15\ue792\ufe16\ue793\ufe17\ue794\ufe18\ue795\ufe19\ue796")
	partners := map[rune]rune{}
	for index, character := range pairs {
		partners[character] = pairs[index^1]
	}
	return partners
}()

func applyGB18030Revision(character rune) rune {
	if partner, isExchanged := gb18030Revision[character]; isExchanged {
		return partner
	}
	return character
}

const (
	firstSupplementary     = 0x10000
	firstSupplementaryCode = 0x90308130
)

var getGB18030Characters = sync.OnceValue(func() map[uint32]rune {
	characters := make(map[uint32]rune, firstSupplementary)
	for character := range rune(firstSupplementary) {
		if utf8.ValidRune(character) {
			characters[getGB18030Codes().getWeight(character)] = character
		}
	}
	return characters
})

// AppendEncoded appends UTF-8 text in the character set's own encoding. As in
// TiKV, a character outside GBK becomes a numeric character reference.
func (c Charset) AppendEncoded(output, text []byte) (encoded []byte, isValid bool) {
	if c != CharsetGBK && c != CharsetGB18030 {
		return append(output, text...), true
	}
	for _, character := range string(text) {
		switch code := getGBKCodes().getWeight(character); {
		case c == CharsetGB18030:
			output = appendCode(output, getGB18030Codes().getWeight(applyGB18030Revision(character)))
		case code == '?' && character != '?':
			output = fmt.Appendf(output, "&#%d;", character)
		default:
			output = appendCode(output, code)
		}
	}
	return output, utf8.Valid(text)
}

// decodeGB18030 returns the size 0 for an invalid code.
func decodeGB18030(data []byte) (character rune, size int) {
	isDigit := func(part byte) bool { return '0' <= part && part <= '9' }
	var code uint32
	switch {
	case data[0] < utf8.RuneSelf:
		return rune(data[0]), 1
	case data[0] == 0xff || len(data) < 2:
		return 0, 0
	case len(data) >= 4 && isDigit(data[1]) && data[2] > 0x80 && data[2] < 0xff && isDigit(data[3]):
		code, size = binary.BigEndian.Uint32(data), 4
	default:
		code, size = uint32(binary.BigEndian.Uint16(data)), 2
	}
	character, exists := getGB18030Characters()[code]
	if code >= firstSupplementaryCode {
		character = firstSupplementary + rune(convertCodeToChineseWeight(code)-convertCodeToChineseWeight(firstSupplementaryCode))
		exists = character <= utf8.MaxRune
	}
	if !exists {
		return 0, 0
	}
	return character, size
}

// AppendDecoded appends data, which is in the character set's own encoding, as UTF-8.
func (c Charset) AppendDecoded(output, data []byte) (decoded []byte, isValid bool) {
	switch c {
	case CharsetGBK, CharsetGB18030:
	case CharsetASCII:
		return append(output, data...), len(data) == 0 || slices.Max(data) < utf8.RuneSelf
	default:
		return append(output, data...), c == CharsetBinary || utf8.Valid(data)
	}
	for len(data) > 0 {
		character, size := decodeGB18030(data)
		switch {
		case size == 0:
			return output, false
		case c == CharsetGB18030:
			character = applyGB18030Revision(character)
		case character == '\ue5e5': // In GBK this code is a second ideographic space.
			character = '\u3000'
		case size == 2 && getGBKCodes().getWeight(character) == '?': // TiKV accepts all four-byte codes as GBK.
			return output, false
		}
		output, data = utf8.AppendRune(output, character), data[size:]
	}
	return output, true
}

// codePointRanges are ascending, inclusive ranges.
type codePointRanges [][2]rune

func (r codePointRanges) contains(character rune) bool {
	index, _ := slices.BinarySearchFunc(r, character, func(bounds [2]rune, target rune) int { return int(bounds[1] - target) })
	return index < len(r) && r[index][0] <= character
}

const (
	// GBK has these letters in only one case.
	gbkOnlyLowercase = "àáèéêìíòóùúüāēěīńňōūǎǐǒǔǖǘǚǜ"
	gbkOnlyUppercase = "ⅪⅫ"
	// gb18030Variants are alternative forms that LOWER replaces with the usual letter and UPPER keeps.
	gb18030Variants = "\u00b5\u01c5\u01c8\u01cb\u01f2\u03c2\u03d0\u03d1\u03d5\u03d6\u03f0\u03f1\u03f5\u1e9b\u1fbe"
)

// gb18030Caseless has the letters whose case pairs are newer than MySQL's table for GB 18030.
var gb18030Caseless = codePointRanges{
	{0x25c, 0x25c}, {0x261, 0x261}, {0x265, 0x266}, {0x26a, 0x26a}, {0x26c, 0x26c}, {0x282, 0x282}, {0x287, 0x287},
	{0x29d, 0x29e}, {0x37f, 0x37f}, {0x3f3, 0x3f3}, {0x526, 0x52f}, {0x10c7, 0x1d8e}, {0x2cf2, 0x2cf3}, {0x2d27, 0x2d2d},
	{0xa660, 0xa661}, {0xa698, 0xa69b}, {0xa78d, 0xa7bf}, {0xa7c2, 0xa7ca}, {0xa7f5, 0xabbf}, {0x104b0, 0x104fb}, {0x10c80, 0x1e943},
}

// AppendWithCase appends valid UTF-8 text with each character in letterCase,
// which is unicode.UpperCase or unicode.LowerCase.
func (c Charset) AppendWithCase(output, text []byte, letterCase int) []byte {
	firstChanged := 'a'
	if letterCase == unicode.LowerCase {
		firstChanged = 'A'
	}
	for _, character := range string(text) {
		switch {
		case character >= utf8.RuneSelf:
			output = utf8.AppendRune(output, c.changeCase(character, letterCase))
		case uint32(character-firstChanged) <= 'z'-'a':
			output = append(output, byte(character)^('a'-'A'))
		default:
			output = append(output, byte(character))
		}
	}
	return output
}

func (c Charset) changeCase(character rune, letterCase int) rune {
	switch {
	case c == CharsetGBK && strings.ContainsRune(gbkOnlyLowercase+gbkOnlyUppercase, character):
		return character
	case c != CharsetGB18030:
	case gb18030Caseless.contains(character):
		return character
	case !strings.ContainsRune(gb18030Variants, character):
	case letterCase == unicode.UpperCase:
		return character
	default:
		return unicode.ToLower(unicode.ToUpper(character))
	}
	return unicode.To(letterCase, character)
}
