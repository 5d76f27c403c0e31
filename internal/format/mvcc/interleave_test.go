package mvcc

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func echoQueries(queries []kv.Query) []kv.Result {
	results := make([]kv.Result, len(queries))
	for index, query := range queries {
		results[index].Pairs = []kv.Pair{{Key: query.Begin}}
	}
	return results
}

func TestInterleavedTasksGetTheirOwnResultsInBoundedRounds(t *testing.T) {
	const taskCount, maxReadCount, maxQueryCount = 2 * maxRoundQueries, 4, 3
	var interleaver Interleaver
	finishedCount, roundCount := 0, 0
	require.NoError(t, interleaver.RunTasks(taskCount, func(index int) error {
		for readIndex := range index % (maxReadCount + 1) {
			queries := make([]kv.Query, 1+index%maxQueryCount)
			for queryIndex := range queries {
				queries[queryIndex].Begin = fmt.Append(nil, index, readIndex, queryIndex)
			}
			results, err := interleaver.ReadStore(queries)
			require.NoError(t, err)
			require.Equal(t, echoQueries(queries), results)
		}
		finishedCount++
		return nil
	}, func(queries []kv.Query) ([]kv.Result, error) {
		roundCount++
		require.Less(t, len(queries), maxRoundQueries+maxQueryCount)
		return echoQueries(queries), nil
	}))
	require.Equal(t, taskCount, finishedCount)
	require.LessOrEqual(t, roundCount, 2*maxReadCount*maxQueryCount)
}

func TestInterleaverEndsAllTasksAtTheFirstError(t *testing.T) {
	const taskCount = 10
	failure := errors.New("injected failure")
	for _, readErr := range []error{nil, failure} {
		var interleaver Interleaver
		endedCount := 0
		require.ErrorIs(t, interleaver.RunTasks(taskCount, func(index int) (err error) {
			defer func() { endedCount++ }()
			for err == nil {
				if _, err = interleaver.ReadStore([]kv.Query{{}}); err == nil && index == taskCount/2 {
					err = failure
				}
			}
			return err
		}, func(queries []kv.Query) ([]kv.Result, error) { return echoQueries(queries), readErr }), failure)
		require.Equal(t, taskCount, endedCount)
	}
}
