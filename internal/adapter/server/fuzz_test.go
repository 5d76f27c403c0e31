package server_test

import (
	"bytes"
	"context"
	"log/slog"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	pingcaplog "github.com/pingcap/log"
	"github.com/stretchr/testify/require"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
	"github.com/parvane/kvbridge/internal/verify/trace"
)

const (
	// fuzzRequestTimeout ends a request that waits, as a lock wait does.
	fuzzRequestTimeout = 200 * time.Millisecond
	maxFuzzRegionCount = 8
)

// rpcMethod is a unary RPC of tikvpb.Tikv.
type rpcMethod struct {
	reflect.Method
	requestType reflect.Type
	// batchWrapper is the request's oneof type in BatchCommands, or nil.
	batchWrapper reflect.Type
}

func listUnaryMethods() (methods []rpcMethod) {
	wrappers := map[reflect.Type]reflect.Type{}
	for _, wrapper := range (&tikvpb.BatchCommandsRequest_Request{}).XXX_OneofWrappers() {
		wrapperType := reflect.TypeOf(wrapper).Elem()
		wrappers[wrapperType.Field(0).Type] = wrapperType
	}
	for method := range reflect.TypeFor[tikvpb.TikvClient]().Methods() {
		if method.Type.NumIn() == 3 && method.Type.Out(0).Kind() == reflect.Pointer {
			methods = append(methods, rpcMethod{method, method.Type.In(1), wrappers[method.Type.In(1)]})
		}
	}
	return methods
}

// panicRecorder keeps the log line of a panic that the server has recovered from.
type panicRecorder struct{ line atomic.Pointer[string] }

func (r *panicRecorder) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("panic")) {
		r.line.Store(new(string(line)))
	}
	return len(line), nil
}

// routeRequest addresses the request to the region of key, so that it passes the region checks.
func routeRequest(request reflect.Value, regions *ownership.Manager, key []byte) {
	field := request.Elem().FieldByName("Context")
	if !field.IsValid() || field.Type() != reflect.TypeFor[*kvrpcpb.Context]() {
		return
	}
	if field.IsNil() {
		field.Set(reflect.ValueOf(&kvrpcpb.Context{}))
	}
	setRegion(field.Interface().(*kvrpcpb.Context), regions, key)
}

func setRegion(target *kvrpcpb.Context, regions *ownership.Manager, key []byte) *kvrpcpb.Context {
	owner, _ := regions.GetOwnerByKey(key)
	target.RegionId, target.RegionEpoch, target.Peer = owner.Region.ID, owner.Region.Meta().RegionEpoch, owner.Region.Leader()
	return target
}

func sendInBatch(ctx context.Context, connection *grpc.ClientConn, method rpcMethod, request reflect.Value) {
	wrapper, wrapped := reflect.New(method.batchWrapper), &tikvpb.BatchCommandsRequest_Request{}
	wrapper.Elem().Field(0).Set(request)
	reflect.ValueOf(wrapped).Elem().FieldByName("Cmd").Set(wrapper)
	// gRPC-Go would serve a stream that has a deadline.
	streamContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, cancel)
	stream, err := tikvpb.NewTikvClient(connection).BatchCommands(streamContext)
	if err == nil && stream.Send(&tikvpb.BatchCommandsRequest{Requests: []*tikvpb.BatchCommandsRequest_Request{wrapped}, RequestIds: []uint64{1}}) == nil {
		_, _ = stream.Recv()
	}
}

func addSeeds(f *testing.F, methods []rpcMethod) {
	const seedsPerMethod = 6
	requests := []proto.Message{&coprocessor.Request{Tp: 103, Ranges: []*coprocessor.KeyRange{{Start: []byte("t1"), End: []byte("t2")}}}}
	for _, step := range trace.Generate(1, trace.GeneratorOptions{StepCount: 3000, HasInvalidRequests: true}) {
		requests = append(requests, step.Request)
	}
	for index, method := range methods {
		f.Add(uint8(index), false, false, []byte{}, []byte{})
		f.Add(uint8(index), true, true, []byte{}, []byte{})
		seedCount := 0
		for _, request := range requests {
			if reflect.TypeOf(request) == method.requestType && seedCount < seedsPerMethod {
				encoded, err := proto.Marshal(request)
				require.NoError(f, err)
				seedCount++
				f.Add(uint8(index), seedCount%2 == 0, true, []byte("k"), encoded)
			}
		}
	}
}

// FuzzDispatch sends any request that decodes to a running adapter, which must
// not panic. Its data persists, so requests meet the locks of earlier ones.
func FuzzDispatch(f *testing.F) {
	var recorder panicRecorder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&recorder, nil)))
	pingcaplog.ReplaceGlobals(zap.NewNop(), &pingcaplog.ZapProperties{Level: zap.NewAtomicLevel()})
	methods := listUnaryMethods()
	addSeeds(f, methods)
	cluster := testcluster.Start(f, testcluster.Options{AdapterCount: 1})
	regions := cluster.Adapter(cluster.FindOwner(nil)).Regions()
	connection, err := transport.Security{}.DialGRPC(cluster.Adapter(0).Address())
	require.NoError(f, err)
	defer connection.Close()

	f.Fuzz(func(t *testing.T, methodIndex uint8, isBatched, isRouted bool, routeKey, encoded []byte) {
		method := methods[int(methodIndex)%len(methods)]
		request := reflect.New(method.requestType.Elem())
		if proto.Unmarshal(encoded, request.Interface().(proto.Message)) != nil ||
			method.Name == "SplitRegion" && regions.Topology().RegionCount() >= maxFuzzRegionCount {
			return
		}
		if isRouted {
			routeRequest(request, regions, routeKey)
		}
		ctx, cancel := context.WithTimeout(t.Context(), fuzzRequestTimeout)
		defer cancel()
		if isBatched && method.batchWrapper != nil {
			sendInBatch(ctx, connection, method, request)
		} else {
			reflect.ValueOf(tikvpb.NewTikvClient(connection)).MethodByName(method.Name).Call([]reflect.Value{reflect.ValueOf(ctx), request})
		}
		if line := recorder.line.Swap(nil); line != nil {
			t.Fatalf("%s(%v): %s", method.Name, request, *line)
		}
		// A flashback mark would stop all later requests at the region checks.
		if owner, _ := regions.GetOwnerByKey(routeKey); owner.Region.IsInFlashback && method.Name != "KvPrepareFlashbackToVersion" {
			_, _ = regions.ClearFlashback(t.Context(), setRegion(&kvrpcpb.Context{}, regions, routeKey))
		}
	})
}
