package ucd

import (
	"fmt"
	"strings"
	"sync"
	"unicode/utf8"
)

// addedPrintable has the printing, non-combining characters that are new in Unicode 17.0,
// the version of Rust's standard library in TiKV.
var addedPrintable = Set{
	{0x88f, 0x88f}, {0xc5c, 0xc5c}, {0xcdc, 0xcdc}, {0x20c1, 0x20c1}, {0x2b96, 0x2b96}, {0xa7ce, 0xa7cf}, {0xa7d2, 0xa7d2},
	{0xa7d4, 0xa7d4}, {0xa7f1, 0xa7f1}, {0xfbc3, 0xfbd2}, {0xfd90, 0xfd91}, {0xfdc8, 0xfdce}, {0x10940, 0x10959}, {0x10ec5, 0x10ec7},
	{0x10ed0, 0x10ed8}, {0x11b61, 0x11b61}, {0x11b65, 0x11b65}, {0x11b67, 0x11b67}, {0x11db0, 0x11ddb}, {0x11de0, 0x11de9}, {0x16ea0, 0x16eb8},
	{0x16ebb, 0x16ed3}, {0x16ff2, 0x16ff6}, {0x187f8, 0x187ff}, {0x18d09, 0x18d1e}, {0x18d80, 0x18df2}, {0x1ccfa, 0x1ccfc}, {0x1ceba, 0x1ced0},
	{0x1cee0, 0x1cef0}, {0x1e6c0, 0x1e6de}, {0x1e6e0, 0x1e6e2}, {0x1e6e4, 0x1e6e5}, {0x1e6e7, 0x1e6ed}, {0x1e6f0, 0x1e6f4}, {0x1e6fe, 0x1e6ff},
	{0x1f6d8, 0x1f6d8}, {0x1f777, 0x1f77a}, {0x1f8d0, 0x1f8d8}, {0x1fa54, 0x1fa57}, {0x1fa8a, 0x1fa8a}, {0x1fa8e, 0x1fa8e}, {0x1fac8, 0x1fac8},
	{0x1facd, 0x1facd}, {0x1faea, 0x1faea}, {0x1faef, 0x1faef}, {0x1fbfa, 0x1fbfa}, {0x2b73a, 0x2b73f}, {0x2cea2, 0x2cead}, {0x323b0, 0x33479},
}

// getEscapedCharacters returns the combining and the non-printing characters.
var getEscapedCharacters = sync.OnceValue(func() (set Set) {
	for _, name := range []string{"Grapheme_Extend", "C", "Z"} {
		part, _ := LookupName(name)
		set = set.Unite(part)
	}
	return set.Subtract(Set{{' ', ' '}}).Subtract(addedPrintable)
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
