package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/ops/admin"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/placement/safepoint"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	checkConnectTimeout   = 30 * time.Second
	checkProgressInterval = 10 * time.Second
	maxCheckConcurrency   = 1024
	defaultCheckRateMiB   = 128
)

// storeOptions selects the store of a command that uses it directly.
type storeOptions struct {
	store            connect.Config
	security         transport.Security
	clusterDirectory string
}

type checkOptions struct {
	storeOptions
	keyRange    keyRangeOptions
	concurrency int
	rateMiB     int
}

func init() {
	var options checkOptions
	command := &cobra.Command{
		Use:   "check",
		Short: "Verify the stored locks, versions, value chunks and regions",
		Long: `Verify the stored locks, versions, value chunks and regions.

The command reads the store directly and can run beside a live cluster. It prints
each problem, then a line of counts. The exit status is non-zero after a problem,
and for an unfinished restore. To spread the work over machines, give each a range of keys.` + keySyntaxHelp,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runCheck(command.Context(), options) },
	}
	flags := command.Flags()
	options.keyRange.addFlags(command)
	flags.IntVar(&options.concurrency, "concurrency", mvcc.DefaultCheckConcurrency, "ranges that are read at once")
	flags.IntVar(&options.rateMiB, "rate-mib", defaultCheckRateMiB, "limit on the MiB read from the store in a second; 0 is unlimited")
	options.addStoreFlags(flags)
	rootCommand.AddCommand(command)
}

func (o *storeOptions) addStoreFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.clusterDirectory, "cluster-dir", "", "data directory of a running 'kvbridge cluster'; selects its store")
	o.store.MustExist = true
	o.store.AddFlags(flags)
	o.security.AddClientFlags(flags)
}

func (o *storeOptions) openStore(ctx context.Context) (kv.DB, error) {
	if o.clusterDirectory != "" {
		if err := o.selectClusterStore(); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, checkConnectTimeout)
	defer cancel()
	return o.store.Open(ctx, o.security)
}

// selectClusterStore takes the store's flags from an adapter of the cluster in o.clusterDirectory.
func (o *storeOptions) selectClusterStore() error {
	info, err := launcher.ReadInfo(o.clusterDirectory)
	if err != nil {
		return fmt.Errorf("--cluster-dir: %w", err)
	}
	flags := pflag.NewFlagSet("adapter", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	o.store.AddFlags(flags)
	for _, node := range info.Nodes {
		if node.Role == launcher.RoleAdapter {
			return flags.Parse(node.Argv)
		}
	}
	return errors.New("--cluster-dir: the cluster has no adapter")
}

// newProgressLogger returns a mvcc.CheckOptions.OnProgress that stays silent during a short check.
func newProgressLogger() func(int, int, mvcc.CheckReport) {
	lastTime := time.Now()
	return func(finishedPartCount, partCount int, total mvcc.CheckReport) {
		if time.Since(lastTime) >= checkProgressInterval {
			lastTime = time.Now()
			slog.Info("checking", "finished_parts", finishedPartCount, "parts", partCount, "keys", total.KeyCount, "problems", total.ProblemCount)
		}
	}
}

func runCheck(ctx context.Context, options checkOptions) error {
	span, err := options.keyRange.parseSpan()
	if err := errors.Join(err, checkFlagRange("concurrency", options.concurrency, 1, maxCheckConcurrency),
		checkFlagRange("rate-mib", options.rateMiB, 0, maxRateMiB)); err != nil {
		return err
	}
	db, err := options.openStore(ctx)
	if err != nil {
		return err
	}
	defer db.Close()
	if err := connect.CheckNoPendingCopy(ctx, db); err != nil {
		return err
	}
	return checkStore(ctx, db, span, options)
}

// checkStore prints each problem and the counts, and returns errReported after a problem.
func checkStore(ctx context.Context, db kv.DB, span mvcc.Span, options checkOptions) error {
	dataOptions := mvcc.CheckOptions{Span: span, Concurrency: options.concurrency, OnProgress: newProgressLogger()}
	unthrottled := db
	dataOptions.GetSafePoint = func() (uint64, error) { return safepoint.GetGC(ctx, unthrottled) }
	if options.rateMiB > 0 {
		dataOptions.PageBytes = admin.GetThrottledPageBytes(options.rateMiB*mebibyte, options.concurrency)
		db = admin.ThrottleReads(db, options.rateMiB*mebibyte)
	}
	lostKeys, err := connect.ListLostControlKeys(ctx, db)
	if err != nil {
		return fmt.Errorf("read the control records: %w", err)
	}
	for _, key := range lostKeys {
		fmt.Printf("control record %q is lost\n", key)
	}
	view, err := topology.Check(ctx, db)
	if err != nil {
		return fmt.Errorf("read the regions: %w", err)
	}
	for _, problem := range view.Problems {
		fmt.Println("regions:", problem)
	}
	data, err := mvcc.CheckSpan(ctx, db, dataOptions)
	for _, problem := range data.Problems {
		fmt.Printf("keyspace %v, key %X: %s\n", problem.Keyspace, problem.Key, problem.Description)
	}
	if err != nil {
		return fmt.Errorf("read the data: %w", err)
	}
	uploads, err := upload.Check(ctx, db)
	for _, problem := range uploads.Problems {
		fmt.Println("import:", problem)
	}
	if err != nil {
		return fmt.Errorf("read the staged import files: %w", err)
	}
	problemCount := len(lostKeys) + len(view.Problems) + data.ProblemCount + len(uploads.Problems)
	fmt.Printf("regions=%d adapters=%d keys=%d records=%d locks=%d chunks=%d staged_chunks=%d intents=%d problems=%d\n",
		view.RegionCount, view.AdapterCount, data.KeyCount, data.RecordCount, data.LockCount, data.ChunkCount,
		data.StagedChunkCount, data.IntentCount+uploads.IngestCount, problemCount)
	if problemCount > 0 {
		return errReported
	}
	return nil
}
