package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/datadir"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/verify/faults"
	"github.com/parvane/kvbridge/internal/verify/workload"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

// suiteMarkerFileName is the file in --data-dir that holds the absolute --fdb-cluster-file, or nothing for the stand-in store.
const suiteMarkerFileName = "FAULT_SUITE_STORE"

func init() {
	config := faults.Config{Load: workload.NewConfig(), Progress: os.Stderr}
	load := &config.Load
	load.GCLifeTime = time.Minute
	command := &cobra.Command{
		Use:   "fault-suite --data-dir DIR",
		Short: "Start a local cluster and inject faults under checked load",
		Long: `Start a local cluster and inject faults under checked load.

One fault runs at a time, beside the workloads, the history checker, and a split
and a leader move every second. 'kvbridge check' runs every five minutes and at the
end. DIR keeps the nodes' data and logs, and report.json. The exit status is non-zero
after a violation, a failed transaction, or a fault from which the cluster did not recover.

Faults:
  ` + strings.Join(faults.ListFaultNames(), "\n  "),
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runFaultSuite(command.Context(), config, connect.Config.OpenTemporary)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory for the cluster and the results: new, empty or from an earlier run (required)")
	flags.StringVar(&config.FDBClusterFile, "fdb-cluster-file", "", "use this FoundationDB cluster in place of the stand-in store")
	flags.IntVar(&config.StorageCount, "storage-nodes", 0, "number of storage nodes (default 3); five or more read the log from its followers")
	flags.StringArrayVar(&config.AdapterFlags, "adapter-flags", nil, "space-separated extra flags of each adapter, such as --cache-mib=1")
	flags.StringSliceVar(&config.Faults, "faults", nil, "faults by name, action or target, such as kill,log-leader,freeze/adapter; or none (default: all)")
	flags.StringArrayVar(&config.ExternalFaults, "external-fault", nil, "NAME=COMMAND: a further fault; the shell runs COMMAND with the argument prepare, begin, then heal")
	flags.BoolVar(&config.UsesPartitions, "partitions", true, "give each node a private network namespace and include partitions; needs Linux, ip and nsenter")
	flags.BoolVar(&config.UsesReplicaReads, "replica-reads", false, replicaReadsUsage)
	flags.DurationVar(&config.Duration, "fault-duration", 0, "repeat the faults for this long (default: run each once)")
	flags.DurationVar(&config.HoldTime, "fault-hold", 0, "length of each fault (default: drawn from 1s to 8s)")
	flags.DurationVar(&config.GapTime, "fault-gap", 4*time.Second, "time from a return to health until the next fault; long faults need more, for the clients' backlog")
	load.AddFlags(flags)
	for name, value := range map[string]string{"rate": "1000", "split-interval": "1s", "move-interval": "1s", "gc-interval": "20s"} {
		flag := flags.Lookup(name)
		flag.DefValue = value
		flag.Usage, _, _ = strings.Cut(flag.Usage, " (default")
		cobra.CheckErr(flag.Value.Set(value))
	}
	for _, name := range []string{"pd", "duration", "phase", "first-frontend", "start-at", "ca-path", "cert-path", "key-path"} {
		_ = flags.MarkHidden(name) // the suite sets these itself
	}
	rootCommand.AddCommand(command)
}

func runFaultSuite(ctx context.Context, config faults.Config, openPrefix prefixOpener) (err error) {
	if config.DataDirectory == "" {
		return errors.New("--data-dir is required")
	}
	if err := config.Load.Validate(); err != nil {
		return err
	}
	if config.Binary, err = os.Executable(); err != nil {
		return err
	}
	if config.UsesPartitions && !faults.IsInPrivateNetwork() {
		if config.FDBClusterFile != "" {
			return fmt.Errorf("pass --partitions=false, or run FoundationDB on %s and this command in one private network namespace", faults.ExternalStoreIP)
		}
		return rerunInPrivateNetwork(ctx, config.Binary)
	}
	if config.FDBClusterFile != "" && !launcher.HasCluster(config.DataDirectory) {
		if err := checkDefaultPrefixUnused(ctx, config.FDBClusterFile, openPrefix); err != nil {
			return err
		}
	}
	if err := claimSuiteDirectory(config.DataDirectory, config.FDBClusterFile); err != nil {
		return err
	}
	frontend.ConfigureClients(transport.Security{}, zapcore.DPanicLevel)
	report, err := faults.Run(ctx, config)
	if report == nil {
		return err
	}
	fmt.Print(report.Format())
	encoded, encodeErr := json.MarshalIndent(report, "", "  ")
	if err = errors.Join(err, encodeErr, os.WriteFile(filepath.Join(config.DataDirectory, "report.json"), encoded, 0o600)); err == nil && !report.HasPassed() {
		return errReported
	}
	return err
}

// claimSuiteDirectory marks a new or empty directory as the suite's, for the store that clusterFile selects.
// It refuses any other directory, whose cluster would get the suite's workloads and garbage collection.
func claimSuiteDirectory(directory, clusterFile string) (err error) {
	if clusterFile != "" {
		if clusterFile, err = filepath.Abs(clusterFile); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	markerPath := filepath.Join(directory, suiteMarkerFileName)
	if len(entries) == 0 {
		return datadir.WriteFileAtomically(markerPath, []byte(clusterFile))
	}
	storedClusterFile, err := os.ReadFile(markerPath)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--data-dir %s is not empty, and fault-suite did not create it: use a new directory", directory)
	} else if err == nil && string(storedClusterFile) != clusterFile {
		return fmt.Errorf("--data-dir %s was created with --fdb-cluster-file %q, not %q: use a new directory", directory, storedClusterFile, clusterFile)
	}
	return err
}

// checkDefaultPrefixUnused keeps the suite's workloads and garbage collection off another cluster's data.
func checkDefaultPrefixUnused(ctx context.Context, clusterFile string, openPrefix prefixOpener) error {
	prefix, err := openPrefix(connect.Config{FDBClusterFile: clusterFile, KeyPrefix: connect.DefaultKeyPrefix}, ctx, transport.Security{})
	if errors.Is(err, connect.ErrForeignData) {
		return fmt.Errorf("the FoundationDB of %s has data under %q: use an empty one, or the --data-dir that created the data", clusterFile, connect.DefaultKeyPrefix)
	} else if err != nil {
		return err
	}
	return prefix.Close()
}

func rerunInPrivateNetwork(ctx context.Context, binary string) error {
	child := exec.CommandContext(ctx, binary, os.Args[1:]...)
	child.Stdout, child.Stderr, child.SysProcAttr = os.Stdout, os.Stderr, faults.NewPrivateNetworkAttributes()
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	if child.SysProcAttr == nil {
		return errors.New("this system has no network namespaces: pass --partitions=false")
	}
	if err := child.Start(); err != nil {
		return fmt.Errorf("create a network namespace (--partitions=false needs none): %w", err)
	}
	if child.Wait() != nil {
		return errReported
	}
	return nil
}
