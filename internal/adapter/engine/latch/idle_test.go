package latch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdleIDChangesWithEveryRequest(t *testing.T) {
	var table, other Table
	first := table.GetIdleID()
	require.Equal(t, first, table.GetIdleID())
	require.NotEqual(t, first, other.GetIdleID())

	request := &Request{}
	request.AddKey([]byte("row"))
	table.Enqueue(request)
	require.Zero(t, table.GetIdleID())
	table.Remove(request)
	second := table.GetIdleID()
	require.NotContains(t, []uint64{0, first}, second)

	table.Remove(table.EnqueueExclusive())
	require.NotContains(t, []uint64{0, first, second}, table.GetIdleID())
}
