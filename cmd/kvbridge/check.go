package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/mvcc"
	"github.com/parvane/kvbridge/internal/region"
	"github.com/parvane/kvbridge/internal/storeconn"
	"github.com/parvane/kvbridge/internal/transport"
)

const checkConnectTimeout = 30 * time.Second

type checkOptions struct {
	store    storeconn.Config
	security transport.Security
}

func init() {
	var options checkOptions
	command := &cobra.Command{
		Use:   "check",
		Short: "Verify the stored locks, versions, value chunks and regions",
		Long: `Verify the stored locks, versions, value chunks and regions.

The command reads the store directly and can run beside a live cluster. It prints
each problem, then a line of counts. The exit status is non-zero after a problem.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runCheck(command.Context(), options) },
	}
	options.store.AddFlags(command.Flags())
	options.security.AddClientFlags(command.Flags())
	rootCommand.AddCommand(command)
}

func runCheck(ctx context.Context, options checkOptions) error {
	if err := options.security.Validate(); err != nil {
		return err
	}
	connectContext, cancel := context.WithTimeout(ctx, checkConnectTimeout)
	defer cancel()
	db, err := options.store.Open(connectContext, options.security)
	if err != nil {
		return err
	}
	defer db.Close()
	topology, err := region.Check(ctx, db)
	if err != nil {
		return fmt.Errorf("read the regions: %w", err)
	}
	for _, problem := range topology.Problems {
		fmt.Println("regions:", problem)
	}
	data, err := mvcc.Check(ctx, db)
	if err != nil {
		return fmt.Errorf("read the data: %w", err)
	}
	for _, problem := range data.Problems {
		fmt.Printf("keyspace %v, key %X: %s\n", problem.Keyspace, problem.Key, problem.Description)
	}
	problemCount := len(topology.Problems) + data.ProblemCount
	fmt.Printf("regions=%d adapters=%d keys=%d records=%d locks=%d chunks=%d staged_chunks=%d intents=%d problems=%d\n",
		topology.RegionCount, topology.AdapterCount, data.KeyCount, data.RecordCount, data.LockCount, data.ChunkCount,
		data.StagedChunkCount, data.IntentCount, problemCount)
	if problemCount > 0 {
		return errReported
	}
	return nil
}
