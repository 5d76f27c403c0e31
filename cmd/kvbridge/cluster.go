package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/store/connect"
)

func init() {
	var options clusterOptions
	command := &cobra.Command{
		Use:   "cluster --data-dir DIR",
		Short: "Run a whole cluster on this machine, in the foreground",
		Long: `Run a whole cluster on this machine, in the foreground.

The command creates DIR or reopens the data in it, starts each node as a child
process, and writes DIR/cluster.json once clients can connect. It restarts no
node, and stops them all on SIGINT or SIGTERM. Each node logs to DIR/NAME.log.

DIR keeps the settings, the TLS paths and each role's extra flags included, until
a later start gives others.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, name := range []string{"base-port", "adapters", "storage-nodes"} {
				if value, _ := command.Flags().GetInt(name); command.Flags().Changed(name) && value < 1 {
					return fmt.Errorf("--%s is %d, expected a positive number", name, value)
				}
			}
			return runCluster(command.Context(), options.getConfig())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.config.DataDirectory, "data-dir", "", "directory of the cluster's data and logs (required)")
	flags.IntVar(&options.config.BasePort, "base-port", 0, fmt.Sprintf("first of the cluster's 500 ports (default: as before in DIR, or %d)", launcher.DefaultBasePort))
	options.addFlags(flags)
	options.config.Security.AddFlags(flags)
	rootCommand.AddCommand(command)
}

// clusterOptions holds the flags that the cluster and demo commands share.
type clusterOptions struct {
	config    launcher.Config
	roleFlags map[string]*[]string
}

func (o *clusterOptions) addFlags(flags *pflag.FlagSet) {
	flags.IntVar(&o.config.AdapterCount, "adapters", 0, "number of adapters (default 3 for a new cluster)")
	flags.IntVar(&o.config.StorageCount, "storage-nodes", 0, "number of storage nodes (default 3 for a new cluster)")
	flags.StringVar(&o.config.FDBClusterFile, "fdb-cluster-file", "", "use this FoundationDB cluster in place of log and storage nodes")
	flags.StringVar(&o.config.KeyPrefix, "key-prefix", "", fmt.Sprintf("prefix of all keys in the store (default %q for a new cluster)", connect.DefaultKeyPrefix))
	o.roleFlags = map[string]*[]string{}
	for _, role := range []string{launcher.RoleLog, launcher.RoleStorage, launcher.RolePlacement, launcher.RoleAdapter} {
		o.roleFlags[role] = flags.StringArray(role+"-flags", nil, "space-separated extra flags of each "+role+" node")
	}
}

func (o *clusterOptions) getConfig() launcher.Config {
	config := o.config
	config.ExtraFlags = map[string][]string{}
	for role, values := range o.roleFlags {
		if len(*values) > 0 {
			config.ExtraFlags[role] = strings.Fields(strings.Join(*values, " "))
		}
	}
	return config
}

func runCluster(ctx context.Context, config launcher.Config) error {
	c, err := launcher.Start(ctx, config)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer c.Stop()
	fmt.Printf("cluster is ready: %s\n  PD addresses: %s\n  description:  %s\n",
		describeNodes(c), strings.Join(c.GetPDAddresses(), ","), filepath.Join(c.GetDataDirectory(), launcher.InfoFileName))
	<-ctx.Done()
	return nil
}

func describeNodes(c *launcher.Cluster) string {
	return fmt.Sprintf("%d log, %d storage, %d placement and %d adapter processes",
		len(c.GetNodes(launcher.RoleLog)), len(c.GetNodes(launcher.RoleStorage)),
		len(c.GetNodes(launcher.RolePlacement)), len(c.GetNodes(launcher.RoleAdapter)))
}
