package fdb

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProbeThatTimesOutNamesALockedDatabase(t *testing.T) {
	lockedErr, upgradeErr, timeoutErr := errors.New("locked"), errors.New("version changed"), errors.New("timed out")
	codes := map[error]int{lockedErr: 1038, upgradeErr: codeClusterVersionChanged, timeoutErr: codeTimedOut}
	runProbes := func(results ...error) error {
		return retryProbe(func() (err error) {
			err, results = results[0], results[1:]
			return err
		}, func(err error) int { return codes[err] }, func(code int) error {
			if code == codeTimedOut {
				return timeoutErr
			}
			return nil
		})
	}
	err := runProbes(upgradeErr, lockedErr, timeoutErr)
	require.ErrorIs(t, err, lockedErr)
	require.ErrorContains(t, err, "`unlock`")
	require.Equal(t, timeoutErr, runProbes(upgradeErr, timeoutErr))
	require.NoError(t, runProbes(lockedErr, nil))
}
