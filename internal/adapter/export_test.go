package adapter

import (
	"context"

	"google.golang.org/grpc"
)

// CollectGarbage runs one round of the maintenance task.
func (n *Node) CollectGarbage(ctx context.Context) error {
	return (&garbageCollector{node: n}).collect(ctx)
}

// ListServices returns the gRPC services of the node by name.
func (n *Node) ListServices() map[string]grpc.ServiceInfo {
	return n.server.GetServiceInfo()
}
