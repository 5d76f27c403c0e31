package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/store/standin/client"
	"github.com/parvane/kvbridge/internal/store/standin/process"
	"github.com/parvane/kvbridge/internal/store/standin/storage"
)

func init() {
	var options storeNodeOptions
	var logAddresses []string
	var failureDomain string
	var cacheMiB, windowMiB uint32
	command := &cobra.Command{
		Use:   "storage",
		Short: "Run a storage node of the stand-in store",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			addresses, err := parseAddresses("log-addresses", logAddresses)
			if err != nil {
				return err
			}
			return options.run(command, func(environment process.Environment) (storeNode, error) {
				return storage.Start(storage.Config{
					Environment: environment, LogAddresses: addresses, FailureDomain: failureDomain,
					CacheBytes: int64(cacheMiB) << 20, WindowBytes: int64(windowMiB) << 20,
				})
			})
		},
	}
	options.addFlags(command, "127.0.0.1:4600")
	flags := command.Flags()
	flags.StringSliceVar(&logAddresses, "log-addresses", nil, "addresses of the log nodes (required)")
	flags.StringVar(&failureDomain, "failure-domain", "",
		"nodes with the same value never share a shard (default: the advertised host, or the whole address on loopback)")
	flags.Uint32Var(&cacheMiB, "cache-mib", storage.DefaultCacheBytes>>20, "size of the block cache")
	flags.Uint32Var(&windowMiB, "window-mib", storage.DefaultWindowBytes>>20, "memory for the last 5 s of writes; beyond it, reads expire sooner")
	command.AddCommand(
		newStoreAdminCommand("exclude ADDRESS", "Move all shards off a storage node", 1, func(ctx context.Context, db *client.DB, args []string) error {
			return db.SetStorageExcluded(ctx, args[0], true)
		}),
		newStoreAdminCommand("include ADDRESS", "Let an excluded storage node hold shards again", 1, func(ctx context.Context, db *client.DB, args []string) error {
			return db.SetStorageExcluded(ctx, args[0], false)
		}),
		newStoreAdminCommand("status", "Print the stand-in store's status as JSON", 0, printStoreStatus),
	)
	rootCommand.AddCommand(command)
}

func printStoreStatus(ctx context.Context, db *client.DB, _ []string) error {
	status, err := db.GetStatus(ctx)
	if err != nil {
		return err
	}
	return printJSON(status)
}
