package engine

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestFailingCheckpointIsLoggedOnceWithItsCause(t *testing.T) {
	var output strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&output, nil)))
	runPacked(t, func(c *packedCluster) {
		keys, o := listRowKeys(0, 20, 1), c.regions[0]
		c.putRows(keys)
		c.checkpoint()
		c.putRows(keys)
		for range 3 {
			o.faults.FailRead(func(queries []kv.Query) bool {
				return queries[0].Begin[0] == segment.ManifestTable || queries[0].Begin[0] == segment.RunTable
			}, errors.New("permanent failure"))
			err := runCheckpoint(o)
			require.ErrorIs(c.t, err, ErrNotOwner)
			require.ErrorContains(c.t, err, "permanent failure")
		}
	})
	require.Equal(t, 1, strings.Count(output.String(), "permanent failure"))
}
