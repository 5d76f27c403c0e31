package sortedrun

import (
	"github.com/zeebo/xxh3"

	"github.com/parvane/kvbridge/internal/format/block"
)

// Each block has its own Bloom filter, so a writer need not know the run's row count.
// The hash and the probes are part of the stored format.
const (
	filterBytesPerKey = 2
	filterProbeCount  = 8
	probeMultiplier   = 0x9e3779b97f4a7c15
)

// HashKey returns the argument of BlockInfo.MayContain.
func HashKey(key []byte) uint64 { return xxh3.Hash(key) }

func locateBit(filter []byte, hash uint64) (byteIndex int, mask byte) {
	bitIndex := (hash >> 32) * uint64(8*len(filter)) >> 32
	return int(bitIndex / 8), 1 << (bitIndex % 8)
}

func buildFilter(rows *block.Block) []byte {
	filter := make([]byte, filterBytesPerKey*rows.GetRowCount())
	for rowIndex := range rows.GetRowCount() {
		hash := HashKey(rows.GetKey(rowIndex))
		for range filterProbeCount {
			byteIndex, mask := locateBit(filter, hash)
			filter[byteIndex] |= mask
			hash *= probeMultiplier
		}
	}
	return filter
}

// MayContain reports false only if the block has no row with the key of hash.
func (b BlockInfo) MayContain(hash uint64) bool {
	if len(b.Filter) == 0 {
		return true
	}
	for range filterProbeCount {
		if byteIndex, mask := locateBit(b.Filter, hash); b.Filter[byteIndex]&mask == 0 {
			return false
		}
		hash *= probeMultiplier
	}
	return true
}
