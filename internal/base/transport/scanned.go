package transport

import (
	"context"
	"errors"
	"maps"
	"net"

	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// RelayedSocket carries some streams of a Connection whose socket belongs to another transport.
type RelayedSocket interface {
	net.Conn
	GetConnection() *Connection
}

// ServerHandshake implements credentials.TransportCredentials.
func (b *receiveBudget) ServerHandshake(socket net.Conn) (net.Conn, grpccredentials.AuthInfo, error) {
	scanned := &scannedSocket{Conn: socket}
	if relayed, isRelayed := socket.(RelayedSocket); isRelayed {
		scanned.connection, scanned.isRelayed = relayed.GetConnection(), true
	} else {
		scanned.connection = b.newConnection(socket.RemoteAddr(), func() { _ = socket.Close() })
	}
	scanned.scanner = newFrameScanner(scanned)
	return scanned, connectionInfo{scanned.connection}, nil
}

// connectionInfo carries a Connection into the contexts of its RPCs.
type connectionInfo struct{ connection *Connection }

// AuthType implements credentials.AuthInfo. TLS ends below gRPC.
func (connectionInfo) AuthType() string { return "insecure" }

// GetConnection returns the connection of an RPC on a server with GetGRPCOptions.
func GetConnection(ctx context.Context) *Connection {
	client, _ := peer.FromContext(ctx)
	return client.AuthInfo.(connectionInfo).connection
}

// scannedSocket is what gRPC-Go reads and writes. It reserves the messages that pass through it.
type scannedSocket struct {
	net.Conn
	connection *Connection
	// isRelayed means that the other transport counts the bytes and closes connection.
	isRelayed bool
	scanner   *frameScanner
	resets    resetScanner
}

// Write implements net.Conn.
func (s *scannedSocket) Write(buffer []byte) (int, error) {
	s.resets.scan(buffer, s.onStreamReset)
	count, err := s.Conn.Write(buffer)
	if !s.isRelayed {
		s.connection.AddSentBytes(count)
	}
	return count, err
}

// Read implements net.Conn.
func (s *scannedSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if !s.isRelayed {
		s.connection.AddReceivedBytes(count)
	}
	if scanErr := s.scanner.scan(buffer[:count]); scanErr != nil {
		return 0, errors.Join(scanErr, s.Close())
	}
	if len(s.scanner.messages) > MaxConcurrentStreams {
		s.dropAbandonedMessages()
	}
	return count, err
}

// Close implements net.Conn.
func (s *scannedSocket) Close() error {
	if s.isRelayed {
		return s.Conn.Close()
	}
	s.connection.Close()
	return nil
}

// dropAbandonedMessages removes the scanner's state of the streams that the server has ended.
func (s *scannedSocket) dropAbandonedMessages() {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(s.scanner.messages, func(streamID uint32, message partialMessage) bool {
		return c.resetStreams.contains(streamID) || message.isReported && c.reservations[streamID] == nil
	})
}

func (s *scannedSocket) onStreamReset(streamID uint32) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.resetStreams.add(streamID)
	c.release(streamID)
}

func (s *scannedSocket) onMessageStart(streamID uint32, length int64) error {
	wait, err := s.connection.ReserveMessage(streamID, length)
	if wait != nil {
		return wait()
	}
	return err
}

func (s *scannedSocket) onMessageEnd(streamID uint32) { s.connection.ReleaseMessage(streamID) }
