package expression

import (
	"bytes"
	"cmp"
	"strings"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/collation"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/regex"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

func (r registry) addRegularExpressions() {
	define := func(names, prototype string, flagsIndex int, compute func(*regexpCall, []*value) error) {
		r.defineBuilder(names, "nullable "+prototype, func(call *Expression) (method, error) {
			return buildRegexpCall(call, flagsIndex, compute)
		})
	}
	define("RegexpSig RegexpUTF8Sig RegexpLikeSig", "text string [string] -> int", 2, (*regexpCall).testMatch)
	define("RegexpSubstrSig", "text string [int int string] -> string", 4, (*regexpCall).extractMatch)
	define("RegexpInStrSig", "text string [int int int string] -> int", 5, (*regexpCall).locateMatch)
	define("RegexpReplaceSig", "text string string [int int string] -> string", 5, (*regexpCall).replaceMatches)
}

// regexpCall keeps the last compiled pattern of a call.
type regexpCall struct {
	*Expression
	ignoresCase bool
	// flagsIndex is the index of the optional match_type argument.
	flagsIndex     int
	pattern, flags string
	compiled       *regex.Regex
	compiledBytes  int
}

func newRegexpError(format string, arguments ...any) error {
	return sqltype.NewError(sqltype.CodeRegexp, format, arguments...)
}

func buildRegexpCall(call *Expression, flagsIndex int, compute func(*regexpCall, []*value) error) (method, error) {
	rule, err := collation.Lookup(call.Type.CollationID)
	c := &regexpCall{Expression: call, ignoresCase: rule.IsCaseInsensitive(), flagsIndex: flagsIndex}
	if err == nil {
		// An invalid constant pattern fails the request even if there is no row.
		constants := make([]*value, len(call.arguments))
		for index, argument := range call.arguments {
			constants[index] = &value{IsNull: !argument.isConstant() || argument.result.IsNull, Bytes: argument.result.Bytes}
		}
		_, err = c.compilePattern(constants)
	}
	return func(call *Expression, arguments []*value) error {
		if arguments[0].IsNull {
			return call.setNull()
		}
		if isCompiled, err := c.compilePattern(arguments); !isCompiled {
			return call.setNullWith(err)
		}
		return compute(c, arguments)
	}, err
}

// compilePattern returns false without an error if the pattern or the flags are NULL.
func (c *regexpCall) compilePattern(arguments []*value) (isCompiled bool, err error) {
	pattern := arguments[1].Bytes
	var flags []byte
	if len(arguments) > c.flagsIndex {
		if flags = arguments[c.flagsIndex].Bytes; arguments[c.flagsIndex].IsNull {
			return false, nil
		}
	}
	switch {
	case arguments[1].IsNull:
		return false, nil
	case len(pattern) == 0:
		return false, newRegexpError("Empty pattern is invalid in regexp")
	case c.pattern == string(pattern) && c.flags == string(flags):
		return true, nil
	}
	prefix, err := convertMatchType(flags, c.ignoresCase)
	if err != nil {
		return false, err
	} else if !utf8.Valid(pattern) {
		if err = c.reserveMemory(sqltype.ErrorBytesPerQuotedByte * len(pattern)); err != nil {
			return false, err
		}
		return false, newInvalidPatternError(pattern)
	}
	var neededBytes int
	var memoryErr error
	compiled, err := regex.Compile(prefix+string(pattern), func(totalBytes int) error {
		if neededBytes = totalBytes; totalBytes > c.compiledBytes {
			memoryErr, c.compiledBytes = c.context.ReserveMemory(totalBytes-c.compiledBytes), totalBytes
		}
		return memoryErr
	}, c.context.ChargeWork)
	if memoryErr != nil {
		return false, memoryErr
	} else if err != nil {
		return false, c.refusePattern(pattern, err)
	}
	c.compiled, c.pattern, c.flags = compiled, string(pattern), string(flags)
	err = c.context.ChargeWork(neededBytes)
	return err == nil, err
}

// refusePattern accounts for a failed compilation, which each row of a batch can
// repeat, and for the error text, which lists pattern with numbered lines.
func (c *regexpCall) refusePattern(pattern []byte, cause error) error {
	const compilationStepCount = 1 << 20
	if err := cmp.Or(c.reserveMemory(sqltype.ErrorBytesPerQuotedByte*len(pattern)), c.context.ChargeWork(compilationStepCount)); err != nil {
		return err
	}
	return newRegexpError("Invalid regexp pattern: %v", cause)
}

// convertMatchType returns MySQL's match_type as inline flags.
func convertMatchType(matchType []byte, ignoresCase bool) (prefix string, err error) {
	if err = validateUTF8(matchType); err != nil {
		return "", err
	}
	for _, letter := range string(matchType) {
		switch {
		case letter == 'i' || letter == 'c':
			ignoresCase = letter == 'i'
		case letter != 'm' && letter != 's':
			return "", newRegexpError("Invalid match type: %c in regexp", letter)
		case !strings.ContainsRune(prefix, letter):
			prefix += string(letter)
		}
	}
	if ignoresCase {
		prefix += "i"
	}
	if prefix == "" {
		return "", nil
	}
	return "(?" + prefix + ")", nil
}

func (c *regexpCall) testMatch(arguments []*value) error {
	isMatch, err := c.compiled.IsMatch(arguments[0].Bytes)
	c.result.SetBool(isMatch)
	return err
}

// regexpSearch holds the optional position and occurrence arguments.
type regexpSearch struct {
	// skipped is the text before the position, and text the rest.
	skipped, text []byte
	occurrence    int64
	isNull        bool
}

// parseSearch reads the position at positionIndex and the occurrence after it, which defaults to 0.
func parseSearch(arguments []*value, positionIndex int) (search regexpSearch, err error) {
	text, options := arguments[0].Bytes, arguments[positionIndex:]
	offset := 0
	if len(options) > 0 {
		position := options[0].Int
		if options[0].IsNull {
			return regexpSearch{isNull: true}, nil
		}
		if offset = characterUnit.findOffset(text, position-1); position < 1 || (position > 1 && offset == len(text)) {
			return regexpSearch{isNull: true}, newRegexpError("Invalid pos: %d in regexp, count: %d", position, utf8.RuneCount(text))
		}
	}
	if len(options) > 1 {
		search.occurrence, search.isNull = options[1].Int, options[1].IsNull
	}
	search.skipped, search.text = text[:offset], text[offset:]
	return search, nil
}

// findOccurrence returns offsets in search.text, or -1 if there are too few matches.
func (c *regexpCall) findOccurrence(search regexpSearch) (start, end int, err error) {
	start, end = -1, -1
	remainingCount := max(search.occurrence, 1)
	err = c.compiled.VisitMatches(search.text, func(match regex.Match) bool {
		if remainingCount--; remainingCount == 0 {
			start, end, _ = match.GetGroup(0)
		}
		return remainingCount > 0
	})
	return start, end, err
}

func (c *regexpCall) extractMatch(arguments []*value) error {
	search, err := parseSearch(arguments, 2)
	if search.isNull {
		return c.setNullWith(err)
	}
	start, end, err := c.findOccurrence(search)
	if start < 0 {
		return c.setNullWith(err)
	}
	return c.setBytes(search.text[start:end])
}

func (c *regexpCall) locateMatch(arguments []*value) error {
	const returnOptionIndex = 4
	returnOption := &value{}
	if len(arguments) > returnOptionIndex {
		returnOption = arguments[returnOptionIndex]
	}
	search, err := parseSearch(arguments, 2)
	if search.isNull || returnOption.IsNull {
		return c.setNullWith(err)
	} else if uint64(returnOption.Int) > 1 {
		return newRegexpError("Invalid regexp return option: %d", returnOption.Int)
	}
	offset, end, err := c.findOccurrence(search)
	if c.result.Int = 0; offset < 0 {
		return err
	} else if returnOption.Int == 1 {
		offset = end
	}
	return c.setInt(1 + characterUnit.countUnits(arguments[0].Bytes[:len(search.skipped)+offset]))
}

// replaceMatches replaces every match for the occurrence 0, and otherwise one.
func (c *regexpCall) replaceMatches(arguments []*value) error {
	if arguments[2].IsNull {
		return c.setNull()
	}
	search, err := parseSearch(arguments, 3)
	if search.isNull {
		return c.setNullWith(err)
	}
	output, copiedEnd, remainingCount := append(c.buffer, search.skipped...), 0, max(search.occurrence, 1)
	matchError := c.compiled.VisitMatches(search.text, func(match regex.Match) bool {
		if remainingCount--; remainingCount > 0 {
			return true
		}
		start, end, _ := match.GetGroup(0)
		output, err = c.appendReplacement(append(output, search.text[copiedEnd:start]...), arguments[2].Bytes, search.text, &match)
		copiedEnd = end
		return search.occurrence == 0 && err == nil
	})
	if err = cmp.Or(err, matchError); err != nil {
		return err
	}
	return c.setBuffer(append(output, search.text[copiedEnd:]...))
}

// appendReplacement expands \0 to \9 in replacement. A backslash quotes any other character.
func (c *regexpCall) appendReplacement(output, replacement, text []byte, match *regex.Match) ([]byte, error) {
	err := c.context.ChargeWork(len(replacement))
	for len(replacement) > 0 && err == nil {
		literal, rest, _ := bytes.Cut(replacement, []byte(`\`))
		escaped := rest[:min(len(rest), 1)]
		if replacement = rest[len(escaped):]; len(escaped) > 0 && escaped[0]-'0' <= 9 {
			start, end, isMatched := match.GetGroup(int(escaped[0] - '0'))
			if !isMatched {
				return nil, newRegexpError("Substitution number is out of range: %s", escaped)
			}
			escaped = text[start:end]
		}
		output, err = c.appendWithinLimit(output, literal, escaped)
	}
	return output, err
}
