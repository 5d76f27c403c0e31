package expiry

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestLastingFailureOfTheRoundsIsLoggedOnce(t *testing.T) {
	var output strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&output, nil)))
	synctest.Test(t, func(t *testing.T) {
		db := memkv.New()
		require.NoError(t, db.Close())
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		NewTracker(Config{DB: db, GetLatestTimestamp: func() (uint64, time.Duration) { return getNow(), 0 }}).Run(ctx)
	})
	require.Equal(t, 1, strings.Count(output.String(), kv.ErrClosed.Error()))
}
