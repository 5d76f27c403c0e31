package deflate

import (
	"math/bits"
	"slices"
)

// code is a canonical Huffman code. The bits of each word are reversed, as they are written.
type code struct {
	lengths []uint8
	words   []uint16
}

func newCode(lengths []uint8) code {
	var counts, nextWords [maxCodeLength + 1]uint16
	for _, length := range lengths {
		counts[length]++
	}
	for length := 2; length <= maxCodeLength; length++ {
		nextWords[length] = 2 * (nextWords[length-1] + counts[length-1])
	}
	words := make([]uint16, len(lengths))
	for index, length := range lengths {
		words[index] = bits.Reverse16(nextWords[length]) >> (16 - length)
		nextWords[length]++
	}
	return code{lengths, words}
}

// subtree is a symbol, or from literalSymbolCount on, a pair of subtrees.
type subtree struct{ index, weight, height int }

// isLighter prefers the lower of two subtrees of equal weight.
func (s subtree) isLighter(other subtree) bool {
	return s.weight < other.weight || (s.weight == other.weight && s.height < other.height)
}

// codeBuilder holds the buffers of buildCode.
type codeBuilder struct {
	// heap has the lightest subtree at index 0. Its moves decide among equal subtrees.
	heap []subtree
	// merged lists the subtrees in the order in which they were paired.
	merged []int
}

func (b *codeBuilder) siftDown(parent int) {
	for child := 2*parent + 1; child < len(b.heap); parent, child = child, 2*child+1 {
		if child+1 < len(b.heap) && !b.heap[child].isLighter(b.heap[child+1]) {
			child++
		}
		if !b.heap[child].isLighter(b.heap[parent]) {
			return
		}
		b.heap[parent], b.heap[child] = b.heap[child], b.heap[parent]
	}
}

// collectSymbols fills the heap with at least two symbols, and returns the largest.
func (b *codeBuilder) collectSymbols(counts []int) (lastIndex int) {
	b.heap, lastIndex = b.heap[:0], -1
	for index, count := range counts {
		if count > 0 {
			b.heap, lastIndex = append(b.heap, subtree{index: index, weight: count}), index
		}
	}
	for len(b.heap) < 2 {
		unused := subtree{weight: 1}
		if lastIndex < 2 {
			lastIndex++
			unused.index = lastIndex
		}
		b.heap = append(b.heap, unused)
	}
	for parent := len(b.heap)/2 - 1; parent >= 0; parent-- {
		b.siftDown(parent)
	}
	return lastIndex
}

// buildCode returns a code whose lengths end with the last used symbol.
func (b *codeBuilder) buildCode(counts []int, maxLength uint8) code {
	lengths := make([]uint8, b.collectSymbols(counts)+1)
	for b.merged = b.merged[:0]; len(b.heap) > 1; b.siftDown(0) {
		first, last := b.heap[0], len(b.heap)-1
		b.heap[0], b.heap = b.heap[last], b.heap[:last]
		b.siftDown(0)
		second := b.heap[0]
		b.heap[0] = subtree{literalSymbolCount + len(b.merged)/2, first.weight + second.weight, max(first.height, second.height) + 1}
		b.merged = append(b.merged, first.index, second.index)
	}
	var pairDepths [literalSymbolCount]uint8
	var lengthCounts [maxCodeLength + 1]int
	tooDeepCount := 0
	for position, index := range slices.Backward(b.merged) {
		depth := pairDepths[position/2] + 1
		if depth > maxLength {
			depth, tooDeepCount = maxLength, tooDeepCount+1
		}
		if index >= literalSymbolCount {
			pairDepths[index-literalSymbolCount] = depth
		} else {
			lengths[index] = depth
			lengthCounts[depth]++
		}
	}
	if tooDeepCount > 0 {
		b.limitLengths(lengths, lengthCounts[:maxLength+1], tooDeepCount/2)
	}
	return newCode(lengths)
}

// limitLengths makes room for excessCount words of the greatest length, each beside
// the longest shorter word. It then gives the longest words to the lightest symbols.
func (b *codeBuilder) limitLengths(lengths []uint8, lengthCounts []int, excessCount int) {
	longest := len(lengthCounts) - 1
	for range excessCount {
		shorter := longest - 1
		for lengthCounts[shorter] == 0 {
			shorter--
		}
		lengthCounts[shorter]--
		lengthCounts[shorter+1] += 2
		lengthCounts[longest]--
	}
	for _, index := range b.merged {
		if index >= literalSymbolCount {
			continue
		}
		for lengthCounts[longest] == 0 {
			longest--
		}
		lengths[index] = uint8(longest)
		lengthCounts[longest]--
	}
}
