package main

import (
	"context"
	"fmt"

	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/clusterid"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/upgrade"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/store/connect"
)

func init() {
	rootCommand.AddCommand(newStoreCommand("upgrade-format", "Switch an upgraded cluster to this release's stored format; no downgrade is possible afterwards",
		upgradeFormat))
}

func upgradeFormat(ctx context.Context, store *connect.LocatedStore, security transport.Security) error {
	clusterID, err := coordinator.ReadClusterID(ctx, store)
	if err != nil {
		return err
	}
	dial := func(address string) (*grpc.ClientConn, error) {
		return security.DialGRPC(address, clusterid.NewDialOption(clusterID))
	}
	if err := upgrade.RaiseFormat(ctx, store, dial); err != nil {
		return err
	}
	fmt.Printf("The cluster has stored format %d.\n", topology.SupportedFormat)
	return nil
}
