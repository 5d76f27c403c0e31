package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/spf13/cobra"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/admin"
	"github.com/parvane/kvbridge/internal/ops/migrate"
)

func init() {
	var options adminOptions
	var keyRange keyRangeOptions
	var timestamp timestampFlag
	var tableID int64
	var span mvcc.Span
	config := migrate.NewConfig()
	rateMiB := config.BytesPerSecond / mebibyte
	command := &cobra.Command{
		Use:   "restore-range --pd ADDRS (--table-id ID | --start-key KEY --end-key KEY)",
		Short: "Return one table or key range of a running cluster to an earlier state",
		Long: `Return one table or key range of a running cluster to an earlier state.

The state is the cluster's own at --timestamp, if garbage collection has not passed
that, or that of a restored cluster at --from-pd. The command commits the differences
in many transactions, and then compares again, so stop the writes to the range first.
After an interruption, run it again.` + keySyntaxHelp,
		Args: cobra.NoArgs,
		PreRunE: func(command *cobra.Command, _ []string) (err error) {
			if command.Flags().Changed("table-id") {
				span = mvcc.Span{Start: codec.EncodeInt([]byte("t"), tableID), End: codec.EncodeInt([]byte("t"), tableID+1)}
				err = checkFlagRange("table-id", int(tableID), 1, math.MaxInt-1)
			} else if span, err = keyRange.parseSpan(); err == nil && len(span.Start)+len(span.End) == 0 {
				err = errors.New("set --table-id, or --start-key and --end-key")
			}
			return errors.Join(err, checkFlagRange("rate-mib", rateMiB, 0, maxRateMiB))
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&config.SourceAddresses, "from-pd", nil, "HOST:PORT of the placement members of the cluster to read (default: --pd)")
	flags.Var(&timestamp, "timestamp", "TSO, or time such as 2027-01-09T22:10:49Z, at which to read (default with --from-pd: now)")
	flags.Int64Var(&tableID, "table-id", 0, "TiDB's ID of the table or partition, whose rows and indexes are restored")
	flags.IntVar(&rateMiB, "rate-mib", rateMiB, "limit on the MiB read from the source in a second; 0 is unlimited")
	keyRange.addFlags(command)
	command.Flag("start-key").Usage = "first `KEY` to restore"
	command.MarkFlagsMutuallyExclusive("table-id", "start-key")
	command.MarkFlagsMutuallyExclusive("table-id", "end-key")
	command.MarkFlagsRequiredTogether("start-key", "end-key")
	options.register(command, func(ctx context.Context, _ *admin.Client, _ []string) (err error) {
		if config.TargetAddresses = trimSchemes(options.pdAddresses); !flags.Changed("from-pd") {
			config.SourceAddresses = config.TargetAddresses
		}
		if config.SourceAddresses, err = parseAddresses("from-pd", trimSchemes(config.SourceAddresses)); err != nil {
			return err
		}
		if err := admin.CheckSingleCluster(ctx, "from-pd", config.SourceAddresses, options.security); err != nil {
			return err
		}
		config.Security, config.HasOneCluster, config.BytesPerSecond, config.Progress = options.security, true, rateMiB*mebibyte, os.Stderr
		clusters, err := migrate.Open(ctx, config)
		if err != nil {
			return err
		}
		defer clusters.Close()
		result, err := clusters.RestoreRange(ctx, span, uint64(timestamp))
		if err == nil {
			fmt.Println(result)
		}
		return err
	})
	// The command writes, so its cluster has no default.
	command.Flag("pd").DefValue = "[]"
	command.MarkFlagsOneRequired("pd", "cluster-dir")
}
