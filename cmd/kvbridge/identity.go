package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/store/connect"
)

const storeCommandTimeout = 2 * time.Minute

func init() {
	command := &cobra.Command{Use: "identity", Short: "Show or change which cluster the stored data belongs to"}
	command.AddCommand(
		newStoreCommand("show", "Print the cluster ID and the store's location; fail if nodes would refuse the data",
			withStoreTimeout(showIdentity)),
		newResetCommand(),
		newStoreCommand("confirm-move", "Keep the identity of a store whose addresses all changed while no node ran", withStoreTimeout(confirmMove)))
	rootCommand.AddCommand(command)
}

// storeAction runs a command on an open store.
type storeAction func(context.Context, *connect.LocatedStore, transport.Security) error

// withStoreTimeout bounds run by storeCommandTimeout.
func withStoreTimeout(run storeAction) storeAction {
	return func(ctx context.Context, store *connect.LocatedStore, security transport.Security) error {
		ctx, cancel := context.WithTimeout(ctx, storeCommandTimeout)
		defer cancel()
		return run(ctx, store, security)
	}
}

// newStoreCommand returns a command that selects its store as `check` does, and needs no running node.
func newStoreCommand(name, summary string, run storeAction) *cobra.Command {
	var options checkOptions
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.clusterDirectory != "" {
				if err := options.selectClusterStore(); err != nil {
					return err
				}
			}
			ctx, cancel := context.WithTimeout(command.Context(), storeCommandTimeout)
			defer cancel()
			store, err := options.store.OpenLocated(ctx, options.security)
			if err != nil {
				return err
			}
			defer store.Close()
			return run(command.Context(), store, options.security)
		},
	}
	command.Flags().StringVar(&options.clusterDirectory, "cluster-dir", "", "data directory of a running 'kvbridge cluster'; selects its store")
	options.store.AddFlags(command.Flags())
	options.security.AddClientFlags(command.Flags())
	return command
}

func showIdentity(ctx context.Context, store *connect.LocatedStore, _ transport.Security) error {
	clusterID, err := coordinator.ReadClusterID(ctx, store)
	if err != nil {
		return err
	}
	binding, actual, err := store.LoadBinding(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("cluster_id=%d store=%s addresses=%s key_prefix=%q\n", clusterID, actual.InstanceID, strings.Join(actual.Addresses, ","), actual.KeyPrefix)
	return binding.CheckLocation(actual)
}

func showNewIdentity(ctx context.Context, store *connect.LocatedStore) error {
	fmt.Println("Start the placement members with empty data directories, then the adapters, then the SQL layer.")
	return showIdentity(ctx, store, transport.Security{})
}

func newResetCommand() *cobra.Command {
	var options restore.ResetOptions
	command := newStoreCommand("reset", "Make data that was copied without restore or promote-standby a cluster of its own",
		func(ctx context.Context, store *connect.LocatedStore, security transport.Security) error {
			options.Security = security
			if _, err := restore.ResetIdentity(ctx, store, options); err != nil {
				return err
			}
			return showNewIdentity(ctx, store)
		})
	command.Flags().BoolVar(&options.AssumesComplete, "assume-complete", false,
		"state that the copy which wrote the data has completed, which this command cannot verify (required)")
	command.Flags().BoolVar(&options.AssumesStopped, "assume-stopped", false,
		"accept recorded nodes whose addresses do not refuse connections, as after the loss of their machines")
	return command
}

func confirmMove(ctx context.Context, store *connect.LocatedStore, security transport.Security) error {
	if err := store.ConfirmMove(ctx); err != nil {
		return err
	}
	return showIdentity(ctx, store, security)
}
