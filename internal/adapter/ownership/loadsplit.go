package ownership

import (
	"bytes"
	"math"
	"slices"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// minSampleCount is the number of sampled keys that a split by load needs.
	minSampleCount = 32
	// minLoadFraction is the least share of requests in any part of a split by
	// load. It stops the repeated splitting around one hot key.
	minLoadFraction = 0.05
)

func chooseKeysByLoad(found *Region, partFraction float64, partCount int) (keys [][]byte, fractions []float64) {
	samples := found.usage.copySamples()
	for index, key := range samples {
		samples[index] = mvcc.TruncateSplitKey(key)
	}
	samples = slices.DeleteFunc(samples, func(key []byte) bool { return !found.Contains(key) })
	return chooseQuantileKeys(samples, partFraction, partCount)
}

// chooseQuantileKeys returns up to partCount ascending keys, at least one if
// possible, that cut off parts with about partFraction of the requests each. It
// also returns the fractions of all parts, the remainder included.
//
// samples is in order of time. The keys come from its older half and the
// fractions from its newer half, so they hold for requests that follow the
// split. An ascending sequence, such as new row ids or a scan, is never divided.
func chooseQuantileKeys(samples [][]byte, partFraction float64, partCount int) (keys [][]byte, fractions []float64) {
	if len(samples) < minSampleCount {
		return nil, nil
	}
	candidates, newer := samples[:len(samples)/2], samples[len(samples)/2:]
	slices.SortFunc(candidates, bytes.Compare)
	slices.SortFunc(newer, bytes.Compare)
	partFraction = max(partFraction, minLoadFraction)
	previousFraction := 0.0
	for len(keys) < max(partCount, 1) {
		var best []byte
		var bestFraction float64
		expected := previousFraction + partFraction
		for _, key := range candidates {
			leftCount, _ := slices.BinarySearchFunc(newer, key, bytes.Compare)
			fraction := float64(leftCount) / float64(len(newer))
			isUseful := min(fraction-previousFraction, 1-fraction) >= minLoadFraction
			if isUseful && (best == nil || math.Abs(fraction-expected) < math.Abs(bestFraction-expected)) {
				best, bestFraction = key, fraction
			}
		}
		if best == nil {
			break
		}
		keys, fractions, previousFraction = append(keys, best), append(fractions, bestFraction-previousFraction), bestFraction
	}
	return keys, append(fractions, 1-previousFraction)
}
