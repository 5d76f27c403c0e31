package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/verify/history"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const (
	historyProgressInterval = 10 * time.Second
	replicaReadsUsage       = "send one in five recorded reads to a follower, and one in five as a stale read; their pauses lower the contention"
)

func init() {
	config := history.NewConfig()
	var duration time.Duration
	command := &cobra.Command{
		Use:   "check-history --pd ADDRS",
		Short: "Run contended transactions, record every command, and check the record",
		Long: `Run contended transactions, record every command, and check the record.

The command uses keys of its own and can run beside any other load, and during
faults. It ends after --duration or at the first interrupt, and then reads back the
acknowledged data, for which it waits up to five minutes. The exit status is non-zero
after a violation, or if a part of the record could not be checked.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runCheckHistory(command.Context(), config, duration)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&config.PDAddresses, "pd", nil, "placement addresses (HOST:PORT,...)")
	flags.DurationVar(&duration, "duration", time.Minute, "length of the run")
	flags.IntVar(&config.WorkerCount, "workers", config.WorkerCount, "rounds that run at the same time, each on its own contended keys")
	flags.IntVar(&config.WorkerCount, "lanes", config.WorkerCount, "")
	_ = flags.MarkDeprecated("lanes", "use --workers") // It fails only for an unknown flag.
	flags.DurationVar(&config.DisruptionInterval, "disruption-interval", config.DisruptionInterval, "split or move a region of the contended keys this often; 0 turns that off")
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "random seed")
	flags.Lookup("seed").DefValue = "new for each run"
	flags.StringVar(&config.OutputDirectory, "output-dir", ".", "directory for the record of each round that has a violation")
	flags.BoolVar(&config.UsesReplicaReads, "replica-reads", false, replicaReadsUsage)
	flags.BoolVar(&config.IsTiKV, "tikv", false, "expect TiKV's answers, and omit the requests with which it breaks the guarantees; only TiKV needs this weaker check")
	flags.BoolVar(&config.IsTiKV, "allow-memory-locks", false, "")
	_ = flags.MarkDeprecated("allow-memory-locks", "use --tikv") // It fails only for an unknown flag.
	config.Security.AddClientFlags(flags)
	rootCommand.AddCommand(command)
}

func runCheckHistory(ctx context.Context, config history.Config, duration time.Duration) error {
	if duration <= 0 {
		return fmt.Errorf("--duration is %v, expected a positive duration", duration)
	}
	if err := config.Security.Validate(); err != nil {
		return err
	}
	if len(config.PDAddresses) == 0 {
		return errors.New("--pd is required")
	}
	config.SplitsOnePhaseCommits = config.DisruptionInterval > 0
	frontend.ConfigureClients(config.Security, zapcore.DPanicLevel)
	checker, err := history.Start(ctx, config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	for clock.Sleep(ctx, historyProgressInterval) == nil {
		fmt.Fprintln(os.Stderr, checker.GetReport().FormatCounts())
	}
	report := checker.Stop()
	if fmt.Print(report.Format()); !report.HasPassed() {
		return errReported
	}
	return nil
}
