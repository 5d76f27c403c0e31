package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/ops/admin"
)

func init() {
	var shouldResume, shouldRemove bool
	command := &cobra.Command{
		Use:   "drain ADAPTER",
		Short: "Move all regions off the adapter with that ID or address, and give it no more",
		Args:  cobra.ExactArgs(1),
	}
	command.Flags().BoolVar(&shouldResume, "resume", false, "end the drain, so that the adapter owns regions again")
	command.Flags().BoolVar(&shouldRemove, "remove", false, "also remove the adapter from the cluster; its process must have stopped")
	command.MarkFlagsMutuallyExclusive("resume", "remove")
	new(adminOptions).register(command, func(ctx context.Context, client *admin.Client, args []string) error {
		adapter, err := client.FindAdapter(ctx, args[0])
		name := fmt.Sprintf("adapter %d (%s)", adapter.ID, adapter.Address)
		switch {
		case err != nil:
			return err
		case shouldResume:
			return printOnSuccess(client.ResumeAdapter(ctx, adapter.ID), "%s can own regions", name)
		case !shouldRemove:
			return printOnSuccess(client.DrainAdapter(ctx, adapter.ID), "%s is drained", name)
		}
		isRemoved, err := client.RemoveAdapter(ctx, adapter.ID)
		if err == nil && !isRemoved {
			err = fmt.Errorf("%s is drained but still running: stop it, then repeat this command", name)
		}
		return printOnSuccess(err, "%s is removed", name)
	})
}
