package ucd

import (
	"fmt"
	"strings"
	"sync"
	"unicode/utf8"
)

// getEscapedCharacters returns the combining and the non-printing characters.
var getEscapedCharacters = sync.OnceValue(func() (set Set) {
	for _, name := range []string{"Grapheme_Extend", "C", "Z"} {
		part, _ := LookupName(name)
		set = set.Unite(part)
	}
	return set.Subtract(Set{{' ', ' '}})
})

// QuoteText returns the UTF-8 text as a Rust string literal, the form in TiKV's error messages.
func QuoteText(text []byte) string {
	quoted := []byte{'"'}
	for _, character := range string(text) {
		if index := strings.IndexRune("\x00\t\n\r\"\\", character); index >= 0 {
			quoted = append(quoted, '\\', `0tnr"\`[index])
		} else if getEscapedCharacters().Contains(character) {
			quoted = fmt.Appendf(quoted, `\u{%x}`, character)
		} else {
			quoted = utf8.AppendRune(quoted, character)
		}
	}
	return string(append(quoted, '"'))
}
