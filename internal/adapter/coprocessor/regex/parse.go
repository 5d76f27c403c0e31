package regex

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// maxNestingDepth is TiKV's limit.
	maxNestingDepth = 250
	// maxProgramSize bounds the instructions, and maxRangeCount the ranges of all
	// classes. TiKV's limit of 10 MiB on a compiled pattern is reached earlier.
	maxProgramSize = 350_000
	maxRangeCount  = 1_000_000
	endOfText      = -1
)

// parser builds a syntax tree. Its methods record the first failure in err and
// then consume the remaining pattern, which ends every loop.
type parser struct {
	rest string
	err  error
	// flags has one bit for each letter in flagLetters.
	flags        uint8
	depth        int
	groupCount   int
	groupNames   map[string]bool
	programSize  int
	rangeCount   int
	assertionSet assertion
}

const flagLetters = "imsxUuR"

func (p *parser) hasFlag(letter byte) bool {
	return p.flags>>strings.IndexByte(flagLetters, letter)&1 != 0
}

func (p *parser) fail(reason string) {
	if p.err == nil {
		p.err = errors.New(reason)
	}
	p.rest = ""
}

func (p *parser) consume(token string) (isFound bool) {
	p.rest, isFound = strings.CutPrefix(p.rest, token)
	return isFound
}

func (p *parser) readCharacter() rune {
	character, size := utf8.DecodeRuneInString(p.rest)
	if p.rest = p.rest[size:]; size == 0 {
		p.fail("unexpected end of the pattern")
	}
	return character
}

func (p *parser) readUntil(terminator string) string {
	text, rest, isFound := strings.Cut(p.rest, terminator)
	if p.rest = rest; !isFound {
		p.fail("missing " + terminator)
	}
	return text
}

// skipComments skips whitespace and comments under the flag x.
func (p *parser) skipComments() {
	for p.hasFlag('x') {
		if p.rest = strings.TrimLeftFunc(p.rest, unicode.IsSpace); !p.consume("#") {
			return
		}
		_, p.rest, _ = strings.Cut(p.rest, "\n")
	}
}

func (p *parser) addToSize(instructionCount, rangeCount int) {
	if p.programSize, p.rangeCount = p.programSize+instructionCount, p.rangeCount+rangeCount; p.programSize > maxProgramSize || p.rangeCount > maxRangeCount {
		p.fail("compiled pattern exceeds the size limit")
	}
}

func (p *parser) checkDepth(depth int) {
	if depth > maxNestingDepth {
		p.fail(fmt.Sprintf("pattern is nested deeper than %d levels", maxNestingDepth))
	}
}

func (p *parser) parseAlternation() *syntax.Regexp {
	alternation := &syntax.Regexp{Op: syntax.OpAlternate}
	for hasBranch := true; hasBranch; hasBranch = p.consume("|") {
		branch := &syntax.Regexp{Op: syntax.OpConcat}
		for p.skipComments(); p.rest != "" && p.rest[0] != '|' && p.rest[0] != ')'; p.skipComments() {
			previousSize := p.programSize
			if atom := p.parseAtom(); atom != nil {
				branch.Sub = append(branch.Sub, p.parseRepetitions(atom, previousSize))
			}
		}
		p.addToSize(1, 0)
		alternation.Sub = append(alternation.Sub, branch)
	}
	return alternation
}

// parseRepetitions applies the operators after atom, which started at previousSize.
func (p *parser) parseRepetitions(atom *syntax.Regexp, previousSize int) *syntax.Regexp {
	for depth := p.depth + 1; ; depth++ {
		repetition := &syntax.Regexp{Op: syntax.OpRepeat, Max: -1, Sub: []*syntax.Regexp{atom}}
		switch p.skipComments(); {
		case p.consume("*"):
		case p.consume("+"):
			repetition.Min = 1
		case p.consume("?"):
			repetition.Max = 1
		case p.consume("{"):
			minimum, maximum, hasComma := strings.Cut(p.readUntil("}"), ",")
			if repetition.Min = p.parseCount(minimum); !hasComma {
				repetition.Max = repetition.Min
			} else if maximum != "" {
				if repetition.Max = p.parseCount(maximum); repetition.Max < repetition.Min {
					p.fail("invalid repetition count range")
				}
			}
		default:
			return atom
		}
		if p.consume("?") != p.hasFlag('U') {
			repetition.Flags = syntax.NonGreedy
		}
		copyCount := max(repetition.Min, repetition.Max, 1)
		p.addToSize((p.programSize-previousSize)*(copyCount-1)+copyCount-repetition.Min+1, 0)
		p.checkDepth(depth)
		atom = repetition
	}
}

func (p *parser) parseCount(text string) int {
	count, err := strconv.ParseUint(strings.TrimSpace(text), 10, 32)
	if err != nil {
		p.fail("repetition quantifier expects a valid decimal")
	}
	return int(count)
}

// parseAtom returns nil for a group that only sets flags.
func (p *parser) parseAtom() *syntax.Regexp {
	switch character := p.readCharacter(); character {
	case '(':
		return p.parseGroup()
	case '[':
		return p.newClassNode(p.parseBracketedClass())
	case '.':
		var excluded characterClass
		if !p.hasFlag('s') {
			if excluded = (characterClass{{'\n', '\n'}}); p.hasFlag('R') {
				excluded = append(excluded, [2]rune{'\r', '\r'})
			}
		}
		return p.newClassNode(p.negateIf(true, excluded))
	case '^':
		return p.newAnchorNode(atTextStart, atLineStart, atCRLFLineStart)
	case '$':
		return p.newAnchorNode(atTextEnd, atLineEnd, atCRLFLineEnd)
	case '*', '+', '?', '{':
		p.fail("repetition operator missing expression")
		return nil
	case '\\':
		if condition := p.parseEscapedAssertion(); condition != 0 {
			return p.newAssertionNode(condition)
		}
		class, _ := p.parseEscape()
		return p.newClassNode(p.applyCaseFlag(class))
	default:
		return p.newClassNode(p.applyCaseFlag(characterClass{{character, character}}))
	}
}

func (p *parser) newClassNode(class characterClass) *syntax.Regexp {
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

var escapedAssertions = []struct {
	text      string
	condition assertion
}{
	{"A", atTextStart}, {"z", atTextEnd}, {"b{start}", atWordStart}, {"b{end}", atWordEnd}, {"<", atWordStart}, {">", atWordEnd},
	{"b{start-half}", afterNonWord}, {"b{end-half}", beforeNonWord}, {"b", atWordBoundary}, {"B", atNoWordBoundary},
}

func (p *parser) parseEscapedAssertion() assertion {
	for _, escaped := range escapedAssertions {
		if !p.consume(escaped.text) {
			continue
		}
		if escaped.condition >= atWordBoundary && !p.hasFlag('u') {
			return escaped.condition << asciiAssertionShift
		}
		return escaped.condition
	}
	return 0
}

var groupNamePattern = regexp.MustCompile(`^[_\pL][_.\[\]\pL\pN]*$`)

func (p *parser) parseGroup() *syntax.Regexp {
	outerFlags, group := p.flags, &syntax.Regexp{Op: syntax.OpCapture}
	switch p.skipComments(); {
	case p.consume("?P<") || p.consume("?<"):
		name := p.readUntil(">")
		if !groupNamePattern.MatchString(name) || p.groupNames[name] {
			p.fail("invalid or duplicate capture group name")
		}
		p.groupNames[name] = true
	case p.consume("?"):
		if hasBody := p.parseFlags(); !hasBody {
			return nil
		}
		group.Op = syntax.OpConcat
	}
	if group.Op == syntax.OpCapture {
		p.groupCount++
		group.Cap = p.groupCount
		p.addToSize(2, 0)
	}
	p.depth++
	p.checkDepth(p.depth)
	if group.Sub = []*syntax.Regexp{p.parseAlternation()}; !p.consume(")") {
		p.fail("unclosed group")
	}
	p.depth, p.flags = p.depth-1, outerFlags
	return group
}

func (p *parser) parseFlags() (hasBody bool) {
	for seen := ""; p.err == nil; {
		letter := p.readCharacter()
		switch index := strings.IndexRune(flagLetters, letter); {
		case (letter == ':' || (letter == ')' && seen != "")) && !strings.HasSuffix(seen, "-"):
			return letter == ':'
		case strings.ContainsRune(seen, letter) || (index < 0 && letter != '-'):
			p.fail("unrecognized or repeated flag; look-around is not supported")
		case strings.Contains(seen, "-"):
			p.flags &^= 1 << index
		case index >= 0:
			p.flags |= 1 << index
		}
		seen += string(letter)
	}
	return false
}

func (p *parser) applyCaseFlag(class characterClass) characterClass {
	switch {
	case !p.hasFlag('i'):
		return class
	case p.hasFlag('u'):
		return class.foldCase(unicode.MaxRune)
	}
	return class.foldCase(unicode.MaxASCII)
}

func (p *parser) negateIf(isNegated bool, class characterClass) characterClass {
	if class = p.applyCaseFlag(class); isNegated {
		class = class.negate()
	}
	if len(class) > 0 && class[len(class)-1][1] > unicode.MaxASCII && !p.hasFlag('u') {
		p.fail("pattern can match invalid UTF-8")
	}
	// The constant term bounds the time that folding wide ranges takes.
	p.addToSize(0, 16+len(class))
	return class
}

// parseEscape reads what follows a backslash.
func (p *parser) parseEscape() (class characterClass, isCharacter bool) {
	character := p.readCharacter()
	switch character {
	case 'd', 's', 'w', 'D', 'S', 'W':
		if class = getPerlClasses()[unicode.ToLower(character)]; !p.hasFlag('u') {
			class, _ = lookupASCIIClass(asciiPerlClassNames[unicode.ToLower(character)])
		}
		return p.negateIf(unicode.IsUpper(character), class), false
	case 'p', 'P':
		return p.parseUnicodeClass(character == 'P'), false
	case 'x', 'u', 'U':
		character = p.parseCodePoint(2 << strings.IndexRune("xuU", character))
	case 'a', 'f', 't', 'n', 'r', 'v':
		character = rune("\a\f\t\n\r\v"[strings.IndexRune("aftnrv", character)])
	default:
		if character > unicode.MaxASCII || unicode.IsLetter(character) || unicode.IsDigit(character) || character == '<' || character == '>' {
			p.fail("unrecognized escape sequence; backreferences are not supported")
		}
	}
	return characterClass{{character, character}}, true
}

func (p *parser) parseCodePoint(digitCount int) rune {
	var digits string
	if p.consume("{") {
		digits = p.readUntil("}")
	} else if len(p.rest) >= digitCount {
		digits, p.rest = p.rest[:digitCount], p.rest[digitCount:]
	}
	number, err := strconv.ParseUint(digits, 16, 31)
	if err != nil || !utf8.ValidRune(rune(number)) {
		p.fail("hexadecimal literal is not a Unicode scalar value")
	}
	return rune(number)
}

func (p *parser) parseUnicodeClass(isNegated bool) characterClass {
	name := string(p.readCharacter())
	if name == "{" {
		name = p.readUntil("}")
	}
	name = normalizeName(name)
	if property, propertyValue, hasValue := strings.Cut(strings.Replace(name, ":", "=", 1), "="); hasValue {
		property, isUnequal := strings.CutSuffix(property, "!")
		if slices.Contains([]string{"gc", "generalcategory", "sc", "script"}, property) {
			name, isNegated = propertyValue, isNegated != isUnequal
		}
	}
	class, exists := getUnicodeClasses()[strings.TrimPrefix(name, "is")]
	if !exists || !p.hasFlag('u') {
		p.fail("Unicode property not found")
	}
	return p.negateIf(isNegated, class)
}

// parseBracketedClass reads what follows an opening bracket.
func (p *parser) parseBracketedClass() characterClass {
	p.depth++
	p.checkDepth(p.depth)
	p.skipComments()
	isNegated := p.consume("^")
	var class characterClass
	for p.skipComments(); p.consume("-"); p.skipComments() {
		class = characterClass{{'-', '-'}}
	}
	if class == nil && p.consume("]") {
		class = characterClass{{']', ']'}}
	}
	for class = p.parseUnion(class); !p.consume("]") && p.err == nil; p.addToSize(0, len(class)) {
		operator := p.rest[0]
		p.rest = p.rest[2:]
		switch operand := p.parseUnion(nil); operator {
		case '&':
			class = class.subtract(operand.negate())
		case '-':
			class = class.subtract(operand)
		default:
			class = class.subtract(operand).unite(operand.subtract(class))
		}
	}
	p.depth--
	return p.negateIf(isNegated, class)
}

var asciiClassPattern = regexp.MustCompile(`^\[:(\^?)([a-z]{4,6}):\]`)

func (p *parser) isAtAnyOf(tokens ...string) bool {
	return slices.ContainsFunc(tokens, func(token string) bool { return strings.HasPrefix(p.rest, token) })
}

// parseUnion adds items to class until a set operator or the closing bracket.
func (p *parser) parseUnion(class characterClass) characterClass {
	for p.skipComments(); p.err == nil && !p.isAtAnyOf("]", "&&", "--", "~~"); p.skipComments() {
		class = append(class, p.parseClassItem()...)
		p.addToSize(0, 1)
	}
	return p.applyCaseFlag(class.normalize())
}

func (p *parser) parseClassItem() characterClass {
	if parts := asciiClassPattern.FindStringSubmatch(p.rest); parts != nil {
		if class, exists := lookupASCIIClass(parts[2]); exists {
			p.consume(parts[0])
			return p.negateIf(parts[1] != "", class)
		}
	}
	if p.consume("[") {
		return p.parseBracketedClass()
	}
	first, isFirstCharacter := p.parseClassOperand()
	if p.skipComments(); p.isAtAnyOf("-]", "--") || !p.consume("-") {
		return first
	}
	p.skipComments()
	last, isLastCharacter := p.parseClassOperand()
	if !isFirstCharacter || !isLastCharacter || first[0][0] > last[0][0] {
		p.fail("invalid character class range")
		return nil
	}
	return characterClass{{first[0][0], last[0][0]}}
}

func (p *parser) parseClassOperand() (class characterClass, isCharacter bool) {
	if character := p.readCharacter(); character != '\\' {
		return characterClass{{character, character}}, true
	}
	return p.parseEscape()
}
