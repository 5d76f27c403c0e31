package fdb

import "github.com/parvane/kvbridge/internal/store/kv"

const (
	// sampleIntervalBytes of writes cost one point read.
	sampleIntervalBytes = 128 << 10
	// mutationCostBytes reflects that a storage server's work depends more on the
	// count of mutations than on their size.
	mutationCostBytes = 256
)

// writeSample stands for weightBytes of writes to the shard of key.
type writeSample struct {
	key         []byte
	weightBytes int64
}

// sampleWrites selects the mutations at every sampleIntervalBytes. With a uniform
// offset below that interval, the expected weight of a mutation is its cost.
func sampleWrites(mutations []kv.Mutation, offset int) []writeSample {
	var samples []writeSample
	for _, mutation := range mutations {
		if mutation.Type == kv.ClearRange {
			continue // its begin may be "\xff", which cannot be read
		}
		offset += len(mutation.Key) + len(mutation.Value) + mutationCostBytes
		if remainder := offset % sampleIntervalBytes; remainder != offset {
			// The key after a written one is on the same shard and has no value to return.
			samples = append(samples, writeSample{key: kv.KeyAfter(mutation.Key), weightBytes: int64(offset - remainder)})
			offset = remainder
		}
	}
	return samples
}
