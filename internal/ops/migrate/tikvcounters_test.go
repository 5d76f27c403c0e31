package migrate

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreportedWritesAreCountedFromMetrics(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `# TYPE tikv_storage_command_total counter
tikv_storage_command_total{type="delete_range"} 1
tikv_storage_command_total{type="prewrite"} 1000
# TYPE tikv_gcworker_gc_task_duration_vec histogram
tikv_gcworker_gc_task_duration_vec_count{task="gc"} 1000
tikv_gcworker_gc_task_duration_vec_count{task="unsafe_destroy_range"} 2
# TYPE tikv_import_ingest_duration histogram
tikv_import_ingest_duration_count{type="ingest"} 4
`)
	}))
	defer server.Close()
	count, err := new(cluster).fetchUnreportedWriteCount(t.Context(), server.Listener.Addr().String())
	require.NoError(t, err)
	require.EqualValues(t, 7, count)
}

func TestComparisonIsReusedOnlyIfUnreportedWritesAreExcluded(t *testing.T) {
	same, raised, restarted, unread := storeCounter{1, 5, true}, storeCounter{1, 6, true}, storeCounter{2, 0, true}, storeCounter{1, 0, false}
	three := storeCounters{1: same, 2: same, 3: same}
	for index, test := range []struct {
		before, after storeCounters
		oldAdapterTS  uint64
		expected      error
	}{
		{nil, nil, 9, nil},
		{nil, nil, 10, ErrNotCompared},
		{nil, three, 0, ErrNotCompared},
		{three, three, 0, nil},
		{three, storeCounters{1: same, 2: same, 3: raised}, 0, ErrNotCompared},
		{three, storeCounters{1: same, 2: same, 3: restarted}, 0, nil},
		{three, storeCounters{1: same, 2: same, 3: {2, 5, true}}, 0, ErrNotCompared},
		{three, storeCounters{1: same, 2: same, 3: unread}, 0, nil},
		{three, storeCounters{1: same, 2: restarted, 3: unread}, 0, ErrNotCompared},
		{storeCounters{1: same}, storeCounters{1: restarted}, 0, ErrNotCompared},
	} {
		current := state{OldAdapterTS: test.oldAdapterTS, Compared: compareRecord{OldestSourceTS: 10, StoreCounters: test.before}}
		require.ErrorIs(t, current.checkNoUnreportedChange(test.after), test.expected, "case %d", index)
	}
}
