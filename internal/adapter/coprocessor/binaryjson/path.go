package binaryjson

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/ucd"
)

type legKind uint8

const (
	legKey legKind = iota
	legIndex
	legRange
	legAllKeys
	legAllIndexes
	legDescendants
)

// maxLegCount bounds the depth that a modification can reach. TiDB stores at most 100 levels.
const maxLegCount = 256

// pathLeg is one step of a path. A negative index counts from the end: -1 is "last".
type pathLeg struct {
	kind        legKind
	key         []byte
	first, last int
}

// Path is a parsed JSON path expression.
type Path struct {
	legs []pathLeg
	// HasWildcard reports a "*" or "**" leg, and HasRange an "[m to n]" leg.
	HasWildcard, HasRange bool
	descendantLegCount    int
}

// pathParser leaves rest at the offending character after a failure.
type pathParser struct{ rest []byte }

func (p *pathParser) skipBlanks() (hasSkipped bool) {
	length := len(p.rest)
	p.rest = bytes.TrimLeft(p.rest, " \t")
	return len(p.rest) < length
}

func (p *pathParser) consume(token string) (isFound bool) {
	p.rest, isFound = bytes.CutPrefix(p.rest, []byte(token))
	return isFound
}

// ParsePath parses text, which must be valid UTF-8. The result refers to text.
func ParsePath(text []byte) (Path, error) {
	var path Path
	p := pathParser{text}
	p.skipBlanks()
	isValid := p.consume("$")
	for isValid && len(p.rest) > 0 {
		if len(path.legs) == maxLegCount {
			return path, fmt.Errorf("JSON path has more than %d legs", maxLegCount)
		}
		var leg pathLeg
		if leg, isValid = p.parseLeg(); isValid {
			p.skipBlanks()
		}
		path.legs = append(path.legs, leg)
		path.HasWildcard, path.HasRange = path.HasWildcard || leg.kind >= legAllKeys, path.HasRange || leg.kind == legRange
		if leg.kind == legDescendants {
			if path.descendantLegCount++; len(p.rest) == 0 {
				p.rest, isValid = text[len(text)-1:], false
			}
		}
	}
	if !isValid {
		return path, fmt.Errorf("Invalid JSON path expression. The error is around character position %d.", len(text)-len(p.rest)+1) //nolint:staticcheck // MySQL's wording.
	}
	return path, nil
}

func (p *pathParser) parseLeg() (leg pathLeg, isValid bool) {
	start := p.rest
	switch p.skipBlanks(); {
	case p.consume("**"):
		return pathLeg{kind: legDescendants}, true
	case p.consume("."):
		p.skipBlanks()
		return p.parseKey()
	case p.consume("["):
		p.skipBlanks()
		if leg, isValid = p.parseSelection(); isValid {
			p.skipBlanks()
		}
		return leg, isValid && p.consume("]")
	}
	p.rest = start
	return leg, false
}

var unquotedKeyPattern = regexp.MustCompile(`^[A-Za-z_$[:^ascii:]][\w$[:^ascii:]]*$`)

func (p *pathParser) parseKey() (leg pathLeg, isValid bool) {
	if p.consume("*") {
		return pathLeg{kind: legAllKeys}, true
	}
	rest, isQuoted := bytes.CutPrefix(p.rest, []byte(`"`))
	if isQuoted {
		var err error
		leg.key, rest, isValid = bytes.Cut(rest, []byte(`"`))
		leg.key, err = AppendUnescaped(nil, leg.key)
		isValid = isValid && err == nil && len(leg.key) > 0 && !bytes.ContainsFunc(leg.key, unicode.IsControl)
	} else {
		end := bytes.IndexFunc(rest, func(character rune) bool { return unicode.IsSpace(character) || strings.ContainsRune(".[*", character) })
		if end < 0 {
			end = len(rest)
		}
		leg.key, rest = rest[:end], rest[end:]
		isValid = unquotedKeyPattern.Match(leg.key)
	}
	if isValid {
		p.rest = rest
	}
	return leg, isValid
}

func (p *pathParser) parseSelection() (leg pathLeg, isValid bool) {
	if p.consume("*") {
		return pathLeg{kind: legAllIndexes, last: -1}, true
	}
	first, isValid := p.parseIndex()
	if lookahead := *p; isValid && lookahead.skipBlanks() && lookahead.consume("to") && lookahead.skipBlanks() {
		beforeLast := lookahead
		if last, hasLast := lookahead.parseIndex(); hasLast && (first < 0) == (last < 0) && first > last {
			*p = beforeLast
			return leg, false
		} else if hasLast {
			*p = lookahead
			return pathLeg{kind: legRange, first: first, last: last}, true
		}
	}
	return pathLeg{kind: legIndex, first: first, last: first}, isValid
}

func (p *pathParser) parseIndex() (index int, isValid bool) {
	if !p.consume("last") {
		return p.parseNumber()
	}
	lookahead := *p
	if lookahead.skipBlanks(); lookahead.consume("-") {
		lookahead.skipBlanks()
		if distance, isValid := lookahead.parseNumber(); isValid {
			*p = lookahead
			return -1 - distance, true
		}
	}
	return -1, true
}

func (p *pathParser) parseNumber() (number int, isValid bool) {
	digits, rest := cutDigits(p.rest)
	parsed, err := strconv.ParseUint(string(digits), 10, 32)
	if err == nil {
		p.rest = rest
	}
	return int(parsed), err == nil
}

// DescribeStructure returns the form in which TiKV's error messages show a path.
func (p *Path) DescribeStructure() string {
	legs, flags := make([]string, len(p.legs)), 0
	for index, leg := range p.legs {
		switch leg.kind {
		case legKey:
			legs[index] = "Key(Key(" + ucd.QuoteText(leg.key) + "))"
		case legIndex:
			legs[index] = fmt.Sprintf("ArraySelection(Index(%s))", describeIndex(leg.first))
		case legRange:
			legs[index], flags = fmt.Sprintf("ArraySelection(Range(%s, %s))", describeIndex(leg.first), describeIndex(leg.last)), flags|4
		case legAllKeys:
			legs[index], flags = "Key(Asterisk)", flags|1
		case legAllIndexes:
			legs[index], flags = "ArraySelection(Asterisk)", flags|1
		case legDescendants:
			legs[index], flags = "DoubleAsterisk", flags|2
		}
	}
	return fmt.Sprintf("PathExpression { legs: [%s], flags: %d }", strings.Join(legs, ", "), flags)
}

func describeIndex(index int) string {
	if index < 0 {
		return fmt.Sprintf("Right(%d)", -1-index)
	}
	return fmt.Sprintf("Left(%d)", index)
}

// selectElements returns the interval of v's elements that the leg selects. A
// value that is not an array is its own element 0.
func (l *pathLeg) selectElements(v Value) (start, end int, selectsValue bool) {
	switch {
	case l.kind == legKey:
		if index, isFound := v.findKey(l.key); isFound {
			return index, index + 1, false
		}
	case l.kind == legAllKeys:
		if v.Type == TypeObject {
			return 0, v.CountElements(), false
		}
	case v.Type != TypeArray:
		return 0, 0, l.kind != legAllIndexes && l.first == 0 && l.last >= -1
	default:
		first, last, count := l.first, l.last, v.CountElements()
		if first < 0 {
			first += count
		}
		if last < 0 {
			last += count
		}
		if first >= 0 {
			return first, min(last+1, count), false
		}
	}
	return 0, 0, false
}

// pathSearch collects the values that a path matches, in document order.
type pathSearch struct {
	matches []Value
	// visited is nil unless a "**" leg can reach one value by different routes.
	visited map[searchState]struct{}
}

type searchState struct {
	body              *byte
	remainingLegCount int
}

func (s *pathSearch) visit(v Value, legs []pathLeg) {
	if s.visited != nil && (len(legs) == 0 || legs[0].kind == legDescendants) {
		state := searchState{&v.Body[0], len(legs)}
		if _, isVisited := s.visited[state]; isVisited {
			return
		}
		s.visited[state] = struct{}{}
	}
	if len(legs) == 0 {
		s.matches = append(s.matches, v)
		return
	}
	start, end, selectsValue, elementLegs := 0, v.CountElements(), true, legs
	if legs[0].kind != legDescendants {
		start, end, selectsValue = legs[0].selectElements(v)
		elementLegs = legs[1:]
	}
	if selectsValue {
		s.visit(v, legs[1:])
	}
	for index := start; index < end; index++ {
		s.visit(v.GetElement(index), elementLegs)
	}
}

// AppendMatches appends each value inside v that the path matches, once.
func (p *Path) AppendMatches(matches []Value, v Value) []Value {
	search := pathSearch{matches: matches}
	if p.descendantLegCount > 0 {
		search.visited = map[searchState]struct{}{}
	}
	search.visit(v, p.legs)
	return search.matches
}

// EstimateSearchMemory bounds the bytes that AppendMatches allocates for v.
func (p *Path) EstimateSearchMemory(v Value) int {
	const bytesPerState = 48
	if !p.HasWildcard && !p.HasRange {
		return 0
	}
	return len(v.Body) / valueEntrySize * bytesPerState * (1 + p.descendantLegCount)
}

// IsRoot reports whether the path is "$".
func (p *Path) IsRoot() bool { return len(p.legs) == 0 }
