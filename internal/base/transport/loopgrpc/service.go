package loopgrpc

import (
	"crypto/tls"
	"net"

	"google.golang.org/grpc/metadata"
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
	// OnMessage receives one request. The bytes are valid until it returns.
	OnMessage(message []byte)
	// OnHalfClose follows the client's last request. The stream stays open until Finish.
	OnHalfClose()
	// OnClose is the last call. The status was sent, the stream was reset or its connection closed.
	OnClose()
}

// Peer identifies the client of a connection.
type Peer struct {
	LocalAddress, RemoteAddress net.Addr
	// TLS is the zero value in plain text.
	TLS tls.ConnectionState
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
