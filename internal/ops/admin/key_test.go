package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseKey(t *testing.T) {
	key, err := ParseKey(`t\x80\\ é`, false)
	require.NoError(t, err)
	require.Equal(t, Key("t\x80\\ é"), key)
	require.Equal(t, `t\x80\\\x20\xc3\xa9`, key.String())
	for _, text := range []string{`\`, `\x`, `\x8`, `\xzz`, `\n00`} {
		_, err := ParseKey(text, false)
		require.ErrorContains(t, err, "invalid escape at byte 0", text)
	}
	key, err = ParseKey("74Ff", true)
	require.NoError(t, err)
	require.Equal(t, Key("t\xff"), key)
	_, err = ParseKey("7", true)
	require.ErrorContains(t, err, "not hexadecimal")
}

func FuzzKeyText(f *testing.F) {
	f.Add([]byte("\x1b[2J\\x41\x9b"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ParseKey(string(data), false)
		text := Key(data).String()
		require.Regexp(t, `^[!-~]*$`, text)
		parsed, err := ParseKey(text, false)
		require.NoError(t, err)
		require.Equal(t, string(data), string(parsed))
	})
}

func TestKeyTextIsOneQuotableArgument(t *testing.T) {
	require.Equal(t, `\x2da-b\x27\x27`, Key("-a-b''").String())
}
