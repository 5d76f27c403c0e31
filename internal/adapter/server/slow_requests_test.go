package server_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/slowlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

// slowLines receives the lines of a slow-request log in JSON.
type slowLines chan map[string]any

func (c slowLines) Write(text []byte) (int, error) {
	var line map[string]any
	err := json.Unmarshal(text, &line)
	c <- line
	return len(text), err
}

// waitForLine returns nil if no line of tableID and stage comes in three intervals of the log.
func (c slowLines) waitForLine(tableID int64, stage string) map[string]any {
	for timeout := time.After(3 * time.Second); ; {
		select {
		case line := <-c:
			if line["table"] == float64(tableID) && line["stage"] == stage {
				return line
			}
		case <-timeout:
			return nil
		}
	}
}

func TestSlowLogNamesTheWaitOfEachCommand(t *testing.T) {
	// A hold outlasts a suspension on the loop, so a wait continues after its command is detached.
	const holdDuration = 300 * time.Millisecond
	for _, isBatched := range []bool{false, true} {
		t.Run(fmt.Sprintf("batched=%t", isBatched), func(t *testing.T) {
			t.Parallel()
			lines := make(slowLines, 100)
			f := startFixtureWithAdapters(t, 1, func(config *adapter.Config) {
				config.Engine.CacheBytes = 0
				config.SlowLog = slowlog.New(holdDuration/2, slog.New(slog.NewJSONHandler(lines, nil)))
			})
			prewrite := func(request *kvrpcpb.PrewriteRequest) {
				if isBatched {
					_, _ = f.exchange(t, newSingleMessage(&batchRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_Prewrite{Prewrite: request}}))
				} else {
					_, _ = f.client.KvPrewrite(t.Context(), request)
				}
			}
			lock := func(request *kvrpcpb.PessimisticLockRequest) {
				if isBatched {
					_, _ = f.exchange(t, newSingleMessage(&batchRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_PessimisticLock{PessimisticLock: request}}))
				} else {
					_, _ = f.client.KvPessimisticLock(t.Context(), request)
				}
			}
			releaseLater := func(hold *faultkv.Hold) {
				<-hold.Reached()
				time.Sleep(holdDuration)
				hold.Release()
			}
			// The region loads at its first command.
			prewrite(f.newPrewrite([]byte("first"), 10, 1))
			scenarios := map[string]func(key []byte){
				"store_read": func(key []byte) {
					// Without a cache, only the store has the chunks of a long value.
					prewrite(f.newPrewrite(key, 20_000, 10))
					_, _ = f.client.KvCommit(t.Context(), &kvrpcpb.CommitRequest{Context: f.region, Keys: [][]byte{key}, StartVersion: 10, CommitVersion: 11})
					go releaseLater(f.store.HoldRead(func(queries []kv.Query) bool { return mvcc.IsChunkKey(queries[0].Begin) }, faultkv.BeforeStore))
					lock(f.newLock(key, 20))
				},
				"commit": func(key []byte) {
					go releaseLater(f.store.HoldCommit(faultkv.MatchWrittenData(key), faultkv.BeforeStore))
					prewrite(f.newPrewrite(key, 10, 10))
				},
				"lock": func(key []byte) {
					prewrite(f.newPrewrite(key, 10, 10))
					waiter := f.newLock(key, 20)
					waiter.WaitTimeout = holdDuration.Milliseconds()
					lock(waiter)
				},
				"latch": func(key []byte) {
					hold := f.store.HoldCommit(faultkv.MatchWrittenData(key), faultkv.BeforeStore)
					go func() { _, _ = f.client.KvPrewrite(t.Context(), f.newPrewrite(key, 10, 10)) }()
					<-hold.Reached()
					go releaseLater(hold)
					prewrite(f.newPrewrite(key, 10, 20))
				},
			}
			var tableID int64
			for _, stage := range slices.Sorted(maps.Keys(scenarios)) {
				// On a busy machine a command can miss its hold, or spend longer in another stage.
				var line map[string]any
				for attempt := 0; line == nil; attempt++ {
					require.Less(t, attempt, 10, "no line has the stage %s", stage)
					tableID++
					scenarios[stage](codec.EncodeRowKey(tableID, 1))
					line = lines.waitForLine(tableID, stage)
				}
				require.EqualValues(t, f.region.RegionId, line["region"])
				require.Contains(t, line["client"], "127.0.0.1:")
				require.LessOrEqual(t, line[stage+"_ms"], line["total_ms"])
			}
		})
	}
}

func newSingleMessage(request *batchRequest) *batchMessage {
	return &batchMessage{RequestIds: []uint64{1}, Requests: []*batchRequest{request}}
}
