package main

import (
	"context"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/store/standin/balancer"
	"github.com/parvane/kvbridge/internal/store/standin/client"
	"github.com/parvane/kvbridge/internal/store/standin/log"
	"github.com/parvane/kvbridge/internal/store/standin/process"
)

const (
	resignTimeout     = time.Second
	storeAdminTimeout = 30 * time.Second
)

// resigningLogNode hands over leadership before it stops.
type resigningLogNode struct{ *log.Node }

// Close implements storeNode.
func (n resigningLogNode) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), resignTimeout)
	defer cancel()
	n.Resign(ctx)
	return n.Node.Close()
}

func init() {
	var options storeNodeOptions
	var peers []string
	var retainedMiB, shardMiB, stagingMiB uint32
	var repairDelay time.Duration
	command := &cobra.Command{
		Use:   "log",
		Short: "Run one of the stand-in store's three log nodes",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			peers, err := parseAddresses("peers", peers)
			if err != nil {
				return err
			}
			if repairDelay < time.Second {
				return fmt.Errorf("--repair-delay is %s, expected at least 1s", repairDelay)
			}
			return options.run(command, func(environment process.Environment) (storeNode, error) {
				node, err := log.Start(log.Config{
					Environment: environment, Peers: peers, RetainedBytes: int64(retainedMiB) << 20, StagingBytesPerSecond: int64(stagingMiB) << 20,
					Balancer: balancer.Config{ShardBytes: int64(shardMiB) << 20, RepairDelay: repairDelay},
				})
				return resigningLogNode{node}, err
			})
		},
	}
	options.addFlags(command, "127.0.0.1:4500")
	flags := command.Flags()
	flags.StringSliceVar(&peers, "peers", nil, "advertised addresses of all three log nodes, in the same order on each (required)")
	flags.Uint32Var(&retainedMiB, "retained-mib", log.DefaultRetainedBytes>>20, "log size above which a lagging storage replica is rebuilt instead of awaited")
	flags.Uint32Var(&shardMiB, "shard-mib", balancer.DefaultShardBytes>>20, "size above which a shard splits")
	flags.Uint32Var(&stagingMiB, "staging-mib-per-second", log.DefaultStagingBytesPerSecond>>20,
		"commit traffic above which large blocks bypass the log, given five or more storage nodes")
	flags.DurationVar(&repairDelay, "repair-delay", balancer.DefaultRepairDelay, "time without a report after which a storage node's shards are rebuilt on other nodes")
	command.AddCommand(newStoreAdminCommand("replace OLD_ADDRESS NEW_ADDRESS", "Replace a log node that is gone for good", 2, replaceLogMember))
	rootCommand.AddCommand(command)
}

func replaceLogMember(ctx context.Context, db *client.DB, args []string) error {
	if _, _, err := net.SplitHostPort(args[1]); err != nil {
		return fmt.Errorf("NEW_ADDRESS %q is not HOST:PORT", args[1])
	}
	peers, err := db.ReplaceLogMember(ctx, args[0], args[1])
	if err == nil {
		fmt.Printf("start the new node with an empty data directory and: --advertise %s --peers %s\n", args[1], strings.Join(peers, ","))
	}
	return err
}

// newStoreAdminCommand returns a command that runs one operation on the stand-in store.
func newStoreAdminCommand(use, short string, argumentCount int, run func(context.Context, *client.DB, []string) error) *cobra.Command {
	var logAddresses []string
	var security transport.Security
	command := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.ExactArgs(argumentCount),
		RunE: func(command *cobra.Command, args []string) error {
			addresses, err := parseAddresses("log-addresses", logAddresses)
			if err != nil {
				return err
			}
			if err := security.Validate(); err != nil {
				return err
			}
			db, err := client.Open(client.Config{LogAddresses: addresses, Dial: security.Dial})
			if err != nil {
				return err
			}
			defer func() { _ = db.Close() }()
			ctx, cancel := context.WithTimeout(command.Context(), storeAdminTimeout)
			defer cancel()
			return run(ctx, db, args)
		},
	}
	command.Flags().StringSliceVar(&logAddresses, "log-addresses", nil, "addresses of the log nodes (required)")
	security.AddClientFlags(command.Flags())
	return command
}
