package coprocessor_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

func TestRangesOfAQueryShareStoreReads(t *testing.T) {
	const rangeCount = 1000
	db := faultkv.Wrap(memkv.New())
	disableCaches := func(_ int, config *adapter.Config) {
		config.Engine.CacheBytes, config.Engine.CheckpointDelay = 0, 10*time.Millisecond
	}
	client := clusterClient{testcluster.Start(t, testcluster.Options{DB: db, AdapterCount: 1, ConfigureAdapter: disableCaches}).NewClient(), t}
	writes := map[string][]byte{}
	for _, pair := range newNumberTable(3 * rangeCount).Pairs {
		writes[string(pair.Key)] = pair.Value
	}
	client.commit(writes)
	request := newDAGRequest(t, plan.NewDAG(1, numberScan))
	request.StartTs, request.Ranges = client.getTimestamp(), nil
	for index := range int64(rangeCount) {
		request.Ranges = append(request.Ranges, getRowRange(3*index+1, 3*index+3)...)
	}
	var readCount atomic.Int64
	isHeadRead := faultkv.MatchReadKey(getRowKey(0)[:len(getRowKey(0))-8])
	db.FailRead(func(queries []kv.Query) bool {
		if isHeadRead(queries) || slices.ContainsFunc(queries, func(query kv.Query) bool { return query.Begin[0] == segment.RunTable }) {
			readCount.Add(1)
		}
		return false
	}, nil)
	// Until their checkpoint, the rows can come from the overlay alone.
	for deadline := time.Now().Add(time.Minute); readCount.Load() == 0; {
		require.True(t, time.Now().Before(deadline), "no query has read the store")
		require.Len(t, decodeReply(t, client.send(request).Data, intType), 2*rangeCount)
	}
	require.Less(t, readCount.Load(), int64(rangeCount/10))
}
