package migrate

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

func TestCutOverThatComparesAllKeysReportsNoReuse(t *testing.T) {
	t.Parallel()
	m, source, target := startFollowedCopy(t)
	requireComparison(t, m, CompareOptions{})
	require.NoError(t, m.target.updateState(t.Context(), func(current *state) error {
		current.Compared.VerifiedProcesses = ""
		return nil
	}))
	file, err := os.Create(filepath.Join(t.TempDir(), "progress"))
	require.NoError(t, err)
	defer file.Close()
	requireCutOverError(t, openMigration(source, target, func(config *Config) { config.Progress = file }), true, nil)
	output, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Contains(t, string(output), "comparing all keys")
	require.NotContains(t, string(output), "reused")
}

func TestEstimateCountsBytesOfAllProcessesAndNoEarlierOnes(t *testing.T) {
	t.Parallel()
	source := startSide(t)
	source.loadRows(400, 20<<10)
	m := openMigration(source, startSide(t))
	spans, err := m.source.listRanges(t.Context(), mvcc.Span{})
	require.NoError(t, err)
	meter := newProgressMeter(spans)
	meter.startTime = time.Unix(0, 0).UTC()
	meter.setCopied(spans[:1])
	meter.excludeDoneRanges()
	now := meter.startTime.Add(time.Minute)
	require.Equal(t, "1 of 4 ranges, 0 MiB, 0.0 MiB/s, time left unknown", meter.formatProgress(now))

	meter.sampleSizes(t.Context(), m.source, source.getTimestamp())
	rangeBytes := *meter.ranges[1].sampledBytes.Load()
	meter.ranges[1].readBytes.Store(rangeBytes / 2)
	meter.setCopied(spanSet{spans[0], spans[2]})
	meter.processCount.Store(2)
	require.Equal(t, "2 of 4 ranges, 0 MiB, 0.0 MiB/s in this one of 2 processes, about 2 MiB and 1m0s left, until 1970-01-01 00:02:00 UTC", meter.formatProgress(now))
}
