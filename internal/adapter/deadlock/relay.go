package deadlock

import (
	"context"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// detectThroughRelay uses the detector at address through the placement leader. It
// returns errDetectorReachable once address answers a direct call.
func (c *client) detectThroughRelay(ctx context.Context, address string) error {
	relayAddress := c.getPlacementAddress()
	if relayAddress == "" {
		return errAddressUnknown
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		relayContext := metadata.AppendToOutgoingContext(ctx, topology.RelayTargetKey, address)
		return c.detectRemotely(relayContext, relayAddress, func() { c.outageStart.Store(nil) })
	})
	group.Go(func() error {
		for clock.Sleep(ctx, probeInterval) == nil {
			if c.isReachable(ctx, address) {
				return errDetectorReachable
			}
		}
		return ctx.Err()
	})
	return group.Wait()
}

// isReachable probes address on a new connection, which has no reconnect backoff.
func (c *client) isReachable(ctx context.Context, address string) bool {
	connection, err := c.config.Dial(address)
	if err != nil {
		return false
	}
	defer func() { _ = connection.Close() }()
	_, err = queryWaits(ctx, connection, 0)
	return err == nil
}
