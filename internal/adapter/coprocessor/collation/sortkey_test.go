package collation

import (
	"bytes"
	"testing"
	"unicode"
	"unicode/utf8"
)

func TestMaxSortKeySizeBoundsEveryCharacter(t *testing.T) {
	var text, key []byte
	for rule := Binary; rule <= GB18030ChineseCI; rule++ {
		checkText := func(text []byte) {
			if key = rule.AppendSortKey(key[:0], text); len(key) > rule.GetMaxSortKeySize(text) {
				t.Fatalf("collation %d: the sort key of %q has %d bytes, bound %d", rule, text, len(key), rule.GetMaxSortKeySize(text))
			}
		}
		for character := range unicode.MaxRune + 1 {
			text = utf8.AppendRune(text[:0], character)
			checkText(text)
		}
		checkText([]byte{0xff})
		checkText(bytes.Repeat([]byte("\uFDFA"), 1000))
	}
}
