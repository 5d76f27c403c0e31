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
	"unicode/utf8"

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

// Each digest was computed from TiKV v8.5.8's tables. It covers the length and the
// sort key of each code point followed by "x", except U+2CEA1, at which TiKV panics.
func TestSortKeysOfAllCodePointsEqualTiKV(t *testing.T) {
	for rule, expected := range map[Collation]string{
		UnicodeCI:        "77e61e16c782827ca24e39de20537fd99839acee3423321e2d223c841b57f336",
		Unicode0900AICI:  "78d5a9a0a616412e81cd6c7ef086dc4775a2b05ebc06dc4126149afd4ef94822",
		GBKChineseCI:     "a4f1eadb3d57bbc9d22dbd7b55b594c0317e847f2275d0f36246274c8d49e9ae",
		GB18030Binary:    "18ad439d4c76173c1396e714c20e861340725580bc5b40e78b485956b7b5c692",
		GB18030ChineseCI: "a9b90680067b3a358f8e2e8e0719cbb17bebb039c57830715681543177c97216",
		GBKBinary:        "8b11b065af05f5b2f346156398cc1cfec0b2ef47ab420ffb2865105751c55863",
	} {
		digest := sha256.New()
		for character := range rune(utf8.MaxRune + 1) {
			if utf8.ValidRune(character) && character != 0x2cea1 {
				key := rule.AppendSortKey([]byte{0}, []byte(string(character)+"x"))
				key[0] = byte(len(key) - 1)
				digest.Write(key)
			}
		}
		require.Equal(t, expected, fmt.Sprintf("%x", digest.Sum(nil)), rule)
	}
}

func TestComparisonsAndLike(t *testing.T) {
	rules := []Collation{UnicodeCI, Unicode0900AICI, GBKBinary}
	for _, test := range []struct {
		left, right string
		orders      [3]int
		matches     [3]bool
	}{
		{"é", "E", [3]int{0, 0, 1}, [3]bool{true, true, false}},
		{"a ", "a", [3]int{0, 1, 0}, [3]bool{}},
		{"ß", "ss", [3]int{0, 0, -1}, [3]bool{}},
		{"a\x00b", "ab", [3]int{0, 0, -1}, [3]bool{}},
		{"😜", "😃", [3]int{0, 1, 0}, [3]bool{}},
		{"中", "文", [3]int{-1, -1, 1}, [3]bool{}},
		{"a\xff", "ab", [3]int{0, 0, -1}, [3]bool{}},
		{"\xff", "\ufffd", [3]int{0, 0, 0}, [3]bool{true, true, true}},
	} {
		for index, rule := range rules {
			require.Equal(t, test.orders[index], rule.Compare([]byte(test.left), []byte(test.right)), "%d: %q", rule, test.left)
			isMatch, err := Matcher{Collation: rule}.Match([]byte(test.left), []byte(test.right), '\\', nil)
			require.NoError(t, err)
			require.Equal(t, test.matches[index], isMatch, "%d: %q", rule, test.left)
		}
	}
}

func TestSortKeys(t *testing.T) {
	require.Equal(t, []byte{0x00, 0x41}, GeneralCI.AppendSortKey(nil, []byte("a ")))
	require.Equal(t, []byte{0xff, 0xfd}, GeneralCI.AppendSortKey(nil, []byte("😃")))
	require.Equal(t, []byte("A"), PaddedBinary.AppendSortKey(nil, []byte("A ")))
	require.Equal(t, []byte("A "), UTF8Binary.AppendSortKey(nil, []byte("A ")))
	texts := rapid.StringOfN(rapid.RuneFrom([]rune("aAsSéß \t\x00€中😃㌖\U000e0001")), 0, 4, -1)
	rapid.Check(t, func(t *rapid.T) {
		left, right := []byte(texts.Draw(t, "left")), []byte(texts.Draw(t, "right"))
		for _, rule := range []Collation{Binary, UTF8Binary, PaddedBinary, GeneralCI, UnicodeCI, Unicode0900AICI, GBKBinary} {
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

// The digest covers TiKV v8.5.8's code of each code point.
func TestGB18030EncodesAndDecodesAllCodePoints(t *testing.T) {
	var text []byte
	for character := range rune(utf8.MaxRune + 1) {
		if utf8.ValidRune(character) {
			text = utf8.AppendRune(text, character)
		}
	}
	encoded, isValid := CharsetGB18030.AppendEncoded(nil, text)
	require.True(t, isValid)
	require.Equal(t, "961df022f9134557149ea760041fc82072b770706237083f76abd752e5ea3170", fmt.Sprintf("%x", sha256.Sum256(encoded)))
	decoded, isValid := CharsetGB18030.AppendDecoded(nil, encoded)
	require.True(t, isValid && bytes.Equal(text, decoded))
}
