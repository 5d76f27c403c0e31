package storage

import (
	"bytes"
	"slices"
	"sort"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// clearMark is one ClearRange. It hides the generation's records below recordCount.
type clearMark struct {
	version     kv.Version
	recordCount uint32
	previous    *clearMark
}

// clearFragment is a range that the same ClearRange mutations cover, newest first.
type clearFragment struct {
	kv.Range
	newest *clearMark
}

// clearSet holds a generation's ClearRange mutations as sorted, disjoint fragments.
type clearSet struct {
	fragments []*clearFragment
	markCount int
}

// findFrom returns the index of the first fragment that ends after key.
func (s *clearSet) findFrom(key []byte) int {
	return sort.Search(len(s.fragments), func(index int) bool { return bytes.Compare(s.fragments[index].End, key) > 0 })
}

// splitAt makes key a fragment boundary, and returns the index of the first fragment at or above it.
func (s *clearSet) splitAt(key []byte) int {
	index := s.findFrom(key)
	if index == len(s.fragments) || bytes.Compare(s.fragments[index].Begin, key) >= 0 {
		return index
	}
	upper := *s.fragments[index]
	s.fragments[index].End, upper.Begin = key, key
	s.fragments = slices.Insert(s.fragments, index+1, &upper)
	return index + 1
}

func (s *clearSet) add(keys kv.Range, version kv.Version, recordCount uint32) {
	first, last := s.splitAt(keys.Begin), s.splitAt(keys.End)
	var covered []*clearFragment
	cover := func(part kv.Range, previous *clearMark) {
		if !part.IsEmpty() {
			covered = append(covered, &clearFragment{part, &clearMark{version, recordCount, previous}})
		}
	}
	for _, fragment := range s.fragments[first:last] {
		cover(kv.Range{Begin: keys.Begin, End: fragment.Begin}, nil)
		cover(fragment.Range, fragment.newest)
		keys.Begin = fragment.End
	}
	cover(keys, nil)
	s.fragments = slices.Replace(s.fragments, first, last, covered...)
	s.markCount += len(covered)
}

// find returns the newest mark on key at or below version, or nil, and a range
// around key that the mark covers.
func (s *clearSet) find(key []byte, version kv.Version) (*clearMark, kv.Range) {
	index := s.findFrom(key)
	if index == len(s.fragments) || bytes.Compare(s.fragments[index].Begin, key) > 0 {
		return nil, kv.Range{}
	}
	mark := s.fragments[index].newest
	for mark != nil && mark.version > version {
		mark = mark.previous
	}
	return mark, s.fragments[index].Range
}
