package engine

import (
	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// maxUnchargedKeys is the key count up to which Prefetch reserves nothing for the heads.
	maxUnchargedKeys = 256
	// minHeadBytes estimates the state of a key without an inline value.
	minHeadBytes = 512
)

// valueCharge is one command's part of the reply budget.
type valueCharge struct {
	charge replybudget.Charge
	// limitsLoads is unset for the writes that return no values, which must not be refused.
	limitsLoads bool
}

// ReserveValue implements mvcc.ValueLimiter.
func (c *valueCharge) ReserveValue(length int) error {
	if !c.limitsLoads {
		return nil
	}
	return c.charge.AddLoad(length)
}

// ReserveReply implements mvcc.KeyReader.
func (k *keyReader) ReserveReply(byteCount int) error {
	return k.store.charge.AddReply(byteCount)
}

// preparePrefetch bounds the memory of a read that loads the heads of keyCount keys at once.
func (k *keyReader) preparePrefetch(keyCount int) error {
	if k.isLatched {
		return nil
	}
	if len(k.states) > 0 {
		// A query that prefetches in steps has finished with the earlier keys.
		k.states, k.index, k.firstState, k.values = nil, nil, mvcc.KeyState{}, mvcc.ValueWindow{}
		k.store.results.heldBytes = 0
	}
	if keyCount <= maxUnchargedKeys {
		return nil
	}
	return k.store.ReserveValue(keyCount * max(k.region.engine.config.InlineValueBytes, minHeadBytes))
}
