package main

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"
)

// defaultStatusPorts is keyed by the name of a server's command.
var defaultStatusPorts = map[string]string{"adapter": "20180", "placement": "2389", "log": "4580", "storage": "4680"}

// addStatusListenFlag leaves in address the HOST:PORT to serve, or "" for none.
func addStatusListenFlag(command *cobra.Command, address *string) {
	defaultPort := defaultStatusPorts[command.Name()]
	command.Flags().StringVar(address, "status-listen", "", fmt.Sprintf(
		"HOST:PORT for metrics, profiles and /ready, or off (default: the host of --listen, with port %s if its port is the default and any free port otherwise)", defaultPort))
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if *address == "off" {
			*address = ""
		} else if listen := command.Flags().Lookup("listen"); !command.Flags().Changed("status-listen") {
			host, port, err := net.SplitHostPort(listen.Value.String())
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			// Several nodes of a role can share a host, and must not compete for one port.
			if _, defaultListenPort, _ := net.SplitHostPort(listen.DefValue); port != defaultListenPort {
				defaultPort = "0"
			}
			*address = net.JoinHostPort(host, defaultPort)
		}
		return nil
	}
}
