// Package ucd has the parts of the Unicode Character Database on which TiKV's answers
// depend, in TiKV's versions: 16.0 for regular expressions, and 17.0 for the lower
// case that LOCATE and INSTR compare. Package unicode lacks most properties, and its
// version changes with the compiler's.
package ucd

import (
	"cmp"
	_ "embed"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"
)

//go:embed tables.txt
var tables string

// Errors of LookupName and LookupValue, in TiKV's words.
//
//nolint:staticcheck // Unicode is a proper noun.
var (
	ErrUnknownProperty = errors.New("Unicode property not found")
	ErrUnknownValue    = errors.New("Unicode property value not found")
)

// property has a function that parses the set of each value, by every name of the
// value. The name of a binary property's only value is empty.
type property map[string]func() Set

// getProperties indexes the tables by every name of a property. The tables that
// patterns cannot name are the values of the property without a name.
var getProperties = sync.OnceValue(func() map[string]property {
	properties := map[string]property{}
	for line := range strings.Lines(tables) {
		fields := strings.Split(line, ";")
		if len(fields) != 3 {
			continue
		}
		getSet := sync.OnceValue(func() Set { return parseRanges(fields[2]) })
		names := strings.Split(fields[0], " ")
		values := properties[names[0]]
		if values == nil {
			values = property{}
		}
		for _, name := range names {
			properties[name] = values
		}
		for name := range strings.SplitSeq(fields[1], " ") {
			values[name] = getSet
		}
	}
	return properties
})

func parseRanges(text string) (set Set) {
	for bounds := range strings.FieldsSeq(text) {
		firstText, lastText, _ := strings.Cut(bounds, "-")
		first, _ := strconv.ParseInt(firstText, 16, 32)
		last, _ := strconv.ParseInt(cmp.Or(lastText, firstText), 16, 32)
		set = append(set, [2]rune{rune(first), rune(last)})
	}
	return slices.Clip(set)
}

func getUnnamedTable(name string) Set { return getProperties()[""][name]() }

// NormalizeName applies the loose matching of names: it drops a leading "is",
// separators and characters outside ASCII, and ignores case.
func NormalizeName(name string) string {
	hasPrefix := len(name) >= 2 && strings.EqualFold(name[:2], "is")
	if hasPrefix {
		name = name[2:]
	}
	name = strings.ToLower(strings.Map(func(character rune) rune {
		if character >= utf8.RuneSelf || strings.ContainsRune("-_ ", character) {
			return -1
		}
		return character
	}, name))
	if hasPrefix && name == "c" {
		return "isc" // The short name of ISO_Comment.
	}
	return name
}

// LookupName returns the read-only set of a binary property, a general category or a script.
func LookupName(name string) (Set, error) {
	normalized, properties := NormalizeName(name), getProperties()
	for _, propertyName := range []string{"gc", "sc"} {
		if normalized != "" && properties[propertyName][normalized] != nil {
			return LookupValue(propertyName, name)
		}
	}
	if getSet := properties[normalized][""]; getSet != nil && getSet() != nil {
		return getSet(), nil
	}
	return nil, ErrUnknownProperty
}

// LookupValue returns the read-only set of the code points whose property has that value.
func LookupValue(propertyName, valueName string) (Set, error) {
	propertyName, valueName = NormalizeName(propertyName), NormalizeName(valueName)
	values := getProperties()[propertyName]
	if values == nil || propertyName == "" {
		return nil, ErrUnknownProperty
	}
	if getSet := values[valueName]; getSet != nil && valueName != "" && getSet() != nil {
		return getSet(), nil
	}
	return nil, ErrUnknownValue
}

// GetWordCharacters returns the read-only set of \w.
var GetWordCharacters = sync.OnceValue(func() (set Set) {
	for _, name := range []string{"Alphabetic", "M", "Nd", "Pc", "Join_Control"} {
		part, _ := LookupName(name)
		set = set.Unite(part)
	}
	return slices.Clip(set)
})
