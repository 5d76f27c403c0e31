package server_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/base/clusterid"
	"github.com/parvane/kvbridge/internal/base/transport"
)

// runOnBothTransports gives test a context without a deadline, and one with a deadline, whose streams gRPC-Go serves.
func runOnBothTransports(t *testing.T, test func(ctx context.Context, t *testing.T, f *fixture)) {
	f := startFixture(t)
	t.Run("loop", func(t *testing.T) { test(t.Context(), t, f) })
	f = startFixture(t)
	t.Run("grpc", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		test(ctx, t, f)
	})
}

func openBatchStream(ctx context.Context, t *testing.T, connection *grpc.ClientConn) tikvpb.Tikv_BatchCommandsClient {
	stream, err := tikvpb.NewTikvClient(connection).BatchCommands(ctx)
	require.NoError(t, err)
	return stream
}

func TestResponsesOfOneIterationShareAMessage(t *testing.T) {
	runOnBothTransports(t, func(ctx context.Context, t *testing.T, f *fixture) {
		get, stream := f.putRow(t, 10), openBatchStream(ctx, t, f.connection)
		// A get can wait for a read of the lease, and the first one for its row.
		for attemptCount := 1; ; attemptCount++ {
			require.NoError(t, stream.Send(newGetBatch(get, 100)))
			messageCount := 0
			for responseCount := 0; responseCount < 100; messageCount++ {
				reply, err := stream.Recv()
				require.NoError(t, err)
				responseCount += len(reply.Responses)
			}
			if messageCount == 1 {
				return
			}
			require.Less(t, attemptCount, 100)
		}
	})
}

func TestMessageOfManyCommandsIsAnsweredCompletely(t *testing.T) {
	runOnBothTransports(t, func(ctx context.Context, t *testing.T, f *fixture) {
		const commandCount, messageCount = 20_000, 2
		message, stream := newGetBatch(f.putRow(t, 10), commandCount), openBatchStream(ctx, t, f.connection)
		for index := range messageCount * commandCount {
			if message.RequestIds[index%commandCount] = uint64(index); index%commandCount == commandCount-1 {
				require.NoError(t, stream.Send(message))
			}
		}
		require.NoError(t, stream.CloseSend())
		answeredIDs := map[uint64]bool{}
		reply, err := stream.Recv()
		for ; err == nil; reply, err = stream.Recv() {
			for index, id := range reply.RequestIds {
				require.False(t, answeredIDs[id])
				require.Len(t, reply.Responses[index].GetGet().Value, 10)
				answeredIDs[id] = true
			}
		}
		require.ErrorIs(t, err, io.EOF)
		require.Len(t, answeredIDs, messageCount*commandCount)
	})
}

// The values must survive the reuse of the connection's buffers by the messages that follow them.
func TestValuesOfEveryLengthReturnUnchanged(t *testing.T) {
	runOnBothTransports(t, func(ctx context.Context, t *testing.T, f *fixture) {
		stream := openBatchStream(ctx, t, f.connection)
		var values [][]byte
		var puts []*batchMessage
		var gets batchMessage
		lengths := append([]int{100, 20 << 10, 127 << 10, 200, 1<<20 - 100, 1 << 20, 5 << 20, 300}, slices.Repeat([]int{129 << 10}, 100)...)
		for index, length := range lengths {
			key := []byte{'k', byte(index)}
			values = append(values, bytes.Repeat([]byte{byte(index), 1, 2}, length/3))
			puts = append(puts, &batchMessage{RequestIds: []uint64{0}, Requests: []*batchRequest{{Cmd: &tikvpb.BatchCommandsRequest_Request_RawPut{
				RawPut: &kvrpcpb.RawPutRequest{Context: f.region, Key: key, Value: values[index]}}}}})
			gets.RequestIds = append(gets.RequestIds, uint64(index))
			gets.Requests = append(gets.Requests, &batchRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_RawGet{RawGet: &kvrpcpb.RawGetRequest{Context: f.region, Key: key}}})
		}
		for _, put := range puts {
			require.NoError(t, stream.Send(put))
		}
		for count := 0; count < 2*len(values); {
			reply, err := stream.Recv()
			require.NoError(t, err)
			for index, id := range reply.RequestIds {
				if count++; count > len(values) {
					require.True(t, bytes.Equal(values[id], reply.Responses[index].GetRawGet().Value), "value %d", id)
				} else if count == len(values) {
					require.NoError(t, stream.Send(&gets))
				}
			}
		}
	})
}

func TestCancelledStreamHoldsNoReplyBudget(t *testing.T) {
	runOnBothTransports(t, func(ctx context.Context, t *testing.T, f *fixture) {
		get := f.putRow(t, 200<<10)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		message := newGetBatch(get, 20)
		absent := newGetBatch(&kvrpcpb.GetRequest{Context: f.region, Key: []byte("absent"), Version: get.Version}, 1)
		stream := openBatchStream(ctx, t, f.dialWithSmallWindow(t))
		require.NoError(t, stream.Send(message))
		require.Eventually(t, func() bool { return replybudget.GetReservedBytes() >= 18*200<<10 }, time.Minute, time.Millisecond)
		require.NoError(t, stream.Send(absent))
		require.NoError(t, stream.Send(message))
		cancel()
		require.Eventually(t, func() bool { return replybudget.GetReservedBytes() == 0 }, time.Minute, time.Millisecond)
	})
}

func TestStreamOfAnotherClustersNodeIsRefused(t *testing.T) {
	runOnBothTransports(t, func(ctx context.Context, t *testing.T, f *fixture) {
		connection, err := transport.Security{}.DialGRPC(strings.TrimPrefix(f.connection.Target(), "passthrough:///"), clusterid.NewDialOption(1))
		require.NoError(t, err)
		defer func() { require.NoError(t, connection.Close()) }()
		stream := openBatchStream(ctx, t, connection)
		_ = stream.Send(newGetBatch(&kvrpcpb.GetRequest{Context: f.region, Key: rowKey, Version: 1}, 1))
		_, err = stream.Recv()
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.ErrorContains(t, err, "belongs to cluster")
	})
}

func TestUndecodableMessageEndsItsStream(t *testing.T) {
	runOnBothTransports(t, func(ctx context.Context, t *testing.T, f *fixture) {
		emptyMutations := &batchRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_Prewrite{
			Prewrite: &kvrpcpb.PrewriteRequest{Context: f.region, XXX_unrecognized: bytes.Repeat([]byte{0x12, 0}, 4<<20)}}}
		for expected, message := range map[string]*batchMessage{
			"malformed":       {XXX_unrecognized: []byte{0x0a, 0x7f}},
			"decoding budget": {RequestIds: []uint64{1}, Requests: []*batchRequest{emptyMutations}},
		} {
			stream := openBatchStream(ctx, t, f.connection)
			require.NoError(t, stream.Send(message))
			_, err := stream.Recv()
			require.Equal(t, codes.Internal, status.Code(err))
			require.ErrorContains(t, err, expected)
		}
	})
}
