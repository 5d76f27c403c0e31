package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/tikv/client-go/v2/tikv"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/verify/benchmark"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

type aggregateBenchmarkOptions struct {
	config           benchmark.Config
	store            connect.Config
	security         transport.Security
	pdAddresses      []string
	clusterDirectory string
}

func init() {
	var options aggregateBenchmarkOptions
	command := &cobra.Command{
		Use:   "bench-aggregate --cluster-dir DIR",
		Short: "Measure a pushed-down aggregate beside the store's raw scan rate",
		Long: `Import a table unless it exists, then alternate a raw scan of its records in the
store with this query through client-go, and check both results:

  ` + benchmark.Query + `

The last line has the median rates and their ratio.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.config.Output, options.config.Progress = command.OutOrStdout(), command.ErrOrStderr()
			return options.runBenchmark(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.clusterDirectory, "cluster-dir", "", "data directory of a running 'kvbridge cluster': supplies --pd and --log-addresses")
	flags.StringSliceVar(&options.pdAddresses, "pd", nil, "addresses of the placement nodes")
	flags.Int64Var(&options.config.RowCount, "rows", 10_000_000, "row count of the table")
	flags.IntVar(&options.config.Concurrency, "concurrency", 15, "regions that are read at once")
	flags.IntVar(&options.config.RepeatCount, "repeats", 5, "timed runs of each method")
	options.store.AddFlags(flags)
	options.security.AddClientFlags(flags)
	rootCommand.AddCommand(command)
}

func (o *aggregateBenchmarkOptions) resolveAddresses() error {
	if o.clusterDirectory == "" {
		if len(o.pdAddresses) == 0 {
			return errors.New("either --cluster-dir or --pd is required")
		}
		return nil
	}
	info, err := launcher.ReadInfo(o.clusterDirectory)
	if err != nil {
		return fmt.Errorf("--cluster-dir: %w", err)
	}
	o.pdAddresses, o.store.LogAddresses = info.PDAddresses, nil
	for _, node := range info.Nodes {
		if node.Role == launcher.RoleLog {
			o.store.LogAddresses = append(o.store.LogAddresses, node.Address)
		}
	}
	return nil
}

func (o *aggregateBenchmarkOptions) runBenchmark(ctx context.Context) (err error) {
	if err = o.resolveAddresses(); err != nil {
		return err
	}
	frontend.ConfigureClients(o.security, zapcore.DPanicLevel)
	o.config.Pool, err = frontend.OpenPool(ctx, 1, func(ctx context.Context) (*tikv.KVStore, error) {
		return frontend.Connect(ctx, o.pdAddresses)
	})
	if err != nil {
		return err
	}
	defer o.config.Pool.Close()
	if o.config.Store, err = o.store.Open(ctx, o.security); err != nil {
		return err
	}
	// A default-sized heap would make garbage collection, not the store, limit the raw scan.
	return errors.Join(benchmark.Run(ctx, o.config), o.config.Store.Close())
}
