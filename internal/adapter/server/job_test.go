package server_test

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

func (f *fixture) newPrewrite(key []byte, valueBytes int, startTS uint64) *kvrpcpb.PrewriteRequest {
	return &kvrpcpb.PrewriteRequest{Context: f.region, PrimaryLock: key, StartVersion: startTS, LockTtl: 3000,
		Mutations: []*kvrpcpb.Mutation{{Key: key, Value: bytes.Repeat([]byte("v"), valueBytes)}}}
}

func (f *fixture) newLock(key []byte, startTS uint64) *kvrpcpb.PessimisticLockRequest {
	return &kvrpcpb.PessimisticLockRequest{Context: f.region, PrimaryLock: key, StartVersion: startTS, ForUpdateTs: startTS, LockTtl: 3000,
		ReturnValues: true, WakeUpMode: kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock,
		Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: key}}}
}

func TestReleaseGrantsLockInItsOwnCommit(t *testing.T) {
	for _, valueBytes := range []int{100, 20_000} {
		for _, isOnLoop := range []bool{false, true} {
			t.Run(fmt.Sprintf("value_bytes=%d/on_loop=%t", valueBytes, isOnLoop), func(t *testing.T) {
				f, key := startFixture(t), []byte("hot-row")
				prewritten, err := f.client.KvPrewrite(t.Context(), f.newPrewrite(key, valueBytes, 10))
				require.NoError(t, err)
				require.Empty(t, prewritten.Errors)
				granted := make(chan *kvrpcpb.PessimisticLockResponse, 1)
				go func() {
					response, _ := f.client.KvPessimisticLock(t.Context(), f.newLock(key, 15))
					granted <- response
				}()
				require.Eventually(t, func() bool {
					waits, _ := f.client.GetLockWaitInfo(t.Context(), &kvrpcpb.GetLockWaitInfoRequest{})
					return len(waits.GetEntries()) == 1
				}, time.Minute, time.Millisecond)

				var commitCount atomic.Int64
				defer f.store.HoldCommit(func(commit *kv.Commit) bool {
					if faultkv.MatchWrittenData(key)(commit) {
						commitCount.Add(1)
					}
					return false
				}, faultkv.BeforeStore).Release()
				commit := &kvrpcpb.CommitRequest{Context: f.region, Keys: [][]byte{key}, StartVersion: 10, CommitVersion: 20}
				if isOnLoop {
					_, _ = f.exchange(t, &batchMessage{RequestIds: []uint64{1},
						Requests: []*batchRequest{{Cmd: &tikvpb.BatchCommandsRequest_Request_Commit{Commit: commit}}}})
				} else {
					_, _ = f.client.KvCommit(t.Context(), commit)
				}
				require.Len(t, (<-granted).Results[0].Value, valueBytes)
				require.EqualValues(t, 1, commitCount.Load())
			})
		}
	}
}

func TestClientThatDoesNotReadHoldsNoAdmissionBudget(t *testing.T) {
	f := startFixture(t)
	stream, err := tikvpb.NewTikvClient(f.dialWithSmallWindow(t)).BatchCommands(t.Context())
	require.NoError(t, err)
	// The responses of these locks fill the stream's window.
	for index := range uint64(100) {
		key := fmt.Appendf(nil, "row%d", index)
		request := f.newPrewrite(key, 4000, 10+2*index)
		_, err := f.client.KvPrewrite(t.Context(), request)
		require.NoError(t, err)
		_, err = f.client.KvCommit(t.Context(), &kvrpcpb.CommitRequest{Context: f.region, Keys: [][]byte{key}, StartVersion: request.StartVersion, CommitVersion: request.StartVersion + 1})
		require.NoError(t, err)
		require.NoError(t, stream.Send(&batchMessage{RequestIds: []uint64{index},
			Requests: []*batchRequest{{Cmd: &tikvpb.BatchCommandsRequest_Request_PessimisticLock{PessimisticLock: f.newLock(key, 1000)}}}}))
	}
	for index := range uint64(800) {
		require.NoError(t, stream.Send(&batchMessage{RequestIds: []uint64{100 + index},
			Requests: []*batchRequest{{Cmd: &tikvpb.BatchCommandsRequest_Request_Prewrite{Prewrite: f.newPrewrite(fmt.Appendf(nil, "new%d", index), 200_000, 2000)}}}}))
	}
	// Flow control has made the adapter receive more than its write budget by now.
	require.Eventually(t, func() bool {
		response, err := f.client.KvPrewrite(t.Context(), f.newPrewrite([]byte("other-client"), 10, 3000))
		return err == nil && response.RegionError == nil
	}, time.Minute, 10*time.Millisecond)
}
