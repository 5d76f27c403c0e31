package engine

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/engine/latch"
	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/adapter/engine/writelog"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxLoadedTransactionBytes bounds what a load reads of one transaction's locks, since all
// commands of the region wait for it. Beyond it, the table starts spilled.
const maxLoadedTransactionBytes = 8 << 20

// rangeLoad is the load of one range. Its request holds the latches of all keys.
type rangeLoad struct {
	region  *Range
	request *latch.Request
	// ingests are the stored records of all regions.
	ingests []*upload.Ingest
}

// Load adopts the log and finishes the commands that an earlier owner left, and reads
// the locks. A region must be loaded before it splits, since a stream or
// such a command could span the split key.
func (r *Range) Load(ctx context.Context) error {
	if r.isLoaded.Load() {
		return nil
	}
	return r.reload(ctx, false)
}

// IsLoaded reports whether Load would return at once.
func (r *Range) IsLoaded() bool {
	return r.isLoaded.Load()
}

// reload joins or starts the load. It runs apart from the request, because the
// commits of a replay must be settled.
func (r *Range) reload(ctx context.Context, isForced bool) error {
	request, isNew, err := r.admitLoad(isForced)
	if request == nil {
		return err
	}
	if isNew {
		go r.engine.runLoads([]rangeLoad{{region: r, request: request}})
	}
	defer scheduler.BeginWait(ctx, scheduler.WaitRegion).End()
	return r.engine.store.WaitForResult(ctx, &request.Outcome)
}

// StartLoads loads ranges of this engine in the background, with one store read
// for all. It skips those that are loaded, loading or closed. After a failure a
// range's next command loads it again.
func (e *Engine) StartLoads(ranges []*Range) {
	var loads []rangeLoad
	for _, r := range ranges {
		if request, isNew, _ := r.admitLoad(false); isNew {
			loads = append(loads, rangeLoad{region: r, request: request})
		}
	}
	if len(loads) > 0 {
		go e.runLoads(loads)
	}
}

// admitLoad returns the latch request of the range's load, or nil if none is needed. If
// isNew is set, the caller must run it.
func (r *Range) admitLoad(isForced bool) (request *latch.Request, isNew bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.loading != nil || !isForced && r.isLoaded.Load() {
		return r.loading, false, nil
	}
	r.loading, err = r.requestAllLatches()
	return r.loading, err == nil, err
}

func (e *Engine) runLoads(loads []rangeLoad) {
	for _, load := range loads {
		waitForBlockers(load.request)
	}
	// The shared read sees no overlay.
	version := e.store.Versions.Latest.Load()
	probes := e.makePlainKeyProbes(loads)
	hasIntents, logs, firstPages, err := e.readFirstPages(loads, probes)
	if err == nil {
		err = e.log.WaitUntilStarted()
	}
	errs := slices.Repeat([]error{err}, len(loads))
	var hasPackedLocks []bool
	if err == nil {
		manifestPages, probePages := firstPages[len(loads):len(firstPages)-len(probes)], firstPages[len(firstPages)-len(probes):]
		hasPlainKey := slices.ContainsFunc(probePages, func(result kv.Result) bool { return len(result.Pairs) > 0 })
		for _, load := range loads {
			// With a loaded directory, a checkpoint of format 2 can be in progress.
			if !load.region.tables.GetDirectory().IsLoaded() {
				load.region.hasNoPlainKeys.Store(len(probes) > 0 && !hasPlainKey)
			}
		}
		errs, hasPackedLocks = e.tables.LoadManifests(listTables(loads), manifestPages), tables.FindPackedLocks(listTables(loads), manifestPages)
	}
	for index, load := range loads {
		switch err := errs[index]; {
		case err != nil:
			load.installLocks(func(*lockTable) error { return err })
		case hasIntents || firstPages[index].More || hasPackedLocks[index] || load.region.log.GetOverlay().HasChangedSince(version) ||
			slices.ContainsFunc(logs, func(log *writelog.RevokedLog) bool { return log.CanAffect(load.region.bounds) }):
			go load.installLocks(func(table *lockTable) error { return load.region.replayAndScanLocks(logs, table) })
		default:
			load.installLocks(func(table *lockTable) error { return e.addStoredLocks(table, firstPages[index].Pairs) })
		}
	}
}

func listTables(loads []rangeLoad) []*tables.Region {
	regions := make([]*tables.Region, len(loads))
	for index, load := range loads {
		regions[index] = load.region.tables
	}
	return regions
}

// makePlainKeyProbes returns one query for each packable table but the locks, over all the ranges together. If those find
// nothing, no range needs a search of its own. It returns none in format 2, which still writes plain keys.
func (e *Engine) makePlainKeyProbes(loads []rangeLoad) (probes []kv.Query) {
	if e.format.Load().Version < mvcc.FormatVersion3 {
		return nil
	}
	for _, load := range loads {
		for index, keys := range load.region.tables.GetDirectory().GetRanges() {
			if index == len(probes) {
				probes = append(probes, kv.Query{Begin: keys.Begin, End: keys.End, Limit: 1})
			}
			probe := &probes[index]
			probe.Begin = slices.MinFunc([][]byte{probe.Begin, keys.Begin}, bytes.Compare)
			probe.End = slices.MaxFunc([][]byte{probe.End, keys.End}, bytes.Compare)
		}
	}
	return slices.DeleteFunc(probes, func(probe kv.Query) bool { return probe.Begin[0] == segment.LockTable })
}

// readFirstPages reports whether any command is incomplete, and returns the revoked logs
// and the first page of each range's locks, of each range's manifests and of each of probes. It also sets the loads'
// ingests, and raises MaxCollectedTS for the earlier owners.
// Commands wait for this, so it usually takes one round trip.
func (e *Engine) readFirstPages(loads []rangeLoad, probes []kv.Query) (hasIntents bool, logs []*writelog.RevokedLog, firstPages []kv.Result, err error) {
	intents, headerKeys := mvcc.IntentRange(), commitlog.HeaderRange()
	queries := append(make([]kv.Query, 0, 5+8*len(loads)),
		kv.Query{Begin: intents.Begin, End: intents.End, Limit: 1}, kv.Query{Begin: headerKeys.Begin, End: headerKeys.End}, mvcc.BuildSafePointQuery())
	for _, load := range loads {
		locks := mvcc.LockRange(load.region.bounds.GetSpan(mvcc.Transactional))
		queries = append(queries, kv.Query{Begin: locks.Begin, End: locks.End, ByteLimit: max(mvcc.ScanPageBytes/len(loads), 1)})
	}
	queries = append(tables.AppendManifestQueries(queries, listTables(loads)), probes...)
	ingestKeys := upload.IngestRange()
	results, err := e.tables.ReadStore(append(queries, kv.Query{Begin: ingestKeys.Begin, End: ingestKeys.End}))
	if err != nil {
		return false, nil, nil, err
	}
	ingests, err := upload.ReadIngests(e.tables, results[len(queries)])
	if err != nil {
		return false, nil, nil, err
	}
	for index := range loads {
		loads[index].ingests = ingests
	}
	safePoint, err := mvcc.DecodeSafePoint(results[2])
	if err != nil {
		return false, nil, nil, err
	}
	isSafePointCollected := e.config.IsSafePointCollected != nil && e.config.IsSafePointCollected(safePoint)
	for _, load := range loads {
		e.tables.MaxCollectedTS.Raise(mvcc.ComputeCollectionTS(safePoint, load.region.ownedTS))
		if isSafePointCollected {
			e.tables.MaxCollectedTS.Raise(min(safePoint, load.region.ownedTS))
		}
	}
	readHeaders := e.tables.ReadStore
	if !results[1].More {
		readHeaders = func([]kv.Query) ([]kv.Result, error) { return results[1:2], nil }
	}
	headers, err := commitlog.ReadHeaders(readHeaders)
	if err == nil {
		logs, err = e.log.GetRevokedLogs(headers)
	}
	return len(results[0].Pairs) > 0, logs, results[3:len(queries)], err
}

// installLocks ends the load with the lock table that fill produces.
func (l rangeLoad) installLocks(fill func(*lockTable) error) {
	r := l.region
	table := lockTable{Budget: &r.engine.lockBudget, IsSpilled: r.engine.config.LockTableBytes == 0}
	err := fill(&table)
	if err != nil {
		table.Spill()
	}
	r.releaseLatches(l.request, err, func() {
		r.loading = nil
		if err == nil {
			r.locks.Spill()
			r.locks = table
			if !r.isLoaded.Load() {
				r.resumeIngests(l.ingests)
			}
			r.isLoaded.Store(true)
		}
	})
}

// addStoredLocks decodes the pairs into table until it spills.
func (e *Engine) addStoredLocks(table *lockTable, pairs []kv.Pair) error {
	for _, pair := range pairs {
		if table.IsSpilled {
			break
		}
		if _, err := e.addStoredLock(table, pair); err != nil {
			return err
		}
	}
	return nil
}

// addStoredLock spills table at a damaged or lost lock, so that only the commands that need its key fail. It then returns nil.
func (e *Engine) addStoredLock(table *lockTable, pair kv.Pair) (*mvcc.Lock, error) {
	// The table outlives the store's reply, which may be one large buffer.
	key := bytes.Clone(mvcc.UserKey(pair.Key))
	lock, err := mvcc.DecodeLock(e.tables.NewBackgroundReader(e.store.Lifetime), key, bytes.Clone(pair.Value))
	if err == nil {
		table.SetLock(key, lock)
	} else if errors.Is(err, mvcc.ErrCorrupt) {
		slog.Error("a lock is damaged or lost, and its key is unavailable; `kvbridge check` names it", "error", err)
		table.Spill()
		return nil, nil
	}
	return lock, err
}

// replayAndScanLocks adopts the range's part of logs, finishes its incomplete commands,
// and then reads all its locks.
func (r *Range) replayAndScanLocks(logs []*writelog.RevokedLog, table *lockTable) error {
	e := r.engine
	store := r.tables.NewBackgroundReader(e.store.Lifetime)
	for _, log := range logs {
		if err := r.log.Adopt(log, store); err != nil {
			return err
		}
	}
	err := mvcc.ReplayIntents(store, r.bounds, func(step mvcc.Step) error {
		if r.log.CommitStep(writelog.Recovery, step, true) != nil {
			// The waiting commands have not run, whatever became of the step.
			return ErrNotOwner
		}
		return nil
	})
	if err != nil || table.IsSpilled {
		return err
	}
	sizes := map[uint64]struct{ lockCount, byteCount int }{}
	err = mvcc.ScanStore(store, mvcc.LockRange(r.bounds.GetSpan(mvcc.Transactional)), func(pair kv.Pair) (bool, error) {
		lock, err := e.addStoredLock(table, pair)
		if lock == nil {
			return false, err
		}
		size := sizes[lock.StartTS]
		size.lockCount++
		size.byteCount += len(pair.Key) + len(pair.Value)
		if sizes[lock.StartTS] = size; size.lockCount > maxReloadLocks && size.byteCount > maxLoadedTransactionBytes {
			table.Spill()
		}
		return !table.IsSpilled, nil
	})
	if errors.Is(err, mvcc.ErrCorrupt) {
		slog.Error("a block of locks is damaged or lost, and its keys are unavailable; `kvbridge check` names it", "error", err)
		table.Spill()
		return nil
	}
	return err
}
