package expression

import (
	"bytes"
	"fmt"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// TiKV words the error for invalid UTF-8 according to the function: as here, or as sqltype.ErrEncoding.

// locateInvalidUTF8 returns the offset of the first invalid sequence and its size,
// which is 0 if the text ends inside the sequence.
func locateInvalidUTF8(text []byte) (offset, size int) {
	for {
		character, characterSize := utf8.DecodeRune(text[offset:])
		if character == utf8.RuneError && characterSize <= 1 {
			break
		}
		offset += characterSize
	}
	for size = 1; offset+size <= len(text); size++ {
		if utf8.FullRune(text[offset : offset+size]) {
			return offset, max(size-1, 1)
		}
	}
	return offset, 0
}

func describeInvalidUTF8(text []byte) string {
	offset, size := locateInvalidUTF8(text)
	if size == 0 {
		return fmt.Sprintf("Utf8Error { valid_up_to: %d, error_len: None }", offset)
	}
	return fmt.Sprintf("Utf8Error { valid_up_to: %d, error_len: Some(%d) }", offset, size)
}

// validateUTF8 returns the error that most functions have for invalid text.
func validateUTF8(text []byte) error {
	if utf8.Valid(text) {
		return nil
	}
	return fmt.Errorf("invalid input value: %s", describeInvalidUTF8(text))
}

// invalidPatternError is the error for a regular expression that is not UTF-8. It builds
// its text on demand, because each row of a batch can fail and only one error is reported.
type invalidPatternError struct{ pattern []byte }

func newInvalidPatternError(pattern []byte) error {
	return &invalidPatternError{bytes.Clone(pattern)}
}

// Error implements the error interface.
func (e *invalidPatternError) Error() string {
	return fmt.Sprintf("invalid input value: FromUtf8Error { bytes: %s, error: %s }", sqltype.ListBytes(e.pattern), describeInvalidUTF8(e.pattern))
}

// newInvalidSequenceError is the error for a cast to JSON of text that is not UTF-8.
func newInvalidSequenceError(text []byte) error {
	offset, size := locateInvalidUTF8(text)
	if size == 0 {
		return fmt.Errorf("incomplete utf-8 byte sequence from index %d", offset)
	}
	return fmt.Errorf("invalid utf-8 sequence of %d bytes from index %d", size, offset)
}
