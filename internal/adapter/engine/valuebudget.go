package engine

import (
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// maxUnchargedKeys is the key count up to which Prefetch reserves nothing for the heads.
	maxUnchargedKeys = 256
	// minHeadBytes estimates the state of a key without an inline value.
	minHeadBytes = 512
)

// ReserveReply implements mvcc.KeyReader.
func (k *keyReader) ReserveReply(byteCount int) error {
	return k.store.Charge.AddReply(byteCount)
}

// preparePrefetch bounds the memory of a read that loads the heads of keyCount keys at once.
func (k *keyReader) preparePrefetch(keyCount int) error {
	if k.isLatched {
		return nil
	}
	if len(k.states) > 0 {
		// A query that prefetches in steps has finished with the earlier keys.
		k.states, k.index, k.values = nil, nil, mvcc.ValueWindow{}
		k.store.ForgetResults()
	}
	if keyCount <= maxUnchargedKeys {
		return nil
	}
	return k.store.ReserveValue(keyCount * max(k.region.engine.config.InlineValueBytes, minHeadBytes))
}
