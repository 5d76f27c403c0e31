package witness_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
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

// appendFixture is a witness whose incarnations 1 and 2 hold their fences.
type appendFixture struct {
	t       *testing.T
	file    *steppedFile
	service *witness.Witness
}

func runWithWitness(t *testing.T, test func(*testing.T, *appendFixture)) {
	synctest.Test(t, func(t *testing.T) {
		store := memkv.New()
		require.NoError(t, witnessproto.Transact(t.Context(), store, func(transaction *kv.Transaction) error {
			transaction.Set(topology.FenceKey(1), topology.FenceValue(1))
			transaction.Set(topology.FenceKey(2), topology.FenceValue(2))
			return nil
		}))
		file := &steppedFile{File: witnesstest.NewDisk(64 << 10).OpenFile(), started: make(chan struct{}, 8), results: make(chan error)}
		service, err := witness.Start(t.Context(), witness.Config{DB: store, ClusterID: clusterID, Name: "a", MemberNames: []string{"a", "b", "c"}, File: file})
		require.NoError(t, err)
		file.isStepped = true
		t.Cleanup(func() {
			close(file.results)
			require.NoError(t, service.Close())
		})
		test(t, &appendFixture{t: t, file: file, service: service})
	})
}

func (f *appendFixture) openSocket() witnessproto.Stream {
	client, server := net.Pipe()
	go witnessproto.ServeSocket(f.t.Context(), server, f.service)
	stream, err := witnessproto.OpenSocket(f.t.Context(), client)
	require.NoError(f.t, err)
	return stream
}

// openCall returns a stream through gRPC.
func (f *appendFixture) openCall(method witnessproto.Method) witnessproto.Stream {
	listener, server := transporttest.NewPipeListener(), grpc.NewServer()
	witnessproto.RegisterServer(server, f.service)
	go func() { _ = server.Serve(listener) }() // It returns at Stop.
	connection, err := transport.Security{}.DialGRPC("witness", grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		return listener.DialContext(ctx)
	}))
	require.NoError(f.t, err)
	f.t.Cleanup(func() {
		server.Stop()
		require.NoError(f.t, connection.Close())
	})
	stream, err := witnessproto.OpenStream(f.t.Context(), connection, method)
	require.NoError(f.t, err)
	return stream
}

func buildRequest(incarnation, index uint64) witnessproto.Message {
	return witnessproto.Message{ClusterID: clusterID, BootID: bootID,
		Batch: witnessproto.Batch{Incarnation: incarnation, Entries: []witnessproto.Entry{{Index: index, Data: []byte{byte(index)}}}}}
}

func (f *appendFixture) sendRequest(stream witnessproto.Stream, request witnessproto.Message) {
	require.NoError(f.t, stream.Send(request))
	synctest.Wait()
}

func (f *appendFixture) requireSyncedCount(stream witnessproto.Stream, expected uint64) {
	response, err := stream.Receive()
	require.NoError(f.t, err)
	require.Equal(f.t, expected, response.SyncedCount)
}

// openAppend returns a stream whose first batch is synced.
func (f *appendFixture) openAppend(incarnation uint64) witnessproto.Stream {
	stream := f.openSocket()
	f.sendRequest(stream, buildRequest(incarnation, 1))
	<-f.file.started
	f.file.results <- nil
	f.requireSyncedCount(stream, 1)
	return stream
}

func TestAppendAcknowledgesOnlyTheBatchesThatPrecededASync(t *testing.T) {
	runWithWitness(t, func(t *testing.T, f *appendFixture) {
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
	})
}

func TestAppendAcknowledgesNoFailedSync(t *testing.T) {
	runWithWitness(t, func(t *testing.T, f *appendFixture) {
		stream := f.openAppend(1)
		f.sendRequest(stream, buildRequest(1, 2))
		f.file.results <- errors.New("disk has failed")
		_, err := stream.Receive()
		require.ErrorContains(t, err, "disk has failed")
	})
}

func TestAppendRefusesRevokedSealedAndForeignBatches(t *testing.T) {
	runWithWitness(t, func(t *testing.T, f *appendFixture) {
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
		requireRefusal(f.openSocket(), buildRequest(3, 1), "sealed")
		requireRefusal(f.openSocket(), witnessproto.Message{ClusterID: clusterID, BootID: bootID + 1}, "this witness is boot 1")
		requireRefusal(f.openAppend(2), buildRequest(1, 2), "is on a stream of incarnation 2")

		stream, seal := f.openAppend(1), f.openCall(witnessproto.SealMethod)
		require.NoError(t, seal.Send(buildRequest(1, 1)))
		sealed, err := seal.Receive()
		require.NoError(t, err)
		require.Equal(t, buildRequest(1, 1).Batch.Entries, sealed.Batch.Entries)
		requireRefusal(stream, buildRequest(1, 2), "sealed")
	})
}

// Adapters of 955d00c know no other way.
func TestAppendIsServedThroughGRPC(t *testing.T) {
	runWithWitness(t, func(_ *testing.T, f *appendFixture) {
		stream := f.openCall(witnessproto.AppendMethod)
		f.sendRequest(stream, buildRequest(1, 1))
		f.file.results <- nil
		f.requireSyncedCount(stream, 1)
	})
}
