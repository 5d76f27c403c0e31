// Package collation compares strings and matches LIKE patterns under MySQL collations.
package collation

import (
	"bytes"
	"cmp"
	"encoding/binary"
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
)

// Collation ids as TiDB sends them. A negative id selects the collation's own
// rule; a positive one comes from a cluster that compares all strings as bytes.
const (
	BinaryID         = 63
	UTF8MB4BinID     = -46
	UTF8MB4GeneralID = -45
	UTF8MB40900BinID = -309
)

// Lookup returns the rule of a collation id.
func Lookup(id int32) (Collation, error) {
	switch id {
	case BinaryID, -BinaryID, 47:
		return Binary, nil
	case UTF8MB4BinID, -83, -65, -47:
		return PaddedBinary, nil
	case UTF8MB4GeneralID, -33:
		return GeneralCI, nil
	}
	if id >= 0 || id == UTF8MB40900BinID {
		return UTF8Binary, nil
	}
	return 0, fmt.Errorf("invalid schema: UnsupportedCollation { code: %d }", id)
}

func trimPadding(text []byte) []byte {
	for len(text) > 0 && text[len(text)-1] == ' ' {
		text = text[:len(text)-1]
	}
	return text
}

// decodeWeight returns the general_ci weight and the size of the first code
// point. The size is 0 if text does not start with valid UTF-8.
func decodeWeight(text []byte) (weight uint16, size int) {
	character, size := utf8.DecodeRune(text)
	if character == utf8.RuneError && size <= 1 {
		return 0, 0
	}
	return getGeneralWeight(character), size
}

// Compare returns -1, 0 or 1. Under GeneralCI, strings are equal from their
// first invalid UTF-8 sequence onward, as in TiKV.
func (c Collation) Compare(left, right []byte) int {
	if c >= PaddedBinary {
		left, right = trimPadding(left), trimPadding(right)
	}
	if c != GeneralCI {
		return bytes.Compare(left, right)
	}
	for len(left) > 0 && len(right) > 0 {
		leftWeight, leftSize := decodeWeight(left)
		rightWeight, rightSize := decodeWeight(right)
		if leftSize == 0 || rightSize == 0 {
			return 0
		}
		if leftWeight != rightWeight {
			return cmp.Compare(leftWeight, rightWeight)
		}
		left, right = left[leftSize:], right[rightSize:]
	}
	return cmp.Compare(len(left), len(right))
}

// AppendSortKey appends bytes that sort as text does under the collation.
func (c Collation) AppendSortKey(output, text []byte) []byte {
	if c >= PaddedBinary {
		text = trimPadding(text)
	}
	if c != GeneralCI {
		return append(output, text...)
	}
	for {
		weight, size := decodeWeight(text)
		if size == 0 {
			return output
		}
		output = binary.BigEndian.AppendUint16(output, weight)
		text = text[size:]
	}
}
