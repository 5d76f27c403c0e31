package regex

import (
	"cmp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/ucd"
)

const (
	// maxProgramSize bounds the instructions, and maxRangeCount the ranges of all
	// classes. TiKV's limit of 10 MiB on a compiled pattern is usually reached earlier.
	maxProgramSize = 350_000
	maxRangeCount  = 1_000_000
	endOfText      = -1
)

// parser builds a syntax tree.
type parser struct {
	cursor
	depth int
	// constructs are those whose parent has not ended yet.
	constructs   []*construct
	groupCount   int
	groupNames   map[string]span
	programSize  int
	rangeCount   int
	assertionSet assertion
	// optionalCount bounds the depth to which syntax.Simplify nests the optional copies of counted repetitions.
	optionalCount int
	// soleBranchCount counts the alternations of one branch, which need memory for parsing but no instruction.
	soleBranchCount int
	// emptyAlternativeCount is the part of programSize that maxProgramSize does not bound.
	emptyAlternativeCount int
	reserveMemory         func(totalBytes int) error
}

func newParser(pattern string, reserveMemory func(totalBytes int) error) *parser {
	return &parser{
		cursor:     cursor{pattern: pattern, rest: pattern, flags: 1 << strings.IndexByte(flagLetters, 'u')},
		groupNames: map[string]span{}, reserveMemory: reserveMemory,
	}
}

// parsePattern returns the tree of the whole pattern, as group 0.
func (p *parser) parsePattern() (*syntax.Regexp, error) {
	tree := &syntax.Regexp{Op: syntax.OpCapture, Sub: []*syntax.Regexp{p.parseAlternation()}}
	if character, location := p.readCharacter(); character != endOfText {
		p.fail("unopened group", location)
	}
	p.checkNesting(p.constructs, maxNestingDepth)
	return tree, cmp.Or(p.err, p.meaningError)
}

func (p *parser) addToSize(instructionCount, rangeCount int) {
	p.programSize, p.rangeCount = p.programSize+instructionCount, p.rangeCount+rangeCount
	if p.programSize-p.emptyAlternativeCount > maxProgramSize || p.rangeCount > maxRangeCount {
		p.stop(errTooBig)
	} else if p.err == nil {
		if err := p.reserveMemory(p.estimateMemory()); err != nil {
			p.stop(err)
		}
	}
}

// estimateMemory bounds the peak of parsing, compiling and matching the pattern so far.
func (p *parser) estimateMemory() int {
	// An optional copy takes two frames of syntax.Compile, in a stack that is copied when it doubles.
	const bytesPerInstruction, bytesPerBranch, bytesPerRange, stackBytesPerOptional = 512, 512, 16, 3 << 10
	return p.programSize*bytesPerInstruction + p.soleBranchCount*bytesPerBranch + p.rangeCount*bytesPerRange +
		p.optionalCount*stackBytesPerOptional + maxAutomatonBytes
}

// enterLevel accounts for the recursion into the group or class at start.
func (p *parser) enterLevel(start int) (leaveLevel func()) {
	if p.depth++; p.depth > maxRecursionDepth {
		p.fail(reasonTooDeep, p.getSpanFrom(start))
	}
	return func() { p.depth-- }
}

func (p *parser) parseAlternation() *syntax.Regexp {
	alternation, start, firstChild := &syntax.Regexp{Op: syntax.OpAlternate}, p.getOffset(), len(p.constructs)
	for hasBranch := true; hasBranch; hasBranch = p.consume("|") {
		branch, instructionCount := p.parseBranch(), 1
		if len(alternation.Sub) == 0 && !p.isAtAnyOf("|") {
			p.soleBranchCount++
			instructionCount = 0
		} else if len(branch.Sub) == 0 {
			p.emptyAlternativeCount++
		}
		if len(branch.Sub) == 0 {
			instructionCount++ // An empty branch compiles to a no-op.
		}
		p.addToSize(instructionCount, 0)
		alternation.Sub = append(alternation.Sub, branch)
	}
	if len(alternation.Sub) > 1 {
		p.encloseConstructs(firstChild, start)
	}
	return alternation
}

func (p *parser) parseBranch() *syntax.Regexp {
	branch, start, firstChild, itemCount := &syntax.Regexp{Op: syntax.OpConcat}, p.getOffset(), len(p.constructs), 0
	for p.skipComments(); p.rest != "" && !p.isAtAnyOf("|", ")"); p.skipComments() {
		if item := p.parseRepeatedAtom(); item != nil {
			branch.Sub = append(branch.Sub, item)
		}
		itemCount++
	}
	if itemCount > 1 {
		p.encloseConstructs(firstChild, start)
	}
	return branch
}

// parseRepeatedAtom returns nil for a group that only sets flags.
func (p *parser) parseRepeatedAtom() *syntax.Regexp {
	start, firstChild, previousSize, previousEmptyCount := p.getOffset(), len(p.constructs), p.programSize, p.emptyAlternativeCount
	atom := p.parseAtom()
	for atom != nil {
		repetition := &syntax.Regexp{Op: syntax.OpRepeat, Max: -1, Sub: []*syntax.Regexp{atom}}
		p.skipComments()
		operatorStart := p.getOffset()
		switch {
		case p.consume("*"):
		case p.consume("+"):
			repetition.Min = 1
		case p.consume("?"):
			repetition.Max = 1
		case p.consumeWithComments("{"):
			repetition.Min, repetition.Max = p.parseCountRange(operatorStart)
		default:
			return atom
		}
		if p.consume("?") != p.hasFlag('U') {
			repetition.Flags = syntax.NonGreedy
		}
		if repetition.Max >= 0 && repetition.Max < repetition.Min {
			p.fail("invalid repetition count range, the start must be <= the end", p.getSpanFrom(operatorStart))
		}
		p.optionalCount += max(repetition.Max-repetition.Min, 0)
		copyCount := max(repetition.Min, repetition.Max, 1)
		p.emptyAlternativeCount += (p.emptyAlternativeCount - previousEmptyCount) * (copyCount - 1)
		p.addToSize((p.programSize-previousSize)*(copyCount-1)+copyCount-repetition.Min+1, 0)
		p.encloseConstructs(firstChild, start)
		atom = repetition
	}
	return nil
}

// parseCountRange reads what follows the brace at start. The maximum -1 means no bound.
func (p *parser) parseCountRange(start int) (minimum, maximum int) {
	minimum, err := p.parseCount()
	hasComma := p.consumeWithComments(",")
	if p.failAtEnd(reasonUnclosedCount, start); err == nil {
		if maximum = minimum; hasComma && p.isAtAnyOf("}") {
			maximum = -1
		} else if hasComma {
			maximum, err = p.parseCount()
		}
	}
	if err != nil {
		p.stop(err)
	} else if !p.consumeWithComments("}") {
		p.fail(reasonUnclosedCount, p.getSpanFrom(start))
	}
	return minimum, maximum
}

func (p *parser) parseCount() (int, error) {
	p.rest = strings.TrimLeftFunc(p.rest, unicode.IsSpace)
	start := p.getOffset()
	digits := p.readWhile(isASCIIDigit)
	location := p.getSpanFrom(start)
	p.readWhile(unicode.IsSpace)
	count, err := strconv.ParseUint(digits, 10, 32)
	if digits == "" {
		return 0, &patternError{p.pattern, "repetition quantifier expects a valid decimal", []span{location}}
	} else if err != nil {
		return 0, &patternError{p.pattern, "decimal literal invalid", []span{location}}
	}
	return int(count), nil
}

// parseAtom returns nil for a group that only sets flags.
func (p *parser) parseAtom() *syntax.Regexp {
	switch start := p.getOffset(); {
	case p.consume("("):
		return p.parseGroup(p.getSpanFrom(start))
	case p.consume("["):
		return p.newClassNode(p.parseBracketedClass(start))
	case p.consume("."):
		var excluded ucd.Set
		if !p.hasFlag('s') {
			if excluded = (ucd.Set{{'\n', '\n'}}); p.hasFlag('R') {
				excluded = append(excluded, [2]rune{'\r', '\r'})
			}
		}
		return p.newClassNode(p.negateIf(true, excluded, start))
	case p.consume("^"):
		return p.newAnchorNode(atTextStart, atLineStart, atCRLFLineStart)
	case p.consume("$"):
		return p.newAnchorNode(atTextEnd, atLineEnd, atCRLFLineEnd)
	case p.isAtAnyOf("*", "+", "?", "{"):
		p.fail(reasonMissingOperand, p.getEmptySpan())
		return nil
	}
	switch parsed := p.parseOperand(); {
	case parsed.condition == 0:
		return p.newClassNode(p.applyCaseFlag(parsed.class))
	case parsed.condition >= atWordBoundary && !p.hasFlag('u'):
		return p.newAssertionNode(parsed.condition << asciiAssertionShift)
	default:
		return p.newAssertionNode(parsed.condition)
	}
}

func (p *parser) newClassNode(class ucd.Set) *syntax.Regexp {
	p.addToSize(1, len(class))
	node := &syntax.Regexp{Op: syntax.OpCharClass}
	for _, bounds := range class {
		node.Rune = append(node.Rune, bounds[:]...)
	}
	return node
}

func (p *parser) newAnchorNode(inText, inLine, inCRLFLine assertion) *syntax.Regexp {
	switch {
	case !p.hasFlag('m'):
		return p.newAssertionNode(inText)
	case p.hasFlag('R'):
		return p.newAssertionNode(inCRLFLine)
	}
	return p.newAssertionNode(inLine)
}

// newAssertionNode encodes condition as an empty group with a reserved number,
// because package syntax has no operators for most assertions.
func (p *parser) newAssertionNode(condition assertion) *syntax.Regexp {
	p.addToSize(3, 0)
	p.assertionSet |= condition
	return &syntax.Regexp{Op: syntax.OpCapture, Cap: firstAssertionGroup + int(condition), Sub: []*syntax.Regexp{{Op: syntax.OpEmptyMatch}}}
}

// parseGroup reads what follows the parenthesis at opening.
func (p *parser) parseGroup(opening span) *syntax.Regexp {
	defer p.enterLevel(opening.start)()
	outerFlags, firstChild, group := p.flags, len(p.constructs), &syntax.Regexp{Op: syntax.OpCapture}
	switch p.skipComments(); {
	case slices.ContainsFunc([]string{"?=", "?!", "?<=", "?<!"}, p.consume):
		p.fail("look-around, including look-ahead and look-behind, is not supported", p.getSpanFrom(opening.start))
	case p.consume("?P<") || p.consume("?<"):
		p.parseGroupName()
	case p.isAtAnyOf("?)"):
		p.fail(reasonMissingOperand, p.getEmptySpan())
	case p.consume("?"):
		if p.rest != "" && !p.parseFlags() {
			return nil
		}
		group.Op = syntax.OpConcat
	}
	if group.Op == syntax.OpCapture {
		p.groupCount++
		group.Cap = p.groupCount
		p.addToSize(2, 0)
	}
	if group.Sub = []*syntax.Regexp{p.parseAlternation()}; !p.consume(")") {
		p.fail(reasonUnclosedGroup, opening)
	}
	p.encloseConstructs(firstChild, opening.start)
	p.flags = outerFlags
	return flattenGroup(group)
}

// flattenGroup removes the nodes without an instruction from a non-capturing group of
// one branch. syntax.Compile would visit them in each copy of a repetition.
func flattenGroup(group *syntax.Regexp) *syntax.Regexp {
	branches := group.Sub[0].Sub
	if group.Op == syntax.OpCapture || len(branches) > 1 {
		return group
	}
	if items := branches[0].Sub; len(items) == 1 && items[0].Op == syntax.OpConcat {
		return items[0]
	}
	return branches[0]
}

func isGroupNameCharacter(character rune, isFirst bool) bool {
	letters, _ := ucd.LookupName("Alphabetic")
	numbers, _ := ucd.LookupName("N")
	return character == '_' || letters.Contains(character) || (!isFirst && (numbers.Contains(character) || strings.ContainsRune(".[]", character)))
}

func (p *parser) parseGroupName() {
	start := p.getOffset()
	character, location := p.readCharacter()
	for isGroupNameCharacter(character, location.start == start) {
		character, location = p.readCharacter()
	}
	name, nameSpan := p.pattern[start:location.start], span{start, location.start}
	switch original, isDuplicate := p.groupNames[name]; {
	case character == endOfText:
		p.fail("unclosed capture group name", location)
	case character != '>':
		p.fail("invalid capture group character", location)
	case name == "":
		p.fail("empty capture group name", nameSpan)
	case isDuplicate:
		p.fail("duplicate capture group name", original, nameSpan)
	}
	p.groupNames[name] = nameSpan
}

func (p *parser) parseFlags() (hasBody bool) {
	start := p.getOffset()
	for p.err == nil {
		letter, location := p.readCharacter()
		previous := p.pattern[start:location.start]
		original := start + strings.IndexRune(previous, letter)
		switch index := strings.IndexRune(flagLetters, letter); {
		case letter == ':' || letter == ')':
			if strings.HasSuffix(previous, "-") {
				p.fail("dangling flag negation operator", span{location.start - 1, location.start})
			}
			return letter == ':'
		case letter == endOfText:
			p.fail("expected flag but got end of regex", location)
		case original >= start && letter == '-':
			p.fail("flag negation operator repeated", span{original, original + 1}, location)
		case original >= start:
			p.fail("duplicate flag", span{original, original + 1}, location)
		case letter == '-':
		case index < 0:
			p.fail("unrecognized flag", location)
		case strings.Contains(previous, "-"):
			p.flags &^= 1 << index
		default:
			p.flags |= 1 << index
		}
	}
	return false
}
