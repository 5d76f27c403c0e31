package regex

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// TiDB shows the text of a pattern's error to the user, so its wording and layout are TiKV's.

var errTooBig = errors.New("CompiledTooBig(10485760)")

const (
	reasonUnclosedGroup  = "unclosed group"
	reasonUnclosedClass  = "unclosed character class"
	reasonUnclosedCount  = "unclosed counted repetition"
	reasonMissingOperand = "repetition operator missing expression"
	reasonEndInEscape    = "incomplete escape sequence, reached end of pattern prematurely"
	reasonInvalidUTF8    = "pattern can match invalid UTF-8"
	reasonNeedsUnicode   = "Unicode not allowed here"
	reasonTooDeep        = "exceed the maximum number of nested parentheses/brackets (250)"
)

// span is a range of byte offsets in the pattern.
type span struct{ start, end int }

// patternError marks spans, which are in ascending order, under the pattern.
type patternError struct {
	pattern, reason string
	spans           []span
}

// locateOffset returns the line and the column in characters, both from 1.
func (e *patternError) locateOffset(offset int) (line, column int) {
	prefix := e.pattern[:offset]
	return 1 + strings.Count(prefix, "\n"), 1 + utf8.RuneCountInString(prefix[strings.LastIndexByte(prefix, '\n')+1:])
}

// Error implements the error interface.
func (e *patternError) Error() string {
	divider := strings.Repeat("~", 79) + "\n"
	markers, notes := map[int]string{}, ""
	for _, marked := range e.spans {
		firstLine, firstColumn := e.locateOffset(marked.start)
		if lastLine, endColumn := e.locateOffset(marked.end); firstLine == lastLine {
			markers[firstLine] += strings.Repeat(" ", max(firstColumn-1-len(markers[firstLine]), 0)) + strings.Repeat("^", max(endColumn-firstColumn, 1))
		} else {
			notes += fmt.Sprintf("on line %d (column %d) through line %d (column %d)\n", firstLine, firstColumn, lastLine, endColumn-1)
		}
	}
	var listing strings.Builder
	lineCount, lineNumber := 1+strings.Count(e.pattern, "\n"), 0
	for line := range strings.Lines(e.pattern) {
		label := "    "
		if lineNumber++; lineCount > 1 {
			label = fmt.Sprintf("%*d: ", len(strconv.Itoa(lineCount)), lineNumber)
		}
		if content, isTerminated := strings.CutSuffix(line, "\n"); isTerminated {
			line = strings.TrimSuffix(content, "\r")
		}
		if listing.WriteString(label + line + "\n"); markers[lineNumber] != "" {
			listing.WriteString(strings.Repeat(" ", len(label)) + markers[lineNumber] + "\n")
		}
	}
	body := listing.String()
	if lineCount > 1 {
		body = divider + body + divider + notes
	}
	return "Syntax(\n" + divider + "regex parse error:\n" + body + "error: " + e.reason + "\n" + divider + ")"
}

const (
	// maxNestingDepth is TiKV's limit on nested constructs.
	maxNestingDepth = 250
	// maxRecursionDepth bounds the parser's stack. Up to it, a syntax error has precedence over maxNestingDepth.
	maxRecursionDepth = 2000
)

// construct is a part of the pattern that counts as a level of nesting: a group, a
// repetition, a class, a class operator, or several alternatives or items in a row.
type construct struct {
	span
	// height counts this level and those below it.
	height int
	// children omits each child that is no higher than an earlier one, and so cannot be the first too deep.
	children []*construct
}

// encloseConstructs replaces p.constructs[firstChild:] with their parent, which ends here.
func (p *parser) encloseConstructs(firstChild, start int) {
	parent := &construct{span: span{start, p.getOffset()}, height: 1}
	for _, child := range p.constructs[firstChild:] {
		if child.height >= parent.height {
			parent.height, parent.children = child.height+1, append(parent.children, child)
		}
	}
	p.constructs = append(p.constructs[:firstChild], parent)
}

// checkNesting fails at the first construct below more than remainingDepth levels.
func (p *parser) checkNesting(constructs []*construct, remainingDepth int) {
	for _, candidate := range constructs {
		if candidate.height <= remainingDepth {
			continue
		}
		if remainingDepth == 0 {
			p.fail(reasonTooDeep, candidate.span)
		} else {
			p.checkNesting(candidate.children, remainingDepth-1)
		}
		return
	}
}
