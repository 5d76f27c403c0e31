package server_test

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
)

func countFinishedGets(t *testing.T) (count int) {
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "kvbridge_server_command_seconds" && metric.Label[0].GetValue() == "KvGet" {
				count += int(metric.Histogram.GetSampleCount())
			}
		}
	}
	return count
}

func TestConnectionWithUnreadShortRepliesIsPausedUntilItReads(t *testing.T) {
	// The client's window and the server's queue each take 64 KiB of a stream's replies.
	const streamCount, maxMessageCount, valueBytes = 900, 300, 850
	f := startFixture(t)
	get := f.putRow(t, valueBytes)
	connection, err := transport.Security{}.DialGRPC(f.connection.Target()[len("passthrough:///"):], grpc.WithInitialWindowSize(64<<10))
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	client, streams := tikvpb.NewTikvClient(connection), make([]tikvpb.Tikv_BatchCommandsClient, streamCount)
	for index := range streams {
		streams[index], err = client.BatchCommands(t.Context())
		require.NoError(t, err)
	}
	sentCount, initialCount := 0, countFinishedGets(t)
	for ; err == nil && sentCount < maxMessageCount; sentCount++ {
		for _, stream := range streams {
			require.NoError(t, stream.Send(newGetBatch(get, 1)))
		}
		// The replies to concurrent gets of one stream can share a message, which is then not short.
		for isFinished := false; err == nil && !isFinished; {
			isFinished = countFinishedGets(t)-initialCount >= (sentCount+1)*streamCount
			_, err = client.RawGet(t.Context(), &kvrpcpb.RawGetRequest{Context: get.Context, Key: get.Key})
		}
	}
	require.ErrorContains(t, err, "unread replies")
	_, err = f.client.KvGet(t.Context(), get)
	require.NoError(t, err, "another connection")
	_, err = client.KvCommit(t.Context(), &kvrpcpb.CommitRequest{Context: get.Context, Keys: [][]byte{get.Key}, StartVersion: 1, CommitVersion: 2})
	require.NoError(t, err)
	_, err = client.KvTxnHeartBeat(t.Context(), &kvrpcpb.TxnHeartBeatRequest{Context: get.Context, PrimaryLock: get.Key, StartVersion: 1})
	require.NoError(t, err)
	for _, stream := range streams {
		require.NoError(t, stream.Send(newGetBatch(get, 1)))
	}
	var readers errgroup.Group
	for _, stream := range streams {
		readers.Go(func() error {
			for count := 0; count <= sentCount; {
				message, err := stream.Recv()
				if err != nil {
					return err
				}
				count += len(message.Responses)
			}
			return nil
		})
	}
	require.NoError(t, readers.Wait())
	_, err = client.KvGet(t.Context(), get)
	require.NoError(t, err)
}
