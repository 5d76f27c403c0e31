// Package regex matches regular expressions in TiKV's dialect, that of Rust's
// regex crate.
//
// Package regexp would give other answers: its \w, \d, \s and \b know only ASCII,
// and it lacks class operators and several flags. It also cannot be interrupted.
// This package parses the dialect, lets regexp/syntax compile the tree, and runs
// the program in time proportional to its size times the text's length.
package regex

import (
	"iter"
	"regexp/syntax"
	"unicode"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/ucd"
)

// assertion is a set of conditions on the characters around a position.
type assertion uint32

const (
	atTextStart assertion = 1 << iota
	atTextEnd
	atLineStart
	atLineEnd
	atCRLFLineStart
	atCRLFLineEnd
	atWordBoundary
	atNoWordBoundary
	atWordStart
	atWordEnd
	afterNonWord
	beforeNonWord

	// asciiAssertionShift turns a condition on words into the one on ASCII words.
	asciiAssertionShift = 6
	firstAssertionGroup = 1 << 24
)

// characterKind is what assertions need to know about a character.
type characterKind uint8

const (
	kindNone characterKind = iota
	kindOther
	kindLineFeed
	kindCarriageReturn
	kindUnicodeWord
	kindASCIIWord
)

func (r *Regex) classifyCharacter(character rune) characterKind {
	switch {
	case character == endOfText:
		return kindNone
	case r.assertionSet < atLineStart:
	case character == '\n':
		return kindLineFeed
	case character == '\r':
		return kindCarriageReturn
	case syntax.IsWordChar(character):
		return kindASCIIWord
	case character > unicode.MaxASCII && ucd.GetWordCharacters().Contains(character):
		return kindUnicodeWord
	}
	return kindOther
}

func evaluateWordAssertions(isAfterWord, isBeforeWord bool) assertion {
	switch {
	case isAfterWord && isBeforeWord:
		return atNoWordBoundary
	case isAfterWord:
		return atWordBoundary | atWordEnd | beforeNonWord
	case isBeforeWord:
		return atWordBoundary | atWordStart | afterNonWord
	}
	return atNoWordBoundary | afterNonWord | beforeNonWord
}

// evaluateAssertions returns the conditions that hold between two characters.
func evaluateAssertions(previous, next characterKind) assertion {
	satisfied := evaluateWordAssertions(previous >= kindUnicodeWord, next >= kindUnicodeWord) |
		evaluateWordAssertions(previous == kindASCIIWord, next == kindASCIIWord)<<asciiAssertionShift
	satisfied |= [kindASCIIWord + 1]assertion{
		kindNone: atTextStart | atLineStart | atCRLFLineStart, kindLineFeed: atLineStart | atCRLFLineStart, kindCarriageReturn: atCRLFLineStart,
	}[previous]
	satisfied |= [kindASCIIWord + 1]assertion{
		kindNone: atTextEnd | atLineEnd | atCRLFLineEnd, kindLineFeed: atLineEnd | atCRLFLineEnd, kindCarriageReturn: atCRLFLineEnd,
	}[next]
	if previous == kindCarriageReturn && next == kindLineFeed {
		satisfied &^= atCRLFLineStart | atCRLFLineEnd
	}
	return satisfied
}

// Regex is a compiled pattern with its matching state. It is not safe for concurrent use.
type Regex struct {
	program      *syntax.Prog
	assertionSet assertion
	chargeWork   func(stepCount int) error

	// reserveMemory has accepted compiledBytes plus extraAutomatonBytes.
	reserveMemory                      func(totalBytes int) error
	compiledBytes, extraAutomatonBytes int

	// runnable holds the threads at instructions that consume a character or
	// match, in order of priority, and pending those after the character.
	runnable, pending []thread
	// An instruction has been reached at the current position if its element of visits equals generation.
	visits     []uint64
	generation uint64
	automaton
}

// maxGroupCount covers the groups that a replacement can name, \0 to \9.
const maxGroupCount = 10

// Match has the start and end offset of each group, plus one. Both are 0 for a
// group that took no part in the match.
type Match [2 * maxGroupCount]int32

// GetGroup returns the byte offsets of a group. Group 0 is the whole match.
func (m *Match) GetGroup(index int) (start, end int, isMatched bool) {
	return int(m[2*index]) - 1, int(m[2*index+1]) - 1, m[2*index+1] > 0
}

type thread struct {
	instruction uint32
	groups      Match
}

// Compile compiles pattern, which must be valid UTF-8. Before it allocates, it passes
// reserveMemory a rising bound on the memory of compiling and matching. Matching
// reports its steps to chargeWork. Each stops with the error of its callback.
func Compile(pattern string, reserveMemory func(totalBytes int) error, chargeWork func(stepCount int) error) (*Regex, error) {
	p := newParser(pattern, reserveMemory)
	tree, err := p.parsePattern()
	if err != nil {
		return nil, err
	}
	if forwardBytes, reverseBytes := computeMinTiKVSize(tree, false); max(forwardBytes, reverseBytes) > tikvSizeLimit {
		return nil, errTooBig
	}
	factorPrefixes(tree)
	program, err := compileTree(tree)
	if err != nil {
		return nil, err
	}
	return &Regex{
		program: program, assertionSet: p.assertionSet, chargeWork: chargeWork, visits: make([]uint64, len(program.Inst)),
		reserveMemory: reserveMemory, compiledBytes: p.estimateMemory(),
	}, nil
}

// compileTree runs in a coroutine, whose stack is freed at once. A pooled worker
// would keep its grown stack after the reservation has ended.
func compileTree(tree *syntax.Regexp) (*syntax.Prog, error) {
	next, stop := iter.Pull2(func(yield func(*syntax.Prog, error) bool) { yield(syntax.Compile(tree.Simplify())) })
	defer stop()
	program, err, _ := next()
	return program, err
}

// followEmptyTransitions adds the threads that are reachable from index without consuming a character.
func (r *Regex) followEmptyTransitions(index uint32, groups *Match, position int, satisfied assertion) {
	for ; r.visits[index] != r.generation; index = r.program.Inst[index].Out {
		r.visits[index] = r.generation
		switch instruction := &r.program.Inst[index]; instruction.Op {
		case syntax.InstFail:
			return
		case syntax.InstNop:
		case syntax.InstAlt, syntax.InstAltMatch:
			r.followEmptyTransitions(instruction.Out, groups, position, satisfied)
			r.followEmptyTransitions(instruction.Arg, groups, position, satisfied)
			return
		case syntax.InstCapture:
			if group := instruction.Arg / 2; group >= firstAssertionGroup && assertion(group-firstAssertionGroup)&satisfied == 0 {
				return
			} else if group < maxGroupCount {
				previous := groups[instruction.Arg]
				groups[instruction.Arg] = int32(position + 1)
				r.followEmptyTransitions(instruction.Out, groups, position, satisfied)
				groups[instruction.Arg] = previous
				return
			}
		default:
			r.runnable = append(r.runnable, thread{index, *groups})
			return
		}
	}
}

// advanceThreads moves r.pending over the character at position. It returns the
// groups of the thread that matches before that character, if any; threads of lower
// priority end there. With startsThread, a match can also begin at position.
func (r *Regex) advanceThreads(position int, previous characterKind, character rune, startsThread bool) *Match {
	satisfied := evaluateAssertions(previous, r.classifyCharacter(character))
	if startsThread {
		r.pending = append(r.pending, thread{instruction: uint32(r.program.Start)})
	}
	r.runnable = r.runnable[:0]
	r.generation++
	for index := range r.pending {
		r.followEmptyTransitions(r.pending[index].instruction, &r.pending[index].groups, position, satisfied)
	}
	r.pending = r.pending[:0]
	for index := range r.runnable {
		current := &r.runnable[index]
		if instruction := &r.program.Inst[current.instruction]; instruction.Op == syntax.InstMatch {
			return &current.groups
		} else if instruction.MatchRune(character) {
			r.pending = append(r.pending, thread{instruction.Out, current.groups})
		}
	}
	return nil
}

func decodeCharacter(text []byte) (character rune, size int) {
	if len(text) == 0 {
		return endOfText, 1
	}
	return utf8.DecodeRune(text)
}

// findFrom returns the leftmost match that starts at or after position.
func (r *Regex) findFrom(text []byte, position int) (match Match, isFound bool, err error) {
	position, canMatch, err := r.scanForMatch(text, position)
	if !canMatch {
		return match, false, err
	}
	previous := r.classifyPrevious(text[:position])
	for r.pending = r.pending[:0]; position <= len(text) && (!isFound || len(r.pending) > 0); {
		character, size := decodeCharacter(text[position:])
		if groups := r.advanceThreads(position, previous, character, !isFound); groups != nil {
			match, isFound = *groups, true
		}
		if err = r.chargeWork(len(r.program.Inst)); err != nil {
			return match, false, err
		}
		position, previous = position+size, r.classifyCharacter(character)
	}
	return match, isFound, nil
}

func (r *Regex) classifyPrevious(prefix []byte) characterKind {
	if len(prefix) == 0 {
		return kindNone
	}
	character, _ := utf8.DecodeLastRune(prefix)
	return r.classifyCharacter(character)
}

// IsMatch reports whether text, which must be valid UTF-8, contains a match.
func (r *Regex) IsMatch(text []byte) (bool, error) {
	_, isFound, err := r.scanForMatch(text, 0)
	return isFound, err
}

// VisitMatches calls visit for successive matches until it returns false. An empty
// match directly after another match does not count.
func (r *Regex) VisitMatches(text []byte, visit func(match Match) (continues bool)) error {
	for position, previousEnd := 0, -1; position <= len(text); {
		match, isFound, err := r.findFrom(text, position)
		if !isFound {
			return err
		}
		start, end, _ := match.GetGroup(0)
		if end != previousEnd && !visit(match) {
			break
		}
		if position, previousEnd = end, end; start == end {
			_, size := decodeCharacter(text[end:])
			position += size
		}
	}
	return nil
}
