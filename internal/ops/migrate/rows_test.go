package migrate

import (
	"context"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv/txnsnapshot"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// putEmptyValues commits empty values in one region, and leaves all keys but the first locked.
func (s *testSide) putEmptyValues(keys ...string) {
	request := &kvrpcpb.PrewriteRequest{PrimaryLock: []byte(keys[0]), StartVersion: s.getTimestamp(), LockTtl: uint64(testTimeout.Milliseconds())}
	for _, key := range keys {
		request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Key: []byte(key)})
	}
	require.Empty(s.t, s.sendRequest(keys[0], tikvrpc.CmdPrewrite, request).(*kvrpcpb.PrewriteResponse).Errors)
	s.commitKey(keys[0], request.StartVersion)
}

func TestEmptyValuesAreCopied(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.writeValues(map[string]string{"c": "value", "e": "value"})
	source.putEmptyValues("a", "b")
	m := openMigration(source, target)
	requireCopy(t, m, false)
	require.Zero(t, requireComparison(t, m, CompareOptions{}).DifferenceCount)
	source.putEmptyValues("c", "d")
	source.writeValues(map[string]string{"e": ""})
	requireCutOver(t, m)
	require.Equal(t, map[string]string{"a": "", "b": "", "c": "", "d": ""}, target.readAll())
}

func TestPageOfLargeRowsAfterSmallRowsIsBounded(t *testing.T) {
	t.Parallel()
	source := startSide(t)
	m := openMigration(source, startSide(t))
	var keys [][]byte
	for index := range maxPageBytes/mebibyte + 2 {
		source.writeValues(map[string]string{formatKey(index): strings.Repeat("v", mebibyte)})
		keys = append(keys, []byte(formatKey(index)))
	}
	for _, isSplit := range []bool{false, true} {
		if isSplit {
			source.splitAt(formatKey(len(keys) / 2))
		}
		m.source.pageRowCount.Store(maxPageRowCount)
		reader, scanner := m.source.newPageReader(source.getTimestamp()), m.source.newScanner(mvcc.Span{}, source.getTimestamp())
		rows, err := reader.getRows(t.Context(), keys)
		require.NoError(t, err)
		require.Equal(t, minPageRowCount, len(rows))
		first, err := scanner.peekRow(t.Context())
		require.NoError(t, err)
		require.Equal(t, keys[0], first.key)
		require.Equal(t, minPageRowCount, len(scanner.rows))
	}
}

// client-go's scanner has no context, and retries a transport error until its backoff is exhausted.
func TestCanceledScanIsNotRetried(t *testing.T) {
	t.Parallel()
	source := startSide(t)
	scanner := openMigration(source, startSide(t)).source.newScanner(mvcc.Span{}, source.getTimestamp())
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := scanner.readPage(ctx, func(snapshot *txnsnapshot.KVSnapshot) ([]row, error) {
		cancel()
		rows, err := scanner.scanPage(snapshot)
		require.ErrorContains(t, err, "its read was canceled")
		return rows, err
	})
	require.ErrorIs(t, err, context.Canceled)
}
