package mvcc

import (
	"bytes"
	"fmt"

	"github.com/tikv/client-go/v2/util/codec"
)

// Span is the interval [Start, End) of user keys. An empty End is unbounded.
type Span struct {
	Start, End []byte
}

// Contains reports whether key lies in the span.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && (len(s.End) == 0 || bytes.Compare(key, s.End) < 0)
}

// Covers reports whether every key of other lies in the span.
func (s Span) Covers(other Span) bool {
	common := s.Intersect(other)
	return bytes.Equal(common.Start, other.Start) && bytes.Equal(common.End, other.End)
}

// IsEmpty reports whether the span holds no key.
func (s Span) IsEmpty() bool {
	return len(s.End) > 0 && bytes.Compare(s.Start, s.End) >= 0
}

// Intersect returns the keys that lie in both spans.
func (s Span) Intersect(other Span) Span {
	if bytes.Compare(other.Start, s.Start) > 0 {
		s.Start = other.Start
	}
	if len(other.End) > 0 && (len(s.End) == 0 || bytes.Compare(other.End, s.End) < 0) {
		s.End = other.End
	}
	return s
}

// Bounds are the keys of a region. As in TiKV, a transactional key is compared
// with the region's bounds in its memcomparable encoding and a raw key as it is.
type Bounds struct {
	decoded, encoded Span
}

// NewBounds returns the bounds of the region [encodedStart, encodedEnd).
func NewBounds(encodedStart, encodedEnd []byte) (Bounds, error) {
	start, err := DecodeBound(encodedStart)
	if err != nil {
		return Bounds{}, fmt.Errorf("decode region start key: %w", err)
	}
	end, err := DecodeBound(encodedEnd)
	if err != nil {
		return Bounds{}, fmt.Errorf("decode region end key: %w", err)
	}
	return Bounds{decoded: Span{start, end}, encoded: Span{encodedStart, encodedEnd}}, nil
}

// DecodeBound returns the key of a region's bound, which is empty or the
// memcomparable form of a non-empty key.
func DecodeBound(encoded []byte) ([]byte, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	rest, key, err := codec.DecodeBytes(encoded, nil)
	if err != nil || len(rest) > 0 || len(key) == 0 {
		// The codec's error is dropped because it quotes the key.
		return nil, fmt.Errorf("key of %d bytes is not the memcomparable form of a non-empty key", len(encoded))
	}
	return key, nil
}

// GetSpan returns the region's keys in keyspace.
func (b Bounds) GetSpan(keyspace Keyspace) Span {
	if keyspace == Transactional {
		return b.decoded
	}
	return b.encoded
}

// Contains reports whether key of keyspace lies in the region.
func (b Bounds) Contains(keyspace Keyspace, key []byte) bool {
	return b.GetSpan(keyspace).Contains(key)
}

// ContainsRegionKey reports whether a result of GetRegionKey lies in the region.
func (b Bounds) ContainsRegionKey(key []byte) bool {
	return b.encoded.Contains(key)
}
