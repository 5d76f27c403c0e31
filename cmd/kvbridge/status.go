package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/ops/admin"
)

func init() {
	var options adminOptions
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, the store's health, the safe point, the oldest lock and the hottest keys",
		Long: `Show the nodes, the store's health, the safe point, the oldest lock and the hottest keys.

Locks and hot keys are found through the adapters' status ports. The exit
status is non-zero if the output lists a problem.`,
		Args: cobra.NoArgs,
	}
	options.addJSONFlag(command)
	options.register(command, func(ctx context.Context, client *admin.Client, _ []string) error {
		status := client.GetStatus(ctx)
		if err := options.printResult(status); err != nil || len(status.Problems) == 0 {
			return err
		}
		return errReported
	})
}
