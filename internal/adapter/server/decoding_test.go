package server_test

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/stats"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/wirecheck"
)

func TestRequestsThatExhaustTheDecoderAreRefused(t *testing.T) {
	f, lock := startFixture(t), &kvrpcpb.LockInfo{}
	for range wirecheck.MaxDepth {
		lock = &kvrpcpb.LockInfo{SharedLockInfos: []*kvrpcpb.LockInfo{lock}}
	}
	put := &kvrpcpb.RawBatchPutRequest{Context: f.region, Pairs: []*kvrpcpb.KvPair{{Key: rowKey, Value: rowValue, Error: &kvrpcpb.KeyError{Locked: lock}}}}
	_, err := f.client.RawBatchPut(t.Context(), put)
	require.ErrorContains(t, err, "recursion limit")
	_, err = f.exchange(t, &batchMessage{RequestIds: []uint64{1}, Requests: []*batchRequest{{Cmd: &tikvpb.BatchCommandsRequest_Request_RawBatchPut{RawBatchPut: put}}}})
	require.ErrorContains(t, err, "recursion limit")

	emptyMutations := bytes.Repeat([]byte{0x12, 0}, 4<<20)
	_, err = f.client.KvPrewrite(t.Context(), &kvrpcpb.PrewriteRequest{Context: f.region, XXX_unrecognized: emptyMutations})
	require.ErrorContains(t, err, "decoding budget")
}

// payloadRecorder is a stats.Handler that reports each received message.
type payloadRecorder chan stats.InPayload

func (payloadRecorder) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (payloadRecorder) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (payloadRecorder) HandleConn(context.Context, stats.ConnStats)                       {}
func (r payloadRecorder) HandleRPC(_ context.Context, event stats.RPCStats) {
	if payload, isReceived := event.(*stats.InPayload); isReceived {
		r <- *payload
	}
}

func TestRepliesToCompressedRequestsAreUncompressed(t *testing.T) {
	const valueBytes = 100_000
	f, payloads := startFixture(t), make(payloadRecorder, 2)
	get := f.putRow(t, valueBytes)
	connection, err := transport.Security{}.DialGRPC(f.connection.Target()[len("passthrough:///"):],
		grpc.WithStatsHandler(payloads), grpc.WithDefaultCallOptions(grpc.UseCompressor(gzip.Name)))
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	f.client = tikvpb.NewTikvClient(connection)
	_, err = f.client.KvGet(t.Context(), get)
	require.NoError(t, err)
	responses, _ := f.exchange(t, newGetBatch(get, 1))
	require.Len(t, responses[0].GetGet().GetValue(), valueBytes)
	for range 2 {
		require.Greater(t, (<-payloads).CompressedLength, valueBytes)
	}
}

func newGetBatch(get *kvrpcpb.GetRequest, count int) *batchMessage {
	return &batchMessage{RequestIds: make([]uint64, count), Requests: slices.Repeat([]*batchRequest{{Cmd: &tikvpb.BatchCommandsRequest_Request_Get{Get: get}}}, count)}
}
