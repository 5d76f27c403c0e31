package server_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/parvane/kvbridge/internal/adapter/replybudget"
)

// putRow commits a row and returns the request that reads it.
func (f *fixture) putRow(t *testing.T, valueBytes int) *kvrpcpb.GetRequest {
	prewrite := f.newPrewrite(rowKey, valueBytes, 10)
	prewrite.TryOnePc = true
	response, err := f.client.KvPrewrite(t.Context(), prewrite)
	require.NoError(t, err)
	require.NotZero(t, response.OnePcCommitTs)
	return &kvrpcpb.GetRequest{Context: f.region, Key: rowKey, Version: response.OnePcCommitTs}
}

// dialWithSmallWindow returns a connection that buffers 64 KiB of each stream that is not read.
func (f *fixture) dialWithSmallWindow(t *testing.T) *grpc.ClientConn {
	connection, err := grpc.NewClient(f.connection.Target(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection
}

// waitForSteadyReservation returns once some of the reply budget is reserved and the amount stays the same.
func waitForSteadyReservation(t *testing.T) {
	previous := 0
	require.Eventually(t, func() bool {
		reserved := replybudget.GetReservedBytes()
		isSteady := reserved > 0 && reserved == previous
		previous = reserved
		return isSteady
	}, time.Minute, 100*time.Millisecond)
}

func TestStreamsThatAreNotReadLeaveReplyBudgetForOthers(t *testing.T) {
	const valueBytes = 27_000
	f := startFixture(t)
	get, message := f.putRow(t, valueBytes), &batchMessage{}
	for id := range uint64(500) {
		message.RequestIds = append(message.RequestIds, id)
		message.Requests = append(message.Requests, &batchRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_Get{Get: get}})
	}
	// One front end has four connections. Forwarding gives it several streams on each.
	for range 4 {
		client := tikvpb.NewTikvClient(f.dialWithSmallWindow(t))
		for range 5 {
			stream, err := client.BatchCommands(t.Context())
			require.NoError(t, err)
			require.NoError(t, stream.Send(message))
			waitForSteadyReservation(t)
		}
	}
	response, err := f.client.KvGet(t.Context(), get)
	require.NoError(t, err)
	require.Nil(t, response.RegionError)
	require.Len(t, response.Value, valueBytes)
}

func TestConnectionThatHoldsReplyBudgetWithoutReadingIsClosed(t *testing.T) {
	f := startFixture(t)
	get, connection := f.putRow(t, 3<<20), f.dialWithSmallWindow(t)
	isServed := func() bool {
		response, err := f.client.KvGet(t.Context(), get)
		return err == nil && response.RegionError == nil
	}
	for range 100 {
		stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{}, "/tikvpb.Tikv/KvGet")
		if err != nil || stream.SendMsg(get) != nil {
			break // The connection has been closed already.
		}
		_, _ = stream.Header() // It waits for the reply without reading it.
	}
	require.Eventually(t, isServed, time.Minute, 10*time.Millisecond)
}

// waitForEmptyReplyBudget collects the buffers that the closed connections of earlier tests have left.
func waitForEmptyReplyBudget(t *testing.T) {
	require.Eventually(t, func() bool { runtime.GC(); return replybudget.GetReservedBytes() == 0 }, time.Minute, 10*time.Millisecond)
}

func TestSmallUnreadRepliesAreCharged(t *testing.T) {
	const valueBytes, replyCount = 8000, 500
	f := startFixture(t)
	get := f.putRow(t, valueBytes)
	waitForEmptyReplyBudget(t)
	stream, err := tikvpb.NewTikvClient(f.dialWithSmallWindow(t)).BatchCommands(t.Context())
	require.NoError(t, err)
	scan := &kvrpcpb.ScanRequest{Context: f.region, Version: get.Version, Limit: 1}
	// The scans share one message, because a stream whose send blocks may read no further one.
	var message batchMessage
	for id := range uint64(replyCount) {
		message.RequestIds = append(message.RequestIds, id)
		message.Requests = append(message.Requests, &batchRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_Scan{Scan: scan}})
	}
	require.NoError(t, stream.Send(&message))
	require.Eventually(t, func() bool { return replybudget.GetReservedBytes() > valueBytes*replyCount*9/10 }, time.Minute, 10*time.Millisecond)
}

func TestSmallReadsAreRefusedAtTheHardLimit(t *testing.T) {
	f := startFixture(t)
	get, client := f.putRow(t, 4000), tikvpb.NewTikvClient(f.dialWithSmallWindow(t))
	waitForEmptyReplyBudget(t)
	stream, err := client.BatchCommands(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(newGetBatch(get, 100)))
	require.Eventually(t, func() bool { return replybudget.GetReservedBytes() > 256<<10 }, time.Minute, time.Millisecond)
	var others replybudget.Unsent
	defer others.Release()
	for range 257 {
		others.Add(1 << 20)
	}
	response, err := client.KvGet(t.Context(), get)
	require.NoError(t, err)
	require.NotNil(t, response.RegionError.GetReadIndexNotReady())
	response, err = f.client.KvGet(t.Context(), get)
	require.NoError(t, err)
	require.Len(t, response.Value, 4000, "a connection without unread replies is served")
}
