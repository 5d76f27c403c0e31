package migrate

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestLongPrimaryKeyOfManySmallRowsIsCopied(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	longKey := strings.Repeat("a", 7000)
	rows, values := []row{{key: []byte(longKey), isDeleted: true}}, map[string]string{}
	for index := range maxPageRowCount {
		rows, values[formatKey(index)] = append(rows, row{key: []byte(formatKey(index)), isDeleted: true}), "value"
	}
	source.writeValues(values)
	source.writeValues(map[string]string{longKey: "value"})
	m := openMigration(source, target)
	requireCopy(t, m, false)
	require.Equal(t, source.readAll(), target.readAll())

	w, _, err := m.takeOver(t.Context(), modeFollow)
	require.NoError(t, err)
	require.NoError(t, w.writePage(t.Context(), rows))
	require.Empty(t, target.readAll())
}

func TestRowAtTheEntryLimitIsCopied(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	// The row fits the limit only with a shorter primary key than its own.
	source.writeValues(map[string]string{"a": "value", strings.Repeat("b", 7000): strings.Repeat("v", 8_372_000)})
	_, err := openMigration(source, target).Copy(t.Context(), false)
	if err != nil {
		require.ErrorContains(t, err, "--max-entry-mib")
	}
	knownbug.Expect(t, "Migration of a row at the entry limit", err)
}
