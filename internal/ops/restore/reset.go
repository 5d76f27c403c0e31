// Package restore records the checksums and timestamps of FoundationDB's backups, turns restored data
// into a cluster of its own, and saves and loads the contents of etcd, which a backup of the store lacks.
package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/continuity"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// minIdleDuration exceeds the placement leader's lease.
	minIdleDuration = 2 * time.Second
	// reconnectDuration is added on a store that admits nodes, which may be returning from an outage.
	reconnectDuration = 3 * time.Second
	probeInterval     = 100 * time.Millisecond
	// maxSilentDuration is the longest wait that is not logged.
	maxSilentDuration = 10 * time.Second
)

// ErrClusterRunning means that nodes write to the store.
var ErrClusterRunning = errors.New("a cluster is running on this store; check --fdb-cluster-file, --log-addresses and --key-prefix, or stop its nodes")

// ErrUnprovenCopy means that the store may hold only a part of a cluster's data.
var ErrUnprovenCopy = errors.New("nothing proves that the data is complete, and `kvbridge check` cannot see missing rows; " +
	"use `kvbridge restore` or `kvbridge promote-standby`, or, if you know that the copy has completed, `kvbridge identity reset --assume-complete`")

// ResetOptions configures ResetIdentity.
type ResetOptions struct {
	Security transport.Security
	// AssumesStopped accepts recorded addresses that neither answer as a node nor refuse a connection.
	AssumesStopped bool
	// AssumesComplete is the operator's statement that the data is complete.
	AssumesComplete bool
	// completedCopy, which replaces that statement, must be the store's pending copy.
	completedCopy connect.PendingCopy
	// keepsPendingCopy admits only the nodes that have its tag.
	keepsPendingCopy bool
}

// ResetIdentity gives the data in store a new cluster ID, which it returns, and
// removes every address of the cluster that wrote it. It writes nothing if it finds
// a running node. If it is interrupted, nodes refuse the store until it has been repeated.
//
// It waits for the longest lease, and fails after RequestTimeout without progress.
func ResetIdentity(ctx context.Context, store *connect.LocatedStore, options ResetOptions) (uint64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stallTimer := time.AfterFunc(RequestTimeout, cancel)
	clusterID, err := resetIdentity(ctx, store, options, func() { stallTimer.Reset(RequestTimeout) })
	if hasExpired := !stallTimer.Stop(); hasExpired && err != nil {
		return 0, fmt.Errorf("the store completed no request for %v: %w", RequestTimeout, err)
	} else if errors.Is(err, continuity.ErrRolledBack) {
		return 0, connect.ErrCopyReplaced
	}
	return clusterID, err
}

func resetIdentity(ctx context.Context, store *connect.LocatedStore, options ResetOptions, reportProgress func()) (uint64, error) {
	initial, _, err := store.LoadBinding(ctx)
	if err != nil {
		return 0, err
	}
	if err := checkComplete(initial, options); err != nil {
		return 0, err
	}
	exclusive, heartbeats, err := blockIdleStore(ctx, store, options, topology.NewCatalog(store, nil), reportProgress)
	if errors.Is(err, ErrClusterRunning) {
		// A concurrent reset also changes the renewals, after it has changed the binding.
		current, _, loadErr := store.LoadBinding(ctx)
		if loadErr == nil && (current.BlockReason != initial.BlockReason || !current.ResetTime.Equal(initial.ResetTime)) {
			return 0, connect.ErrCopyReplaced
		}
	}
	if err != nil {
		return 0, err
	}
	store = exclusive
	defer store.Close()
	if err := retireAdapters(ctx, topology.NewCatalog(store, nil), heartbeats); err != nil {
		return 0, fmt.Errorf("retire the adapters: %w", err)
	}
	clusterID, err := placement.ResetIdentity(ctx, store)
	if err != nil {
		return 0, fmt.Errorf("reset placement: %w", err)
	}
	if options.keepsPendingCopy {
		return clusterID, store.ResetBindingForRestore(ctx)
	}
	return clusterID, store.ResetBinding(ctx)
}

// checkComplete requires a proof or the operator's statement. A complete copy of partial data is partial too.
func checkComplete(binding connect.Binding, options ResetOptions) error {
	var reasons []string
	if binding.IsIncomplete() {
		reasons = append(reasons, binding.BlockReason)
	}
	if binding.PendingCopy != options.completedCopy && binding.PendingCopy != (connect.PendingCopy{}) {
		reasons = append(reasons, binding.PendingCopy.Describe())
	}
	evidence := strings.Join(reasons, "; ")
	switch {
	case evidence != "" && options.AssumesComplete:
		slog.Warn("--assume-complete overrides the store's own record", "record", evidence)
	case evidence != "":
		return fmt.Errorf("%s: %w", evidence, ErrUnprovenCopy)
	case !options.AssumesComplete && options.completedCopy == connect.PendingCopy{}:
		return ErrUnprovenCopy
	}
	return nil
}

// renewals holds the records that running nodes keep changing.
type renewals struct {
	heartbeats    map[uint64][]byte
	leaseSequence uint64
}

func readRenewals(ctx context.Context, transaction *kv.Transaction) (current renewals, err error) {
	if current.heartbeats, err = topology.GetHeartbeats(ctx, transaction); err == nil {
		current.leaseSequence, err = election.GetStoredSequence(ctx, transaction)
	}
	return current, err
}

// idleStore is a store on which no node has renewed its lease for longer than any lease lasts.
type idleStore struct {
	heartbeats map[uint64][]byte
	// admitsNodes is false if the store itself shows that it is a copy.
	admitsNodes bool
	// check fails with ErrClusterRunning if a node has renewed its lease since.
	check func(*kv.Transaction) error
}

// waitUntilIdle fails with ErrClusterRunning if a node renews its lease meanwhile.
func waitUntilIdle(ctx context.Context, store *connect.LocatedStore, catalog *topology.Catalog, reportProgress func()) (idle idleStore, _ error) {
	var first renewals
	err := record.Transact(ctx, store, func(transaction *kv.Transaction) (err error) {
		first, err = readRenewals(ctx, transaction)
		return err
	})
	if err != nil {
		return idle, err
	}
	idle.heartbeats, idle.check = first.heartbeats, func(transaction *kv.Transaction) error {
		current, err := readRenewals(ctx, transaction)
		if err == nil && (current.leaseSequence != first.leaseSequence || !maps.EqualFunc(current.heartbeats, first.heartbeats, bytes.Equal)) {
			return ErrClusterRunning
		}
		return err
	}
	idleDuration, err := getLongestLease(ctx, catalog)
	if err != nil {
		return idle, err
	}
	binding, actual, err := store.LoadBinding(ctx)
	if err != nil {
		return idle, err
	}
	if idle.admitsNodes = binding.CheckLocation(actual) == nil; idle.admitsNodes {
		idleDuration += reconnectDuration
	}
	if idleDuration > maxSilentDuration {
		slog.Warn("waiting for the adapters' longest --lease to expire", "duration", idleDuration)
	}
	return idle, commitProbes(ctx, store, idleDuration, idle.check, reportProgress)
}

// blockIdleStore blocks the nodes and returns the view of BeginReset and the adapters' last heartbeats,
// provided that no node renews its lease before that commit. Otherwise it returns ErrClusterRunning.
func blockIdleStore(
	ctx context.Context, store *connect.LocatedStore, options ResetOptions, catalog *topology.Catalog, reportProgress func(),
) (*connect.LocatedStore, map[uint64][]byte, error) {
	idle, err := waitUntilIdle(ctx, store, catalog, reportProgress)
	if err == nil && idle.admitsNodes {
		err = checkNodesStopped(ctx, store, catalog, options)
	}
	if err != nil {
		return nil, nil, err
	}
	exclusive, err := store.BeginReset(ctx, func(transaction *kv.Transaction) error {
		if pending, err := connect.GetPendingCopy(ctx, transaction); err != nil {
			return err
		} else if !options.AssumesComplete && pending != options.completedCopy {
			return connect.ErrCopyReplaced
		}
		return idle.check(transaction)
	})
	return exclusive, idle.heartbeats, err
}

// getLongestLease returns a duration after which every lease without a renewal has ended.
func getLongestLease(ctx context.Context, catalog *topology.Catalog) (time.Duration, error) {
	view, err := catalog.Refresh(ctx)
	if err != nil {
		return 0, err
	}
	duration := minIdleDuration
	for _, adapter := range view.ListAdapters() {
		if adapter.HoldsFence() {
			duration = max(duration, adapter.RevocationDelay())
		}
	}
	return duration, nil
}

// commitProbes runs check in commits without mutations for duration. Only the intervals
// between successful commits count, because no node can renew while commits stall.
func commitProbes(ctx context.Context, db kv.DB, duration time.Duration, check func(*kv.Transaction) error, reportProgress func()) error {
	for ; duration > 0; duration -= probeInterval {
		err := record.Transact(ctx, db, func(transaction *kv.Transaction) error {
			transaction.AddWriteConflict(kv.KeyRange([]byte("\xfeprobe")))
			return check(transaction)
		})
		if errors.Is(err, ErrClusterRunning) {
			return ErrClusterRunning // An earlier attempt's unknown result has changed nothing.
		} else if err != nil {
			return err
		}
		reportProgress()
		if err := clock.Sleep(ctx, probeInterval); err != nil {
			return err
		}
	}
	return nil
}

func retireAdapters(ctx context.Context, catalog *topology.Catalog, heartbeats map[uint64][]byte) error {
	_, err := catalog.Update(ctx, func(change *topology.Change) error {
		for _, adapter := range change.Base().ListAdapters() {
			if adapter.HoldsFence() {
				change.Revoke(adapter.StoreID, heartbeats[adapter.StoreID])
			}
			change.Retire(adapter.StoreID)
		}
		return nil
	})
	return err
}
