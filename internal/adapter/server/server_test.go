package server_test

import (
	"io"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

type (
	batchRequest = tikvpb.BatchCommandsRequest_Request
	batchMessage = tikvpb.BatchCommandsRequest
)

// fixture is a cluster of one region, with a connection to its owner.
type fixture struct {
	connection *grpc.ClientConn
	client     tikvpb.TikvClient
	store      *faultkv.DB
	// region addresses the only region.
	region *kvrpcpb.Context
}

func startFixture(t *testing.T) *fixture { return startFixtureWithAdapters(t, 1) }

func startFixtureWithAdapters(t *testing.T, adapterCount int, options ...func(*adapter.Config)) *fixture {
	stores := make([]*faultkv.DB, adapterCount)
	cluster := testcluster.Start(t, testcluster.Options{AdapterCount: adapterCount, ConfigureAdapter: func(index int, config *adapter.Config) {
		stores[index] = faultkv.Wrap(config.DB)
		config.DB = stores[index]
		for _, configure := range options {
			configure(config)
		}
	}})
	f := &fixture{store: stores[cluster.FindOwner(nil)]}
	owner, _ := cluster.Adapter(cluster.FindOwner(nil)).Regions().GetOwnerByKey(nil)
	f.region = &kvrpcpb.Context{RegionId: owner.Region.ID, RegionEpoch: owner.Region.Meta().RegionEpoch, Peer: owner.Region.Leader()}
	var err error
	f.connection, err = transport.Security{}.DialGRPC(owner.Address)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.connection.Close()) })
	f.client = tikvpb.NewTikvClient(f.connection)
	return f
}

// exchange sends one message and returns the responses by id, and the error that ended the stream.
func (f *fixture) exchange(t *testing.T, message *batchMessage) (map[uint64]*tikvpb.BatchCommandsResponse_Response, error) {
	stream, err := f.client.BatchCommands(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(message))
	require.NoError(t, stream.CloseSend())
	responses := map[uint64]*tikvpb.BatchCommandsResponse_Response{}
	for {
		reply, err := stream.Recv()
		if err != nil {
			return responses, err
		}
		require.LessOrEqual(t, len(reply.Responses), 128)
		if len(responses) == 0 {
			require.Positive(t, reply.HealthFeedback.GetStoreId())
		}
		for index, id := range reply.RequestIds {
			responses[id] = reply.Responses[index]
		}
	}
}

func TestBatchAnswersEveryRequestThatHasAnID(t *testing.T) {
	const emptyCount = 20_000 // more than a stream runs at once
	message := &batchMessage{}
	for id := range uint64(emptyCount) {
		empty := &tikvpb.BatchCommandsEmptyRequest{TestId: id + 7}
		message.Requests = append(message.Requests, &batchRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_Empty{Empty: empty}})
		message.RequestIds = append(message.RequestIds, id)
	}
	message.Requests = append(message.Requests,
		&batchRequest{},
		&batchRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_GC{GC: &kvrpcpb.GCRequest{}}},
		&batchRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_Get{Get: &kvrpcpb.GetRequest{}}},
		&batchRequest{})
	message.RequestIds = append(message.RequestIds, emptyCount, emptyCount+1, emptyCount+2)

	responses, err := startFixture(t).exchange(t, message)
	require.ErrorIs(t, err, io.EOF)
	require.Len(t, responses, emptyCount+3)
	for id := range uint64(emptyCount) {
		require.Equal(t, id+7, responses[id].GetEmpty().GetTestId())
	}
	require.Nil(t, responses[emptyCount].Cmd)
	require.NotEmpty(t, responses[emptyCount+1].GetGC().GetError().GetAbort())
	require.NotNil(t, responses[emptyCount+2].GetGet().GetRegionError().GetStoreNotMatch())
}

func TestWrongClusterIDFailsTheTransport(t *testing.T) {
	f := startFixture(t)
	request := &kvrpcpb.GetRequest{Context: &kvrpcpb.Context{ClusterId: 1}}
	_, err := f.client.KvGet(t.Context(), request)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	_, err = f.exchange(t, &batchMessage{RequestIds: []uint64{1},
		Requests: []*batchRequest{{Cmd: &tikvpb.BatchCommandsRequest_Request_Get{Get: request}}}})
	require.Equal(t, codes.Canceled, status.Code(err))
	f.region.ClusterId = 1
	split, err := f.client.SplitRegion(t.Context(), &kvrpcpb.SplitRegionRequest{Context: f.region, SplitKeys: [][]byte{[]byte("a")}})
	require.NoError(t, err, "TiKV does not check the cluster of a split")
	require.Len(t, split.Regions, 2)
}

func TestUnknownEnumValueFailsTheTransport(t *testing.T) {
	f := startFixture(t)
	f.region.IsolationLevel = 7
	request := &kvrpcpb.GetRequest{Context: f.region}
	_, err := f.client.KvGet(t.Context(), request)
	require.Equal(t, codes.Internal, status.Code(err))
	responses, err := f.exchange(t, &batchMessage{RequestIds: []uint64{1, 2},
		Requests: []*batchRequest{{}, {Cmd: &tikvpb.BatchCommandsRequest_Request_Get{Get: request}}}})
	require.Equal(t, codes.Canceled, status.Code(err))
	require.Empty(t, responses)
}

func TestUnknownOutcomeFailsOnlyItsTransportAndTheHealthCheck(t *testing.T) {
	f := startFixtureWithAdapters(t, 3)
	checkHealth := func() grpc_health_v1.HealthCheckResponse_ServingStatus {
		response, err := grpc_health_v1.NewHealthClient(f.connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		return response.Status
	}
	require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, checkHealth())
	hold := f.store.HoldCommit(faultkv.MatchWrittenData([]byte("unsettled")), faultkv.AfterStore)
	defer hold.Release()
	go func() {
		<-hold.Reached()
		f.store.CutOff()
	}()
	put := &kvrpcpb.RawPutRequest{Context: f.region, Key: []byte("unsettled"), Value: []byte("value")}
	responses, err := f.exchange(t, &batchMessage{RequestIds: []uint64{1},
		Requests: []*batchRequest{{Cmd: &tikvpb.BatchCommandsRequest_Request_RawPut{RawPut: put}}}})

	require.ErrorIs(t, err, io.EOF)
	require.Nil(t, responses[1].Cmd)
	require.Eventually(t, func() bool { return checkHealth() == grpc_health_v1.HealthCheckResponse_NOT_SERVING }, time.Minute, 10*time.Millisecond,
		"the placement leader stops polling once it has revoked the fence")
}

func TestUnservedRPCsAreUnimplemented(t *testing.T) {
	f := startFixture(t)
	_, err := f.client.KvGC(t.Context(), &kvrpcpb.GCRequest{})
	require.Equal(t, codes.Unimplemented, status.Code(err))
	_, err = f.client.KvImport(t.Context(), &kvrpcpb.ImportRequest{})
	require.Equal(t, codes.Unimplemented, status.Code(err))
}

func TestBatchedWriteIsAnsweredOnlyWithItsOutcome(t *testing.T) {
	for name, isApplied := range map[string]bool{"applied": true, "unknown": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			stream, err := f.client.BatchCommands(t.Context())
			require.NoError(t, err)
			send := func(id uint64, request *batchRequest) {
				require.NoError(t, stream.Send(&batchMessage{RequestIds: []uint64{id}, Requests: []*batchRequest{request}}))
			}
			receive := func(expectedID uint64) *tikvpb.BatchCommandsResponse_Response {
				reply, err := stream.Recv()
				require.NoError(t, err)
				require.Equal(t, []uint64{expectedID}, reply.RequestIds)
				return reply.Responses[0]
			}
			makeGet := func(key string) *batchRequest {
				return &batchRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_Get{
					Get: &kvrpcpb.GetRequest{Context: f.region, Key: []byte(key), Version: 5}}}
			}
			makePrewrite := func(key string) *batchRequest {
				return &batchRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_Prewrite{Prewrite: &kvrpcpb.PrewriteRequest{
					Context: f.region, Mutations: []*kvrpcpb.Mutation{{Key: []byte(key)}}, PrimaryLock: []byte(key), StartVersion: 10}}}
			}
			// The reads cache both keys, so that the later commands need no store read.
			for _, key := range []string{"held", "later"} {
				send(1, makeGet(key))
				require.True(t, receive(1).GetGet().GetNotFound())
			}

			hold := f.store.HoldCommit(faultkv.MatchWrittenData([]byte("held")), faultkv.AfterStore)
			defer hold.Release()
			send(2, makePrewrite("held"))
			<-hold.Reached()
			send(3, makeGet("later"))
			require.True(t, receive(3).GetGet().GetNotFound())
			if isApplied {
				hold.Release()
				response := receive(2).GetPrewrite()
				require.Equal(t, &kvrpcpb.PrewriteResponse{ExecDetailsV2: response.GetExecDetailsV2()}, response)
			} else {
				f.store.CutOff()
				require.Nil(t, receive(2).Cmd)
			}
		})
	}
}
