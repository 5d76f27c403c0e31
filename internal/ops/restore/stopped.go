package restore

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/store/connect"
)

const dialTimeout = 5 * time.Second

// ErrNodeMayRun means that a recorded node may be frozen or unreachable.
var ErrNodeMayRun = errors.New("check --fdb-cluster-file, --log-addresses and --key-prefix, and stop the node; " +
	"if no node of this store is left, pass --assume-stopped")

// checkNodesStopped finds the nodes that renew nothing because they are frozen or partitioned from db.
func checkNodesStopped(ctx context.Context, db *connect.LocatedStore, catalog *topology.Catalog, options ResetOptions) error {
	runningAddress, addresses, err := placement.FindRunningMember(ctx, db, options.Security)
	switch {
	case errors.Is(err, placement.ErrStoreIsCopy):
		return nil
	case err != nil:
		return err
	case runningAddress != "":
		return fmt.Errorf("the placement member at %s answers: %w", runningAddress, ErrClusterRunning)
	case options.AssumesStopped:
		return nil
	}
	view, err := catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	for _, adapter := range view.ListAdapters() {
		if adapter.HoldsFence() {
			addresses = append(addresses, adapter.Address)
		}
	}
	_, location, err := db.LoadBinding(ctx)
	if err != nil {
		return err
	}
	// Only a store on loopback shows that its nodes ran on this machine.
	if index := slices.IndexFunc(addresses, isLoopback); index >= 0 && !slices.ContainsFunc(location.Addresses, isLoopback) {
		return fmt.Errorf("the node at %s may be running on another machine, which that address does not reach: %w", addresses[index], ErrNodeMayRun)
	}
	var dials errgroup.Group
	for _, address := range addresses {
		dials.Go(func() error { return checkConnectionRefused(ctx, address) })
	}
	return dials.Wait()
}

// isLoopback takes HOST:PORT, which FoundationDB may follow with ":tls".
func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(strings.TrimSuffix(address, ":tls"))
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// checkConnectionRefused relies on the kernel, which accepts connections for a frozen process.
func checkConnectionRefused(ctx context.Context, address string) error {
	connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil
	} else if err != nil {
		return fmt.Errorf("the node at %s may be running (%w): %w", address, err, ErrNodeMayRun)
	}
	_ = connection.Close()
	return fmt.Errorf("the node at %s accepts connections and may be frozen: %w", address, ErrNodeMayRun)
}
