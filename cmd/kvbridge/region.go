package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/ops/admin"
)

func init() {
	registerRegionsCommand()
	registerSplitCommand()
	registerMoveCommand()
	registerPauseCommand()
}

func registerRegionsCommand() {
	var options adminOptions
	var hottestCount int
	command := &cobra.Command{
		Use:   "regions [KEY]",
		Short: "List the regions with their owners and traffic, or show the region of KEY",
		Long:  "List the regions with their owners and traffic, or show the region of KEY." + keySyntaxHelp,
		Args:  cobra.MaximumNArgs(1),
	}
	command.Flags().IntVar(&hottestCount, "hottest", 0, "list only this many regions with the most traffic, the busiest first")
	options.addJSONFlag(command)
	options.addHexFlag(command)
	options.register(command, func(ctx context.Context, client *admin.Client, args []string) error {
		if command.Flags().Changed("hottest") && (hottestCount < 1 || len(args) > 0) {
			return errors.New("--hottest expects a count of at least 1, and no KEY")
		}
		if len(args) == 1 {
			key, err := admin.ParseKey(args[0], options.isHex)
			if err != nil {
				return err
			}
			return options.printRegionOfKey(ctx, client, key)
		}
		regions, err := client.ListRegions(ctx)
		if err != nil {
			return err
		}
		if hottestCount > 0 {
			regions = admin.RegionTable(regions).SelectHottest(hottestCount)
		}
		return options.printResult(admin.RegionTable(regions))
	})
}

func (o *adminOptions) printRegionOfKey(ctx context.Context, client *admin.Client, key admin.Key) error {
	region, err := client.FindRegion(ctx, key)
	if err != nil {
		return err
	}
	return o.printResult(admin.RegionTable{region})
}

func registerSplitCommand() {
	var options adminOptions
	var regionID uint64
	command := &cobra.Command{
		Use:   "split KEY | --region ID",
		Short: "Start a region at KEY, or split a region in half",
		Long:  "Start a region at KEY, or split a region in half. No data is copied." + keySyntaxHelp,
		Args:  cobra.MaximumNArgs(1),
	}
	command.Flags().Uint64Var(&regionID, "region", 0, "ID of the region to split in half")
	options.addHexFlag(command)
	options.register(command, func(ctx context.Context, client *admin.Client, args []string) error {
		if (regionID == 0) == (len(args) == 0) {
			return errors.New("give exactly one of KEY and --region")
		}
		if regionID != 0 {
			return printOnSuccess(client.SplitInHalf(ctx, regionID), "region %d is split", regionID)
		}
		if args[0] == "" {
			return errors.New("KEY is empty")
		}
		key, err := admin.ParseKey(args[0], options.isHex)
		if err == nil {
			err = client.SplitAtKey(ctx, key)
		}
		if err != nil {
			return err
		}
		return options.printRegionOfKey(ctx, client, key)
	})
}

func registerMoveCommand() {
	command := &cobra.Command{
		Use:   "move REGION_ID ADAPTER",
		Short: "Give a region to the adapter with that ID or address",
		Long: `Give a region to the adapter with that ID or address.

Balancing may move it again at once, unless 'kvbridge pause-scheduling' is in effect.`,
		Args: cobra.ExactArgs(2),
	}
	new(adminOptions).register(command, func(ctx context.Context, client *admin.Client, args []string) error {
		regionID, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return fmt.Errorf("REGION_ID is %q, expected a number that 'kvbridge regions' lists", args[0])
		}
		adapter, err := client.FindAdapter(ctx, args[1])
		if err != nil {
			return err
		}
		return printOnSuccess(client.MoveRegion(ctx, regionID, adapter.ID), "adapter %d (%s) owns region %d", adapter.ID, adapter.Address, regionID)
	})
}

func registerPauseCommand() {
	command := &cobra.Command{
		Use:   "pause-scheduling DURATION",
		Short: "Pause automatic splits, merges and balancing, but not failover; 0 resumes them",
		Args:  cobra.ExactArgs(1),
	}
	new(adminOptions).register(command, func(ctx context.Context, client *admin.Client, args []string) error {
		duration, err := time.ParseDuration(args[0])
		if err != nil || duration < 0 || duration%time.Second != 0 {
			return fmt.Errorf("DURATION is %q, expected whole seconds such as 90s, 10m or 0", args[0])
		}
		return printOnSuccess(client.PauseScheduling(ctx, duration), "scheduling resumes in %v", duration)
	})
}

// printOnSuccess prints a line if err is nil, and returns err.
func printOnSuccess(err error, format string, arguments ...any) error {
	if err == nil {
		fmt.Printf(format+"\n", arguments...)
	}
	return err
}
