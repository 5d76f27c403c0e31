package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/store/connect"
)

func init() {
	command := &cobra.Command{
		Use:   "backup",
		Short: "Record and verify the checksums and timestamps of a FoundationDB backup",
		Long: `Record and verify the checksums and timestamps of a FoundationDB backup.

fdbbackup records neither, and 'kvbridge restore' needs them. Keep follow running
beside a continuous backup, or run record when a single one has ended. Both write
into the backup's subdirectory kvbridge.`,
	}
	command.AddCommand(newBackupFollowCommand(), newBackupVerifyCommand(),
		newBackupCommand("record", "Record the checksum of each file that has none, as the file is now",
			func(ctx context.Context, backup restore.Backup) error {
				err := backup.Record(ctx)
				if err == nil {
					fmt.Println("Every file of the backup has a checksum.")
				}
				return err
			}))
	rootCommand.AddCommand(command)
}

// timestampFlag is a TSO, or 0 if the flag is not set.
type timestampFlag uint64

func (f *timestampFlag) Set(text string) error {
	timestamp, err := restore.ParseTimestamp(text)
	*f = timestampFlag(timestamp)
	return err
}

func (f *timestampFlag) String() string { return fmt.Sprint(uint64(*f)) }
func (f *timestampFlag) Type() string   { return "TSO|TIME" }

func openBackup(backupURL string) (restore.Backup, error) {
	fdbbackup, err := restore.FindTool("fdbbackup")
	if err != nil {
		return restore.Backup{}, err
	}
	return restore.OpenBackup(backupURL, fdbbackup)
}

func newBackupCommand(name, summary string, run func(context.Context, restore.Backup) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " BACKUP_URL", Short: summary, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			backup, err := openBackup(arguments[0])
			if err != nil {
				return err
			}
			return run(command.Context(), backup)
		},
	}
}

func newBackupFollowCommand() *cobra.Command {
	var options adminOptions
	store := connect.Config{MustExist: true}
	command := newBackupCommand("follow", "Record the checksums and timestamps of a running backup, until stopped",
		func(ctx context.Context, backup restore.Backup) error {
			if store.FDBClusterFile == "" {
				return errors.New("--fdb-cluster-file is required")
			}
			client, err := options.connect(ctx)
			if err != nil {
				return err
			}
			defer client.Close()
			db, err := store.Open(ctx, options.security)
			if err != nil {
				return err
			}
			defer db.Close()
			return backup.Follow(ctx, restore.Source{DB: db, KeyPrefix: store.KeyPrefix, ResolveExpiredLocks: func(ctx context.Context) error {
				// The member that answered at the start may be gone.
				client, err := options.connect(ctx)
				if err != nil {
					return err
				}
				defer client.Close()
				return client.ResolveLocks(ctx)
			}})
		})
	addCopyTargetFlags(command, &store)
	command.Flag("fdb-cluster-file").Usage = "cluster file of the FoundationDB that is being backed up (required)"
	command.Flags().StringSliceVar(&options.pdAddresses, "pd", []string{"127.0.0.1:2379"}, "HOST:PORT of the placement members")
	options.security.AddClientFlags(command.Flags())
	return command
}

func newBackupVerifyCommand() *cobra.Command {
	var keyPrefix string
	var timestamp timestampFlag
	command := newBackupCommand("verify", "Print the timestamps that a backup covers, and verify the files that a restore reads",
		func(ctx context.Context, backup restore.Backup) error {
			intervals, err := backup.ListIntervals(ctx, keyPrefix)
			if err != nil {
				return err
			} else if len(intervals) == 0 {
				fmt.Println("No timestamps are recorded, so a restore takes no --timestamp.")
			}
			for _, interval := range intervals {
				fmt.Println("covers", interval)
			}
			result, err := backup.Verify(ctx, keyPrefix, uint64(timestamp))
			if err == nil {
				fmt.Printf("verified files=%d bytes=%d version=%d\n", result.FileCount, result.ByteCount, result.Version)
			}
			return err
		})
	command.Flags().StringVar(&keyPrefix, "key-prefix", connect.DefaultKeyPrefix, "key prefix of the cluster in the backup")
	command.Flags().Var(&timestamp, "timestamp", "verify the files of a restore to this TSO or time (default: to the end)")
	return command
}
