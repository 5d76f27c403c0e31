package executor

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/collation"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// fxHash is the 64-bit FxHash, which TiKV uses without a seed.
type fxHash uint64

func (h *fxHash) addWord(word uint64) {
	*h = fxHash((bits.RotateLeft64(uint64(*h), 5) ^ word) * 0x517cc1b727220a95)
}

// addSlice adds the length and the little-endian content of a slice of elementCount elements.
func (h *fxHash) addSlice(elementCount int, data []byte) {
	for h.addWord(uint64(elementCount)); len(data) > 0; {
		size := 1
		if len(data) >= 4 {
			size = min(len(data)&^3, 8)
		}
		var word [8]byte
		copy(word[:], data[:size])
		h.addWord(binary.LittleEndian.Uint64(word[:]))
		data = data[size:]
	}
}

// addReal adds the bits of number with an inverted sign, and with the exponent of its integer mantissa.
func (h *fxHash) addReal(number float64) {
	const fractionBits, fractionMask, exponentMask, integerBias = 52, 1<<52 - 1, 0x7ff, 1075
	if number == 0 {
		h.addWord(0)
		return
	}
	word := math.Float64bits(number)
	exponent, fraction := word>>fractionBits&exponentMask, word
	if exponent == 0 {
		fraction <<= 1
	}
	h.addWord(^word&(1<<63) | (exponent-integerBias)&exponentMask<<fractionBits | fraction&fractionMask)
}

// addDecimal adds number as MySQL's words of nine digits, without leading and trailing zero words.
func (h *fxHash) addDecimal(number decimal.Decimal) {
	const digitsPerWord, zeros = 9, "000000000"
	text, isNegative := bytes.CutPrefix(number.AppendCanonicalText(nil), []byte("-"))
	integer, fraction, _ := bytes.Cut(bytes.TrimLeft(text, "0"), []byte("."))
	integerWordCount := (len(integer) + digitsPerWord - 1) / digitsPerWord
	digits := slices.Concat([]byte(zeros[:integerWordCount*digitsPerWord-len(integer)]), integer, fraction)
	var words []byte
	for part := range slices.Chunk(bytes.TrimRight(digits, "0"), digitsPerWord) {
		word := uint32(0)
		for _, digit := range append(part, zeros[len(part):]...) {
			word = 10*word + uint32(digit-'0')
		}
		words = binary.LittleEndian.AppendUint32(words, word)
	}
	h.addWord(uint64(integerWordCount))
	if h.addSlice(len(words)/4, words); isNegative {
		h.addWord(1)
	} else {
		h.addWord(0)
	}
}

func (h *fxHash) addString(rule collation.Collation, text, sortKey []byte) {
	if rule == collation.Binary || rule == collation.UTF8Binary || rule == collation.PaddedBinary {
		h.addSlice(len(sortKey), sortKey)
		return
	}
	rule.VisitWeights(text, sortKey, func(weight uint32) {
		// These two collations hash each weight as 128 bits.
		if h.addWord(uint64(weight)); rule == collation.UnicodeCI || rule == collation.Unicode0900AICI {
			h.addWord(0)
		}
	})
}

// computeGroupHash returns TiKV's hash of a group key. It overwrites a.hashKey.
func (a *aggregation) computeGroupHash(key []sqltype.Value) (hash fxHash) {
	ordering, value := a.groupBy.orderings[0], &key[0]
	if len(key) > 1 || ordering.Kind == sqltype.KindJSON || ordering.Kind == sqltype.KindEnum {
		return a.computeDatumHash(key)
	} else if value.IsNull {
		return 0
	}
	switch hash.addWord(1); ordering.Kind {
	case sqltype.KindReal:
		hash.addReal(value.Real)
	case sqltype.KindDecimal:
		hash.addDecimal(value.Decimal)
	case sqltype.KindString:
		a.hashKey = ordering.Collation.AppendSortKey(a.hashKey[:0], value.Bytes)
		hash.addString(ordering.Collation, value.Bytes, a.hashKey)
	case sqltype.KindVector:
		elements := value.Bytes[4:] // The dimension count is not hashed.
		hash.addSlice(len(elements), elements)
	case sqltype.KindTime:
		const typeBits = 0b1111
		hash.addWord(uint64(value.Int) &^ typeBits)
	default:
		hash.addWord(uint64(value.Int))
	}
	return hash
}

// computeDatumHash hashes the datums of key, with sort keys in place of strings.
func (a *aggregation) computeDatumHash(key []sqltype.Value) (hash fxHash) {
	a.datums = a.datums[:0]
	for index, value := range key {
		if ordering := a.groupBy.orderings[index]; ordering.Kind == sqltype.KindString && !value.IsNull {
			a.hashKey = ordering.Collation.AppendSortKey(a.hashKey[:0], value.Bytes)
			value.Bytes = a.hashKey
		}
		// fillRow reports a value that has no datum.
		a.datums, _ = codec.AppendValueDatum(a.datums, a.context, &a.groupBy.expressions[index].Type, &value)
	}
	hash.addSlice(len(a.datums), a.datums)
	return hash
}
