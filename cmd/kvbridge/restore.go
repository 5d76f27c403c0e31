package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func init() {
	rootCommand.AddCommand(newRestoreCommand(), newPromoteStandbyCommand())
}

func newRestoreCommand() *cobra.Command {
	var store connect.Config
	var request restore.BackupRequest
	var skipsCheck bool
	command := &cobra.Command{
		Use:   "restore --fdb-cluster-file FILE BACKUP_URL",
		Short: "Restore a FoundationDB backup as a cluster of its own",
		Long: `Restore a FoundationDB backup as a cluster of its own.

The command verifies that the backup's files hold the whole cluster, runs fdbrestore
into --key-prefix, checks the restored data, undoes the commits after --timestamp, and
gives the data a new identity. The prefix must be empty unless --replace is set. The
source is not contacted. FoundationDB needs a running backup_agent, and is locked
meanwhile. After an interruption, run the command again.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if request.Backup, err = openBackup(arguments[0]); err != nil {
				return err
			}
			if request.StallTimeout <= 0 {
				return fmt.Errorf("--stall-timeout is %v, expected a positive duration", request.StallTimeout)
			}
			if !command.Flags().Changed("source-key-prefix") {
				request.KeyPrefix = store.KeyPrefix
			}
			return runCopyCommand(command.Context(), store, "fdbrestore", func(target connect.CopyTarget, fdbrestore restore.Tool) (restore.Instant, error) {
				tools := restore.BackupTools{FDBRestore: fdbrestore, FlashBack: restore.FlashBackStore}
				if !skipsCheck {
					tools.Check = checkRestoredData
				}
				return restore.RestoreBackup(command.Context(), target, store.FDBClusterFile, tools, request)
			})
		},
	}
	addCopyTargetFlags(command, &store)
	addStateFlags(command.Flags(), &request.Selection)
	command.Flags().StringVar(&request.KeyPrefix, "source-key-prefix", "", "key prefix of the cluster in the backup (default: --key-prefix)")
	command.Flags().BoolVar(&request.ReplacesCluster, "replace", false, "delete the stopped cluster under --key-prefix, after the backup has been verified")
	command.Flags().DurationVar(&request.StallTimeout, "stall-timeout", restore.DefaultStallTimeout, "abort the restore if the backup agents make no progress for this long")
	command.Flags().BoolVar(&skipsCheck, "skip-check", false, "admit the restored data without 'kvbridge check', which reads all of it")
	return command
}

// checkRestoredData reads without a limit, since the data has no clients yet.
func checkRestoredData(ctx context.Context, db kv.DB) error {
	err := checkStore(ctx, db, mvcc.Span{}, checkOptions{concurrency: mvcc.DefaultCheckConcurrency})
	if errors.Is(err, errReported) {
		return errors.New("it has the problems that are listed above")
	}
	return err
}

func newPromoteStandbyCommand() *cobra.Command {
	var store connect.Config
	command := &cobra.Command{
		Use:   "promote-standby --fdb-cluster-file FILE",
		Short: "End an fdbdr replication and make its destination a cluster of its own",
		Long: `End an fdbdr replication and make its destination a cluster of its own.

The command changes nothing unless the replication has a complete copy of
--key-prefix. It does not contact the source, so the source's commits that have not
been replicated are lost. After an interruption, run the command again.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runCopyCommand(command.Context(), store, "fdbdr", func(target connect.CopyTarget, fdbdr restore.Tool) (restore.Instant, error) {
				return restore.PromoteStandby(command.Context(), target, store.FDBClusterFile, fdbdr)
			})
		},
	}
	addCopyTargetFlags(command, &store)
	return command
}

func addCopyTargetFlags(command *cobra.Command, store *connect.Config) {
	store.AddFlags(command.Flags())
	command.Flag("fdb-cluster-file").Usage = "cluster file of the FoundationDB that receives the data (required)"
	command.Flag("log-addresses").Hidden = true // The stand-in store has no backups.
}

// runCopyCommand calls run, which resets the identity of the data, and prints the result.
func runCopyCommand(ctx context.Context, store connect.Config, toolName string, run func(connect.CopyTarget, restore.Tool) (restore.Instant, error)) error {
	tool, err := restore.FindTool(toolName)
	if err != nil {
		return err
	}
	target, err := store.OpenCopyTarget(ctx)
	if err != nil {
		return err
	}
	defer target.BackEnd.Close()
	instant, err := run(target, tool)
	if err != nil {
		return err
	} else if instant.Version != 0 {
		fmt.Printf("The data is the state at %s, from FoundationDB's version %d.\n", instant.Time, instant.Version)
	} else {
		fmt.Printf("The data is the state at %s.\n", instant.Time)
	}
	ctx, cancel := context.WithTimeout(ctx, storeCommandTimeout)
	defer cancel()
	located, err := connect.AttachLocated(ctx, target.BackEnd, target.KeyPrefix)
	if err != nil {
		return err
	}
	return showNewIdentity(ctx, located)
}
