package migrate

import (
	"bytes"
	"slices"
	"sort"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// spanSet holds spans in key order that neither overlap nor touch.
type spanSet []mvcc.Span

// add returns a new set that includes span, which must not be empty.
func (s spanSet) add(span mvcc.Span) (merged spanSet) {
	index, _ := slices.BinarySearchFunc(s, span, func(a, b mvcc.Span) int { return bytes.Compare(a.Start, b.Start) })
	for _, member := range slices.Insert(slices.Clone(s), index, span) {
		if last := len(merged) - 1; last < 0 || isSeparated(merged[last], member) {
			merged = append(merged, member)
		} else if len(member.End) == 0 || !merged[last].Contains(member.End) {
			merged[last].End = member.End
		}
	}
	return merged
}

// addSet returns the union of s and other.
func (s spanSet) addSet(other spanSet) spanSet {
	for _, span := range other {
		s = s.add(span)
	}
	return s
}

func (s spanSet) overlaps(span mvcc.Span) bool {
	return slices.ContainsFunc(s, func(member mvcc.Span) bool { return !member.Intersect(span).IsEmpty() })
}

// findSpanIndex returns the index of the last of spans, which are in key order, that starts at or before key, or else 0.
func findSpanIndex(spans []mvcc.Span, key []byte) int {
	return max(0, sort.Search(len(spans), func(index int) bool { return bytes.Compare(spans[index].Start, key) > 0 })-1)
}

// isSeparated reports whether some key is above left and below right.
func isSeparated(left, right mvcc.Span) bool {
	return len(left.End) > 0 && bytes.Compare(left.End, right.Start) < 0
}

// listGaps returns the keys that no member contains.
func (s spanSet) listGaps() (gaps []mvcc.Span) {
	var start []byte
	for _, member := range s {
		if len(member.Start) > 0 {
			gaps = append(gaps, mvcc.Span{Start: start, End: member.Start})
		}
		if start = member.End; len(start) == 0 {
			return gaps
		}
	}
	return append(gaps, mvcc.Span{Start: start})
}

func (s spanSet) isValid() bool {
	for index, member := range s {
		if member.IsEmpty() || index > 0 && !isSeparated(s[index-1], member) {
			return false
		}
	}
	return true
}
