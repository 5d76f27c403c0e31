package blocktable

import (
	"hash/crc32"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/zeebo/xxh3"
)

type checksumType byte

// Type 0, no checksum, is refused: damage to such a file would go undetected.
const (
	checksumCRC32C   checksumType = 1
	checksumXXHash64 checksumType = 3
	checksumXXH3     checksumType = 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// checksumFunctions take a stored block followed by its compression type.
var checksumFunctions = map[checksumType]func(data []byte) uint32{
	checksumCRC32C:   computeMaskedCRC32C,
	checksumXXHash64: func(data []byte) uint32 { return uint32(xxhash.Sum64(data)) },
	checksumXXH3: func(data []byte) uint32 {
		const lastByteMultiplier = 0x6b9083d9
		last := len(data) - 1
		return uint32(xxh3.Hash(data[:last])) ^ uint32(data[last])*lastByteMultiplier
	},
}

func computeMaskedCRC32C(data []byte) uint32 {
	const maskDelta = 0xa282ead8
	return bits.RotateLeft32(crc32.Checksum(data, castagnoliTable), -15) + maskDelta
}
