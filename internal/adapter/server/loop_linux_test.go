package server_test

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/base/transport"
)

func countMovedConnections() float64 {
	families, _ := prometheus.DefaultGatherer.Gather()
	for _, family := range families {
		if family.GetName() == "kvbridge_transport_loop_moves_total" {
			return family.Metric[0].GetCounter().GetValue()
		}
	}
	return 0
}

func TestEveryCommandIsAnsweredOnceWhileConnectionsChangeLoops(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	f := startFixture(t)
	get, initialMoveCount := f.putRow(t, 10), countMovedConnections()
	var isDone atomic.Bool
	var group errgroup.Group
	for range 8 {
		connection, err := transport.Security{}.DialGRPC(strings.TrimPrefix(f.connection.Target(), "passthrough:///"))
		require.NoError(t, err)
		defer func() { require.NoError(t, connection.Close()) }()
		stream, sentCount := openBatchStream(t.Context(), t, connection), make(chan uint64, 1)
		// The pipelined gets saturate the loop. The other commands outlast a move.
		message, permits := newGetBatch(get, 500), make(chan struct{}, 4000)
		message.Requests[0] = &batchRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_Empty{Empty: &tikvpb.BatchCommandsEmptyRequest{DelayTime: 300}}}
		group.Go(func() error {
			var id uint64
			for !isDone.Load() {
				message.Requests[1] = &batchRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_BatchRollback{
					BatchRollback: &kvrpcpb.BatchRollbackRequest{Context: f.region, StartVersion: 5, Keys: [][]byte{fmt.Append(nil, id)}}}}
				for index := range message.RequestIds {
					permits <- struct{}{}
					message.RequestIds[index], id = id, id+1
				}
				if err := stream.Send(message); err != nil {
					return err
				}
			}
			sentCount <- id
			return stream.CloseSend()
		})
		group.Go(func() error {
			var count, idSum uint64
			reply, err := stream.Recv()
			for ; err == nil; reply, err = stream.Recv() {
				for _, id := range reply.RequestIds {
					<-permits
					count, idSum = count+1, idSum+id
				}
			}
			if !errors.Is(err, io.EOF) {
				return err
			}
			assert.Equal(t, []uint64{<-sentCount, count * (count - 1) / 2}, []uint64{count, idSum})
			return nil
		})
	}
	assert.Eventually(t, func() bool { return countMovedConnections() >= initialMoveCount+5 }, time.Minute, 10*time.Millisecond)
	isDone.Store(true)
	require.NoError(t, group.Wait())
	require.Eventually(t, func() bool { return replybudget.GetReservedBytes() == 0 }, time.Minute, time.Millisecond)
}
