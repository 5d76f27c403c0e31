package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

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
	command.AddCommand(newBackupFollowCommand(), newBackupVerifyCommand(), newBackupRecordCommand())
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
				return client.ResolveAbandonedPrewrites(ctx)
			}})
		})
	addCopyTargetFlags(command, &store)
	command.Flag("fdb-cluster-file").Usage = "cluster file of the FoundationDB that is being backed up (required)"
	command.Flags().StringSliceVar(&options.pdAddresses, "pd", []string{"127.0.0.1:2379"}, "HOST:PORT of the placement members")
	options.security.AddClientFlags(command.Flags())
	return command
}

// absolutePathFlag is a path that a process with another working directory can use.
type absolutePathFlag string

func (f *absolutePathFlag) Set(text string) (err error) {
	if text != "" {
		text, err = filepath.Abs(text)
	}
	*f = absolutePathFlag(text)
	return err
}

func (f *absolutePathFlag) String() string { return string(*f) }
func (f *absolutePathFlag) Type() string   { return "string" }

// addContentFlags registers the flags of each command that decodes a backup's files.
func addContentFlags(flags *pflag.FlagSet, selection *restore.Selection) {
	flags.Var((*absolutePathFlag)(&selection.EncryptionKeyFile), "encryption-key-file", "key file of an encrypted backup; a restore's backup agents read the same path")
	flags.BoolVar(&selection.AllowsEmptyLogs, "allow-empty-logs", false, "state that no node ran during the empty mutation logs whose checksum was not recorded when they were written")
}

// addStateFlags registers the flags that restore and verify share.
func addStateFlags(flags *pflag.FlagSet, selection *restore.Selection) {
	addContentFlags(flags, selection)
	flags.Var((*timestampFlag)(&selection.Timestamp), "timestamp", "select exactly the commits at or before this TSO, or time such as 2027-01-09T22:10:49Z (default: all)")
	flags.Int64Var(&selection.Version, "version", 0, "select the state at this FoundationDB version, such as the last one before a damaged file (default: the newest)")
	flags.BoolVar(&selection.AllowsUnrecorded, "allow-unrecorded", false, "accept files without a recorded checksum, in which a changed byte can go unnoticed")
}

func printVerification(result restore.Verification) {
	fmt.Printf("verified files=%d bytes=%d version=%d time=%s\n", result.FileCount, result.ByteCount, result.Version, result.Renewal.FormatTime())
}

func newBackupRecordCommand() *cobra.Command {
	var selection restore.Selection
	command := newBackupCommand("record", "Verify that a backup is complete, and record the checksum of each file that has none",
		func(ctx context.Context, backup restore.Backup) error {
			result, err := backup.Record(ctx, selection)
			if err == nil {
				printVerification(result)
				fmt.Println("Every file of the backup has a checksum.")
			}
			return err
		})
	command.Flags().StringVar(&selection.KeyPrefix, "key-prefix", connect.DefaultKeyPrefix, "key prefix of the cluster in the backup")
	addContentFlags(command.Flags(), &selection)
	return command
}

func newBackupVerifyCommand() *cobra.Command {
	var selection restore.Selection
	command := newBackupCommand("verify", "Print the timestamps that a backup covers, and verify the files that a restore reads",
		func(ctx context.Context, backup restore.Backup) error {
			intervals, err := backup.ListIntervals(ctx, selection.KeyPrefix)
			if err != nil {
				return err
			} else if len(intervals) == 0 {
				fmt.Println("No timestamps are recorded, so a restore takes no --timestamp.")
			}
			for _, interval := range intervals {
				fmt.Println("covers", interval)
			}
			result, err := backup.Verify(ctx, selection)
			if err == nil {
				printVerification(result)
			}
			return err
		})
	command.Flags().StringVar(&selection.KeyPrefix, "key-prefix", connect.DefaultKeyPrefix, "key prefix of the cluster in the backup")
	addStateFlags(command.Flags(), &selection)
	return command
}
