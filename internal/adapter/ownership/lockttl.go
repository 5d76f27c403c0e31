package ownership

import (
	"bytes"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// lockQueryTimeout bounds FindLockTTL.
const lockQueryTimeout = 500 * time.Millisecond

// AdapterCaller runs call on a shared connection to the adapter storeID.
type AdapterCaller func(ctx context.Context, storeID uint64, call func(context.Context, *grpc.ClientConn) error) error

// SetAdapterCaller lets FindLockTTL ask the other adapters. It must precede the first command.
func (m *Manager) SetAdapterCaller(callAdapter AdapterCaller) {
	m.callAdapter = callAdapter
}

// FindLockTTL returns the TTL of a lock that matches query on any adapter, or 0 if it finds
// none. It reads no store, so it misses the locks of a region that is spilled or not loaded.
func (m *Manager) FindLockTTL(ctx context.Context, query *topology.LockQuery) uint64 {
	if ttl := m.findLocalLockTTL(query); ttl != 0 || m.callAdapter == nil {
		return ttl
	}
	ctx, cancel := context.WithTimeout(ctx, lockQueryTimeout)
	defer cancel()
	var maxTTL atomicmax.Value[uint64]
	queryAdapter := func(ctx context.Context, connection *grpc.ClientConn) error {
		ttl, err := topology.ControlClient{Connection: connection}.GetLockTTL(ctx, query)
		if err == nil && *ttl != 0 {
			maxTTL.Raise(*ttl)
			cancel()
		}
		return err
	}
	var calls sync.WaitGroup
	for _, adapter := range m.Topology().ListAdapters() {
		if adapter.HoldsFence() && adapter.StoreID != m.StoreID() {
			// A failed call finds no lock.
			calls.Go(func() { _ = m.callAdapter(ctx, adapter.StoreID, queryAdapter) })
		}
	}
	calls.Wait()
	return maxTTL.Load()
}

func (m *Manager) findLocalLockTTL(query *topology.LockQuery) uint64 {
	for region := range m.current.Load().openRegions.all() {
		for _, entry := range region.Range.ListLocksInMemory(query.StartTS) {
			isPrewritten := entry.Lock.Type != mvcc.LockPessimistic && entry.Lock.Type != mvcc.LockShared
			if isPrewritten && (!query.IsPrimary || bytes.Equal(entry.Key, entry.Lock.Primary)) {
				return entry.Lock.TTL
			}
		}
	}
	return 0
}
