package decimal

import (
	"encoding/binary"
	"errors"
)

// The binary format is a precision byte, a scale byte and big-endian digit
// groups: the partial integer group, whole groups of nine digits, and the
// partial fraction group. Negative values invert all group bytes, and the first
// bit is then flipped so that encodings of one type sort as their values.

// ErrEncoding means that bytes are not a valid binary decimal.
var ErrEncoding = errors.New("invalid binary decimal")

// ChunkSize is the byte count of a decimal in the chunk encoding.
const ChunkSize = 4 + 4*wordCapacity

var groupSizes = [digitsPerWord + 1]int{0, 1, 1, 2, 2, 3, 3, 4, 4, 4}

func countGroupBytes(digitCount int) int {
	return digitCount/digitsPerWord*4 + groupSizes[digitCount%digitsPerWord]
}

// getGroupDigits returns the digit count of the group that starts at position.
func getGroupDigits(position, integerDigits, precision int) int {
	if position == 0 && integerDigits%digitsPerWord != 0 {
		return integerDigits % digitsPerWord
	}
	return min(digitsPerWord, precision-position)
}

// GetEncodedSize returns the byte count of the binary decimal at the start of data.
func GetEncodedSize(data []byte) (int, error) {
	if len(data) < 2 || data[0] < data[1] {
		return 0, ErrEncoding
	}
	return 2 + countGroupBytes(int(data[0]-data[1])) + countGroupBytes(int(data[1])), nil
}

// Decode reads the binary decimal at the start of data.
func Decode(data []byte) (Decimal, error) {
	size, err := GetEncodedSize(data)
	if err != nil || size == 2 || len(data) < size {
		return Decimal{}, ErrEncoding
	}
	precision, scale := int(data[0]), int(data[1])
	if countWords(precision-scale)+countWords(scale) > wordCapacity {
		return Decimal{}, ErrEncoding
	}
	data = data[2:]
	isNegative := data[0]&0x80 == 0
	var inversion byte
	if isNegative {
		inversion = 0xff
	}
	var digits accumulator
	signBit := byte(0x80)
	zeroDigits := 0 // MySQL does not store leading integer groups that are zero.
	for position := 0; position < precision; {
		digitCount := getGroupDigits(position, precision-scale, precision)
		var group uint64
		for _, encoded := range data[:groupSizes[digitCount]] {
			group = group<<8 | uint64(encoded^inversion^signBit)
			signBit = 0
		}
		if group >= powersOfTen[digitCount] {
			return Decimal{}, ErrEncoding
		}
		if group == 0 && position == zeroDigits && position < precision-scale {
			zeroDigits += digitCount
		}
		digits.appendDigits(group, digitCount)
		data = data[groupSizes[digitCount]:]
		position += digitCount
	}
	return digits.toDecimal(scale, isNegative).withAllocatedDigits(precision - scale - zeroDigits), nil
}

// AppendBinary appends d with its own precision and scale.
func (d Decimal) AppendBinary(output []byte) []byte {
	return d.AppendBinaryWithPrecision(output, 1)
}

// AppendBinaryWithPrecision appends d with at least minimumPrecision digits.
func (d Decimal) AppendBinaryWithPrecision(output []byte, minimumPrecision int) []byte {
	// As in TiKV, a negative product whose visible digits are all zero keeps its sign.
	isNegative := d.isNegative
	d = d.dropHiddenDigits()
	var buffer digitBuffer
	digits := d.appendCoefficient(buffer[:0], max(minimumPrecision, int(d.scale)))
	output = append(output, byte(len(digits)), d.scale)
	start := len(output)
	for position := 0; position < len(digits); {
		digitCount := getGroupDigits(position, len(digits)-int(d.scale), len(digits))
		group := parseGroup(digits[position : position+digitCount])
		if isNegative {
			group = ^group
		}
		for shift := 8 * (groupSizes[digitCount] - 1); shift >= 0; shift -= 8 {
			output = append(output, byte(group>>shift))
		}
		position += digitCount
	}
	output[start] ^= 0x80
	return output
}

func parseGroup(digits []byte) (group uint32) {
	for _, digit := range digits {
		group = group*10 + uint32(digit-'0')
	}
	return group
}

// AppendChunk appends the ChunkSize bytes of TiDB's in-memory layout: the integer
// digit count, the scale, the display scale, the sign and nine little-endian words.
func (d Decimal) AppendChunk(output []byte) []byte {
	integerDigits := d.CountIntegerDigits()
	if d.scale == 0 {
		integerDigits = max(integerDigits, 1)
	}
	var sign byte
	if d.isNegative {
		sign = 1
	}
	output = append(output, byte(integerDigits), byte(d.Scale()), d.displayScale, sign)
	var buffer digitBuffer
	digits := d.appendCoefficient(buffer[:0], countWords(integerDigits)*digitsPerWord+int(d.scale))
	for range wordCapacity {
		digitCount := min(digitsPerWord, len(digits))
		word := parseGroup(digits[:digitCount]) * uint32(powersOfTen[digitsPerWord-digitCount])
		output = binary.LittleEndian.AppendUint32(output, word)
		digits = digits[digitCount:]
	}
	return output
}
