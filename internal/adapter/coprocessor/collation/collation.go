// Package collation compares strings and matches LIKE patterns under MySQL collations.
package collation

import (
	"bytes"
	"fmt"
	"unicode/utf8"
)

// Collation is a comparison rule. Several collation ids can share one.
type Collation uint8

const (
	// Binary compares bytes, and LIKE matches bytes.
	Binary Collation = iota
	// UTF8Binary compares bytes, and LIKE matches code points.
	UTF8Binary
	// PaddedBinary is UTF8Binary with trailing spaces ignored in comparisons.
	PaddedBinary
	// GeneralCI compares 16-bit weights and ignores trailing spaces.
	GeneralCI
	// UnicodeCI compares the primary weights of Unicode 4.0.0 and ignores trailing spaces.
	UnicodeCI
	// Unicode0900AICI compares the primary weights of Unicode 9.0.0.
	Unicode0900AICI
	// GBKBinary compares GBK codes and ignores trailing spaces.
	GBKBinary
	// GBKChineseCI compares the characters of GBK in pinyin order and ignores trailing spaces.
	GBKChineseCI
	// GB18030Binary compares GB 18030 codes and ignores trailing spaces. LIKE matches bytes.
	GB18030Binary
	// GB18030ChineseCI compares Han characters in pinyin order and ignores trailing spaces.
	GB18030ChineseCI
)

// Collation ids as TiDB sends them. A negative id selects the collation's own
// rule; a positive one comes from a cluster that compares all strings as bytes.
const (
	BinaryID          = 63
	UTF8MB4BinID      = -46
	UTF8MB4GeneralID  = -45
	UTF8MB40900BinID  = -309
	UTF8MB4UnicodeID  = -224
	UTF8MB40900AICIID = -255
	Latin1BinID       = -47
	GBKBinID          = -87
	GBKChineseID      = -28
	GB18030ChineseID  = -248
	GB18030BinID      = -249
)

// Lookup returns the rule of a collation id.
func Lookup(id int32) (Collation, error) {
	switch id {
	case BinaryID, -BinaryID, 47:
		return Binary, nil
	case UTF8MB4BinID, -83, -65, Latin1BinID:
		return PaddedBinary, nil
	case UTF8MB4GeneralID, -33:
		return GeneralCI, nil
	case UTF8MB4UnicodeID, -192:
		return UnicodeCI, nil
	case UTF8MB40900AICIID:
		return Unicode0900AICI, nil
	case GBKBinID:
		return GBKBinary, nil
	case GBKChineseID:
		return GBKChineseCI, nil
	case GB18030BinID:
		return GB18030Binary, nil
	case GB18030ChineseID:
		return GB18030ChineseCI, nil
	}
	if id >= 0 || id == UTF8MB40900BinID {
		return UTF8Binary, nil
	}
	return 0, fmt.Errorf("invalid schema: UnsupportedCollation { code: %d }", id)
}

// trimPadding removes the trailing spaces that the collation ignores.
func (c Collation) trimPadding(text []byte) []byte {
	if c == Binary || c == UTF8Binary || c == Unicode0900AICI {
		return text
	}
	for len(text) > 0 && text[len(text)-1] == ' ' {
		text = text[:len(text)-1]
	}
	return text
}

// IsCaseInsensitive reports whether different code points can be equal.
func (c Collation) IsCaseInsensitive() bool {
	return c == GeneralCI || c == UnicodeCI || c == Unicode0900AICI || c == GBKChineseCI || c == GB18030ChineseCI
}

// getWeightTable is for UnicodeCI and Unicode0900AICI.
func (c Collation) getWeightTable() *weightTable {
	if c == UnicodeCI {
		return getUnicode400Table()
	}
	return getUnicode900Table()
}

// decodeValid returns the first code point and its size, which is 0 if text
// does not start with valid UTF-8.
func decodeValid(text []byte) (character rune, size int) {
	if character, size = utf8.DecodeRune(text); character == utf8.RuneError && size <= 1 {
		return 0, 0
	}
	return character, size
}

// Compare returns -1, 0 or 1. Under a case-insensitive collation, strings are
// equal from their first invalid UTF-8 sequence onward, as in TiKV.
func (c Collation) Compare(left, right []byte) int {
	left, right = c.trimPadding(left), c.trimPadding(right)
	switch c {
	case GeneralCI:
		return compareGeneral(left, right)
	case UnicodeCI, Unicode0900AICI:
		return c.getWeightTable().compare(left, right)
	case GBKBinary, GBKChineseCI, GB18030Binary, GB18030ChineseCI:
		return c.getChineseTable().compare(left, right)
	default:
		return bytes.Compare(left, right)
	}
}

// GetMaxSortKeySize bounds the bytes that AppendSortKey appends for text.
func (c Collation) GetMaxSortKeySize(text []byte) int {
	switch c {
	case Binary, UTF8Binary, PaddedBinary:
		return len(text)
	case UnicodeCI, Unicode0900AICI:
		return c.getWeightTable().getMaxSortKeySize(text)
	default:
		return 2 * len(text)
	}
}

// AppendSortKey appends bytes that sort as text does under the collation.
func (c Collation) AppendSortKey(output, text []byte) []byte {
	text = c.trimPadding(text)
	switch c {
	case GeneralCI:
		return appendGeneralSortKey(output, text)
	case UnicodeCI, Unicode0900AICI:
		return c.getWeightTable().appendSortKey(output, text)
	case GBKBinary, GBKChineseCI, GB18030Binary, GB18030ChineseCI:
		return c.getChineseTable().appendSortKey(output, text)
	default:
		return append(output, text...)
	}
}
