package ucd

import (
	"cmp"
	"slices"
	"sort"
	"unicode"
)

// Set is a set of code points, as ascending and disjoint inclusive ranges.
type Set [][2]rune

// Normalize sorts and joins ranges in place.
func (s Set) Normalize() Set {
	slices.SortFunc(s, func(left, right [2]rune) int { return cmp.Compare(left[0], right[0]) })
	joined := s[:0]
	for _, bounds := range s {
		if last := len(joined) - 1; last >= 0 && bounds[0] <= joined[last][1]+1 {
			joined[last][1] = max(joined[last][1], bounds[1])
		} else {
			joined = append(joined, bounds)
		}
	}
	return joined
}

// Unite returns the code points in either set.
func (s Set) Unite(other Set) Set { return slices.Concat(s, other).Normalize() }

// Negate returns the code points outside s.
func (s Set) Negate() (complement Set) {
	var next rune
	for _, bounds := range s {
		if bounds[0] > next {
			complement = append(complement, [2]rune{next, bounds[0] - 1})
		}
		next = bounds[1] + 1
	}
	if next <= unicode.MaxRune {
		complement = append(complement, [2]rune{next, unicode.MaxRune})
	}
	return complement
}

// Subtract returns the code points of s that are not in other.
func (s Set) Subtract(other Set) Set { return s.Negate().Unite(other).Negate() }

// Contains reports whether character is in s.
func (s Set) Contains(character rune) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index][1] >= character })
	return index < len(s) && s[index][0] <= character
}
