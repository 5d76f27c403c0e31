package cdcclient

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

func TestSubscriberFollowsItsSpanThroughSplitsAndFailures(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	client, ctx := cluster.NewClient(), t.Context()
	getTimestamp := func() uint64 {
		timestamp, err := client.GetTimestamp(ctx)
		require.NoError(t, err)
		return timestamp
	}
	var mutex sync.Mutex
	expected, actual, previous := map[string]bool{}, map[string]bool{}, ""
	commit := func(value string) {
		transaction, err := client.Begin()
		require.NoError(t, err)
		transaction.SetEnableAsyncCommit(len(expected)%2 == 0)
		for _, key := range []string{"a", "c", "m", "x", "z"} {
			require.NoError(t, transaction.Set([]byte(key), []byte(value)))
			if key != "a" && key != "z" {
				expected[fmt.Sprintf("%s=%s<%s", key, value, previous)] = true
			}
		}
		require.NoError(t, transaction.Commit(ctx))
		previous = value
	}
	commit("before the checkpoint")
	clear(expected)
	subscriber := NewSubscriber(Config{
		Placement: client.GetPDClient(), Span: mvcc.Span{Start: []byte("b"), End: []byte("y")}, CheckpointTS: getTimestamp(),
		OnRow: func(_ context.Context, row *cdcpb.Event_Row) error {
			mutex.Lock()
			defer mutex.Unlock()
			actual[fmt.Sprintf("%s=%s<%s", row.Key, row.Value, row.OldValue)] = true
			return nil
		},
	})
	commit("scanned")
	go subscriber.Run(ctx) //nolint:errcheck // It ends with the test.
	for index, change := range []func(){
		func() {},
		func() {
			_, err := client.SplitRegions(ctx, [][]byte{[]byte("d"), []byte("n")}, false, nil)
			require.NoError(t, err)
		},
		func() { cluster.KillAdapter(cluster.FindOwner([]byte("m"))) },
		func() { cluster.StopAdapter(cluster.FindOwner([]byte("x"))) },
	} {
		change()
		commit(fmt.Sprint(index))
		commit(strings.Repeat("long", 2000+index))
		now := getTimestamp()
		require.Eventually(t, func() bool { return subscriber.GetResolvedTS() >= now }, time.Minute, 10*time.Millisecond)
		mutex.Lock()
		require.Equal(t, expected, actual)
		mutex.Unlock()
	}
}

func TestMergedRangeResumesFromTheOlderTimestamp(t *testing.T) {
	middle := []byte("m")
	require.Equal(t, []Range{{ResolvedTS: 1}}, mergeRanges([]Range{{Span: mvcc.Span{Start: middle}, ResolvedTS: 1}, {Span: mvcc.Span{End: middle}, ResolvedTS: 2}}))
}

func TestAssemblerMatchesCommitsThatOvertakeTheScan(t *testing.T) {
	var assembler Assembler
	var versions []string
	addRow := func(rowType cdcpb.Event_LogType, key, value string, generation uint64) error {
		row := &cdcpb.Event_Row{Type: rowType, Key: []byte(key), Value: []byte(value), StartTs: 1, Generation: generation}
		return assembler.AddRow(row, func(row *cdcpb.Event_Row) error {
			versions = append(versions, fmt.Sprintf("%s %s=%s", row.Type, row.Key, row.Value))
			return nil
		})
	}
	require.NoError(t, addRow(cdcpb.Event_PREWRITE, "a", "second flush", 2))
	require.NoError(t, addRow(cdcpb.Event_COMMIT, "a", "", 0))
	require.NoError(t, addRow(cdcpb.Event_PREWRITE, "a", "first flush", 1))
	require.NoError(t, addRow(cdcpb.Event_COMMIT, "b", "", 0))
	require.NoError(t, addRow(cdcpb.Event_COMMITTED, "b", "scanned", 0))
	require.NoError(t, addRow(cdcpb.Event_PREWRITE, "c", "rolled back", 0))
	require.NoError(t, addRow(cdcpb.Event_INITIALIZED, "", "", 0))
	require.NoError(t, addRow(cdcpb.Event_ROLLBACK, "c", "", 0))
	require.ErrorContains(t, addRow(cdcpb.Event_COMMIT, "c", "", 0), "has no PREWRITE")
	require.Equal(t, []string{"COMMITTED b=scanned", "COMMITTED a=second flush"}, versions)
}
