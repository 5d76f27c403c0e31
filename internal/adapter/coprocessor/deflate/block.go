package deflate

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Constants of RFC 1951.
const (
	endOfBlock          = 256
	literalSymbolCount  = 286
	distanceSymbolCount = 30
	maxCodeLength       = 15
	maxHeaderCodeLength = 7

	repeatPrevious, repeatFewZeros, repeatManyZeros = 16, 17, 18
	storedBlock, fixedBlock, dynamicBlock           = 0, 1, 2
)

var (
	headerSymbolOrder = [...]int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

	fixedLiteralCode = newCode(slices.Concat(
		slices.Repeat([]uint8{8}, 144), slices.Repeat([]uint8{9}, 112), slices.Repeat([]uint8{7}, 24), slices.Repeat([]uint8{8}, 8)))
	fixedDistanceCode = newCode(slices.Repeat([]uint8{5}, distanceSymbolCount))
)

// symbol is an index in an alphabet, with the extra bits that follow its code.
type symbol struct{ index, extra, extraBitCount int }

// splitOffset returns the symbol of offset in an alphabet with 2^groupBits symbols for each count of extra bits.
func splitOffset(offset, groupBits int) symbol {
	count := max(bits.Len(uint(offset))-1-groupBits, 0)
	return symbol{count<<groupBits + offset>>count, offset & (1<<count - 1), count}
}

func (t token) getLiteralSymbol() symbol {
	switch {
	case t.distance == 0:
		return symbol{index: int(t.value)}
	case t.value == maxMatchLength:
		return symbol{index: literalSymbolCount - 1}
	}
	length := splitOffset(int(t.value)-minMatchLength, 2)
	length.index += endOfBlock + 1
	return length
}

func (t token) getDistanceSymbol() symbol { return splitOffset(int(t.distance)-1, 1) }

// appendLengthSymbols appends the run-length encoding of one code's lengths.
func appendLengthSymbols(symbols []symbol, lengths []uint8) []symbol {
	for len(lengths) > 0 {
		length, count := int(lengths[0]), 1
		for count < len(lengths) && lengths[count] == lengths[0] {
			count++
		}
		if lengths = lengths[count:]; length != 0 {
			symbols, count = append(symbols, symbol{index: length}), count-1
		}
		for count > 0 {
			next, covered := symbol{index: length}, 1
			switch {
			case count < 3:
			case length != 0:
				covered = min(count, 6)
				next = symbol{repeatPrevious, covered - 3, 2}
			case count <= 10:
				next, covered = symbol{repeatFewZeros, count - 3, 3}, count
			default:
				covered = min(count, 138)
				next = symbol{repeatManyZeros, covered - 11, 7}
			}
			symbols, count = append(symbols, next), count-covered
		}
	}
	return symbols
}

// blockWriter encodes tokens into output.
type blockWriter struct {
	tokens []token
	output []byte
	// pendingBits has the pendingBitCount bits that do not yet fill a byte.
	pendingBits, pendingBitCount int
	builder                      codeBuilder
}

func (w *blockWriter) writeBits(value, count int) {
	w.pendingBits |= value << w.pendingBitCount
	for w.pendingBitCount += count; w.pendingBitCount >= 8; w.pendingBitCount -= 8 {
		w.output, w.pendingBits = append(w.output, byte(w.pendingBits)), w.pendingBits>>8
	}
}

func (w *blockWriter) alignToByte() { w.writeBits(0, -w.pendingBitCount&7) }

func (w *blockWriter) writeSymbol(c code, s symbol) {
	length := int(c.lengths[s.index])
	w.writeBits(int(c.words[s.index])|s.extra<<length, length+s.extraBitCount)
}

func (w *blockWriter) writeTokens(literals, distances code) {
	for _, t := range w.tokens {
		if w.writeSymbol(literals, t.getLiteralSymbol()); t.distance != 0 {
			w.writeSymbol(distances, t.getDistanceSymbol())
		}
	}
	w.writeSymbol(literals, symbol{index: endOfBlock})
}

// histogram counts symbols and their extra bits.
type histogram struct {
	counts        []int
	extraBitCount int
}

func (h *histogram) addSymbol(s symbol) {
	h.counts[s.index]++
	h.extraBitCount += s.extraBitCount
}

func (h *histogram) countBits(c code) int {
	total := h.extraBitCount
	for index, length := range c.lengths[:min(len(c.lengths), len(h.counts))] {
		total += h.counts[index] * int(length)
	}
	return total
}

// header describes the codes of a dynamic block.
type header struct {
	symbols []symbol
	code    code
	// lengths are those of code in headerSymbolOrder, without trailing zeros.
	lengths  []uint8
	bitCount int
}

func (w *blockWriter) buildHeader(literals, distances code) (h header) {
	h.symbols = appendLengthSymbols(appendLengthSymbols(nil, literals.lengths), distances.lengths)
	frequencies := histogram{counts: make([]int, len(headerSymbolOrder))}
	for _, s := range h.symbols {
		frequencies.addSymbol(s)
	}
	h.code = w.builder.buildCode(frequencies.counts, maxHeaderCodeLength)
	h.lengths = make([]uint8, len(headerSymbolOrder))
	usedCount := 4
	for position, index := range headerSymbolOrder {
		if index < len(h.code.lengths) && h.code.lengths[index] != 0 {
			h.lengths[position], usedCount = h.code.lengths[index], max(usedCount, position+1)
		}
	}
	h.lengths, h.bitCount = h.lengths[:usedCount], 5+5+4+3*usedCount+frequencies.countBits(h.code)
	return h
}

// writeBlock writes and clears the tokens, which encode content, in the block type with the
// fewest whole bytes. At a tie, a stored block precedes a fixed one, and that a dynamic one.
func (w *blockWriter) writeBlock(content []byte, canStore, isLast bool) {
	literalCounts, distanceCounts := histogram{counts: make([]int, literalSymbolCount)}, histogram{counts: make([]int, distanceSymbolCount)}
	literalCounts.addSymbol(symbol{index: endOfBlock})
	for _, t := range w.tokens {
		if literalCounts.addSymbol(t.getLiteralSymbol()); t.distance != 0 {
			distanceCounts.addSymbol(t.getDistanceSymbol())
		}
	}
	literals, distances := w.builder.buildCode(literalCounts.counts, maxCodeLength), w.builder.buildCode(distanceCounts.counts, maxCodeLength)
	h := w.buildHeader(literals, distances)
	dynamicSize := (3 + h.bitCount + literalCounts.countBits(literals) + distanceCounts.countBits(distances) + 7) / 8
	fixedSize := (3 + literalCounts.countBits(fixedLiteralCode) + distanceCounts.countBits(fixedDistanceCode) + 7) / 8
	if isLast {
		w.writeBits(1, 1)
	} else {
		w.writeBits(0, 1)
	}
	switch {
	case canStore && 4+len(content) <= min(fixedSize, dynamicSize):
		w.writeBits(storedBlock, 2)
		w.alignToByte()
		w.output = append(binary.LittleEndian.AppendUint32(w.output, uint32(len(content))|^uint32(len(content))<<16), content...)
	case fixedSize <= dynamicSize:
		w.writeBits(fixedBlock, 2)
		w.writeTokens(fixedLiteralCode, fixedDistanceCode)
	default:
		w.writeBits(dynamicBlock, 2)
		w.writeBits(len(literals.lengths)-(endOfBlock+1), 5)
		w.writeBits(len(distances.lengths)-1, 5)
		w.writeBits(len(h.lengths)-4, 4)
		for _, length := range h.lengths {
			w.writeBits(int(length), 3)
		}
		for _, s := range h.symbols {
			w.writeSymbol(h.code, s)
		}
		w.writeTokens(literals, distances)
	}
	w.tokens = w.tokens[:0]
}
