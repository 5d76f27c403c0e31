package regex

import (
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"
)

// TiKV refuses a pattern whose byte automaton, in either direction, exceeds tikvSizeLimit.
const (
	tikvSizeLimit = 10 << 20

	bytesPerState       = 32
	bytesPerTransition  = 8
	bytesPerAlternative = 4
)

// computeMinTiKVSize returns lower bounds on the bytes of TiKV's two automata for node. Only the forward one has captures.
// canMerge means that node is part of an alternative, whose classes TiKV may merge with those of another.
func computeMinTiKVSize(node *syntax.Regexp, canMerge bool) (forwardBytes, reverseBytes int) {
	switch {
	case node.Op == syntax.OpCharClass && !canMerge:
		return computeMinClassSize(node.Rune)
	case node.Op == syntax.OpRepeat && (node.Min != 1 || node.Max != 1):
		forwardBytes, reverseBytes = computeMinTiKVSize(node.Sub[0], false)
		if reverseBytes == 0 { // TiKV does not copy an operand that matches only the empty string.
			return 0, 0
		}
		const bytesPerSplit = bytesPerState + 2*bytesPerAlternative
		copyCount, optionalBytes := node.Max, 0
		if node.Max < 0 {
			copyCount, optionalBytes = max(node.Min, 1), bytesPerSplit
		} else if node.Max > node.Min {
			optionalBytes = (node.Max-node.Min)*bytesPerSplit + bytesPerState
		}
		return copyCount*forwardBytes + optionalBytes, copyCount*reverseBytes + optionalBytes
	case node.Op == syntax.OpAlternate && len(node.Sub) > 1:
		for _, branch := range node.Sub {
			branchForwardBytes, branchReverseBytes := computeMinTiKVSize(branch, true)
			forwardBytes, reverseBytes = max(forwardBytes, branchForwardBytes), max(reverseBytes, branchReverseBytes)
		}
		return forwardBytes, reverseBytes
	case node.Op == syntax.OpCapture && node.Cap < firstAssertionGroup:
		forwardBytes = 2 * bytesPerState
	}
	for _, child := range node.Sub {
		childForwardBytes, childReverseBytes := computeMinTiKVSize(child, canMerge)
		forwardBytes, reverseBytes = forwardBytes+childForwardBytes, reverseBytes+childReverseBytes
	}
	return forwardBytes, reverseBytes
}

// computeMinClassSize takes the first and last code point of each range, in ascending order.
func computeMinClassSize(bounds []rune) (forwardBytes, reverseBytes int) {
	switch {
	case len(bounds) == 0:
		return 0, 0
	case len(bounds) == 2 && bounds[0] == bounds[1]:
		byteCount := bytesPerState * max(utf8.RuneLen(bounds[0]), 0)
		return byteCount, byteCount
	case bounds[len(bounds)-1] <= unicode.MaxASCII:
		byteCount := 2*bytesPerState + len(bounds)/2*bytesPerTransition
		return byteCount, byteCount
	}
	var trie sequenceTrie
	for pair := range slices.Chunk(bounds, 2) {
		for _, block := range [...][2]rune{{0, 0x7f}, {0x80, 0x7ff}, {0x800, 0xd7ff}, {0xe000, 0xffff}, {0x10000, unicode.MaxRune}} {
			trie.addRange(max(pair[0], block[0]), min(pair[1], block[1]))
		}
	}
	return bytesPerState, (2+trie.nodeCount)*bytesPerState + trie.leafCount*bytesPerAlternative
}

// sequenceTrie counts the nodes of a trie of ascending sequences of UTF-8 byte ranges.
type sequenceTrie struct {
	nodeCount, leafCount int
	// lower and upper are the bounds of the last sequence's bytes.
	lower, upper [utf8.UTFMax]byte
}

// addRange adds the code points from first to last, whose encodings have the same length.
func (t *sequenceTrie) addRange(first, last rune) {
	const bitsPerByte = 6
	for first <= last {
		// A sequence has fixed bytes, then one range, then bytes of any value, which span unit code points.
		length, unit, rangeIndex := utf8.RuneLen(first), rune(1), utf8.RuneLen(first)-1
		for ; rangeIndex > 0 && first%(unit<<bitsPerByte) == 0 && last-first+1 >= unit<<bitsPerByte; rangeIndex-- {
			unit <<= bitsPerByte
		}
		end := (last + 1) / unit * unit
		if rangeIndex > 0 {
			end = min(end, (first|(unit<<bitsPerByte-1))+1)
		}
		var lower, upper [utf8.UTFMax]byte
		utf8.EncodeRune(lower[:], first)
		utf8.EncodeRune(upper[:], end-1)
		sharedCount := 0
		for sharedCount < length && lower[sharedCount] == t.lower[sharedCount] && upper[sharedCount] == t.upper[sharedCount] {
			sharedCount++
		}
		t.nodeCount, t.leafCount = t.nodeCount+length-sharedCount, t.leafCount+1
		t.lower, t.upper, first = lower, upper, end
	}
}
