package ucd

import (
	"slices"
	"sort"
	"sync"
	"unicode/utf8"
)

// getCasePairs returns each ordered pair of code points with the same simple case folding, sorted by the first.
var getCasePairs = sync.OnceValue(func() (pairs [][2]rune) {
	variants := map[rune][]rune{}
	for _, mapping := range getUnnamedTable("folding") {
		character, folded := mapping[0], mapping[1]
		for _, other := range append(variants[folded], folded) {
			pairs = append(pairs, [2]rune{character, other}, [2]rune{other, character})
		}
		variants[folded] = append(variants[folded], character)
	}
	slices.SortFunc(pairs, func(left, right [2]rune) int { return int(left[0] - right[0]) })
	return pairs
})

func skipPairsBefore(pairs [][2]rune, character rune) [][2]rune {
	return pairs[sort.Search(len(pairs), func(index int) bool { return pairs[index][0] >= character }):]
}

// FoldCase adds the other cases of each member, among the code points up to maxCharacter.
func (s Set) FoldCase(maxCharacter rune) Set {
	folded := slices.Clone(s)
	for _, bounds := range s {
		for _, pair := range skipPairsBefore(getCasePairs(), bounds[0]) {
			if other := pair[1]; pair[0] > min(bounds[1], maxCharacter) {
				break
			} else if other <= maxCharacter && (other < bounds[0] || other > bounds[1]) {
				folded = append(folded, [2]rune{other, other})
			}
		}
	}
	return folded.Normalize()
}

var getLowercasePairs = sync.OnceValue(func() [][2]rune { return getUnnamedTable("lowercase") })

// AppendLowercase appends valid UTF-8 text under the full case mapping, which can change the count of characters.
func AppendLowercase(output, text []byte) []byte {
	for offset, character := range string(text) {
		switch {
		case 'A' <= character && character <= 'Z':
			character += 'a' - 'A'
		case character < utf8.RuneSelf:
		case character == 'İ':
			output, character = append(output, 'i'), '\u0307'
		case character == 'Σ' && isCasedAdjacent(text[:offset], true) && !isCasedAdjacent(text[offset+len("Σ"):], false):
			character = 'ς'
		default:
			if pairs := skipPairsBefore(getLowercasePairs(), character); len(pairs) > 0 && pairs[0][0] == character {
				character = pairs[0][1]
			}
		}
		output = utf8.AppendRune(output, character)
	}
	return output
}

// isCasedAdjacent reports whether text, without its case-ignorable characters, starts or ends with a cased one.
func isCasedAdjacent(text []byte, isAtEnd bool) bool {
	for ignorable := getUnnamedTable("caseignorable"); len(text) > 0; {
		var character rune
		var size int
		if isAtEnd {
			character, size = utf8.DecodeLastRune(text)
			text = text[:len(text)-size]
		} else {
			character, size = utf8.DecodeRune(text)
			text = text[size:]
		}
		if !ignorable.Contains(character) {
			return getUnnamedTable("cased").Contains(character)
		}
	}
	return false
}
