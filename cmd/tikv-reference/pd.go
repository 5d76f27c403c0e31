package main

import (
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/parvane/kvbridge/internal/verify/pddouble"
)

const insecureUsage = "allow an address other than loopback; there is no TLS and no authentication"

// resolveAddress returns the IP:PORT form of address, which both TiKV and etcd need.
func resolveAddress(address string, isInsecure bool) (string, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	switch {
	case err != nil:
		return "", err
	case resolved.IP == nil || resolved.IP.IsUnspecified() || resolved.Port == 0:
		return "", fmt.Errorf("address %q is not a HOST:PORT that other nodes can dial", address)
	case !resolved.IP.IsLoopback() && !isInsecure:
		return "", fmt.Errorf("address %q is not on loopback, which needs --insecure", address)
	}
	return resolved.String(), nil
}

func addSchedulingFlags(flags *pflag.FlagSet, scheduling *pddouble.Scheduling) {
	flags.DurationVar(&scheduling.MergeDelay, "merge-delay", time.Hour, "time after a split from which small regions are merged; 0 disables merges")
	flags.BoolVar(&scheduling.BalancesLeaders, "balance-leaders", true, "spread leaders by request rate")
}

func newPDCommand() *cobra.Command {
	var config pddouble.Config
	var isInsecure bool
	command := &cobra.Command{
		Use: "pd --data-dir DIR --listen HOST:PORT", Short: "Run the PD double", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Address, err = resolveAddress(config.Address, isInsecure); err != nil {
				return err
			}
			server, err := pddouble.Start(command.Context(), config)
			if err != nil {
				return err
			}
			<-command.Context().Done()
			return server.Close()
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "", "data directory (required)")
	flags.StringVar(&config.Address, "listen", "", "address for clients and TiKV nodes (required)")
	flags.BoolVar(&isInsecure, "insecure", false, insecureUsage)
	addSchedulingFlags(flags, &config.Scheduling)
	return requireFlags(command, "data-dir", "listen")
}
