package server_test

import (
	"testing"
	"time"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

func TestStoreLatencyIsReportedAsWaitTime(t *testing.T) {
	const storeLatency = 20 * time.Millisecond
	key := []byte("absent")
	for name, read := range map[string]func(*fixture) *kvrpcpb.ExecDetailsV2{
		"get": func(f *fixture) *kvrpcpb.ExecDetailsV2 {
			response, _ := f.client.KvGet(t.Context(), &kvrpcpb.GetRequest{Context: f.region, Key: key, Version: 10})
			return response.GetExecDetailsV2()
		},
		"coprocessor": func(f *fixture) *kvrpcpb.ExecDetailsV2 {
			response, _ := f.client.Coprocessor(t.Context(), &wire.Request{
				Context: f.region, Tp: coprocessor.RequestTypeChecksum, StartTs: 10, Ranges: []*wire.KeyRange{{Start: key, End: []byte("z")}},
			})
			return response.GetExecDetailsV2()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			hold := f.store.HoldRead(faultkv.MatchReadKey(key), faultkv.BeforeStore)
			go func() {
				<-hold.Reached()
				time.Sleep(storeLatency)
				hold.Release()
			}()
			startTime := time.Now()
			times := read(f).GetTimeDetailV2()
			require.GreaterOrEqual(t, time.Duration(times.GetWaitWallTimeNs()), storeLatency)
			require.LessOrEqual(t, time.Duration(times.GetProcessWallTimeNs()), time.Since(startTime)-storeLatency)
		})
	}
}
