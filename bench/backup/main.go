// Command backup times a backup and its restore on kvbridge or TiKV, and checks every restored row.
//
//	go run ./bench/backup --pd ADDRESSES --directory DIR
//
// It backs up the keys with a prefix, by default all tables, with zstd as BR does. It then
// splits and scatters regions under a new prefix, which is not timed, and restores the files there. Every store must
// reach DIR, and adapters need it in --external-storage. Use a disposable cluster: the files and the rows remain.
package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"log"
	"time"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/spf13/pflag"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/adapter/backup/backuptest"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

var (
	pdAddresses = pflag.StringSlice("pd", nil, "PD addresses of the cluster")
	directory   = pflag.String("directory", "", "absolute path of an existing directory for the files")
	prefixes    = pflag.StringSlice("prefixes", []string{"74"}, "hexadecimal prefixes of the keys, as bench/import prints them; each is timed by itself")
	rateMiB     = pflag.Uint64("rate-mib", 0, "MiB of files that each store may write in a second; 0 is unlimited")
	restores    = pflag.Bool("restore", true, "restore the backup")
	verifies    = pflag.Bool("verify", true, "check the restored rows")
)

func main() {
	if pflag.Parse(); len(*pdAddresses) == 0 || *directory == "" {
		log.Fatal("--pd and --directory are required")
	}
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) error {
	client, err := backuptest.Connect(ctx, *pdAddresses, 1)
	if err != nil {
		return err
	}
	defer client.Close()
	timestamp, err := client.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	var plans []*backuptest.Restore
	for index, text := range *prefixes {
		plan := &backuptest.Restore{Storage: backuptest.NewLocalBackend(*directory), NewPrefix: fmt.Appendf(nil, "u%x%c", timestamp>>26, index)}
		if plan.OldPrefix, err = hex.DecodeString(text); err != nil {
			return fmt.Errorf("--prefixes: %w", err)
		}
		startTime := time.Now()
		if plan.Backup, err = client.BackUp(ctx, brpb.BackupRequest{StartKey: plan.OldPrefix, EndKey: kv.PrefixEnd(plan.OldPrefix), EndVersion: timestamp,
			StorageBackend: plan.Storage, CompressionType: brpb.CompressionType_ZSTD, RateLimit: *rateMiB << 20}); err != nil {
			return err
		}
		printResult("backup", startTime, plan.Backup)
		plans = append(plans, plan)
	}
	if !*restores {
		return nil
	} else if err := client.SplitForRestore(ctx, plans...); err != nil {
		return err
	}
	time.Sleep(time.Second) // PD learns of the leaders.
	for _, plan := range plans {
		startTime := time.Now()
		if err := client.Restore(ctx, plan); err != nil {
			return err
		}
		printResult("restore", startTime, plan.Backup)
	}
	for index := 0; index < len(plans) && *verifies && err == nil; index++ {
		err = client.VerifyRestore(ctx, plans[index], timestamp)
	}
	return err
}

func printResult(phase string, startTime time.Time, backup backuptest.Backup) {
	seconds, sum, fileCount, fileBytes := time.Since(startTime).Seconds(), backup.GetChecksum(), 0, uint64(0)
	for _, response := range backup {
		for _, file := range response.Files {
			fileCount, fileBytes = fileCount+1, fileBytes+file.Size_
		}
	}
	fmt.Printf("phase=%s seconds=%.2f mb_per_s=%.0f rows=%d row_mb=%d files=%d file_mb=%d\n", phase,
		seconds, float64(sum.RowBytes)/1e6/seconds, sum.RowCount, sum.RowBytes/1e6, fileCount, fileBytes/1e6)
}
