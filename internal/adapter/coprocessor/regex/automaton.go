package regex

import (
	"cmp"
	"encoding/binary"
	"unicode/utf8"
	"unsafe"
)

const (
	// maxAutomatonBytes bounds the cached states, together with Regex.extraAutomatonBytes.
	// At the bound, the cache starts again empty.
	maxAutomatonBytes = 512 << 10
	// A list of keywords needs a state for each instruction, so its cache may grow by these amounts.
	extraBytesPerInstruction = 2 << 10
	maxExtraAutomatonBytes   = 32 << 20
)

// automaton is a deterministic automaton that is built as the text needs it. It
// decides whether there is a match with one table lookup for most characters.
type automaton struct {
	states        map[string]*automatonState
	initialStates [kindASCIIWord + 1]*automatonState
	byteCount     int
}

// automatonState is a set of pending threads after a character of one kind.
type automatonState struct {
	instructions     []uint32
	previous         characterKind
	asciiTransitions [utf8.RuneSelf]*automatonState
	endTransition    *automatonState
	otherTransitions map[rune]*automatonState
}

// matchedState follows every position at which a match ends.
var matchedState = &automatonState{}

// growAutomaton reserves more memory for a full cache, if the program's size allows that.
func (r *Regex) growAutomaton() error {
	if r.byteCount <= maxAutomatonBytes+r.extraAutomatonBytes {
		return nil
	}
	extraBytes := min(maxAutomatonBytes+2*r.extraAutomatonBytes, len(r.program.Inst)*extraBytesPerInstruction, maxExtraAutomatonBytes)
	err := r.reserveMemory(r.compiledBytes + extraBytes)
	if err == nil {
		r.extraAutomatonBytes = extraBytes
	}
	return err
}

// internState returns the state of r.pending.
func (r *Regex) internState(previous characterKind) *automatonState {
	key := make([]byte, 1, 64)
	key[0] = byte(previous)
	for index := range r.pending {
		key = binary.LittleEndian.AppendUint32(key, r.pending[index].instruction)
	}
	if r.states == nil || r.byteCount > maxAutomatonBytes+r.extraAutomatonBytes {
		r.automaton = automaton{states: map[string]*automatonState{}}
	}
	state := r.states[string(key)]
	if state == nil {
		state = &automatonState{previous: previous, instructions: make([]uint32, len(r.pending))}
		for index := range r.pending {
			state.instructions[index] = r.pending[index].instruction
		}
		r.states[string(key)] = state
		r.byteCount += int(unsafe.Sizeof(*state)) + 2*len(key)
	}
	return state
}

func (s *automatonState) getTransition(character rune) *automatonState {
	switch {
	case character == endOfText:
		return s.endTransition
	case character < utf8.RuneSelf:
		return s.asciiTransitions[character]
	}
	return s.otherTransitions[character]
}

// getInitialState returns the state without threads.
func (r *Regex) getInitialState(previous characterKind) *automatonState {
	state := r.initialStates[previous]
	if state == nil {
		r.pending = r.pending[:0]
		state = r.internState(previous)
		r.initialStates[previous] = state
	}
	return state
}

// computeNextState takes the threads that start at character from the initial state's
// transition, because a list of keywords can have thousands of first characters.
func (r *Regex) computeNextState(state *automatonState, character rune) *automatonState {
	isInitial := len(state.instructions) == 0
	var startedInstructions []uint32
	if !isInitial {
		initial := r.getInitialState(state.previous)
		started := initial.getTransition(character)
		if started == nil {
			started = r.addTransition(initial, character)
		}
		if started == matchedState {
			return matchedState
		}
		startedInstructions = started.instructions
	}
	r.pending = r.pending[:0]
	for _, instruction := range state.instructions {
		r.pending = append(r.pending, thread{instruction: instruction})
	}
	if r.advanceThreads(0, state.previous, character, isInitial) != nil {
		return matchedState
	}
	r.generation++
	for index := range r.pending {
		r.visits[r.pending[index].instruction] = r.generation
	}
	for _, instruction := range startedInstructions {
		if r.visits[instruction] != r.generation {
			r.pending = append(r.pending, thread{instruction: instruction})
		}
	}
	return r.internState(r.classifyCharacter(character))
}

func (r *Regex) addTransition(state *automatonState, character rune) *automatonState {
	const mapEntryBytes = 32
	next := r.computeNextState(state, character)
	switch {
	case character == endOfText:
		state.endTransition = next
	case character < utf8.RuneSelf:
		state.asciiTransitions[character] = next
	case state.otherTransitions == nil:
		state.otherTransitions = map[rune]*automatonState{character: next}
	default:
		state.otherTransitions[character] = next
		r.byteCount += mapEntryBytes
	}
	return next
}

// scanForMatch reports whether a match starts at or after position, and returns
// an offset before which none starts.
func (r *Regex) scanForMatch(text []byte, position int) (earliestStart int, isFound bool, err error) {
	state := r.getInitialState(r.classifyPrevious(text[:position]))
	for position <= len(text) && state != matchedState {
		if len(state.instructions) == 0 {
			earliestStart = position
		}
		var character rune
		size := 1
		if position < len(text) && text[position] < utf8.RuneSelf {
			character = rune(text[position])
		} else {
			character, size = decodeCharacter(text[position:])
		}
		next := state.getTransition(character)
		if next == nil {
			if err = cmp.Or(r.chargeWork(len(r.program.Inst)), r.growAutomaton()); err != nil {
				return 0, false, err
			}
			next = r.addTransition(state, character)
		}
		state, position = next, position+size
	}
	return earliestStart, state == matchedState, nil
}
