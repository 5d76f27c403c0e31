package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/tikv/client-go/v2/metrics"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/statusserver"
	"github.com/parvane/kvbridge/internal/ops/admin"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
	"github.com/parvane/kvbridge/internal/verify/workload"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

type loadOptions struct {
	config           workload.Config
	clusterDirectory string
	reportPath       string
	statusAddress    string
	allowsGC         bool
}

func init() {
	options := loadOptions{config: workload.NewConfig()}
	command := &cobra.Command{
		Use:   "load --pd ADDRS",
		Short: "Load data, run checked workloads through client-go, and check the final state",
		Long: `Load data, run checked workloads through client-go, and check the final state.

Progress goes to standard error. The last line of standard output starts with
"tps=... p50_ms=... p99_ms=... errors=... violations=...". The exit status is
non-zero after an error or a violation.

Workloads:
` + workload.DescribeWorkloads(),
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("rows") && options.config.RowCount == 0 {
				return errors.New("--rows is 0, expected a positive number")
			}
			return runLoad(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	options.config.AddFlags(flags)
	flags.StringVar(&options.clusterDirectory, "cluster-dir", "", "data directory of a running 'kvbridge cluster': supplies --pd, and adds server CPU and store operations to the report")
	flags.StringVar(&options.reportPath, "report", "", "also write the report, with histograms and a per-second timeline, to this JSON file")
	flags.StringVar(&options.statusAddress, "status-listen", "", "HOST:PORT for the generator's own metrics and profiles")
	flags.BoolVar(&options.allowsGC, "allow-gc", false, "allow --gc-interval on a cluster that holds other data, whose version history it discards")
	rootCommand.AddCommand(command, newMergeReportsCommand())
}

func runLoad(ctx context.Context, options loadOptions) error {
	config := options.config
	if err := config.Validate(); err != nil {
		return err
	}
	// A mistyped path must not cost the results of a long run.
	if _, err := os.Stat(filepath.Dir(options.reportPath)); err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	if options.clusterDirectory != "" {
		info, err := launcher.ReadInfo(options.clusterDirectory)
		if err != nil {
			return fmt.Errorf("--cluster-dir: %w", err)
		}
		if len(config.PDAddresses) == 0 {
			config.PDAddresses = info.PDAddresses
		}
		config.MonitorServers = func(ctx context.Context) map[string]float64 {
			return flattenUsage(launcher.MonitorUsage(ctx, info, config.Security))
		}
	}
	status, err := statusserver.Start(options.statusAddress, config.Security)
	if err != nil {
		return err
	}
	defer status.Close()
	status.SetReady()
	// The status port also shows client-go's request, backoff and commit-mode counters.
	metrics.RegisterMetrics()
	go measure.KeepLargeInitialStacks(ctx)
	frontend.ConfigureClients(config.Security, getClientLogLevel(ctx))
	if err := admin.CheckSingleCluster(ctx, "pd", trimSchemes(config.PDAddresses), config.Security); err != nil {
		return err
	}
	if config.GCInterval > 0 && !options.allowsGC && len(config.PDAddresses) > 0 {
		if err := checkOnlyWorkloadData(ctx, config.PDAddresses); err != nil {
			return err
		}
	}

	config.Progress = os.Stderr
	report, err := workload.Run(ctx, config)
	if err != nil {
		return err
	}
	return printReport(report, options.reportPath)
}

// checkOnlyWorkloadData protects other clients from --gc-interval, which does not know their transactions.
func checkOnlyWorkloadData(ctx context.Context, pdAddresses []string) error {
	store, err := frontend.Connect(ctx, pdAddresses)
	if err != nil {
		return err
	}
	defer store.Close()
	now, err := txnclient.GetTimestamp(ctx, store)
	if err != nil {
		return err
	}
	key, err := dataset.FindForeignKey(store.GetSnapshot(now))
	if key != nil {
		return fmt.Errorf("--gc-interval discards the version history of the whole cluster, and key %s is not a workload's; --allow-gc permits that",
			admin.Key(key).Describe())
	}
	return err
}

// getClientLogLevel silences client-go, which logs the faults that it recovers
// from as errors, unless --log-level is debug.
func getClientLogLevel(ctx context.Context) zapcore.Level {
	if slog.Default().Enabled(ctx, slog.LevelDebug) {
		return zapcore.InfoLevel
	}
	return zapcore.DPanicLevel
}

func flattenUsage(usage launcher.Usage) map[string]float64 {
	values := map[string]float64{}
	for prefix, group := range map[string]map[string]float64{
		measure.UsageServerCPUPrefix:     usage.CPUSeconds,
		measure.UsageInitialMemoryPrefix: usage.InitialMemory,
		measure.UsagePeakMemoryPrefix:    usage.PeakMemory,
		measure.UsageCounterPrefix:       usage.StoreCounters,
	} {
		for name, value := range group {
			values[prefix+name] = value
		}
	}
	return values
}

// printReport prints report, writes it to path unless that is empty, and
// returns errReported if it has an error or a violation.
func printReport(report *measure.Report, path string) error {
	fmt.Print(report.Format())
	if path != "" {
		if err := report.WriteFile(path); err != nil {
			return fmt.Errorf("--report: %w", err)
		}
	}
	if report.Summary.Errors > 0 || report.Summary.Violations > 0 {
		return errReported
	}
	return nil
}

func newMergeReportsCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:   "merge-reports FILE...",
		Short: "Merge the JSON reports of one load run that was spread over machines",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			reports := make([]*measure.Report, len(paths))
			for i, path := range paths {
				encoded, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				if reports[i], err = measure.ParseReport(encoded); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			merged, err := measure.MergeReports(reports)
			if err != nil {
				return err
			}
			return printReport(merged, outputPath)
		},
	}
	command.Flags().StringVar(&outputPath, "report", "", "also write the merged report to this JSON file")
	return command
}
