package loopgrpc

import (
	"net"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/parvane/kvbridge/internal/base/transport"
)

// Service is the application's part of one loop.
type Service interface {
	// OpenStream returns the handler of a new RPC, or nil to give the RPC to gRPC-Go. An RPC
	// with a timeout, compression or any header error goes to gRPC-Go without this call.
	OpenStream(stream *Stream, header Header) Handler
	// OnBatchEnd runs once in each iteration, after all reads and before all writes.
	OnBatchEnd()
}

// Handler receives the events of one Stream. A panic in OnMessage or OnHalfClose finishes
// the stream with codes.Internal.
type Handler interface {
	// OnMessage receives one request. Up to MaxBorrowedBytes, its bytes are valid until it returns.
	OnMessage(message []byte)
	// OnHalfClose follows the client's last request. The stream stays open until Finish.
	OnHalfClose()
	// OnClose is the last call. The status was sent, the stream was reset or its connection closed.
	OnClose()
}

// Movable is a Handler whose connection may change loops between two iterations.
type Movable interface {
	// OnLeave is the last call on the old loop.
	OnLeave()
	// OnArrive is the first call on the new loop, whose Service it receives.
	OnArrive(service Service)
}

// Sleeper is a Service that has sources of events other than Loop.Post.
type Sleeper interface {
	// PrepareSleep precedes a wait for events, which those sources must end with Loop.Wake.
	// It returns false if one is ready. A paced loop does not call it.
	PrepareSleep() (canSleep bool)
}

// Config holds the settings of a Server.
type Config struct {
	// NewService is called once for each loop, before Start returns.
	NewService func(*Loop) Service
	// Limits must be those of the gRPC server that accepts the Server's connections.
	Limits *transport.ServerLimits
	// LoopCount is 1 by default. The further loops take connections with Movable handlers while the first is saturated.
	LoopCount int
	// RecordBusyTime, if set, receives the duration of each iteration. All loops call it.
	RecordBusyTime func(time.Duration)
	// MaxMessageBytes bounds a request of a Stream. The default is transport.MaxMessageSize.
	MaxMessageBytes int
}

// Peer identifies the client of a connection.
type Peer struct {
	LocalAddress, RemoteAddress net.Addr
}

// Header is the header list of a request. It is valid until OpenStream returns.
type Header struct {
	// Method is the full name, such as "/pdpb.PD/Tso".
	Method string
	fields headerList
}

// GetMetadata returns a copy of the request's fields other than HTTP/2's pseudo-headers.
// The values of "-bin" keys remain in base64.
func (h Header) GetMetadata() metadata.MD {
	result := metadata.MD{}
	for _, field := range h.fields {
		if !field.IsPseudo() {
			result.Append(field.Name, field.Value)
		}
	}
	return result
}
