package main

import (
	"context"
	"fmt"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/upgrade"
	"github.com/parvane/kvbridge/internal/store/connect"
)

func init() {
	rootCommand.AddCommand(newStoreCommand("upgrade-format", "Switch an upgraded cluster to this release's stored format; no downgrade is possible afterwards",
		withStoreTimeout(upgradeFormat)))
}

func upgradeFormat(ctx context.Context, store *connect.LocatedStore, _ transport.Security) error {
	if err := upgrade.RaiseFormat(ctx, store); err != nil {
		return err
	}
	fmt.Printf("The cluster has stored format %d.\n", topology.SupportedFormat)
	return nil
}
