package confirmation

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLastingFailureToOpenASessionIsLoggedOnce(t *testing.T) {
	var output strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&output, nil)))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		NewClient(Config{ListMembers: func(context.Context) ([]Member, error) { return nil, errors.New("wrong address") }}).Run(ctx)
	})
	require.Equal(t, 1, strings.Count(output.String(), "wrong address"))
}
