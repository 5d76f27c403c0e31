package model_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/model"
)

func TestMatchText(t *testing.T) {
	for pattern, isMatch := range map[string]bool{
		"abcb": true, "a…": true, "…b": true, "a…b…b": true, "ab…cb": true, "…": true,
		"": false, "abc": false, "b…": false, "…c": false, "abc…cb": false, "a…c…c…": false,
	} {
		require.Equal(t, isMatch, model.MatchText(pattern, "abcb"), pattern)
	}
}
