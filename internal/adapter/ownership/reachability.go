package ownership

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/eventqueue"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// A lease shows only that the adapter reaches the topology's shard. One that cannot run a
// query that another adapter can ends its incarnation, and stays unregistered while that lasts.

const (
	// stalledReadDuration is the age at which a read of the engine starts the probes.
	stalledReadDuration = time.Second
	// A probe shows a fault only after probeTimeout, and health only within fastProbeTimeout.
	probeTimeout     = 2 * time.Second
	fastProbeTimeout = 500 * time.Millisecond
	// minProbeRoundCount consecutive rounds change isShardUnreachable. They outlast
	// the store client's reconnection after an outage of a shard.
	minProbeRoundCount  = 3
	maxProbedQueryCount = 1024
)

var errHasFailingQuery = errors.New("this adapter cannot read a part of the store")

// stallDetector is the engine's connection to the store.
type stallDetector struct {
	kv.DB
	// stalledReads has a capacity of 1, and receives the queries of reads that outlast stalledReadDuration.
	stalledReads chan []kv.Query
	lease        *lease
}

var _ kv.AsyncDB = stallDetector{}

// Read implements kv.DB.
func (d stallDetector) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	finishRead := d.beginRead(queries)
	return finishRead(d.DB.Read(ctx, version, queries))
}

// StartRead implements kv.AsyncDB.
func (d stallDetector) StartRead(ctx context.Context, events *eventqueue.Queue, version kv.Version, queries []kv.Query, onDone func([]kv.Result, error)) {
	finishRead := d.beginRead(queries)
	kv.StartRead(ctx, d.DB, events, version, queries, func(results []kv.Result, err error) { onDone(finishRead(results, err)) })
}

// StartGetReadVersion implements kv.AsyncDB.
func (d stallDetector) StartGetReadVersion(ctx context.Context, events *eventqueue.Queue, priority kv.Priority, onDone func(kv.Version, error)) {
	kv.StartGetReadVersion(ctx, d.DB, events, priority, onDone)
}

// StartCommit implements kv.AsyncDB.
func (d stallDetector) StartCommit(ctx context.Context, events *eventqueue.Queue, commit *kv.Commit, onDone func(kv.Version, error)) {
	kv.StartCommit(ctx, d.DB, events, commit, onDone)
}

// beginRead returns the function that takes the read's outcome and returns it.
func (d stallDetector) beginRead(queries []kv.Query) func([]kv.Result, error) ([]kv.Result, error) {
	var copying sync.WaitGroup
	copying.Add(1)
	timer := time.AfterFunc(stalledReadDuration, func() {
		defer copying.Done()
		d.reportStall(queries)
	})
	return func(results []kv.Result, err error) ([]kv.Result, error) {
		if !timer.Stop() {
			copying.Wait() // The caller can reuse queries.
			if err == nil {
				d.lease.recordSlowRead()
			}
		}
		return results, err
	}
}

func (d stallDetector) reportStall(queries []kv.Query) {
	if len(d.stalledReads) > 0 {
		return
	}
	var copies []kv.Query
	for _, query := range queries[:min(len(queries), maxProbedQueryCount)] {
		query.Begin, query.End = bytes.Clone(query.Begin), bytes.Clone(query.End)
		copies = append(copies, query)
	}
	select {
	case d.stalledReads <- copies:
	default:
	}
}

// probeQuery runs query at a fresh version.
func (m *Manager) probeQuery(ctx context.Context, query kv.Query, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	query.Limit, query.ByteLimit = max(query.Limit, 0), min(max(query.ByteLimit, 0), mvcc.ScanPageBytes)
	version, err := m.config.DB.GetReadVersion(ctx, kv.PriorityImmediate)
	if err == nil {
		_, err = m.config.DB.Read(ctx, version, []kv.Query{query})
	}
	return err
}

// findConcurrently returns one of the elements that satisfy matches, or nil.
func findConcurrently[T any](elements []T, matches func(T) bool) *T {
	isMatch := make([]bool, len(elements))
	var calls sync.WaitGroup
	for index, element := range elements {
		calls.Go(func() { isMatch[index] = matches(element) })
	}
	calls.Wait()
	for index := range elements {
		if isMatch[index] {
			return &elements[index]
		}
	}
	return nil
}

// canSuccessorRead reports whether another adapter that accepts regions runs query within fastProbeTimeout.
func (m *Manager) canSuccessorRead(ctx context.Context, query *kv.Query) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	view := m.Topology()
	own := view.FindAdapter(m.config.Address)
	return findConcurrently(view.ListAdapters(), func(adapter *topology.Adapter) bool {
		if adapter == own || !adapter.AcceptsRegions() {
			return false
		}
		connection, err := m.config.Dial(adapter.Address)
		if err != nil {
			return false
		}
		defer func() { _ = connection.Close() }()
		if _, err = (topology.ControlClient{Connection: connection}).ProbeQuery(ctx, query); err == nil {
			cancel()
		}
		return err == nil
	}) != nil
}

// runReachabilityChecks examines one stalled read at a time.
func (m *Manager) runReachabilityChecks(ctx context.Context) {
	for clock.Sleep(ctx, stalledReadDuration) == nil {
		select {
		case <-ctx.Done():
		case queries := <-m.stalledReads:
			if query := findConcurrently(queries, func(query kv.Query) bool { return m.probeQuery(ctx, query, probeTimeout) != nil }); query != nil {
				m.monitorFailingQuery(ctx, query)
			}
		}
	}
}

// isOverloaded reports whether reads of the engine succeed slowly, or the adapter reads its fence slowly.
func (m *Manager) isOverloaded(ctx context.Context) bool {
	return m.current.Load().lease.hasRecentSlowRead() || m.probeQuery(ctx, kv.Query{Begin: topology.FenceKey(m.StoreID())}, fastProbeTimeout) != nil
}

// monitorFailingQuery returns once query succeeds.
func (m *Manager) monitorFailingQuery(ctx context.Context, query *kv.Query) {
	m.hasFailingQuery.Store(true)
	defer m.hasFailingQuery.Store(false)
	defer m.isShardUnreachable.Store(false)
	for roundCount := 0; ctx.Err() == nil; {
		// The other adapter reads first, so the end of a shared outage does not count.
		isReadable, startTime := m.canSuccessorRead(ctx, query), time.Now()
		if err := m.probeQuery(ctx, *query, probeTimeout); err == nil || kv.IsInvalid(err) {
			return
		}
		wasUnreachable := m.isShardUnreachable.Load()
		isUnreachable := isReadable && (wasUnreachable || !m.isOverloaded(ctx))
		if isUnreachable == wasUnreachable {
			roundCount = 0
		} else if roundCount++; roundCount == minProbeRoundCount {
			roundCount = 0
			m.isShardUnreachable.Store(isUnreachable)
		}
		if lease := m.current.Load().lease; m.isShardUnreachable.Load() && lease.lifetime.Err() == nil {
			m.config.Logger.Error("adapter gives up its regions, because it cannot read a shard of the store that another adapter reads")
			lease.endLifetime()
		}
		if remaining := probeTimeout - time.Since(startTime); remaining > 0 {
			_ = clock.Sleep(ctx, remaining)
		}
	}
}
