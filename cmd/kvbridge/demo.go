package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/verify/workload"
)

func init() {
	var options clusterOptions
	load := loadOptions{config: workload.NewConfig()}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a temporary cluster, run the freight workload on it and check the result",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runDemo(command.Context(), options.getConfig(), load)
		},
	}
	flags := command.Flags()
	options.addFlags(flags)
	flags.Int64Var(&load.config.RowCount, "rows", 50_000, "number of initial rows")
	flags.DurationVar(&load.config.Duration, "duration", 10*time.Second, "length of the measurement")
	flags.Float64Var(&load.config.Rate, "rate", 0, "open-loop transactions a second (default: closed loop)")
	rootCommand.AddCommand(command)
}

func runDemo(ctx context.Context, config launcher.Config, load loadOptions) (err error) {
	load.config.WarmUp = time.Second
	if err := load.config.Validate(); err != nil {
		return err
	}
	if config.DataDirectory, err = os.MkdirTemp("", "kvbridge-demo-"); err != nil {
		return err
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			err = fmt.Errorf("%w (the nodes' logs are in %s)", err, config.DataDirectory)
			return
		}
		_ = os.RemoveAll(config.DataDirectory)
	}()
	config.BasePort = launcher.AnyBasePort
	fmt.Fprintln(os.Stderr, "starting a cluster in", config.DataDirectory)
	c, err := launcher.Start(ctx, config)
	if err != nil {
		return err
	}
	// The data is discarded, so there is nothing to hand over.
	defer c.Kill()
	fmt.Fprintln(os.Stderr, "started", describeNodes(c))
	load.clusterDirectory = config.DataDirectory
	return runLoad(ctx, load)
}
