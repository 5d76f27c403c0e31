package storage

import (
	"bytes"
	"slices"
	"sort"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

// versionedRange is a key range with the version from which a property holds.
type versionedRange struct {
	kv.Range
	Version kv.Version
}

// rangeSet is a sorted list of disjoint, non-empty ranges. It is immutable.
type rangeSet []versionedRange

// newRangeSet sorts disjoint ranges and joins adjacent ones with equal versions.
func newRangeSet(ranges []versionedRange) rangeSet {
	slices.SortFunc(ranges, func(first, second versionedRange) int { return bytes.Compare(first.Begin, second.Begin) })
	var set rangeSet
	for _, next := range ranges {
		if last := len(set) - 1; last >= 0 && set[last].Version == next.Version && bytes.Equal(set[last].End, next.Begin) {
			set[last].End = next.End
		} else {
			set = append(set, next)
		}
	}
	return set
}

// findFrom returns the ranges that end after key.
func (s rangeSet) findFrom(key []byte) rangeSet {
	return s[sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].End, key) > 0 }):]
}

// clip returns the parts of the set that lie in keys.
func (s rangeSet) clip(keys kv.Range) (parts rangeSet) {
	for _, next := range s.findFrom(keys.Begin) {
		if next.Range = protocol.IntersectRanges(next.Range, keys); next.IsEmpty() {
			break
		}
		parts = append(parts, next)
	}
	return parts
}

// subtract returns the parts of the set that lie outside other.
func (s rangeSet) subtract(other rangeSet) (parts rangeSet) {
	for _, remainder := range s {
		for _, removed := range other.clip(remainder.Range) {
			if gap := (kv.Range{Begin: remainder.Begin, End: removed.Begin}); !gap.IsEmpty() {
				parts = append(parts, versionedRange{gap, remainder.Version})
			}
			remainder.Begin = removed.End
		}
		if !remainder.IsEmpty() {
			parts = append(parts, remainder)
		}
	}
	return parts
}

// overlay returns the union of the sets, with the versions of other where they overlap.
func (s rangeSet) overlay(other rangeSet) rangeSet {
	return newRangeSet(append(s.subtract(other), other...))
}

// replaceOldVersions sets every version at or below limit to replacement.
func (s rangeSet) replaceOldVersions(limit, replacement kv.Version) rangeSet {
	ranges := slices.Clone(s)
	for index := range ranges {
		if ranges[index].Version <= limit {
			ranges[index].Version = replacement
		}
	}
	return newRangeSet(ranges)
}

// covers reports whether the query's keys lie in ranges that hold at version.
func (s rangeSet) covers(query *kv.Query, version kv.Version) bool {
	begin := query.Begin
	for _, next := range s.findFrom(begin) {
		if next.Version > version || bytes.Compare(next.Begin, begin) > 0 {
			return false
		}
		if begin = next.End; bytes.Compare(begin, query.End) >= 0 {
			return true
		}
	}
	return false
}

func (s rangeSet) isEqual(other rangeSet) bool {
	return slices.EqualFunc(s, other, func(first, second versionedRange) bool {
		return first.Version == second.Version && bytes.Equal(first.Begin, second.Begin) && bytes.Equal(first.End, second.End)
	})
}
