package server_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

func TestWriteFinishesAfterItsCallIsCanceled(t *testing.T) {
	for name, send := range map[string]func(context.Context, tikvpb.TikvClient, *kvrpcpb.PrewriteRequest){
		"unary": func(ctx context.Context, client tikvpb.TikvClient, request *kvrpcpb.PrewriteRequest) {
			_, _ = client.KvPrewrite(ctx, request)
		},
		"batch": func(ctx context.Context, client tikvpb.TikvClient, request *kvrpcpb.PrewriteRequest) {
			if stream, err := client.BatchCommands(ctx); err == nil {
				_ = stream.Send(&batchMessage{RequestIds: []uint64{1},
					Requests: []*batchRequest{{Cmd: &tikvpb.BatchCommandsRequest_Request_Prewrite{Prewrite: request}}}})
				_, _ = stream.Recv()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			// A key filter's load could take the held read, or spare the prewrite its own.
			f := startFixtureWithAdapters(t, 1, func(config *adapter.Config) { config.Engine.CacheBytes = 0 })
			// With a record among its keys, the prewrite reads their heads in several store calls.
			const keyCount = 2000
			_, err := f.client.KvBatchRollback(t.Context(), &kvrpcpb.BatchRollbackRequest{Context: f.region, StartVersion: 5, Keys: [][]byte{[]byte("row1")}})
			require.NoError(t, err)
			request := &kvrpcpb.PrewriteRequest{Context: f.region, StartVersion: 10, PrimaryLock: []byte("row0")}
			for index := range keyCount {
				request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Key: fmt.Appendf(nil, "row%d", index)})
			}
			countLocks := func() int {
				response, _ := f.client.KvScanLock(t.Context(), &kvrpcpb.ScanLockRequest{Context: f.region, MaxVersion: 10})
				return len(response.GetLocks())
			}
			hold := f.store.HoldRead(faultkv.MatchReadKey([]byte("row0")), faultkv.AfterStore)
			defer hold.Release()
			ctx, cancel := context.WithCancel(t.Context())
			go func() {
				<-hold.Reached()
				cancel()
			}()
			send(ctx, f.client, request)
			// This call follows the cancellation on the same connection.
			require.Zero(t, countLocks())
			hold.Release()
			require.Eventually(t, func() bool { return countLocks() == keyCount }, 20*time.Second, 10*time.Millisecond)
		})
	}
}
