// Package jsonrpc defines unary gRPC methods between nodes. Messages travel as JSON
// in a protobuf BytesValue, which passes through any protobuf codec.
package jsonrpc

import (
	"context"
	"encoding/json"

	"github.com/gogo/protobuf/types"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Service is the full name of a gRPC service.
type Service string

// Register adds the service to registrar.
func (s Service) Register(registrar grpc.ServiceRegistrar, methods ...grpc.MethodDesc) {
	registrar.RegisterService(&grpc.ServiceDesc{ServiceName: string(s), HandlerType: (*any)(nil), Methods: methods}, s)
}

func (s Service) formatMethod(name string) string { return "/" + string(s) + "/" + name }

// DescribeMethod returns the server's end of a method.
func DescribeMethod[Request, Response any](service Service, name string, method func(context.Context, *Request) (*Response, error)) grpc.MethodDesc {
	handle := func(ctx context.Context, envelope any) (any, error) {
		request := new(Request)
		if err := json.Unmarshal(envelope.(*types.BytesValue).Value, request); err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "%s request: %v", name, err)
		}
		response, err := method(ctx, request)
		if err != nil {
			return nil, err
		}
		text, err := json.Marshal(response)
		return &types.BytesValue{Value: text}, err
	}
	return grpc.MethodDesc{
		MethodName: name,
		Handler: func(server any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			envelope := &types.BytesValue{}
			if err := decode(envelope); err != nil {
				return nil, err
			}
			if interceptor == nil {
				return handle(ctx, envelope)
			}
			return interceptor(ctx, envelope, &grpc.UnaryServerInfo{Server: server, FullMethod: service.formatMethod(name)}, handle)
		},
	}
}

// InvokeMethod calls a method on connection.
func InvokeMethod[Response any](ctx context.Context, connection grpc.ClientConnInterface, service Service, name string, request any) (*Response, error) {
	text, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	envelope := &types.BytesValue{}
	if err := connection.Invoke(ctx, service.formatMethod(name), &types.BytesValue{Value: text}, envelope); err != nil {
		return nil, err
	}
	response := new(Response)
	return response, json.Unmarshal(envelope.Value, response)
}
