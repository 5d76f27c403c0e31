package admin

import (
	"encoding/hex"
	"fmt"
	"strings"
)

// Key is a row key or a value. Its text form is printable ASCII, in which \\ is
// a backslash and \xNN is any byte, so it cannot control a terminal. It has no single
// quote and no leading hyphen, so it can be quoted as a command's argument.
type Key []byte

// String returns the text form.
func (k Key) String() string {
	var text strings.Builder
	for _, character := range k {
		switch {
		case character == '\\':
			text.WriteString(`\\`)
		case character > ' ' && character <= '~' && character != '\'' && (character != '-' || text.Len() > 0):
			text.WriteByte(character)
		default:
			fmt.Fprintf(&text, `\x%02x`, character)
		}
	}
	return text.String()
}

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) {
	return []byte(k.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	key := Key{}
	for index := 0; index < len(text); index++ {
		rest := text[index+1:]
		if text[index] != '\\' {
			key = append(key, text[index])
		} else if len(rest) > 0 && rest[0] == '\\' {
			key, index = append(key, '\\'), index+1
		} else if decoded, err := hex.AppendDecode(key, rest[min(1, len(rest)):min(3, len(rest))]); len(rest) >= 3 && rest[0] == 'x' && err == nil {
			key, index = decoded, index+3
		} else {
			return fmt.Errorf(`key has an invalid escape at byte %d, expected \xNN or \\`, index)
		}
	}
	*k = key
	return nil
}

// ParseKey decodes the text form of a key or, with isHex, hexadecimal digits.
func ParseKey(text string, isHex bool) (key Key, err error) {
	if !isHex {
		err = key.UnmarshalText([]byte(text))
	} else if key, err = hex.DecodeString(text); err != nil {
		err = fmt.Errorf("key is not hexadecimal: %w", err)
	}
	return key, err
}
