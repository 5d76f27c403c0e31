package deadlock

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// queryTimeout bounds one call of GetWaitForEntries.
	queryTimeout = time.Second
	// maxFilterCount bounds the metadata of a call. A longer filter is not sent.
	maxFilterCount = 64
)

var errAddressUnknown = errors.New("the node's address is unknown")

// peerClient queries the lock waits of other nodes, with one connection for each address.
type peerClient struct {
	dial        func(address string) (*grpc.ClientConn, error)
	mutex       sync.Mutex
	connections map[string]*grpc.ClientConn
}

func (p *peerClient) getConnection(address string) (*grpc.ClientConn, error) {
	if address == "" {
		return nil, errAddressUnknown
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections[address] == nil {
		connection, err := p.dial(address)
		if err != nil {
			return nil, err
		}
		p.connections[address] = connection
	}
	return p.connections[address], nil
}

// closeConnections must follow all other calls.
func (p *peerClient) closeConnections() {
	for _, connection := range p.connections {
		_ = connection.Close()
	}
}

// fetchWaits is queryWaits for the node at address.
func (p *peerClient) fetchWaits(ctx context.Context, address string, waiterTimestamps ...uint64) ([]deadlockpb.WaitForEntry, error) {
	connection, err := p.getConnection(address)
	if err != nil {
		return nil, err
	}
	return queryWaits(ctx, connection, waiterTimestamps...)
}

// queryWaits returns at least the waits of waiterTimestamps, or all waits if that is empty.
func queryWaits(ctx context.Context, connection *grpc.ClientConn, waiterTimestamps ...uint64) ([]deadlockpb.WaitForEntry, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if len(waiterTimestamps) <= maxFilterCount {
		for _, ts := range waiterTimestamps {
			ctx = metadata.AppendToOutgoingContext(ctx, topology.WaiterFilterKey, strconv.FormatUint(ts, 10))
		}
	}
	response, err := deadlockpb.NewDeadlockClient(connection).GetWaitForEntries(ctx, &deadlockpb.WaitForEntriesRequest{})
	return response.GetEntries(), err
}
