package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/base/statusserver"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/upgrade"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/health"
)

// blockTimeout bounds the write that blocks a restored store.
const blockTimeout = 5 * time.Second

type placementOptions struct {
	name, dataDirectory             string
	listen, advertise               string
	peerListen, statusListenAddress string
	initialCluster                  []string
	acceptsUnverifiedReplica        bool
	trustsClock                     bool
	security                        transport.Security
	store                           connect.Config
}

func init() {
	var options placementOptions
	command := &cobra.Command{
		Use:   "placement",
		Short: "Run a placement member: PD's protocols and embedded etcd",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return runPlacement(command.Context(), options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.name, "name", "placement", "this member's name in --initial-cluster")
	flags.StringVar(&options.dataDirectory, "data-dir", "", "directory of this member's copy of etcd (required)")
	flags.StringVar(&options.listen, "listen", "127.0.0.1:2379", "HOST:PORT for PD and etcd clients")
	flags.StringVar(&options.advertise, "advertise", "", "HOST:PORT that clients dial (default: --listen)")
	flags.StringVar(&options.peerListen, "peer-listen", "127.0.0.1:2380", "HOST:PORT for the other members")
	flags.StringSliceVar(&options.initialCluster, "initial-cluster", nil,
		"NAME=HOST:PORT of every member's peer port (default: this member alone)")
	flags.BoolVar(&options.acceptsUnverifiedReplica, "accept-unverified-replica", false,
		"seed etcd from a replica without checksums that no other member's replica confirms; it may be damaged")
	flags.BoolVar(&options.trustsClock, "trust-clock", false,
		"answer without a round trip to the other members, as PD does; after a pause that is hidden from its clock, a deposed leader can then issue old timestamps")
	addStatusListenFlag(command, &options.statusListenAddress)
	options.security.AddFlags(flags)
	options.store.AddFlags(flags)
	rootCommand.AddCommand(command)
}

// parseInitialCluster returns the peer addresses by member name.
func parseInitialCluster(entries []string) (map[string]string, error) {
	addresses := make(map[string]string)
	for _, entry := range entries {
		name, address, _ := strings.Cut(strings.TrimSpace(entry), "=")
		if name == "" || address == "" {
			return nil, fmt.Errorf("--initial-cluster entry %q is not NAME=HOST:PORT", entry)
		}
		if _, exists := addresses[name]; exists {
			return nil, fmt.Errorf("--initial-cluster names %q twice", name)
		}
		addresses[name] = address
	}
	return addresses, nil
}

func runPlacement(ctx context.Context, options placementOptions) (err error) {
	if options.dataDirectory == "" {
		return errors.New("--data-dir is required")
	}
	peerAddresses, err := parseInitialCluster(options.initialCluster)
	if err != nil {
		return err
	}
	config := placement.Config{
		Name:                 options.name,
		MemberNames:          slices.Sorted(maps.Keys(peerAddresses)),
		InitialPeerAddresses: peerAddresses,
		DataDirectory:        options.dataDirectory,
		AdvertiseAddress:     options.advertise,
		PeerAdvertiseAddress: peerAddresses[options.name],
		Security:             options.security,

		AcceptsUnverifiedReplica: options.acceptsUnverifiedReplica,
		TrustsClock:              options.trustsClock,
	}
	status, err := statusserver.Start(options.statusListenAddress, options.security)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, status.Close()) }()
	// A member that starts during an outage of the store must report it too.
	monitor := health.NewMonitor()
	prometheus.MustRegister(monitor)
	// The probe precedes Listen, so that members that start together refuse each other's at once.
	if config.ExpectedCluster, err = placement.FindExpectedCluster(ctx, config); err != nil {
		return err
	}
	if config.Listener, err = options.security.Listen(options.listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if config.AdvertiseAddress == "" {
		config.AdvertiseAddress = getDefaultAdvertiseAddress(options.security, options.listen, config.Listener.Addr().String())
	}
	if config.PeerListener, err = options.security.Listen(options.peerListen); err != nil {
		return fmt.Errorf("--peer-listen: %w", err)
	}
	store, err := options.store.OpenForNode(ctx, options.security, func(context.Context) error { return config.ExpectedCluster.Check(0) })
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	ctx, cancel := store.WithCancelOnRollback(ctx)
	defer cancel()
	config.DB = store
	config.PrepareStore = func(ctx context.Context) error { return upgrade.AdoptStore(ctx, store, options.security) }
	monitor.Start(ctx, config.DB)
	defer monitor.Stop()
	config.Routing.GetCapacity = monitor.GetCapacity
	node, err := placement.Start(ctx, config)
	switch {
	case errors.Is(err, placement.ErrStoreIsCopy):
		return blockRestoredStore(ctx, store, err)
	case errors.Is(err, election.ErrLeaseRolledBack):
		// The store is not blocked, so that one misplaced directory cannot stop a running cluster.
		return fmt.Errorf("%w: %w", err, connect.ErrRestored)
	case err != nil:
		return err
	}
	status.SetReadyCheck(node.CheckReady)
	slog.Info("placement member is listening", "name", options.name, "address", node.Address())
	select {
	case <-ctx.Done():
	case <-node.Done():
	}
	if err = node.Close(); errors.Is(err, election.ErrLeaseRolledBack) {
		return blockRestoredStore(ctx, store, err)
	}
	return err
}

// blockRestoredStore records evidence in the store, so that the refusal outlasts this process.
func blockRestoredStore(ctx context.Context, store *connect.NodeStore, evidence error) error {
	ctx, cancel := context.WithTimeout(ctx, blockTimeout)
	defer cancel()
	return errors.Join(fmt.Errorf("%w: %w", evidence, connect.ErrRestored), store.BlockNodes(ctx, evidence.Error()))
}
