package migrate

import (
	"fmt"
	"maps"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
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
	requireCopy(t, openMigration(source, target), false)
	require.True(t, maps.Equal(source.readAll(), target.readAll()))
}

func TestLargestRowOfAOnePhaseCommitIsCopied(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.writeValues(map[string]string{string(minimalPrimaryKey): "value"})
	m := openMigration(source, target)
	commitRow := func(valueBytes int) error {
		transaction, err := m.source.store.Begin()
		require.NoError(t, err)
		transaction.SetEnable1PC(true)
		// Without a maximum commit timestamp, a slow request cannot fall back to two phases.
		transaction.SetRPCInterceptor(interceptor.NewRPCInterceptor("one phase", func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
			return func(address string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
				if request.Type == tikvrpc.CmdPrewrite && request.Prewrite().MaxCommitTs != 0 {
					request.Prewrite().MaxCommitTs = 0
				}
				return next(address, request)
			}
		}))
		require.NoError(t, transaction.Set([]byte("key"), make([]byte, valueBytes)))
		return transaction.Commit(t.Context())
	}
	const maxEntryBytes = 8 << 20
	match := regexp.MustCompile(`entry_size:(\d+)`).FindStringSubmatch(fmt.Sprint(commitRow(maxEntryBytes)))
	require.NotNil(t, match)
	entryBytes, err := strconv.Atoi(match[1])
	require.NoError(t, err)
	require.NoError(t, commitRow(2*maxEntryBytes-entryBytes))
	requireCopy(t, m, false)
	require.True(t, maps.Equal(source.readAll(), target.readAll()))

	w, _, err := m.takeOver(t.Context(), modeFollow)
	require.NoError(t, err)
	require.ErrorContains(t, w.writeRows(t.Context(), []row{{key: []byte("key"), value: make([]byte, maxEntryBytes)}}), "--max-entry-mib")
}
