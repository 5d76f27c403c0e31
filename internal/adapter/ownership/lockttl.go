package ownership

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// lockQueryTimeout bounds FindLockTTL.
	lockQueryTimeout = 500 * time.Millisecond
	// unknownTTLMillis is the age at which client-go stops the heartbeats of any transaction, 24 hours.
	unknownTTLMillis = 24 * 3600 * 1000
)

// AdapterCaller runs call on a shared connection to the adapter storeID.
type AdapterCaller func(ctx context.Context, storeID uint64, call func(context.Context, *grpc.ClientConn) error) error

// SetAdapterCaller lets FindLockTTL and CallAdapter reach the other adapters. It must precede the first command.
func (m *Manager) SetAdapterCaller(callAdapter AdapterCaller) {
	m.callAdapter = callAdapter
}

// CallAdapter is the AdapterCaller of SetAdapterCaller.
func (m *Manager) CallAdapter(ctx context.Context, storeID uint64, call func(context.Context, *grpc.ClientConn) error) error {
	if m.callAdapter == nil {
		return errors.New("the adapter has no connections to other adapters")
	}
	return m.callAdapter(ctx, storeID, call)
}

// FindLockTTL returns the longest TTL, in milliseconds, of the locks of the transaction startTS in the regions that
// have been used, or 0 if there is none. It returns 24 hours if an adapter does not answer or has a spilled region.
func (m *Manager) FindLockTTL(ctx context.Context, startTS uint64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, lockQueryTimeout)
	defer cancel()
	var maxTTL atomicmax.Value[uint64]
	maxTTL.Raise(m.findLocalLockTTL(startTS))
	queryAdapter := func(ctx context.Context, connection *grpc.ClientConn) error {
		ttl, err := topology.ControlClient{Connection: connection}.GetLockTTL(ctx, &topology.LockQuery{StartTS: startTS})
		if err == nil {
			maxTTL.Raise(*ttl)
		}
		return err
	}
	var calls sync.WaitGroup
	for _, adapter := range m.Topology().ListAdapters() {
		if adapter.HoldsFence() && adapter.StoreID != m.StoreID() && m.callAdapter != nil {
			calls.Go(func() {
				if m.callAdapter(ctx, adapter.StoreID, queryAdapter) != nil {
					maxTTL.Raise(unknownTTLMillis)
				}
			})
		}
	}
	calls.Wait()
	return maxTTL.Load()
}

func (m *Manager) findLocalLockTTL(startTS uint64) (maxTTL uint64) {
	for region := range m.current.Load().openRegions.all() {
		entries, isComplete := region.Range.ListLocksInMemory(startTS)
		if !isComplete {
			return unknownTTLMillis
		}
		for _, entry := range entries {
			maxTTL = max(maxTTL, entry.Lock.TTL)
		}
	}
	return maxTTL
}
