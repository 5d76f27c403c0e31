package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/base/datadir"
	"github.com/parvane/kvbridge/internal/base/statusserver"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/store/standin/files"
	"github.com/parvane/kvbridge/internal/store/standin/process"
)

// storeNodeOptions holds the flags that log and storage nodes share.
type storeNodeOptions struct {
	dataDirectory, listen, advertise, statusListenAddress string
	security                                              transport.Security
}

// storeNode is a running log or storage node.
type storeNode interface {
	Done() <-chan struct{}
	Close() error
	IsReady() bool
}

func (o *storeNodeOptions) addFlags(command *cobra.Command, defaultListenAddress string) {
	flags := command.Flags()
	flags.StringVar(&o.dataDirectory, "data-dir", "", "directory of this node's data (required)")
	flags.StringVar(&o.listen, "listen", defaultListenAddress, "HOST:PORT for clients and other store nodes")
	flags.StringVar(&o.advertise, "advertise", "", "HOST:PORT that others dial (default: --listen)")
	addStatusListenFlag(command, &o.statusListenAddress)
	o.security.AddFlags(flags)
}

// openListener returns the listener and the address to advertise.
func (o *storeNodeOptions) openListener() (net.Listener, string, error) {
	listener, err := o.security.Listen(o.listen)
	if err != nil {
		return nil, "", fmt.Errorf("--listen: %w", err)
	}
	address := cmp.Or(o.advertise, o.listen)
	if o.advertise == "" && strings.HasSuffix(o.listen, ":0") {
		address = listener.Addr().String()
	}
	if host, _, err := net.SplitHostPort(address); err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return nil, "", errors.Join(fmt.Errorf("--advertise must be a HOST:PORT that others can dial, got %q", address), listener.Close())
	}
	return listener, address, nil
}

// run serves the node that start returns until it fails or the command is interrupted.
func (o *storeNodeOptions) run(command *cobra.Command, start func(process.Environment) (storeNode, error)) (err error) {
	directory, err := datadir.Open(o.dataDirectory, command.Name(), files.FormatVersion)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	status, err := statusserver.Start(o.statusListenAddress, o.security)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, status.Close()) }()
	listener, address, err := o.openListener()
	if err != nil {
		return err
	}
	node, err := start(process.Environment{DataDirectory: o.dataDirectory, Listener: listener, Dial: o.security.Dial, Address: address})
	if err != nil {
		return err
	}
	status.SetReadyCheck(func() error {
		if !node.IsReady() {
			return errors.New("node has not caught up with the log")
		}
		return nil
	})
	slog.Info("store node is listening", "role", command.Name(), "address", address)
	select {
	case <-command.Context().Done():
	case <-node.Done():
	}
	return node.Close()
}

// parseAddresses trims a flag's addresses and checks their syntax.
func parseAddresses(flagName string, values []string) (addresses []string, err error) {
	for _, value := range values {
		address := strings.TrimSpace(value)
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("--%s entry %q is not HOST:PORT", flagName, value)
		}
		addresses = append(addresses, address)
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("--%s is required", flagName)
	}
	return addresses, nil
}
