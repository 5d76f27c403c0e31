package regex

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// cursor reads a pattern. It records the first syntax error in err and then
// consumes the remaining pattern, which ends every loop.
type cursor struct {
	pattern, rest string
	err           error
	// meaningError is the first error in a well-formed construct. Every syntax error has precedence.
	meaningError error
	// flags has one bit for each letter in flagLetters.
	flags uint8
}

const flagLetters = "imsxUuR"

func (c *cursor) hasFlag(letter byte) bool {
	return c.flags>>strings.IndexByte(flagLetters, letter)&1 != 0
}

func (c *cursor) getOffset() int { return len(c.pattern) - len(c.rest) }

func (c *cursor) getSpanFrom(start int) span { return span{start, c.getOffset()} }

func (c *cursor) getEmptySpan() span { return c.getSpanFrom(c.getOffset()) }

func (c *cursor) stop(err error) {
	if c.err == nil {
		c.err = err
	}
	c.rest = ""
}

func (c *cursor) fail(reason string, spans ...span) { c.stop(&patternError{c.pattern, reason, spans}) }

// reject records a meaningError of the construct from start to here.
func (c *cursor) reject(reason string, start int) {
	if c.meaningError == nil {
		c.meaningError = &patternError{c.pattern, reason, []span{c.getSpanFrom(start)}}
	}
}

// failAtEnd fails if the pattern has ended inside the construct at start, and reports whether it has.
func (c *cursor) failAtEnd(reason string, start int) bool {
	if c.rest == "" {
		c.fail(reason, c.getSpanFrom(start))
	}
	return c.rest == ""
}

func (c *cursor) isAtAnyOf(tokens ...string) bool {
	for _, token := range tokens {
		if strings.HasPrefix(c.rest, token) {
			return true
		}
	}
	return false
}

func (c *cursor) consume(token string) (isFound bool) {
	c.rest, isFound = strings.CutPrefix(c.rest, token)
	return isFound
}

// readCharacter returns endOfText at the end of the pattern.
func (c *cursor) readCharacter() (rune, span) {
	if c.rest == "" {
		return endOfText, c.getEmptySpan()
	}
	start := c.getOffset()
	character, size := utf8.DecodeRuneInString(c.rest)
	c.rest = c.rest[size:]
	return character, c.getSpanFrom(start)
}

// readWhile returns the next characters that isAccepted allows, without the comments after each.
func (c *cursor) readWhile(isAccepted func(rune) bool) string {
	var text strings.Builder
	for c.rest != "" {
		character, size := utf8.DecodeRuneInString(c.rest)
		if !isAccepted(character) {
			break
		}
		text.WriteRune(character)
		c.rest = c.rest[size:]
		c.skipComments()
	}
	return text.String()
}

// skipComments skips whitespace and comments under the flag x.
func (c *cursor) skipComments() {
	for c.hasFlag('x') {
		if c.rest = strings.TrimLeftFunc(c.rest, unicode.IsSpace); !c.consume("#") {
			return
		}
		_, c.rest, _ = strings.Cut(c.rest, "\n")
	}
}

// consumeWithComments is consume, followed by skipComments if token was found.
func (c *cursor) consumeWithComments(token string) bool {
	isFound := c.consume(token)
	if isFound {
		c.skipComments()
	}
	return isFound
}
