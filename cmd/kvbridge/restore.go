package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/store/connect"
)

func init() {
	rootCommand.AddCommand(newRestoreCommand(), newPromoteStandbyCommand())
}

func newRestoreCommand() *cobra.Command {
	var store connect.Config
	var request restore.BackupRequest
	var timestamp timestampFlag
	command := &cobra.Command{
		Use:   "restore --fdb-cluster-file FILE BACKUP_URL",
		Short: "Restore a FoundationDB backup as a cluster of its own",
		Long: `Restore a FoundationDB backup as a cluster of its own.

The command verifies the checksums of 'kvbridge backup', runs fdbrestore into
--key-prefix, which must be empty, undoes the commits after --timestamp, and gives
the data a new identity. It does not contact the source. FoundationDB needs a running
backup_agent, and is locked meanwhile. After an interruption, run the command again.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if request.Backup, err = openBackup(arguments[0]); err != nil {
				return err
			}
			request.Timestamp = uint64(timestamp)
			if !command.Flags().Changed("source-key-prefix") {
				request.KeyPrefix = store.KeyPrefix
			}
			return runCopyCommand(command.Context(), store, "fdbrestore", func(target connect.CopyTarget, fdbrestore restore.Tool) error {
				tools := restore.BackupTools{FDBRestore: fdbrestore, FlashBack: restore.FlashBackStore}
				return restore.RestoreBackup(command.Context(), target, store.FDBClusterFile, tools, request)
			})
		},
	}
	addCopyTargetFlags(command, &store)
	command.Flags().Var(&timestamp, "timestamp", "restore exactly the commits at or before this TSO, or time such as 2027-01-09T22:10:49Z (default: all)")
	command.Flags().StringVar(&request.KeyPrefix, "source-key-prefix", "", "key prefix of the cluster in the backup (default: --key-prefix)")
	command.Flags().StringVar(&request.EncryptionKeyFile, "encryption-key-file", "", "key file of an encrypted backup, at a path that the backup agents can read too")
	return command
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
			return runCopyCommand(command.Context(), store, "fdbdr", func(target connect.CopyTarget, fdbdr restore.Tool) error {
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
func runCopyCommand(ctx context.Context, store connect.Config, toolName string, run func(connect.CopyTarget, restore.Tool) error) error {
	tool, err := restore.FindTool(toolName)
	if err != nil {
		return err
	}
	target, err := store.OpenCopyTarget(ctx)
	if err != nil {
		return err
	}
	defer target.BackEnd.Close()
	if err := run(target, tool); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeCommandTimeout)
	defer cancel()
	located, err := connect.AttachLocated(ctx, target.BackEnd, target.KeyPrefix)
	if err != nil {
		return err
	}
	return showNewIdentity(ctx, located)
}
