package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/trace"
)

func TestAbandonedSectionFailsOnlyAnExactReplay(t *testing.T) {
	exact, abandoned := trace.Options{IsExact: true}, trace.Stats{AbandonedCount: 1}
	require.ErrorContains(t, checkAbandonedSections(exact, abandoned), "abandoned_sections=0, got 1")
	require.NoError(t, checkAbandonedSections(exact, trace.Stats{}))
	require.NoError(t, checkAbandonedSections(trace.Options{}, abandoned))
}
