package latch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// testRequest has one bit of keyMask for each of its keys.
type testRequest struct {
	*Request
	keyMask uint8
}

func enqueueRandomRequest(t *testing.T, random *rand.Rand, table *Table, queue []testRequest) testRequest {
	if random.IntN(10) == 0 {
		return testRequest{table.EnqueueExclusive(), 0xff}
	}
	request := testRequest{Request: &Request{}}
	for range 1 + random.IntN(6) {
		key := byte(random.IntN(8))
		request.AddKey([]byte{key})
		request.keyMask |= 1 << key
	}
	table.Enqueue(request.Request)
	return request
}

func (r testRequest) conflictsWith(other testRequest) bool { return r.keyMask&other.keyMask != 0 }

func TestRequestRunsExactlyWhenNoEarlierOneSharesAKey(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var table Table
		var queue []testRequest
		for range 300 {
			if len(queue) == 0 || len(queue) < 8 && random.IntN(2) == 0 {
				queue = append(queue, enqueueRandomRequest(t, random, &table, queue))
			} else if index := random.IntN(len(queue)); queue[index].FindBlocker() == nil {
				table.Remove(queue[index].Request)
				queue[index].Outcome.Resolve(nil)
				queue = slices.Delete(queue, index, index+1)
			}
			for index, request := range queue {
				require.Equal(t, slices.ContainsFunc(queue[:index], request.conflictsWith), request.FindBlocker() != nil, "seed %d", seed)
			}
			require.Len(t, table.ListRequests(false), len(queue))
		}
	}
}
