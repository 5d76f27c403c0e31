package regex

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/ucd"
)

// operand is a character, a named class or an assertion.
type operand struct {
	span
	class       ucd.Set
	isCharacter bool
	condition   assertion
}

// parseOperand reads a character or an escape sequence.
func (p *parser) parseOperand() (parsed operand) {
	character, location := p.readCharacter()
	if parsed = newCharacter(character); character == '\\' {
		parsed = p.parseEscape(location.start)
	}
	parsed.span = p.getSpanFrom(location.start)
	return parsed
}

func newCharacter(character rune) operand {
	return operand{class: ucd.Set{{character, character}}, isCharacter: true}
}

var (
	escapedAssertions = map[rune]assertion{'A': atTextStart, 'z': atTextEnd, '<': atWordStart, '>': atWordEnd, 'B': atNoWordBoundary}
	namedBoundaries   = map[string]assertion{"start": atWordStart, "end": atWordEnd, "start-half": afterNonWord, "end-half": beforeNonWord}
)

func isASCIILetter(character rune) bool { return uint32(character|('a'-'A')-'a') <= 'z'-'a' }

func isASCIIDigit(character rune) bool { return '0' <= character && character <= '9' }

// parseEscape reads what follows the backslash at start.
func (p *parser) parseEscape(start int) operand {
	p.failAtEnd(reasonEndInEscape, start)
	character, _ := p.readCharacter()
	switch character {
	case 'd', 's', 'w', 'D', 'S', 'W':
		return operand{class: p.negateIf(unicode.IsUpper(character), lookupPerlClass(unicode.ToLower(character), p.hasFlag('u')), start)}
	case 'p', 'P':
		return operand{class: p.parseUnicodeClass(character == 'P', start)}
	case 'x', 'u', 'U':
		return newCharacter(p.parseCodePoint(2<<strings.IndexRune("xuU", character), start))
	case 'a', 'f', 't', 'n', 'r', 'v':
		return newCharacter(rune("\a\f\t\n\r\v"[strings.IndexRune("aftnrv", character)]))
	case 'b':
		return operand{condition: p.parseWordBoundary(start)}
	}
	switch condition := escapedAssertions[character]; {
	case condition != 0:
		return operand{condition: condition}
	case isASCIIDigit(character):
		p.fail("backreferences are not supported", p.getSpanFrom(start))
	case character > unicode.MaxASCII || isASCIILetter(character):
		p.fail("unrecognized escape sequence", p.getSpanFrom(start))
	}
	return newCharacter(character)
}

// parseWordBoundary reads the optional name after \b. Braces without a name are a repetition.
func (p *parser) parseWordBoundary(start int) assertion {
	atBrace, braceStart := p.rest, p.getOffset()
	if !p.consumeWithComments("{") || p.failAtEnd(
		`found either the beginning of a special word boundary or a bounded repetition on a \b with an opening brace, but no closing brace`, start) {
		return atWordBoundary
	}
	nameStart := p.getOffset()
	name := p.readWhile(func(character rune) bool { return isASCIILetter(character) || character == '-' })
	switch nameSpan := p.getSpanFrom(nameStart); {
	case name == "":
		p.rest = atBrace
	case !p.consume("}"):
		p.fail("special word boundary assertion is either unclosed or contains an invalid character", p.getSpanFrom(braceStart))
	case namedBoundaries[name] == 0:
		p.fail("unrecognized special word boundary assertion, valid choices are: start, end, start-half or end-half", nameSpan)
	default:
		return namedBoundaries[name]
	}
	return atWordBoundary
}

// parseCodePoint reads digitCount hexadecimal digits, or any count of them in braces.
func (p *parser) parseCodePoint(digitCount, start int) rune {
	p.skipComments()
	braceStart, hasBraces := p.getOffset(), p.consume("{")
	digitsStart, readCount := p.getOffset(), 0
	p.skipComments()
	digits := p.readWhile(func(character rune) bool {
		readCount++
		return (hasBraces || readCount <= digitCount) && unicode.Is(unicode.ASCII_Hex_Digit, character)
	})
	digitsSpan := p.getSpanFrom(digitsStart)
	switch {
	case hasBraces && p.consumeWithComments("}"), !hasBraces && len(digits) == digitCount:
	case p.rest != "":
		_, location := p.readCharacter()
		p.fail("invalid hexadecimal digit", location)
	case hasBraces:
		p.fail(reasonEndInEscape, p.getSpanFrom(braceStart))
	default:
		p.fail(reasonEndInEscape, p.getEmptySpan())
	}
	number, err := strconv.ParseUint(digits, 16, 31)
	switch {
	case digits == "":
		p.fail("hexadecimal literal empty", p.getSpanFrom(braceStart))
	case err != nil || !utf8.ValidRune(rune(number)):
		p.fail("hexadecimal literal is not a Unicode scalar value", digitsSpan)
	case number > unicode.MaxASCII && !p.hasFlag('u') && !hasBraces && digitCount == 2:
		p.reject(reasonInvalidUTF8, start)
	}
	return rune(number)
}

func (p *parser) parseUnicodeClass(isNegated bool, start int) (class ucd.Set) {
	p.skipComments()
	character, location := p.readCharacter()
	name := string(character)
	if p.skipComments(); character == '{' {
		name = p.readWhile(func(character rune) bool { return character != '}' })
	}
	if character == endOfText || (character == '{' && !p.consume("}")) {
		p.fail(reasonEndInEscape, p.getEmptySpan())
	} else if character == '\\' {
		p.fail("invalid Unicode character class", location)
	}
	class, err := ucd.LookupName(name)
	for _, operator := range []string{"!=", ":", "="} {
		if property, value, isFound := strings.Cut(name, operator); isFound {
			class, err = ucd.LookupValue(property, value)
			isNegated = isNegated != (operator == "!=")
			break
		}
	}
	if !p.hasFlag('u') {
		p.reject(reasonNeedsUnicode, start)
	} else if err != nil {
		p.reject(err.Error(), start)
	}
	return p.negateIf(isNegated, class, start)
}
