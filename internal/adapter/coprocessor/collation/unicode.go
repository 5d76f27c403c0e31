package collation

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"
	"sync"
)

//go:generate go run -C generate .

var (
	//go:embed uca-4.0.0.txt
	unicode400Text string
	//go:embed uca-9.0.0.txt
	unicode900Text string

	getUnicode400Table = sync.OnceValue(func() *weightTable { return parseWeightTable(unicode400Text) })
	getUnicode900Table = sync.OnceValue(func() *weightTable { return parseWeightTable(unicode900Text) })
)

// weightTable holds the big-endian 16-bit primary weights of the first code
// points. A code point has none, one or several, and there are no contractions.
type weightTable struct {
	// The weights of code point c are weights[offsets[c]:offsets[c+1]].
	offsets []uint32
	weights []byte
	// collapsesSupplementary gives every code point above U+FFFF the weight 0xFFFD.
	collapsesSupplementary bool
}

// parseWeightTable reads the format that the header of text describes.
func parseWeightTable(text string) *weightTable {
	table := &weightTable{offsets: []uint32{0}}
	for line := range strings.Lines(text) {
		if line[0] == '#' {
			continue
		}
		countText, weightText, _ := strings.Cut(strings.TrimSpace(line), " ")
		// The text is embedded, and a test verifies every weight.
		count, _ := strconv.Atoi(countText)
		weights, _ := hex.DecodeString(weightText)
		for range count {
			table.weights = append(table.weights, weights...)
			table.offsets = append(table.offsets, uint32(len(table.weights)))
			if len(weights) > 0 {
				last := weights[len(weights)-2:]
				binary.BigEndian.PutUint16(last, binary.BigEndian.Uint16(last)+1)
			}
		}
	}
	table.collapsesSupplementary = len(table.offsets) <= 1<<16
	return table
}

// getWeights returns a slice of the table or of buffer. Past the table, TiKV
// treats every code point as unassigned, also where MySQL has weights for it.
func (t *weightTable) getWeights(character rune, buffer *[4]byte) []byte {
	const unassignedBase = 0xfbc0
	switch {
	case int(character) < len(t.offsets)-1:
		return t.weights[t.offsets[character]:t.offsets[character+1]]
	case character > 0xffff && t.collapsesSupplementary:
		return append(buffer[:0], 0xff, 0xfd)
	}
	weights := binary.BigEndian.AppendUint16(buffer[:0], uint16(unassignedBase+character>>15))
	return binary.BigEndian.AppendUint16(weights, uint16(character)|0x8000)
}

// readWeights skips ignorable code points, and returns the weights of the next
// one and the text after it. The weights are empty at the end of text.
func (t *weightTable) readWeights(text []byte, buffer *[4]byte) (weights, rest []byte, isValid bool) {
	for len(weights) == 0 && len(text) > 0 {
		character, size := decodeValid(text)
		if size == 0 {
			return nil, nil, false
		}
		weights, text = t.getWeights(character, buffer), text[size:]
	}
	return weights, text, true
}

func (t *weightTable) compare(left, right []byte) int {
	var leftBuffer, rightBuffer [4]byte
	var leftWeights, rightWeights []byte
	for isValid := true; ; {
		if len(leftWeights) == 0 {
			leftWeights, left, isValid = t.readWeights(left, &leftBuffer)
		}
		if len(rightWeights) == 0 && isValid {
			rightWeights, right, isValid = t.readWeights(right, &rightBuffer)
		}
		length := min(len(leftWeights), len(rightWeights))
		if !isValid {
			return 0
		} else if length == 0 {
			return cmp.Compare(len(leftWeights), len(rightWeights))
		} else if order := bytes.Compare(leftWeights[:length], rightWeights[:length]); order != 0 {
			return order
		}
		leftWeights, rightWeights = leftWeights[length:], rightWeights[length:]
	}
}

// getMaxSortKeySize is exact for a long text, whose worst case would be far too large.
func (t *weightTable) getMaxSortKeySize(text []byte) (size int) {
	const maxShortTextBytes, maxExpansion = 1024, 6
	if len(text) <= maxShortTextBytes {
		return maxExpansion * len(text)
	}
	var buffer [4]byte
	for len(text) > 0 {
		var weights []byte
		weights, text, _ = t.readWeights(text, &buffer)
		size += len(weights)
	}
	return size
}

func (t *weightTable) appendSortKey(output, text []byte) []byte {
	var buffer [4]byte
	for len(text) > 0 {
		var weights []byte
		weights, text, _ = t.readWeights(text, &buffer)
		output = append(output, weights...)
	}
	return output
}

// matchesInLike reports whether LIKE takes two different code points for equal.
func (t *weightTable) matchesInLike(left, right rune) bool {
	const maxComparedBytes = 8
	var leftBuffer, rightBuffer [4]byte
	weights := t.getWeights(left, &leftBuffer)
	if t.collapsesSupplementary && (max(left, right) > 0xffff || len(weights) > maxComparedBytes) {
		return false
	}
	return bytes.Equal(weights, t.getWeights(right, &rightBuffer))
}
