package migrate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

func startFollowedCopy(t *testing.T) (m *Migration, source, target *testSide) {
	source, target = startSide(t), startSide(t)
	source.loadRows(400, 8)
	m = openMigration(source, target)
	requireCopy(t, m, false)
	startFollow(t, m)
	return m, source, target
}

// deleteRangeUnreported removes 30 rows in a way that the change feed does not report.
func (s *testSide) deleteRangeUnreported() {
	_, err := s.client.DeleteRange(s.t.Context(), []byte(formatKey(90)), []byte(formatKey(120)), 1)
	require.NoError(s.t, err)
}

func TestCutOverRefusesChangesThatFollowMissed(t *testing.T) {
	t.Parallel()
	m, source, target := startFollowedCopy(t)
	require.Zero(t, requireComparison(t, m, CompareOptions{}).DifferenceCount)
	source.deleteRangeUnreported()
	_, err := m.CutOver(t.Context(), CutOverOptions{})
	require.ErrorIs(t, err, ErrClustersDiffer)
	require.ErrorContains(t, err, "differing_keys=30")
	_, err = m.CutOver(t.Context(), CutOverOptions{ReusesCompare: true})
	require.ErrorIs(t, err, ErrNotCompared, "the difference cancels the earlier comparison")

	requireCopy(t, m, true)
	startFollow(t, m)
	_, err = m.CutOver(t.Context(), CutOverOptions{})
	require.NoError(t, err)
	require.Equal(t, source.readAll(), target.readAll())
}

func TestCutOverReusesOnlyAComparisonOfAllKeysAndTheSameSchema(t *testing.T) {
	t.Parallel()
	m, source, target := startFollowedCopy(t)
	requireRefusal := func(expected string) {
		t.Helper()
		_, err := m.CutOver(t.Context(), CutOverOptions{ReusesCompare: true})
		require.ErrorIs(t, err, ErrNotCompared)
		require.ErrorContains(t, err, expected)
	}
	lowerPart, upperPart := mvcc.Span{End: []byte(formatKey(200))}, mvcc.Span{Start: []byte(formatKey(150))}
	requireRefusal("none has passed")
	requireComparison(t, m, CompareOptions{Span: lowerPart})
	requireRefusal("none covers [" + formatKey(200))
	requireComparison(t, m, CompareOptions{Span: upperPart})

	source.writeValues(map[string]string{"mSchemaVe\xffrsionKey\xff\x00\x00\x00\x00\x00\x00\x00\x00\xf7\x00\x00\x00\x00\x00\x00\x00s": "57"})
	requireRefusal(`is now "57"`)
	requireComparison(t, m, CompareOptions{Span: upperPart})
	requireRefusal("none covers")
	requireComparison(t, m, CompareOptions{Span: lowerPart})

	// Neither ordinary commits nor a restart of follow cancel the comparison.
	source.writeValues(map[string]string{"key": "value"})
	startFollow(t, m)
	_, err := m.CutOver(t.Context(), CutOverOptions{ReusesCompare: true})
	require.NoError(t, err)
	require.Equal(t, source.readAll(), target.readAll())
}
