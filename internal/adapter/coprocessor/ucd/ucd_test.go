package ucd

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Package comparison checks every class against TiKV.

func TestNamesMatchLoosely(t *testing.T) {
	for name, member := range map[string]rune{"Emoji": '😀', "is_GREEK": 'λ', "Sc": '€', "Cf": 0xad, "Garay": 0x10d50} {
		set, err := LookupName(name)
		require.NoError(t, err, name)
		require.True(t, set.Contains(member), name)
		require.False(t, set.Contains('a'), name)
	}
	_, err := LookupName("")
	require.ErrorIs(t, err, ErrUnknownProperty)
	_, err = LookupValue("", "folding")
	require.ErrorIs(t, err, ErrUnknownProperty)
	_, err = LookupValue("Emoji", "")
	require.ErrorIs(t, err, ErrUnknownValue)
}

func TestCaseMappings(t *testing.T) {
	require.Equal(t, Set{{'K', 'K'}, {'k', 'k'}, {0x212a, 0x212a}}, Set{{'k', 'k'}}.FoldCase(0xffff))
	require.Equal(t, Set{{'K', 'K'}, {'k', 'k'}}, Set{{'k', 'k'}}.FoldCase(0x7f))
	require.Equal(t, "σ ας' ασ'α i\u0307 \U00016ebb", string(AppendLowercase(nil, []byte("Σ ΑΣ' ΑΣ'Α İ \U00016ea0"))))
}
