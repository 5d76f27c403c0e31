package changedata

import (
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/cdcproto"
)

const (
	smallBufferBytes = 16 << 20
	scannedRowCount  = 600
)

// runWithSmallBuffer gives test a subscription to the region from "z". A scan of the first region has one step of more than a message.
func runWithSmallBuffer(t *testing.T, test func(t *testing.T, f *fixture, healthy *testStream)) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		f.service.memory.Capacity = smallBufferBytes
		f.Split("z")
		f.commitKeys(f.NewRecord(strings.Repeat("v", 1000)), formatKeys(scannedRowCount)...)
		healthy := f.openStream(cdcproto.MultiplexingFeature)
		healthy.requests <- f.newRequest("z", 0)
		healthy.receiveAll()
		test(t, f, healthy)
	})
}

// startStalledScan opens a stream that is not read.
func (f *fixture) startStalledScan(connection *testConnection) *testStream {
	s := f.openStreamOn(connection, cdcproto.MultiplexingFeature)
	s.requests <- f.newRequest("", 0)
	time.Sleep(time.Millisecond)
	return s
}

// startBufferedRead reads s until its end, and returns a stream of the messages.
func (s *testStream) startBufferedRead() *testStream {
	buffered := &testStream{f: s.f, ctx: s.ctx, messages: make(chan *cdcpb.ChangeDataEvent, scannedRowCount)}
	go func() {
		for s.ctx.Err() == nil {
			select {
			case message := <-s.messages:
				_ = buffered.Send(message) // It fails only if s.ctx has ended.
			case <-s.ctx.Done():
			}
		}
	}()
	return buffered
}

func TestStalledStreamsOfOneConnectionLeaveMemoryForOthers(t *testing.T) {
	runWithSmallBuffer(t, func(t *testing.T, f *fixture, healthy *testStream) {
		connection := f.openConnection()
		var stalled []*testStream
		for range 30 {
			stalled = append(stalled, f.startStalledScan(connection))
		}
		require.Less(t, f.service.memory.GetUsed(), int64(smallBufferBytes*2/3))
		time.Sleep(2 * stallTimeout)
		f.Put("z", "1")
		require.Equal(t, []string{"z=1<"}, healthy.receiveAll())
		require.Len(t, f.subscribe(0).receiveAll(), scannedRowCount)

		// The scans without memory have waited for it. They get it in any order, so all streams must be read at once.
		require.NoError(t, connection.ctx.Err())
		for index, s := range stalled {
			stalled[index] = s.startBufferedRead()
		}
		for _, s := range stalled {
			require.Len(t, s.receiveAll(), scannedRowCount)
		}
	})
}

func TestStalledStreamLeavesMemoryForItsConnection(t *testing.T) {
	runFixture(t, ownershiptest.Options{}, func(t *testing.T, f *fixture) {
		const bufferBytes = 256 << 10
		f.service.memory.Capacity = bufferBytes
		f.Split("z")
		connection := f.openConnection()
		sibling, stalled := f.openStreamOn(connection, cdcproto.MultiplexingFeature), f.openStreamOn(connection, cdcproto.MultiplexingFeature)
		sibling.requests <- f.newRequest("z", 0)
		stalled.requests <- f.newRequest("", f.NextTimestamp())
		sibling.receiveAll()
		stalled.receiveAll()
		for range bufferBytes / 2000 {
			f.Put("a", strings.Repeat("v", 1000))
			f.Put("z", "1")
			require.Len(t, sibling.receiveAll(), 1)
		}
		require.NotNil(t, stalled.receiveUntil(f.NextTimestamp()).failure.GetCongested())
	})
}

func TestStalledConnectionsAreEvictedFromAFullBuffer(t *testing.T) {
	runWithSmallBuffer(t, func(t *testing.T, f *fixture, healthy *testStream) {
		for range 20 {
			f.startStalledScan(f.openConnection())
		}
		f.Put("z", "1")
		require.Equal(t, []string{"z=1<"}, healthy.receiveAll())
		require.Len(t, f.subscribe(0).receiveAll(), scannedRowCount)
		require.NoError(t, healthy.ctx.Err())
	})
}
