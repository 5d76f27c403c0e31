package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/ops/admin"
)

func init() {
	const scanTimeout, maxLimit = time.Minute, 100_000
	var options adminOptions
	var limit int
	var shouldResolve bool
	var flashbackRegionID uint64
	command := &cobra.Command{
		Use:   "locks",
		Short: "List the transactions that hold locks, with their age, state and waiters",
		Long: `List the transactions that hold locks, oldest first, with their age, state and waiters.

A live transaction has a client that keeps extending its TTL. An expired one has
lost its client. A committed or rolled back one has locks left to clean up.`,
		Args: cobra.NoArgs,
	}
	command.Flags().IntVar(&limit, "limit", 50, "transactions to show")
	command.Flags().BoolVar(&shouldResolve, "resolve", false, "first remove the locks of all transactions that are not live, as a client would")
	command.Flags().Uint64Var(&flashbackRegionID, "abort-flashback", 0, "first reopen the region with this ID, which an unfinished flashback has closed")
	options.addJSONFlag(command)
	options.register(command, func(ctx context.Context, client *admin.Client, _ []string) error {
		err := checkFlagRange("limit", limit, 1, maxLimit)
		if err == nil && flashbackRegionID != 0 {
			err = client.AbortFlashback(ctx, flashbackRegionID)
		}
		if err == nil && shouldResolve {
			err = client.ResolveLocks(ctx)
		}
		if err != nil {
			return err
		}
		list, err := client.ListLocks(ctx, admin.AllKeys, limit, scanTimeout)
		if err != nil {
			return err
		}
		return options.printResult(list)
	})
}
