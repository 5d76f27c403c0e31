package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/verify/workload"
)

const demoClearTimeout = 15 * time.Second

func init() {
	var options clusterOptions
	load := loadOptions{config: workload.NewConfig()}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a temporary cluster, run the freight workload on it and check the result",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runDemo(command.Context(), options.getConfig(), load, connect.Config.OpenTemporary)
		},
	}
	flags := command.Flags()
	options.addFlags(flags)
	flags.Lookup("key-prefix").Usage = "unused prefix of all keys in FoundationDB, which is kept (default: a random one, which is cleared at the end)"
	flags.Int64Var(&load.config.RowCount, "rows", 50_000, "number of initial rows")
	flags.DurationVar(&load.config.Duration, "duration", 10*time.Second, "length of the measurement")
	flags.Float64Var(&load.config.Rate, "rate", 0, "open-loop transactions a second (default: closed loop)")
	rootCommand.AddCommand(command)
}

// prefixOpener is the type of connect.Config.OpenTemporary.
type prefixOpener func(connect.Config, context.Context, transport.Security) (*connect.TemporaryPrefix, error)

func runDemo(ctx context.Context, config launcher.Config, load loadOptions, openPrefix prefixOpener) (err error) {
	load.config.WarmUp = time.Second
	if err := load.config.Validate(); err != nil {
		return err
	}
	if config.FDBClusterFile == "" {
		return runTemporaryCluster(ctx, config, load)
	}
	// Another cluster can start under an explicit prefix at any time, so only a random one is cleared.
	isPrefixRandom := config.KeyPrefix == ""
	if isPrefixRandom {
		config.KeyPrefix = "demo-" + rand.Text()[:8] + "/"
	}
	store := connect.Config{FDBClusterFile: config.FDBClusterFile, KeyPrefix: config.KeyPrefix}
	prefix, err := openPrefix(store, ctx, config.Security)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, prefix.Close()) }()
	fmt.Fprintln(os.Stderr, "using --key-prefix", config.KeyPrefix)
	if err = runTemporaryCluster(ctx, config, load); !isPrefixRandom {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), demoClearTimeout)
	defer cancel()
	if clearErr := prefix.Clear(ctx); clearErr != nil {
		return errors.Join(err, fmt.Errorf("clear --key-prefix %q: %w", config.KeyPrefix, clearErr))
	}
	return err
}

func runTemporaryCluster(ctx context.Context, config launcher.Config, load loadOptions) (err error) {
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
