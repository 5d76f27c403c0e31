package mvcc

import (
	"crypto/sha256"
	"slices"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
)

// OrderedKeyBytes is the length up to which stored keys are in the order of the user
// keys. It is TiKV's max-key-size, so a longer key can have no lock.
const OrderedKeyBytes = 8192

// IsLongKey reports whether key may be stored under a digest.
func IsLongKey(key []byte) bool {
	return len(key) > OrderedKeyBytes
}

// GetOrderedSpan returns the keys that begin with the first OrderedKeyBytes of key.
func GetOrderedSpan(key []byte) Span {
	return getPrefixSpan(key[:min(len(key), OrderedKeyBytes)])
}

func getPrefixSpan(prefix []byte) Span {
	for length := len(prefix); length > 0; length-- {
		if last := prefix[length-1]; last != 0xff {
			return Span{Start: prefix, End: append(prefix[:length-1:length-1], last+1)}
		}
	}
	return Span{Start: prefix}
}

const (
	// MinDigestOffset is the length up to which every stored key equals its whole key.
	MinDigestOffset = 8791
	// ShortenedKeyBytes is the length of the longest key that is written whole, and of a shortened
	// one. All store keys that derive from it fit under a key prefix of 32 bytes.
	ShortenedKeyBytes = MinDigestOffset + sha256.Size
	// MaxSplitKeyBytes is the length of the longest split key. Its memcomparable form
	// ends before any digest, so a key and its stored form are in the same region.
	MaxSplitKeyBytes = MinDigestOffset/9*8 - 1
)

// TruncateSplitKey returns the longest prefix of key that can be a split key.
func TruncateSplitKey(key []byte) []byte {
	return key[:min(len(key), MaxSplitKeyBytes)]
}

// getMaxKeyBytes returns ShortenedKeyBytes, or less under lowered Limits.
func (f *Format) getMaxKeyBytes() int {
	return min(ShortenedKeyBytes, computeMaxKeyBytes(f.Limits.KeyBytes))
}

func computeMaxKeyBytes(maxStoreKeyBytes int) int {
	return (maxStoreKeyBytes-maxKeyOverheadBytes)/9*8 - 1
}

// ShortenKey returns the key under which the records of key are written. A digest
// replaces the tail of a key that is too long for the store.
func (f *Format) ShortenKey(key []byte) []byte {
	if len(key) <= f.getMaxKeyBytes() {
		return key
	}
	return replaceTail(key, f.getMaxKeyBytes(), sha256.Sum256(key))
}

func replaceTail(key []byte, resultBytes int, digest [sha256.Size]byte) []byte {
	return slices.Concat(key[:max(resultBytes-len(digest), 0)], digest[:])
}

// ListStoredKeys returns the keys in region that can hold the raw row of key. A write uses
// keys[writeIndex]. If several have a row, the earliest in the list is valid. From format 3 on there is one.
func (f *Format) ListStoredKeys(key []byte, region Span) (keys [][]byte, writeIndex int) {
	switch {
	case len(key) <= ShortenedKeyBytes:
		return [][]byte{key}, 0
	case f.Version >= FormatVersion3:
		return [][]byte{f.ShortenKey(key)}, 0
	}
	return f.listFormat2Keys(key, region)
}

// AttachKey returns record in the form to write under key. The content of its value must be in memory.
func AttachKey(key []byte, record *Record) *Record {
	if !IsLongKey(key) {
		return record
	}
	attached := *record
	attached.HasKey = true
	attached.Value = NewValue(append(binaryreader.AppendPrefixed(nil, key[OrderedKeyBytes:]), record.Value.data...))
	return &attached
}

// DetachKey reverses AttachKey for a record, or nil, of a stored key.
func DetachKey(reader KeyReader, key []byte, record *Record) (wholeKey []byte, _ *Record, err error) {
	if record == nil || !record.HasKey {
		return key, record, nil
	}
	data, err := reader.LoadValue(key, record.Value)
	if err != nil {
		return nil, nil, err
	}
	tail, detached, err := splitKeyTail(record, data)
	return slices.Concat(GetOrderedSpan(key).Start, tail), detached, err
}

// LoadAttachedKeys loads the values of the newest stored records that have HasKey set, in order, until it
// has loaded maxBytes. It returns how many of states it has covered, which is at least one.
func LoadAttachedKeys(store StoreReader, states []*KeyState, maxBytes int) (int, error) {
	loader := chunkLoader{store: store}
	for index, state := range states {
		if maxBytes <= 0 {
			return index, loader.flush()
		}
		if newest := state.head.Newest; newest != nil && newest.HasKey && len(newest.Value.data) != newest.Value.length {
			maxBytes -= newest.Value.length
			if err := loader.add(state.Keyspace, state.Key, &newest.Value); err != nil {
				return 0, err
			}
		}
	}
	return len(states), loader.flush()
}

func splitKeyTail(record *Record, data []byte) (tail []byte, _ *Record, err error) {
	d, detached := newDecoder(data), *record
	tail = d.ReadPrefixed()
	detached.HasKey, detached.Value = false, NewValue(d.ReadBytes(uint64(len(d.Rest))))
	return tail, &detached, d.checkEnd("value of a long key")
}

// dropAttachedKeys reverses AttachKey for the buffered records.
func (k *KeyState) dropAttachedKeys() (err error) {
	for index := 0; index < len(k.changes) && err == nil; index++ {
		if change := &k.changes[index]; change.Record != nil && change.Record.HasKey {
			_, change.Record, err = splitKeyTail(change.Record, change.Record.Value.data)
		}
	}
	return err
}
