package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/tikv/client-go/v2/kv"

	"github.com/parvane/kvbridge/internal/ops/admin"
	"github.com/parvane/kvbridge/internal/ops/migrate"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
)

func init() {
	command := &cobra.Command{
		Use:   "migrate",
		Short: "Move a live cluster's data between TiKV and kvbridge, in either direction",
		Long: `Move a live cluster's data between TiKV and kvbridge, in either direction.

Run copy, then leave follow running, and run compare. Stop all front ends, run
cut-over, and start them on the target. cut-over compares again, during that pause
or with --defer-compare after it. To keep a way back, run follow with --from-pd and
--to-pd exchanged. Every command can be killed and run again, on any machine.
docs/operators/migration.md has the procedure.`,
	}
	command.AddCommand(newCopyCommand(), newCompareCommand(),
		newMigrateCommand("follow", "Apply the source's later commits to the target, until cut-over", runFollow),
		newCutOverCommand(), newReleaseCommand())
	rootCommand.AddCommand(command)
}

func newMigrateCommand(name, summary string, run func(context.Context, *migrate.Migration) error) *cobra.Command {
	config := migrate.NewConfig()
	rateMiB := config.BytesPerSecond / mebibyte
	command := &cobra.Command{Use: name + " --from-pd ADDRS --to-pd ADDRS", Short: summary, Args: cobra.NoArgs}
	flags := command.Flags()
	flags.StringSliceVar(&config.SourceAddresses, "from-pd", nil, "HOST:PORT of the source's PD or placement members (required)")
	flags.StringSliceVar(&config.TargetAddresses, "to-pd", nil, "HOST:PORT of the target's PD or placement members (required)")
	config.Security.AddClientFlags(flags)
	if name != "release" {
		flags.IntVar(&config.Concurrency, "concurrency", config.Concurrency, "ranges that this process copies or compares at a time")
		flags.IntVar(&rateMiB, "rate-mib", rateMiB, "limit on the MiB that this process reads from the source in a second; 0 is unlimited, the default during a write pause")
	}
	if name != "compare" && name != "release" {
		flags.DurationVar(&config.Retention, "retention", config.Retention,
			"how long after this command ends both clusters delay garbage collection, for resuming and for the way back")
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if flags.Changed("cluster-id") && (len(config.SourceAddresses) == 0 || len(config.TargetAddresses) == 0) {
			addresses := slices.Concat(config.SourceAddresses, config.TargetAddresses)
			config.SourceAddresses, config.TargetAddresses, config.HasOneCluster = addresses, addresses, true
		}
		if defers, _ := flags.GetBool("defer-compare"); name == "cut-over" && !defers && !flags.Changed("rate-mib") {
			// The source has no other load, and the writes are paused.
			rateMiB = 0
		}
		var sourceErr, targetErr error
		config.SourceAddresses, sourceErr = parseAddresses("from-pd", trimSchemes(config.SourceAddresses))
		config.TargetAddresses, targetErr = parseAddresses("to-pd", trimSchemes(config.TargetAddresses))
		if err := errors.Join(sourceErr, targetErr,
			checkFlagRange("concurrency", config.Concurrency, 1, 1024), checkFlagRange("rate-mib", rateMiB, 0, maxRateMiB)); err != nil {
			return err
		}
		if config.Retention < time.Minute {
			return fmt.Errorf("--retention is %v, expected at least 1m", config.Retention)
		}
		if err := errors.Join(admin.CheckSingleCluster(command.Context(), "from-pd", config.SourceAddresses, config.Security),
			admin.CheckSingleCluster(command.Context(), "to-pd", config.TargetAddresses, config.Security)); err != nil {
			return err
		}
		config.BytesPerSecond, config.Progress = rateMiB*mebibyte, os.Stderr
		txnclient.Configure(config.Security, getClientLogLevel(command.Context()))
		// Each phase of a transaction is then one request for each region.
		kv.TxnCommitBatchSize.Store(2 * migrate.BatchBytes)
		migration, err := migrate.Open(command.Context(), config)
		if err != nil {
			return err
		}
		defer migration.Close()
		return run(command.Context(), migration)
	}
	return command
}

func newCopyCommand() *cobra.Command {
	var isRepair, joins bool
	command := newMigrateCommand("copy", "Copy one snapshot to an empty target, or the changes since an earlier copy",
		func(ctx context.Context, migration *migrate.Migration) (err error) {
			var result migrate.CopyResult
			if joins {
				result, err = migration.JoinCopy(ctx)
			} else {
				result, err = migration.Copy(ctx, isRepair)
			}
			if err == nil {
				fmt.Println(result)
			}
			return err
		})
	command.Flags().BoolVar(&isRepair, "repair", false, "read both clusters in full, and overwrite or delete whatever differs on the target of an earlier copy")
	command.Flags().BoolVar(&joins, "join", false, "take a share of the ranges of the copy or repair that runs on another machine")
	command.MarkFlagsMutuallyExclusive("repair", "join")
	return command
}

func newCompareCommand() *cobra.Command {
	var options migrate.CompareOptions
	var keyRange keyRangeOptions
	command := newMigrateCommand("compare", "Compare every key and value of both clusters, also while follow runs",
		func(ctx context.Context, migration *migrate.Migration) error {
			result, err := migration.Compare(ctx, options)
			if err != nil {
				return err
			}
			if fmt.Println(result); result.DifferenceCount > 0 {
				return errReported
			}
			return nil
		})
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		options.Span, err = keyRange.parseSpan()
		return err
	}
	keyRange.addFlags(command)
	command.Flags().BoolVar(&options.UsesLastSyncPoint, "at-sync-point", false, "compare as of the last copy or cut-over, ignoring later writes to either cluster")
	return command
}

func newReleaseCommand() *cobra.Command {
	var clusterID uint64
	command := newMigrateCommand("release", "Give up resuming and the way back, and let both clusters collect garbage",
		func(ctx context.Context, migration *migrate.Migration) error {
			if clusterID != 0 {
				return migration.ReleaseCluster(ctx, clusterID)
			}
			return migration.Release(ctx)
		})
	command.Flags().Uint64Var(&clusterID, "cluster-id", 0,
		"instead release the migration with the cluster of this ID, which is gone or has a new identity; one of --from-pd and --to-pd is then enough")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("cluster-id") && clusterID == 0 {
			return errors.New("--cluster-id is 0, which no cluster has; omit the flag to release the migration between --from-pd and --to-pd")
		}
		return nil
	}
	return command
}

func runFollow(ctx context.Context, migration *migrate.Migration) error {
	if err := migration.Follow(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

func newCutOverCommand() *cobra.Command {
	var options migrate.CutOverOptions
	command := newMigrateCommand("cut-over", "Wait for the last commit of a stopped source, compare both clusters, and end follow",
		func(ctx context.Context, migration *migrate.Migration) error {
			options.OnCutOver = func(point migrate.SyncPoint) {
				fmt.Printf("The target has the source's last commit. Start the front ends on it.\n%v\n", point)
			}
			_, err := migration.CutOver(ctx, options)
			return err
		})
	command.Flags().BoolVar(&options.DefersCompare, "defer-compare", false,
		"end the write pause within seconds, assuming that no ingest or range deletion has followed an earlier passed compare; "+
			"the command then goes on to compare the cut-over's snapshot, and exits with the result")
	command.Flags().BoolVar(&options.ReusesCompare, "reuse-compare", false,
		"accept an earlier passed compare of all keys instead of comparing during the write pause; has no such effect if either cluster is TiKV, which does not report all changes")
	command.MarkFlagsMutuallyExclusive("defer-compare", "reuse-compare")
	return command
}
