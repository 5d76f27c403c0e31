// Package deflate writes the same zlib stream as the zlib library with the settings
// of TiKV's COMPRESS: level 6 and memory level 9.
//
// RFC 1951 leaves the choice of matches, blocks and codes to the encoder, and
// compress/zlib chooses differently. Every constant and every tie in this package
// therefore affects the result.
package deflate

import (
	"encoding/binary"
	"hash/adler32"
	"math/bits"
)

const (
	windowSize     = 1 << 15
	minMatchLength = 3
	maxMatchLength = 258
	minLookahead   = maxMatchLength + minMatchLength + 1
	maxDistance    = windowSize - minLookahead
	// maxShortDistance is the largest distance of a match of minMatchLength.
	maxShortDistance = 4096
	// maxCandidateCount bounds one search. It is divided by 4 if the previous position has a match of goodLength.
	maxCandidateCount = 128
	goodLength        = 8
	// A match of immediateLength is taken without a search at the next position, and one of sufficientLength ends its search.
	immediateLength  = 16
	sufficientLength = 128
	maxTokenCount    = 1<<15 - 1
	hashCount        = 1 << 16

	// EncoderBytes bounds the memory of an Encoder.
	EncoderBytes = 1 << 20
)

// token is a literal byte if distance is 0, and otherwise a match of that length.
type token struct{ value, distance uint16 }

// Encoder holds the tables of one stream at a time. The zero value is ready for use.
type Encoder struct {
	// latest has the last position of each hash, and previous the one before a position with the same hash.
	latest   [hashCount]int32
	previous [windowSize]int32
	// windowStart is the offset of zlib's buffer of two windows. Matches start after it, and stored blocks at or after it.
	windowStart int
	block       blockWriter
}

func computeHash(input []byte, position int) int {
	return (int(input[position])<<12 ^ int(input[position+1])<<6 ^ int(input[position+2])) % hashCount
}

// removePositions empties e.latest, which for a short input is faster entry by entry.
func (e *Encoder) removePositions(input []byte) {
	if len(input) > hashCount/16 {
		clear(e.latest[:])
		return
	}
	for position := range len(input) - minMatchLength + 1 {
		e.latest[computeHash(input, position)] = 0
	}
}

// insertPosition returns the previous position with the same hash, or 0.
func (e *Encoder) insertPosition(input []byte, position int) int {
	if position+minMatchLength > len(input) {
		return 0
	}
	latest := &e.latest[computeHash(input, position)]
	candidate := *latest
	e.previous[position%windowSize], *latest = candidate, int32(position)
	return int(candidate)
}

func countEqualBytes(earlier, later []byte) (count int) {
	for ; count+8 <= len(later); count += 8 {
		if difference := binary.LittleEndian.Uint64(earlier[count:]) ^ binary.LittleEndian.Uint64(later[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < len(later) && earlier[count] == later[count] {
		count++
	}
	return count
}

// findLongerMatch inserts position. It returns the nearest of the longest matches there,
// if that is longer than pendingLength, and otherwise the zero token.
func (e *Encoder) findLongerMatch(input []byte, position, pendingLength int) (best token) {
	candidate, target := e.insertPosition(input, position), input[position:min(position+maxMatchLength, len(input))]
	if pendingLength >= immediateLength {
		return token{}
	}
	bestLength, remainingCount := max(pendingLength, minMatchLength-1), maxCandidateCount
	if pendingLength >= goodLength {
		remainingCount /= 4
	}
	// Only the first candidate can be at maxDistance itself.
	for oldest := position - maxDistance; candidate >= oldest && candidate > e.windowStart && remainingCount > 0; remainingCount-- {
		if bestLength >= min(sufficientLength, len(target)) {
			break
		}
		if input[candidate+bestLength] == target[bestLength] {
			if length := countEqualBytes(input[candidate:], target); length > bestLength {
				bestLength, best = length, token{uint16(length), uint16(position - candidate)}
			}
		}
		candidate, oldest = int(e.previous[candidate%windowSize]), position-maxDistance+1
	}
	if best.value == minMatchLength && best.distance > maxShortDistance {
		return token{}
	}
	return best
}

// slideWindow follows zlib's buffer, which moves when its lookahead runs short in the upper window.
func (e *Encoder) slideWindow(position, inputSize int) {
	if position-e.windowStart >= windowSize+maxDistance && min(e.windowStart+2*windowSize, inputSize)-position < minLookahead {
		e.windowStart += windowSize
	}
}

// AppendStream appends the stream of input, which must be shorter than 2 GiB. It reports
// its steps to chargeWork after each block, and stops with its error.
func (e *Encoder) AppendStream(output, input []byte, chargeWork func(stepCount int) error) ([]byte, error) {
	e.windowStart, e.block = 0, blockWriter{tokens: e.block.tokens[:0], output: append(output, 0x78, 0x9c), builder: e.block.builder}
	defer e.removePositions(input)
	blockStart := 0
	// pending is the match at position. It is dropped for a literal if the next position has a longer one.
	var pending token
	for position, isSearched := 0, false; position < len(input); {
		if !isSearched {
			e.slideWindow(position, len(input))
			pending = e.findLongerMatch(input, position, 0)
		}
		e.slideWindow(position+1, len(input))
		next := e.findLongerMatch(input, position+1, int(pending.value))
		if isSearched = pending.distance == 0 || next.distance != 0; isSearched {
			e.block.tokens = append(e.block.tokens, token{value: uint16(input[position])})
			position, pending = position+1, next
		} else {
			e.block.tokens = append(e.block.tokens, pending)
			for offset := 2; offset < int(pending.value); offset++ {
				e.insertPosition(input, position+offset)
			}
			position += int(pending.value)
		}
		// A final literal stays in the last block, whereas a final match can leave that block empty.
		if len(e.block.tokens) == maxTokenCount && (position < len(input) || !isSearched) {
			e.block.writeBlock(input[blockStart:position], blockStart >= e.windowStart, false)
			if err := chargeWork(maxTokenCount*maxCandidateCount + position - blockStart); err != nil {
				return nil, err
			}
			blockStart = position
		}
	}
	e.slideWindow(len(input), len(input))
	e.block.writeBlock(input[blockStart:], blockStart >= e.windowStart, true)
	e.block.alignToByte()
	return binary.BigEndian.AppendUint32(e.block.output, adler32.Checksum(input)), nil
}
