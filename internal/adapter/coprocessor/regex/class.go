package regex

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"unicode"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/ucd"
)

// lookupASCIIClass returns a class such as [:alpha:].
func lookupASCIIClass(name string) (class ucd.Set, exists bool) {
	parsed, err := syntax.Parse("[[:"+name+":]]", syntax.Perl)
	if err != nil {
		return nil, false
	}
	for bounds := range slices.Chunk(parsed.Rune, 2) {
		class = append(class, [2]rune(bounds))
	}
	return class, true
}

var perlClassNames = map[rune]string{'d': "digit", 's': "space", 'w': "word"}

// lookupPerlClass returns the read-only class \d, \s or \w.
func lookupPerlClass(letter rune, isUnicode bool) (class ucd.Set) {
	switch {
	case !isUnicode:
		class, _ = lookupASCIIClass(perlClassNames[letter])
	case letter == 'w':
		class = ucd.GetWordCharacters()
	default:
		class, _ = ucd.LookupName(perlClassNames[letter])
	}
	return class
}

func (p *parser) applyCaseFlag(class ucd.Set) ucd.Set {
	switch {
	case !p.hasFlag('i'):
		return class
	case p.hasFlag('u'):
		return class.FoldCase(unicode.MaxRune)
	}
	return class.FoldCase(unicode.MaxASCII)
}

// negateIf completes the class from start to here.
func (p *parser) negateIf(isNegated bool, class ucd.Set, start int) ucd.Set {
	if class = p.applyCaseFlag(class); isNegated {
		class = class.Negate()
	}
	if len(class) > 0 && class[len(class)-1][1] > unicode.MaxASCII && !p.hasFlag('u') {
		p.reject(reasonInvalidUTF8, start)
	}
	// The constant term bounds the time that folding wide ranges takes.
	p.addToSize(0, 16+len(class))
	return class
}

// classUnion is the items between two class operators.
type classUnion struct {
	class             ucd.Set
	itemCount         int
	start, firstChild int
}

func (p *parser) startUnion() classUnion {
	return classUnion{start: p.getOffset(), firstChild: len(p.constructs)}
}

// parseClassPrefix reads the characters that are literals only at the start of the class at start.
func (p *parser) parseClassPrefix(start int) classUnion {
	union := p.startUnion()
	p.failAtEnd(reasonUnclosedClass, start)
	for ; p.consumeWithComments("-"); union.itemCount++ {
		if union.class = (ucd.Set{{'-', '-'}}); p.rest == "" {
			p.fail(reasonUnclosedClass, span{start, start})
		}
	}
	if union.itemCount == 0 && p.consumeWithComments("]") {
		union.class, union.itemCount = ucd.Set{{']', ']'}}, 1
	}
	return union
}

// parseBracketedClass reads what follows the opening bracket at start.
func (p *parser) parseBracketedClass(start int) ucd.Set {
	defer p.enterLevel(start)()
	p.skipComments()
	isNegated := p.consumeWithComments("^")
	first := p.parseClassPrefix(start)
	opening := p.getSpanFrom(start)
	class := p.parseUnion(first, opening)
	for ; p.err == nil && !p.consume("]"); p.addToSize(0, len(class)) {
		operator := p.rest[0]
		p.rest = p.rest[2:]
		switch right := p.parseUnion(p.startUnion(), opening); operator {
		case '&':
			class = class.Subtract(right.Negate())
		case '-':
			class = class.Subtract(right)
		default:
			class = class.Subtract(right).Unite(right.Subtract(class))
		}
		p.encloseConstructs(first.firstChild, first.start)
	}
	p.encloseConstructs(first.firstChild, start)
	return p.negateIf(isNegated, class, start)
}

// parseUnion adds items to union until a class operator or the closing bracket.
func (p *parser) parseUnion(union classUnion, opening span) ucd.Set {
	for p.skipComments(); p.rest != "" && !p.isAtAnyOf("]", "&&", "--", "~~"); p.skipComments() {
		union.class = append(union.class, p.parseClassItem(opening)...)
		union.itemCount++
		p.addToSize(0, 1)
	}
	if p.rest == "" {
		p.fail(reasonUnclosedClass, opening)
	}
	if union.itemCount > 1 {
		p.encloseConstructs(union.firstChild, union.start)
	}
	return p.applyCaseFlag(union.class.Normalize())
}

var asciiClassPattern = regexp.MustCompile(`^\[:(\^?)([a-z]{4,6}):\]`)

func (p *parser) parseClassItem(opening span) ucd.Set {
	start := p.getOffset()
	if parts := asciiClassPattern.FindStringSubmatch(p.rest); parts != nil {
		if class, exists := lookupASCIIClass(parts[2]); exists {
			p.consume(parts[0])
			return p.negateIf(parts[1] != "", class, start)
		}
	}
	if p.consume("[") {
		return p.parseBracketedClass(start)
	}
	first := p.parseClassOperand()
	p.skipComments()
	if afterHyphen := p.cursor; !afterHyphen.consumeWithComments("-") || afterHyphen.isAtAnyOf("]", "-") {
		if first.condition != 0 && p.rest != "" {
			p.fail("invalid escape sequence found in character class", first.span)
		}
		return first.class
	}
	if p.consumeWithComments("-"); p.rest == "" {
		p.fail(reasonUnclosedClass, opening)
	}
	last := p.parseClassOperand()
	for _, bound := range []operand{first, last} {
		if !bound.isCharacter {
			p.fail("invalid range boundary, must be a literal", bound.span)
			return nil
		}
	}
	if first.class[0][0] > last.class[0][0] {
		p.fail("invalid character class range, the start must be <= the end", p.getSpanFrom(start))
		return nil
	}
	return ucd.Set{{first.class[0][0], last.class[0][0]}}
}

func (p *parser) parseClassOperand() operand {
	parsed := p.parseOperand()
	if parsed.isCharacter && parsed.class[0][0] > unicode.MaxASCII && !p.hasFlag('u') {
		p.reject(reasonNeedsUnicode, parsed.start)
	}
	return parsed
}
