package reference

import (
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
)

type (
	batchCommand  = tikvpb.BatchCommandsRequest_Request
	batchResponse = tikvpb.BatchCommandsResponse_Response
)

func init() { scenarios["batch"] = compareBatchStreams }

// wrapCommand returns request as a command of BatchCommands, or nil if it can only be unary.
func wrapCommand(request proto.Message) *batchCommand {
	command := &batchCommand{}
	for _, wrapper := range command.XXX_OneofWrappers() {
		if variant := reflect.New(reflect.TypeOf(wrapper).Elem()); variant.Elem().Field(0).Type() == reflect.TypeOf(request) {
			variant.Elem().Field(0).Set(reflect.ValueOf(request))
			reflect.ValueOf(command).Elem().FieldByName("Cmd").Set(variant)
			return command
		}
	}
	return nil
}

func unwrapResponse(response *batchResponse) proto.Message {
	if response.GetCmd() == nil {
		return nil
	}
	return reflect.ValueOf(response.Cmd).Elem().Field(0).Interface().(proto.Message)
}

// sendBatch sends one message to the leader and closes the stream. It returns the
// responses by index, and the error that ended the stream unless that is io.EOF.
func (s *session) sendBatch(commands ...*batchCommand) (map[uint64]*batchResponse, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	defer cancel()
	stream, err := tikvpb.NewTikvClient(s.connections[s.leader.StoreId]).BatchCommands(ctx)
	require.NoError(s.t, err)
	message := &tikvpb.BatchCommandsRequest{Requests: commands}
	for index := range commands {
		message.RequestIds = append(message.RequestIds, uint64(index))
	}
	require.NoError(s.t, errors.Join(stream.Send(message), stream.CloseSend()))
	responses := map[uint64]*batchResponse{}
	for {
		reply, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return responses, nil
		} else if err != nil {
			return responses, err
		}
		for index, id := range reply.RequestIds {
			responses[id] = reply.Responses[index]
		}
	}
}

func (s *session) describeBatch(commands ...*batchCommand) string {
	responses, err := s.sendBatch(commands...)
	if err != nil {
		return formatAnswer(nil, err)
	}
	texts := map[uint64]string{}
	for index, response := range responses {
		if texts[index] = "no command"; response.Cmd != nil {
			texts[index] = formatAnswer(unwrapResponse(response), nil)
		}
	}
	return fmt.Sprint(texts)
}

func compareBatchStreams(s *session) {
	buildGet := func(edit func(*kvrpcpb.Context)) *batchCommand {
		request := &kvrpcpb.GetRequest{Context: s.newContext(), Key: s.start, Version: s.lastTS}
		edit(request.Context)
		return wrapCommand(request)
	}
	get := buildGet(func(*kvrpcpb.Context) {})
	s.recordText("no command", s.describeBatch(&batchCommand{}, get))
	s.recordText("empty", s.describeBatch(wrapCommand(&tikvpb.BatchCommandsEmptyRequest{TestId: 7, DelayTime: 20})))
	s.recordText("unknown enum value", s.describeBatch(get, buildGet(func(c *kvrpcpb.Context) { c.Priority = 9 })))
	s.recordText("other cluster", s.describeBatch(buildGet(func(c *kvrpcpb.Context) { c.ClusterId = 1 })))
	responses, err := s.sendBatch(wrapCommand(&kvrpcpb.GetHealthFeedbackRequest{}))
	require.NoError(s.t, err)
	require.Equal(s.t, s.leader.StoreId, responses[0].GetGetHealthFeedback().GetHealthFeedback().GetStoreId())
	s.checkDeviation("garbage collection", s.describeBatch(wrapCommand(&kvrpcpb.GCRequest{Context: s.newContext()})), `^map\[\]$`, "abort")
}
