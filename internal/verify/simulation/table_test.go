package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableChecksReads(t *testing.T) {
	table := &table{prefix: "t"}
	table.addRows(2)
	checkRead := func(timestamp uint64, rowIndex int, value string) error {
		read := tableRead{endIndex: 1, timestamp: timestamp, deletionSequence: table.getDeletionSequence()}
		if value != "" {
			read.values = map[string]string{string(table.formatKey(rowIndex)): value}
		}
		_, err := table.checkRead(read)
		return err
	}
	first, second := map[int]string{0: "a"}, map[int]string{0: "b"}
	table.beginWrite(first, 10)
	require.NoError(t, table.endWrite(first, 20, true))
	require.NoError(t, checkRead(19, 0, ""))
	require.NoError(t, checkRead(20, 0, "a"))
	require.Error(t, checkRead(19, 0, "a"), "a value below its commit timestamp")
	require.Error(t, checkRead(20, 0, ""), "a lost commit")
	require.Error(t, checkRead(19, 1, "a"), "a key outside the range")

	table.beginWrite(second, 30)
	require.NoError(t, checkRead(40, 0, "a"))
	require.NoError(t, checkRead(40, 0, "b"))
	require.Error(t, table.endWrite(second, 35, true), "a commit below an earlier read")

	table.beginDeletion(0, 1)
	require.NoError(t, checkRead(40, 0, "b"))
	table.endDeletion()
	require.NoError(t, checkRead(40, 0, ""))
	require.Error(t, checkRead(20, 0, "a"), "a version that survived a range deletion")
}
