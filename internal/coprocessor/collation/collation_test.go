package collation

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// The digest is that of TiKV v8.5.8's 65,536 weights as big-endian 16-bit numbers.
func TestGeneralWeightsEqualTiKV(t *testing.T) {
	var weights []byte
	for character := range rune(1 << 16) {
		weights = binary.BigEndian.AppendUint16(weights, getGeneralWeight(character))
	}
	require.Equal(t, "0a239a9be083538f9460c7c656b068e1999187701cb0c3c828c121c6f5630a49", fmt.Sprintf("%x", sha256.Sum256(weights)))
}

func TestSortKeys(t *testing.T) {
	require.Equal(t, []byte{0x00, 0x41}, GeneralCI.AppendSortKey(nil, []byte("a ")))
	require.Equal(t, []byte{0xff, 0xfd}, GeneralCI.AppendSortKey(nil, []byte("😃")))
	require.Equal(t, []byte("A"), PaddedBinary.AppendSortKey(nil, []byte("A ")))
	require.Equal(t, []byte("A "), UTF8Binary.AppendSortKey(nil, []byte("A ")))
	texts := rapid.StringOfN(rapid.RuneFrom([]rune("aAéß \t中😃")), 0, 4, -1)
	rapid.Check(t, func(t *rapid.T) {
		left, right := []byte(texts.Draw(t, "left")), []byte(texts.Draw(t, "right"))
		for _, rule := range []Collation{Binary, UTF8Binary, PaddedBinary, GeneralCI} {
			require.Equal(t, rule.Compare(left, right), bytes.Compare(rule.AppendSortKey(nil, left), rule.AppendSortKey(nil, right)))
		}
	})
}

func TestLikeMatchesRegularExpressions(t *testing.T) {
	translator := strings.NewReplacer("%", ".*", "_", ".")
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringOfN(rapid.RuneFrom([]rune("ab中")), 0, 6, -1).Draw(t, "text")
		pattern := rapid.StringOfN(rapid.RuneFrom([]rune("%_ab中")), 0, 5, -1).Draw(t, "pattern")
		isMatch, err := Matcher{}.Match([]byte(text), []byte(pattern), '\\', nil)
		require.NoError(t, err)
		require.Equal(t, regexp.MustCompile("^"+translator.Replace(pattern)+"$").MatchString(text), isMatch)
	})
}

func TestQuadraticLikeIsInterrupted(t *testing.T) {
	errInterrupted := errors.New("interrupted")
	text := bytes.Repeat([]byte("a"), 1<<20)
	_, err := Matcher{}.Match(text, []byte("%"+string(text[:1<<19])+"b"), '\\', func() error { return errInterrupted })
	require.ErrorIs(t, err, errInterrupted)
}
