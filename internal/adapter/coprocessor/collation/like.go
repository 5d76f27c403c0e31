package collation

import "unicode/utf8"

// Matcher evaluates LIKE. Trailing spaces are significant under every collation.
type Matcher struct {
	// MatchesBytes makes each byte one character.
	MatchesBytes bool
	// Collation decides which characters are equal.
	Collation Collation
}

func (m Matcher) decodeCharacter(text []byte) (character rune, size int) {
	if m.MatchesBytes || text[0] < utf8.RuneSelf {
		return rune(text[0]), 1
	}
	return utf8.DecodeRune(text)
}

func (m Matcher) areEqual(left, right rune) bool {
	switch {
	case !m.Collation.IsCaseInsensitive():
		return left == right
	case m.MatchesBytes && max(left, right) >= utf8.RuneSelf:
		// A byte above ASCII is invalid UTF-8 alone. In TiKV it matches every
		// byte, except under the Unicode collations, where it matches none.
		return m.Collation != UnicodeCI && m.Collation != Unicode0900AICI
	case left == right:
		return true
	case m.Collation == GeneralCI:
		return getGeneralWeight(left) == getGeneralWeight(right)
	case m.Collation == GBKChineseCI || m.Collation == GB18030ChineseCI:
		table := m.Collation.getChineseTable()
		return table.getWeight(left) == table.getWeight(right)
	default:
		return m.Collation.getWeightTable().matchesInLike(left, right)
	}
}

// stepsPerInterruptCheck bounds the work between two calls of checkInterrupt.
const stepsPerInterruptCheck = 1 << 20

// Match reports whether text matches pattern. The worst case takes
// len(text) * len(pattern) steps, so it polls checkInterrupt and returns its error.
func (m Matcher) Match(text, pattern []byte, escape rune, checkInterrupt func() error) (bool, error) {
	// After a mismatch, the last % consumes one more character of retryText.
	var retryText, retryPattern []byte
	for step := 1; len(text) > 0 || len(pattern) > 0; step++ {
		if step%stepsPerInterruptCheck == 0 {
			if err := checkInterrupt(); err != nil {
				return false, err
			}
		}
		if len(pattern) > 0 {
			expected, size := m.decodeCharacter(pattern)
			pattern = pattern[size:]
			isLiteral := expected == escape
			if isLiteral && len(pattern) > 0 {
				expected, size = m.decodeCharacter(pattern)
				pattern = pattern[size:]
			}
			if !isLiteral && expected == '%' {
				if len(pattern) == 0 {
					return true, nil
				}
				retryText, retryPattern = text, pattern
				continue
			}
			if len(text) > 0 {
				actual, size := m.decodeCharacter(text)
				if (!isLiteral && expected == '_') || m.areEqual(expected, actual) {
					text = text[size:]
					continue
				}
			}
		}
		if len(retryText) == 0 {
			return false, nil
		}
		_, size := m.decodeCharacter(retryText)
		retryText = retryText[size:]
		text, pattern = retryText, retryPattern
	}
	return true, nil
}
