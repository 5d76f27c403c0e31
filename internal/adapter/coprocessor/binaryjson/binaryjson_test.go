package binaryjson

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func ignoreWork(int) error { return nil }

func formatValue(v Value) string {
	return string(v.AppendText(nil, func(output []byte, _ Value) []byte { return output }))
}

func parseValid(t testing.TB, text string) Value {
	parsed, err := Parse([]byte(text))
	require.NoError(t, err)
	return parsed
}

const exampleText = `{"a": [1, -2.5, 1e20, "x\n😀", null], "b": {"c": true, "d": 18446744073709551615}}`

func TestTextRoundTrips(t *testing.T) {
	require.Equal(t, exampleText, formatValue(parseValid(t, exampleText)))
	require.Equal(t, `{"a": 2, "b": "😀"}`, formatValue(parseValid(t, `{"b":"\ud83d\ude00","a":1,"a":2}`)))
	for _, text := range []string{`"\ud83d"`, "1e999", "[1,]", strings.Repeat("[", 128) + strings.Repeat("]", 128), `{"` + strings.Repeat("k", 1<<16) + `":1}`} {
		_, err := Parse([]byte(text))
		require.Error(t, err, "%.20s", text)
	}
}

func TestValidateRefusesOverlappingElements(t *testing.T) {
	encoded := parseValid(t, "[[1], [1]]").AppendEncoded(nil)
	require.NoError(t, Validate(encoded))
	entries := encoded[1+headerSize:]
	copy(entries[valueEntrySize:], entries[:valueEntrySize])
	require.ErrorIs(t, Validate(encoded), ErrMalformed)
}

// Without the set of visited states, this search has about 10^29 routes.
func TestRepeatedDescendantLegsMatchEachValueOnce(t *testing.T) {
	const depth = 100
	path, err := ParsePath([]byte("$" + strings.Repeat("**.a", depth/2)))
	require.NoError(t, err)
	require.Len(t, path.AppendMatches(nil, parseValid(t, strings.Repeat(`{"a":`, depth)+"1"+strings.Repeat("}", depth))), depth/2+1)
}

func FuzzParse(f *testing.F) {
	f.Add(exampleText)
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := Parse([]byte(strings.ToValidUTF8(text, ""))); err == nil {
			require.NoError(t, Validate(parsed.AppendEncoded(nil)))
			require.True(t, json.Valid([]byte(formatValue(parsed))))
		}
	})
}

// FuzzOperations checks that the operations accept every valid value and path, and produce valid values.
func FuzzOperations(f *testing.F) {
	for _, path := range []string{"$.a[last - 1]", `$**."c"`, "$.a[1 to 3]", "$.b.e"} {
		f.Add(parseValid(f, exampleText).AppendEncoded(nil), path)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, pathText string) {
		path, err := ParsePath([]byte(strings.ToValidUTF8(pathText, "")))
		if Validate(encoded) != nil || err != nil {
			return
		}
		v := View(encoded)
		results := append(path.AppendMatches(nil, v), Merge(v, v), MergePatch(v, v))
		if !path.HasWildcard && !path.HasRange {
			results = append(results, v.Modify(&path, Insert|Replace, v), v.Modify(&path, Remove, Value{}))
		}
		for _, result := range results {
			require.NoError(t, Validate(result.AppendEncoded(nil)))
			require.NotEmpty(t, formatValue(result))
			require.Equal(t, Compare(v, result), -Compare(result, v))
			_, err = v.Contains(result, ignoreWork)
			require.NoError(t, err)
		}
	})
}
