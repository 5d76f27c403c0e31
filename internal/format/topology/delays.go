package topology

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const delayListPrefix = "Rx" // + incarnation: DelayList

// DelayList names the transactions whose requests one incarnation was delaying at TS. It outlives that
// incarnation, and may be stored only in format 4. Package adapter/expiry has its rules.
type DelayList struct {
	Incarnation, TS uint64
	// Intervals are in ascending order and disjoint.
	Intervals []DelayInterval
}

// DelayInterval holds the identifiers from First to Last, both included.
type DelayInterval struct{ First, Last uint64 }

// Contains reports whether an interval of the list holds id.
func (l DelayList) Contains(id uint64) bool {
	index, _ := slices.BinarySearchFunc(l.Intervals, id, func(interval DelayInterval, id uint64) int { return cmp.Compare(interval.Last, id) })
	return index < len(l.Intervals) && l.Intervals[index].First <= id
}

// makeMutation stores the list, or removes its record if it has no intervals.
func (l DelayList) makeMutation() kv.Mutation {
	key := makeKey(delayListPrefix, l.Incarnation)
	if len(l.Intervals) == 0 {
		return kv.Mutation{Type: kv.Clear, Key: key}
	}
	value, previous := binary.AppendUvarint([]byte{expiryFormatVersion}, l.TS), uint64(0)
	for _, interval := range l.Intervals {
		value = binary.AppendUvarint(binary.AppendUvarint(value, interval.First-previous), interval.Last-interval.First)
		previous = interval.Last
	}
	return kv.Mutation{Key: key, Value: value}
}

// decodeDelayList returns a list without intervals and with the TS 0 for a damaged value.
func decodeDelayList(pair kv.Pair) (_ DelayList, hasValidKey bool) {
	key, value := binaryreader.Reader{Rest: pair.Key}, binaryreader.Reader{Rest: pair.Value}
	key.ReadBytes(uint64(len(delayListPrefix)))
	list := DelayList{Incarnation: key.ReadBigEndian()}
	isValid := value.ReadUint8() == expiryFormatVersion
	list.TS = value.ReadUvarint()
	for previous := uint64(0); len(value.Rest) > 0 && !value.IsInvalid; {
		first := previous + value.ReadUvarint()
		last := first + value.ReadUvarint()
		isValid = isValid && previous <= first && first <= last
		list.Intervals, previous = append(list.Intervals, DelayInterval{First: first, Last: last}), last
	}
	if !isValid || value.IsInvalid {
		list.TS, list.Intervals = 0, nil
	}
	return list, !key.IsInvalid && len(key.Rest) == 0
}
