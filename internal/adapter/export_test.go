package adapter

import "context"

// CollectGarbage runs one round of the maintenance task.
func (n *Node) CollectGarbage(ctx context.Context) error {
	return (&garbageCollector{node: n}).collect(ctx)
}
