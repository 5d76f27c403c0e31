package server

import (
	"errors"
	"sync"

	"google.golang.org/grpc"
)

var errShuttingDown = errors.New("this adapter is shutting down")

// peerConnections holds one connection for each adapter that was forwarded to.
type peerConnections struct {
	dial        func(address string) (*grpc.ClientConn, error)
	mutex       sync.Mutex
	connections map[string]*grpc.ClientConn
	// isClosed refuses the calls of commands that outlive Server.Close. Nothing would close their connections.
	isClosed bool
}

// getConnection takes an address from the topology, never one from a request.
func (p *peerConnections) getConnection(address string) (*grpc.ClientConn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return nil, errShuttingDown
	}
	if connection := p.connections[address]; connection != nil {
		return connection, nil
	}
	connection, err := p.dial(address)
	if err != nil {
		return nil, err
	}
	if p.connections == nil {
		p.connections = map[string]*grpc.ClientConn{}
	}
	p.connections[address] = connection
	return connection, nil
}

func (p *peerConnections) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for _, connection := range p.connections {
		_ = connection.Close() // It fails only if the connection is closed already.
	}
}

// peerCallOption must be passed to every call on these connections.
var peerCallOption = grpc.ForceCodecV2(responseCodec{})
