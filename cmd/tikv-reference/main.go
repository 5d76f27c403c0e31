// Command tikv-reference runs real TiKV nodes behind a PD double, so that the
// tools that take --pd can compare kvbridge with the engine that it replaces.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "tikv-reference", Short: "Run real TiKV nodes behind a PD double, for tests", SilenceUsage: true}
	root.AddCommand(newClusterCommand(), newPDCommand(), newNodeCommand())
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func requireFlags(command *cobra.Command, names ...string) *cobra.Command {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}
