package collation

import (
	"cmp"
	_ "embed"
	"encoding/binary"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/simplifiedchinese"
)

var (
	//go:embed gbk_chinese_ci.txt
	gbkChineseText string
	//go:embed gb18030_bin.txt
	gb18030BinaryText string
	//go:embed gb18030_chinese_ci.txt
	gb18030ChineseText string
)

// chineseTable gives each code point one weight of 1, 2 or 4 bytes. TiDB stores
// the text of GBK and GB 18030 columns as UTF-8.
type chineseTable struct {
	weights []uint32
	// computeWeight serves the code points after weights.
	computeWeight func(character rune) uint32
	// stopsAtInvalidByte ends a string at invalid UTF-8. Otherwise an invalid byte is '?'.
	stopsAtInvalidByte bool
}

// tabulatedCodePoints covers the Han characters that have a pinyin weight.
const tabulatedCodePoints = 0x30000

// newChineseTable applies exceptions, in the format that their header describes, over computeWeight.
func newChineseTable(computeWeight func(rune) uint32, exceptions string, stopsAtInvalidByte bool) *chineseTable {
	table := &chineseTable{make([]uint32, tabulatedCodePoints), computeWeight, stopsAtInvalidByte}
	for character := range rune(tabulatedCodePoints) {
		table.weights[character] = computeWeight(character)
	}
	parseHex := func(text string) uint32 {
		// The text is embedded, and a test verifies every weight.
		number, _ := strconv.ParseUint(text, 16, 32)
		return uint32(number)
	}
	for line := range strings.Lines(exceptions) {
		if line[0] == '#' {
			continue
		}
		weightText, characters, _ := strings.Cut(strings.TrimSpace(line), " ")
		weight := parseHex(weightText)
		if first, last, isRange := strings.Cut(characters, "-"); isRange {
			for offset := range parseHex(last) - parseHex(first) + 1 {
				table.weights[parseHex(first)+offset] = weight + offset
			}
			continue
		}
		for offset, character := range []rune(characters) {
			table.weights[character] = weight + uint32(offset)
		}
	}
	return table
}

// encodeCharacter returns the big-endian code of character, or '?' if it has none.
func encodeCharacter(charset encoding.Encoding, character rune) (code uint32) {
	var buffer [4]byte
	size, _, err := charset.NewEncoder().Transform(buffer[:], []byte(string(character)), true)
	if err != nil {
		return '?'
	}
	return binary.BigEndian.Uint32(buffer[:]) >> (32 - 8*size)
}

// convertCodeToChineseWeight numbers the four-byte codes of GB 18030 consecutively.
func convertCodeToChineseWeight(code uint32) uint32 {
	if code <= 0xffff {
		return code
	}
	code -= 0x81308130
	return 0xff000000 + ((code>>24*10+code>>16&0xff)*126+code>>8&0xff)*10 + code&0xff
}

var (
	getGBKCodes = sync.OnceValue(func() *chineseTable {
		return newChineseTable(func(character rune) uint32 { return encodeCharacter(simplifiedchinese.GBK, character) }, "", false)
	})
	getGBKWeights = sync.OnceValue(func() *chineseTable {
		return newChineseTable(func(rune) uint32 { return '?' }, gbkChineseText, true)
	})
	getGB18030Codes = sync.OnceValue(func() *chineseTable {
		return newChineseTable(func(character rune) uint32 { return encodeCharacter(simplifiedchinese.GB18030, character) }, gb18030BinaryText, false)
	})
	getGB18030Weights = sync.OnceValue(func() *chineseTable {
		codes := getGB18030Codes()
		return newChineseTable(func(character rune) uint32 { return convertCodeToChineseWeight(codes.getWeight(character)) }, gb18030ChineseText, true)
	})
)

// getChineseTable is for the GBK and GB 18030 collations.
func (c Collation) getChineseTable() *chineseTable {
	switch c {
	case GBKBinary:
		return getGBKCodes()
	case GBKChineseCI:
		return getGBKWeights()
	case GB18030Binary:
		return getGB18030Codes()
	default:
		return getGB18030Weights()
	}
}

func (t *chineseTable) getWeight(character rune) uint32 {
	if int(character) < len(t.weights) {
		return t.weights[character]
	}
	return t.computeWeight(character)
}

// readWeight consumes one character of text.
func (t *chineseTable) readWeight(text []byte) (weight uint32, rest []byte, isValid bool) {
	character, size := decodeValid(text)
	if size == 0 {
		return '?', text[1:], !t.stopsAtInvalidByte
	}
	return t.getWeight(character), text[size:], true
}

func (t *chineseTable) compare(left, right []byte) int {
	for len(left) > 0 && len(right) > 0 {
		leftWeight, leftRest, isLeftValid := t.readWeight(left)
		rightWeight, rightRest, isRightValid := t.readWeight(right)
		if !isLeftValid || !isRightValid {
			return 0
		}
		if leftWeight != rightWeight {
			return cmp.Compare(leftWeight, rightWeight)
		}
		left, right = leftRest, rightRest
	}
	return cmp.Compare(len(left), len(right))
}

func (t *chineseTable) appendSortKey(output, text []byte) []byte {
	for len(text) > 0 {
		weight, rest, isValid := t.readWeight(text)
		if !isValid {
			break
		}
		output, text = appendCode(output, weight), rest
	}
	return output
}

func appendCode(output []byte, code uint32) []byte {
	switch {
	case code > 0xffff:
		return binary.BigEndian.AppendUint32(output, code)
	case code > 0xff:
		return binary.BigEndian.AppendUint16(output, uint16(code))
	}
	return append(output, byte(code))
}
