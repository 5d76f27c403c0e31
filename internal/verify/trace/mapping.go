package trace

import (
	"bytes"
	"crypto/rand"
	"reflect"
	"slices"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

const (
	// firstAbsoluteTS is the lowest timestamp above 0 that a replay leaves as it is.
	firstAbsoluteTS = 1 << 62
	// prefixBytes fills one group of the key encoding, so the encoded form of a
	// prefixed key is the prefix, 0xff and the encoded relative key.
	prefixBytes = 8
)

// mapping translates a section's relative keys and timestamps to a cluster's.
type mapping struct {
	prefix []byte
	// offset is added to relative timestamps, modulo 2^64.
	offset uint64
	// claimsTiDBOrigin gives every request the allowance for future timestamps.
	claimsTiDBOrigin bool
}

// newPrefix returns a random prefix that sorts above all of TiDB's keys.
func newPrefix() []byte {
	prefix := make([]byte, prefixBytes)
	_, _ = rand.Read(prefix) // It never fails.
	prefix[0] = '~'
	prefix[prefixBytes-1] &= 0x7f
	return prefix
}

func (m mapping) getPrefixEnd() []byte {
	return append(slices.Clone(m.prefix[:prefixBytes-1]), m.prefix[prefixBytes-1]+1)
}

// mapKey keeps a raw key's order relative to the encoded region bounds.
func (m mapping) mapKey(key []byte, isRaw bool) []byte {
	if !isRaw {
		return slices.Concat(m.prefix, key)
	}
	mapped, firstBound := slices.Concat(m.prefix, []byte{0xff}, key), model.EncodeKey(m.prefix)
	if bytes.Compare(mapped, firstBound) < 0 {
		return firstBound
	}
	return mapped
}

// mapRouteKey returns the step's route key as it is compared with region bounds.
func (m mapping) mapRouteKey(step Step) []byte {
	if step.usesRawKeys() {
		return m.mapKey(step.getRouteKey(), true)
	}
	return model.EncodeKey(m.mapKey(step.getRouteKey(), false))
}

func isRelative(ts uint64) bool { return ts != 0 && ts < firstAbsoluteTS }

func (m mapping) mapRequest(step Step) proto.Message {
	request := cloneMessage(step.Request)
	visitTimestamps(request, func(ts uint64) uint64 {
		if isRelative(ts) {
			return ts + m.offset
		}
		return ts
	})
	isRaw := step.usesRawKeys()
	visitValues(reflect.ValueOf(request), field{}, func(value reflect.Value, f field) {
		if slices.Contains(keyFieldNames, f.name) && (value.Len() > 0 || !keepsEmptyKey(request, f.name)) {
			value.SetBytes(m.mapKey(value.Bytes(), isRaw))
		}
	})
	if m.claimsTiDBOrigin {
		ensureContext(request).RequestOrigin = kvrpcpb.RequestOrigin_RequestOriginTiDB
	}
	return request
}

// keepsEmptyKey reports whether an empty field means "absent" rather than the
// lowest key.
func keepsEmptyKey(request proto.Message, fieldName string) bool {
	switch request.(type) {
	case *kvrpcpb.ScanLockRequest, *kvrpcpb.UnsafeDestroyRangeRequest:
		return true
	}
	return fieldName == "end_key" || fieldName == "split_key"
}

func (m mapping) unmapTimestamp(ts uint64) uint64 {
	if isRelative(ts) && isRelative(ts-m.offset) {
		return ts - m.offset
	}
	return ts
}

// unmapResponse makes a response readable beside its trace.
func (m mapping) unmapResponse(response proto.Message) proto.Message {
	response = cloneMessage(response)
	visitTimestamps(response, m.unmapTimestamp)
	visitValues(reflect.ValueOf(response), field{}, func(value reflect.Value, _ field) {
		if isBytes(value) {
			value.SetBytes(bytes.TrimPrefix(value.Bytes(), m.prefix))
		}
	})
	return response
}

// findTimestampRange returns the lowest and highest relative timestamp, or zeros.
func findTimestampRange(steps ...Step) (lowest, highest uint64) {
	include := func(ts uint64) uint64 {
		if isRelative(ts) {
			if highest = max(highest, ts); lowest == 0 || ts < lowest {
				lowest = ts
			}
		}
		return ts
	}
	for _, step := range steps {
		if include(step.TS); step.Request != nil {
			visitTimestamps(step.Request, include)
		}
	}
	return lowest, highest
}
