package trace

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
)

// batchWrappers maps a request type to its wrapper in BatchCommands.
var batchWrappers = func() map[reflect.Type]reflect.Type {
	wrappers := map[reflect.Type]reflect.Type{}
	for _, wrapper := range (*tikvpb.BatchCommandsRequest_Request)(nil).XXX_OneofWrappers() {
		wrapperType := reflect.TypeOf(wrapper).Elem()
		wrappers[wrapperType.Field(0).Type] = wrapperType
	}
	return wrappers
}()

// wrapBatchRequest returns nil for a command that has no batch form.
func wrapBatchRequest(request proto.Message) *tikvpb.BatchCommandsRequest_Request {
	wrapperType, hasWrapper := batchWrappers[reflect.TypeOf(request)]
	if !hasWrapper {
		return nil
	}
	wrapper, wrapped := reflect.New(wrapperType), &tikvpb.BatchCommandsRequest_Request{}
	wrapper.Elem().Field(0).Set(reflect.ValueOf(request))
	reflect.ValueOf(wrapped).Elem().FieldByName("Cmd").Set(wrapper)
	return wrapped
}

// batchStream is one BatchCommands stream that concurrent calls share.
type batchStream struct {
	stream tikvpb.Tikv_BatchCommandsClient
	// ctx ends, with the cause, when the stream fails.
	ctx context.Context

	// mutex guards lastID and sending.
	mutex  sync.Mutex
	lastID uint64
	// pending maps the ID of each running call to its response channel.
	pending sync.Map
}

func openBatchStream(connection *grpc.ClientConn) (*batchStream, error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	stream, err := tikvpb.NewTikvClient(connection).BatchCommands(ctx)
	if err != nil {
		cancel(err)
		return nil, err
	}
	s := &batchStream{stream: stream, ctx: ctx}
	go func() { cancel(s.receiveResponses()) }()
	return s, nil
}

func (s *batchStream) hasFailed() bool { return s.ctx.Err() != nil }

func (s *batchStream) receiveResponses() error {
	for {
		batch, err := s.stream.Recv()
		if err != nil {
			return err
		}
		if len(batch.RequestIds) != len(batch.Responses) {
			return fmt.Errorf("a BatchCommands message has %d IDs and %d responses", len(batch.RequestIds), len(batch.Responses))
		}
		for index, id := range batch.RequestIds {
			if channel, isPending := s.pending.LoadAndDelete(id); isPending {
				channel.(chan *tikvpb.BatchCommandsResponse_Response) <- batch.Responses[index]
			}
		}
	}
}

func (s *batchStream) call(ctx context.Context, request *tikvpb.BatchCommandsRequest_Request) (proto.Message, error) {
	channel := make(chan *tikvpb.BatchCommandsResponse_Response, 1)
	s.mutex.Lock()
	s.lastID++
	s.pending.Store(s.lastID, channel)
	defer s.pending.Delete(s.lastID)
	err := s.stream.Send(&tikvpb.BatchCommandsRequest{Requests: []*tikvpb.BatchCommandsRequest_Request{request}, RequestIds: []uint64{s.lastID}})
	s.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	select {
	case response := <-channel:
		if response.Cmd == nil {
			return nil, errors.New("the BatchCommands response has no command")
		}
		return reflect.ValueOf(response.Cmd).Elem().Field(0).Interface().(proto.Message), nil
	case <-s.ctx.Done():
		return nil, context.Cause(s.ctx)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
