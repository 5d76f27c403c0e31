package example

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/mutation"
)

func TestMaximum(t *testing.T) { require.Equal(t, 2, getMaximum(1, 2)) }

var bugs = []mutation.Bug{
	{Name: "detected", File: "example.go", Original: "max(a, b)", Replacement: "a"},
	{Name: "undetected", File: "example.go", Original: "max(a, b)", Replacement: "b"},
	{Name: "uncompilable", File: "example.go", Original: "max(a, b)", Replacement: "c"},
	{Name: "inapplicable", File: "example.go", Original: "min(a, b)", Replacement: "a"},
}

func TestQuickBugs(t *testing.T) { mutation.Suite{Test: "TestMaximum"}.Run(t, bugs) }

func TestSlowBugs(t *testing.T) { mutation.Suite{Test: "TestMaximum", IsSlow: true}.Run(t, bugs) }
