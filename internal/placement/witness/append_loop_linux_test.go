package witness_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/loopgrpc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/placement/witness"
	"github.com/parvane/kvbridge/internal/placement/witness/witnesstest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

const clusterID, bootID = 7, 1

// steppedFile announces each sync, and ends it with the test's result.
type steppedFile struct {
	witness.File
	isStepped bool
	started   chan struct{}
	results   chan error
}

func (f *steppedFile) Sync() error {
	if !f.isStepped {
		return nil
	}
	f.started <- struct{}{}
	return <-f.results
}

// countingService reports each message after its handler has taken it.
type countingService struct {
	loopgrpc.Service
	received chan struct{}
}

type countingHandler struct {
	loopgrpc.Handler
	received chan struct{}
}

func (s countingService) OpenStream(stream *loopgrpc.Stream, header loopgrpc.Header) loopgrpc.Handler {
	if handler := s.Service.OpenStream(stream, header); handler != nil {
		return countingHandler{handler, s.received}
	}
	return nil
}

func (h countingHandler) OnMessage(message []byte) {
	h.Handler.OnMessage(message)
	h.received <- struct{}{}
}

// loopFixture is a witness on an event loop. The incarnations 1 and 2 hold their fences.
type loopFixture struct {
	t          *testing.T
	file       *steppedFile
	received   chan struct{}
	connection *grpc.ClientConn
}

func startLoopFixture(t *testing.T) *loopFixture {
	store := memkv.New()
	require.NoError(t, witnessproto.Transact(t.Context(), store, func(transaction *kv.Transaction) error {
		transaction.Set(topology.FenceKey(1), topology.FenceValue(1))
		transaction.Set(topology.FenceKey(2), topology.FenceValue(2))
		return nil
	}))
	file := &steppedFile{File: witnesstest.NewDisk(64 << 10).OpenFile(), started: make(chan struct{}, 8), results: make(chan error)}
	f := &loopFixture{t: t, file: file, received: make(chan struct{}, 1)}
	service, err := witness.Start(t.Context(), witness.Config{DB: store, ClusterID: clusterID, Name: "a", MemberNames: []string{"a", "b", "c"}, File: file})
	require.NoError(t, err)
	file.isStepped = true
	listener, err := transport.Security{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	limits := transport.NewServerLimits()
	front, err := loopgrpc.Start(listener, loopgrpc.Config{Limits: limits, NewService: func(loop *loopgrpc.Loop) loopgrpc.Service {
		return countingService{service.NewAppendLoop(loop.Post), f.received}
	}})
	require.NoError(t, err)
	server := grpc.NewServer(limits.GetGRPCOptions()...)
	witnessproto.RegisterServer(server, service)
	go func() { _ = server.Serve(front) }()
	f.connection, err = transport.Security{}.DialGRPC(listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() {
		close(file.results)
		front.Stop()
		server.Stop()
		require.NoError(t, errors.Join(f.connection.Close(), service.Close()))
	})
	return f
}

func (f *loopFixture) openStream(method witnessproto.Method) witnessproto.Stream {
	stream, err := witnessproto.OpenStream(f.t.Context(), f.connection, method)
	require.NoError(f.t, err)
	return stream
}

func buildRequest(incarnation, index uint64) witnessproto.Message {
	return witnessproto.Message{ClusterID: clusterID, BootID: bootID,
		Batch: witnessproto.Batch{Incarnation: incarnation, Entries: []witnessproto.Entry{{Index: index, Data: []byte{byte(index)}}}}}
}

func (f *loopFixture) sendRequest(stream witnessproto.Stream, request witnessproto.Message) {
	require.NoError(f.t, stream.Send(request))
	<-f.received
}

func (f *loopFixture) requireSyncedCount(stream witnessproto.Stream, expected uint64) {
	response, err := stream.Receive()
	require.NoError(f.t, err)
	require.Equal(f.t, expected, response.SyncedCount)
}

// openAppend returns a stream whose first batch is synced.
func (f *loopFixture) openAppend(incarnation uint64) witnessproto.Stream {
	stream := f.openStream(witnessproto.AppendMethod)
	f.sendRequest(stream, buildRequest(incarnation, 1))
	<-f.file.started
	f.file.results <- nil
	f.requireSyncedCount(stream, 1)
	return stream
}

func TestLoopAcknowledgesOnlyTheBatchesThatPrecededASync(t *testing.T) {
	f := startLoopFixture(t)
	first, second := f.openAppend(1), f.openAppend(2)
	f.sendRequest(first, buildRequest(1, 2))
	<-f.file.started
	f.sendRequest(first, buildRequest(1, 3))
	f.sendRequest(first, buildRequest(1, 4))
	f.sendRequest(second, buildRequest(2, 2))
	f.file.results <- nil
	f.requireSyncedCount(first, 2)

	<-f.file.started
	f.file.results <- nil
	f.requireSyncedCount(first, 4)
	f.requireSyncedCount(second, 2)
	require.Empty(t, f.file.started, "both streams share one sync")
}

func TestLoopAcknowledgesNoFailedSync(t *testing.T) {
	f := startLoopFixture(t)
	stream := f.openAppend(1)
	f.sendRequest(stream, buildRequest(1, 2))
	f.file.results <- errors.New("disk has failed")
	_, err := stream.Receive()
	require.ErrorContains(t, err, "disk has failed")
}

func TestLoopRefusesRevokedSealedAndForeignBatches(t *testing.T) {
	f := startLoopFixture(t)
	requireRefusal := func(stream witnessproto.Stream, request witnessproto.Message, expected string) {
		f.sendRequest(stream, request)
		failure := make(chan error, 1)
		go func() {
			_, err := stream.Receive()
			failure <- err
		}()
		select {
		case err := <-failure:
			require.ErrorContains(t, err, expected)
		case <-f.file.started:
			t.Fatalf("the batch was accepted, expected %q", expected)
		}
	}
	requireRefusal(f.openStream(witnessproto.AppendMethod), buildRequest(3, 1), "sealed")
	requireRefusal(f.openStream(witnessproto.AppendMethod), witnessproto.Message{ClusterID: clusterID, BootID: bootID + 1}, "this witness is boot 1")
	requireRefusal(f.openAppend(2), buildRequest(1, 2), "is on a stream of incarnation 2")

	stream, seal := f.openAppend(1), f.openStream(witnessproto.SealMethod)
	require.NoError(t, seal.Send(buildRequest(1, 1)))
	sealed, err := seal.Receive()
	require.NoError(t, err)
	require.Equal(t, buildRequest(1, 1).Batch.Entries, sealed.Batch.Entries)
	requireRefusal(stream, buildRequest(1, 2), "sealed")
}
