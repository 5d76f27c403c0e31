package backup

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/stretchr/testify/require"
)

func TestFinishedScanOutlastsAPlacementFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failureCount := 100
		j := &job{request: &brpb.BackupRequest{EndVersion: 9}, service: &service{config: Config{GetSafePoint: func(context.Context) (uint64, error) {
			if failureCount--; failureCount >= 0 {
				return 0, errors.New("connection refused")
			}
			return 9, nil
		}}}}
		require.NoError(t, j.verifyNotCollected(t.Context(), 2))

		failureCount = math.MaxInt
		wire := newErrorResponse(j.verifyNotCollected(t.Context(), 2)).Error
		require.Empty(t, wire.Msg)
		require.NotNil(t, wire.GetRegionError().GetReadIndexNotReady())
	})
}
