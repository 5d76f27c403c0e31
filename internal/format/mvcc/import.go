package mvcc

import "github.com/parvane/kvbridge/internal/store/kv"

// GetMaxRowKeyBytes returns the length of the longest key that can have a row under its own bytes in every keyspace.
func GetMaxRowKeyBytes(limits kv.Limits) int {
	return min(OrderedKeyBytes, computeMaxKeyBytes(limits.KeyBytes)-1)
}

// HasOlderRecords reports false if the key has no stored record but its newest.
func (k *KeyState) HasOlderRecords() bool {
	head := &k.head
	return head.history.isSet || len(head.pointers) > 0 || head.Version != nil && head.Version != head.Newest
}
