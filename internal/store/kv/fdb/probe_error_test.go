package fdb

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProbeThatTimesOutNamesALockedDatabase(t *testing.T) {
	lastErr, timeoutErr := errors.New("refused"), errors.New("timed out")
	err := selectProbeError(1038, lastErr, timeoutErr)
	require.ErrorIs(t, err, lastErr)
	require.ErrorContains(t, err, "`unlock`")
	require.Equal(t, timeoutErr, selectProbeError(codeClusterVersionChanged, lastErr, timeoutErr))
}
