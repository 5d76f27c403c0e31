package witnessproto

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const serviceName = "kvbridge.witness.v1.Witness"

// Method names a method of Server.
type Method string

// The methods of Server. Only adapters of 955d00c call Append through gRPC; see OpenSocket.
const (
	AppendMethod Method = "Append"
	SealMethod   Method = "Seal"
)

// GetFullName returns the method's HTTP/2 path.
func (m Method) GetFullName() string { return "/" + serviceName + "/" + string(m) }

// Server is the service that a placement member offers to adapters.
type Server interface {
	// Append receives batches of one incarnation, and responds with Message.SyncedCount.
	// The first batch must have every entry that the store may lack. From then on the
	// sender must ignore the member's earlier boots.
	Append(Stream) error
	// Seal receives one request that names a revoked incarnation, and accepts no more of
	// its entries. It responds with those that it has, and with Message.IsComplete.
	Seal(Stream) error
}

// Stream is either end of a call. One goroutine may send while another receives.
type Stream interface {
	Context() context.Context
	// Send blocks only for flow control.
	Send(Message) error
	// Receive returns the next message, which is valid until the next call.
	Receive() (Message, error)
}

type grpcStream struct{ grpcCall }

// grpcCall is the common part of grpc.ClientStream and grpc.ServerStream.
type grpcCall interface {
	Context() context.Context
	SendMsg(message any) error
	RecvMsg(message any) error
}

// Send implements Stream.
func (s grpcStream) Send(message Message) error {
	return s.SendMsg(&wrapperspb.BytesValue{Value: message.Encode()})
}

// Receive implements Stream.
func (s grpcStream) Receive() (Message, error) {
	var envelope wrapperspb.BytesValue
	if err := s.RecvMsg(&envelope); err != nil {
		return Message{}, err
	}
	return DecodeMessage(envelope.Value)
}

// RegisterServer adds the service to registrar.
func RegisterServer(registrar grpc.ServiceRegistrar, server Server) {
	describe := func(method Method, handle func(Stream) error) grpc.StreamDesc {
		return grpc.StreamDesc{StreamName: string(method), ClientStreams: true, ServerStreams: true,
			Handler: func(_ any, stream grpc.ServerStream) error { return handle(grpcStream{stream}) }}
	}
	registrar.RegisterService(&grpc.ServiceDesc{ServiceName: serviceName, HandlerType: (*Server)(nil),
		Streams: []grpc.StreamDesc{describe(AppendMethod, server.Append), describe(SealMethod, server.Seal)}}, server)
}

// OpenStream starts a call, which lasts until ctx ends.
func OpenStream(ctx context.Context, connection grpc.ClientConnInterface, method Method) (Stream, error) {
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method.GetFullName())
	return grpcStream{stream}, err
}
