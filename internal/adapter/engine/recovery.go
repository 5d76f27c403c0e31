package engine

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// A revoked incarnation leaves live entries in its log. The next owner of a region adopts
// the region's streams before it serves: it copies their final values into its own log,
// and then writes their adoption keys. A crash in between leaves equal values in both logs.
// No chain of logs arises, because nothing new is written before the adoption keys are durable.

// revokedLogs caches the logs of revoked incarnations, which no longer change.
type revokedLogs struct {
	mutex sync.Mutex
	logs  map[uint64]*revokedLog
	// blockedTruncation is the value of logState.truncated at which the store last refused a write.
	blockedTruncation atomic.Pointer[future.Future]
}

type revokedLog struct {
	// outcome is resolved when the other fields are set.
	outcome     future.Future
	incarnation uint64
	// streams and regionKeys are parallel, and ordered by the latter.
	streams    []commitlog.Stream
	regionKeys [][]byte

	// unrecovered is the copy of a log that needed witnesses when it was read, and otherwise
	// nil. They can add entries only to the regions of registeredKeys, which are in order.
	unrecovered    *commitlog.Log
	registeredKeys [][]byte
	// recovered is the log with those entries. revokedLogs.mutex guards the pointer.
	recovered *revokedLog
}

func newRevokedLog(incarnation uint64) *revokedLog {
	return &revokedLog{incarnation: incarnation}
}

// getRevokedLogs returns the logs among headers whose incarnation is revoked. It needs no witness.
func (e *Engine) getRevokedLogs(headers []commitlog.Header) (logs []*revokedLog, err error) {
	for _, header := range headers {
		if header.Incarnation != e.store.Lease.Incarnation() && e.store.Lease.IsRevoked(header.Incarnation) {
			logs = append(logs, e.startLogRead(header.Incarnation))
		}
	}
	for _, log := range logs {
		if err := e.store.WaitForResult(e.store.Lifetime, &log.outcome); err != nil {
			return nil, err
		}
	}
	return logs, nil
}

func (e *Engine) startLogRead(incarnation uint64) *revokedLog {
	e.revoked.mutex.Lock()
	defer e.revoked.mutex.Unlock()
	log := e.revoked.logs[incarnation]
	if log == nil {
		log = newRevokedLog(incarnation)
		e.revoked.logs[incarnation] = log
		go func() {
			err := e.readRevokedLog(log)
			if err != nil {
				e.forgetLogs(func(other uint64) bool { return other == incarnation })
			}
			log.outcome.Resolve(err)
		}()
	}
	return log
}

func (e *Engine) forgetLogs(matches func(incarnation uint64) bool) {
	e.revoked.mutex.Lock()
	defer e.revoked.mutex.Unlock()
	maps.DeleteFunc(e.revoked.logs, func(incarnation uint64, _ *revokedLog) bool { return matches(incarnation) })
}

// readRevokedLog can miss entries if the log is deleted meanwhile. Users of the
// result therefore check afterwards that its header still exists.
func (e *Engine) readRevokedLog(log *revokedLog) error {
	defer prometheus.NewTimer(logReadSeconds).ObserveDuration()
	// The log is final at any version after the revocation.
	if err := e.store.RefreshVersion(e.store.Lifetime); err != nil {
		return err
	}
	header, isFound, err := e.readHeader(log.incarnation)
	if !isFound {
		return err
	}
	var stored commitlog.Log
	if err := e.updateLogCopy(&stored, header); err != nil {
		return err
	}
	if header.NeedsWitnesses {
		log.unrecovered = &stored
		if log.registeredKeys, err = commitlog.ReadRegisteredRegions(e.tables.ReadStore, log.incarnation); err != nil {
			return err
		}
	}
	return log.setStreams(&stored)
}

// updateLogCopy reads each page at its own version, so the log's deletion can remove the
// rest of a record. Only a log that still has its header is corrupt.
func (e *Engine) updateLogCopy(stored *commitlog.Log, header commitlog.Header) error {
	err := stored.Update(e.tables.ReadStore, header)
	if errors.Is(err, commitlog.ErrCorrupt) {
		if _, isFound, headerErr := e.readHeader(header.Incarnation); !isFound {
			return headerErr
		}
	}
	return err
}

func (e *Engine) readHeader(incarnation uint64) (header commitlog.Header, isFound bool, err error) {
	results, err := e.tables.ReadStore([]kv.Query{{Begin: commitlog.HeaderKey(incarnation)}})
	if err != nil || len(results[0].Pairs) == 0 {
		return header, false, err
	}
	header, err = commitlog.DecodeHeader(results[0].Pairs[0])
	return header, err == nil, err
}

// completeLog returns log with the entries that only witnesses had. It fails while too few of them respond.
func (e *Engine) completeLog(log *revokedLog) (*revokedLog, error) {
	if log.unrecovered == nil {
		return log, nil
	}
	e.revoked.mutex.Lock()
	recovered := log.recovered
	if recovered == nil {
		recovered = newRevokedLog(log.incarnation)
		log.recovered = recovered
		go func() {
			err := e.readRecoveredLog(recovered, log.unrecovered)
			if err != nil {
				e.revoked.mutex.Lock()
				log.recovered = nil
				e.revoked.mutex.Unlock()
			}
			recovered.outcome.Resolve(err)
		}()
	}
	e.revoked.mutex.Unlock()
	return recovered, e.store.WaitForResult(e.store.Lifetime, &recovered.outcome)
}

func (e *Engine) readRecoveredLog(log *revokedLog, stored *commitlog.Log) error {
	// Another adapter may have recovered the log, or deleted it.
	header, isFound, err := e.readHeader(log.incarnation)
	if !isFound {
		return err
	}
	if header.NeedsWitnesses {
		if err := e.recoverWitnessed(header, stored); err != nil {
			return err
		}
	}
	if err := e.updateLogCopy(stored, header); err != nil {
		return err
	}
	return log.setStreams(stored)
}

func (l *revokedLog) setStreams(stored *commitlog.Log) (err error) {
	l.streams = stored.ListStreams()
	keys := make(map[uint64][]byte, len(l.streams))
	for _, s := range l.streams {
		if keys[s.ID], err = mvcc.GetRegionKey(s.GetKey()); err != nil {
			return err
		}
	}
	slices.SortFunc(l.streams, func(a, b commitlog.Stream) int { return bytes.Compare(keys[a.ID], keys[b.ID]) })
	for _, s := range l.streams {
		l.regionKeys = append(l.regionKeys, keys[s.ID])
	}
	return nil
}

// findRegionKeys returns the indexes [start, end) of the ordered regionKeys that lie in bounds.
func findRegionKeys(regionKeys [][]byte, bounds mvcc.Bounds) (start, end int) {
	start, _ = slices.BinarySearchFunc(regionKeys, bounds.GetSpan(mvcc.Raw).Start, bytes.Compare)
	for end = start; end < len(regionKeys) && bounds.ContainsRegionKey(regionKeys[end]); {
		end++
	}
	return start, end
}

// selectStreams returns the streams that have a key in bounds.
func (l *revokedLog) selectStreams(bounds mvcc.Bounds) []commitlog.Stream {
	start, end := findRegionKeys(l.regionKeys, bounds)
	return l.streams[start:end]
}

// canAffect reports whether the log or its witnesses can have an entry in bounds.
func (l *revokedLog) canAffect(bounds mvcc.Bounds) bool {
	start, end := findRegionKeys(l.registeredKeys, bounds)
	return start < end || len(l.selectStreams(bounds)) > 0
}

// adoptStreams takes over the range's live entries in log. A live or registered stream lies
// within one region, because a region is loaded before it splits.
func (r *Range) adoptStreams(log *revokedLog) error {
	if !log.canAffect(r.bounds) {
		return nil
	}
	log, err := r.engine.completeLog(log)
	if err != nil {
		return err
	}
	for _, s := range log.selectStreams(r.bounds) {
		adoptionKey := commitlog.AdoptionKey(log.incarnation, s.ID)
		locks := mvcc.LockRange(r.bounds.GetSpan(mvcc.Transactional))
		results, err := r.tables.NewBackgroundReader(r.engine.store.Lifetime).ReadStore([]kv.Query{
			{Begin: commitlog.HeaderKey(log.incarnation)}, {Begin: adoptionKey}, {Begin: locks.Begin, End: locks.End}})
		if err != nil {
			return err
		} else if len(results[0].Pairs) == 0 || len(results[1].Pairs) > 0 {
			continue
		}
		mutations := dropAbsentLocks(commitlog.Resolve(s), results[2])
		adoptedKeys.Add(float64(len(mutations)))
		// A checkpoint can run between two steps, so they keep its order.
		mvcc.SortForCheckpoint(mutations)
		for _, step := range mvcc.PackSteps(append(mutations, kv.Mutation{Key: adoptionKey, Value: []byte{}}), r.engine.stepBytes) {
			if err := r.waitForAdoptionSpace(); err != nil {
				return err
			}
			if r.stream.commitStep(r.engine.recovery, step, false) != nil {
				// The waiting commands have not run, whatever became of the step.
				return ErrNotOwner
			}
		}
	}
	return nil
}

// writeProbeTimeout is the time after which a store counts as refusing commits of default priority.
const writeProbeTimeout = 2 * time.Second

// waitForAdoptionSpace waits while the log is full, unless the store refuses writes. No checkpoint
// can then free space, and the log grows at most by the revoked logs, which are in memory already.
func (r *Range) waitForAdoptionSpace() error {
	e := r.engine
	truncated := e.log.truncated.Load()
	if truncated == nil || truncated == e.revoked.blockedTruncation.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(e.store.Lifetime, writeProbeTimeout)
	defer cancel()
	if _, err := kv.Transact(ctx, e.store.DB, kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
		transaction.Clear(commitlog.HeaderKey(0)) // No incarnation is 0.
		return nil
	}); err != nil {
		e.revoked.blockedTruncation.Store(truncated)
		return nil
	}
	return r.engine.waitForLogSpace(r.engine.store.Lifetime, false)
}

// dropAbsentLocks removes the clears of locks that storedLocks proves absent.
func dropAbsentLocks(mutations []kv.Mutation, storedLocks kv.Result) []kv.Mutation {
	return slices.DeleteFunc(mutations, func(mutation kv.Mutation) bool {
		if storedLocks.More || mutation.Type != kv.Clear || mvcc.GetTableClass(mutation.Key) != mvcc.LockClass {
			return false
		}
		_, isStored := slices.BinarySearchFunc(storedLocks.Pairs, mutation.Key, func(pair kv.Pair, key []byte) int { return bytes.Compare(pair.Key, key) })
		return !isStored
	})
}

// CollectRevokedLogs deletes the logs of revoked incarnations that have no live entry. It
// returns a key, in the form of region bounds, for each live stream of the others; loading
// that key's region adopts the stream. The keys are valid beside an error.
func (e *Engine) CollectRevokedLogs() (regionKeys [][]byte, err error) {
	headers, err := commitlog.ReadHeaders(e.tables.ReadStore)
	if err != nil {
		return nil, err
	}
	e.forgetLogs(func(incarnation uint64) bool {
		return !slices.ContainsFunc(headers, func(header commitlog.Header) bool { return header.Incarnation == incarnation })
	})
	logs, err := e.getRevokedLogs(headers)
	if err != nil {
		return nil, err
	}
	// A log that waits for witnesses does not keep the others.
	for _, log := range logs {
		live, collectErr := e.collectLog(log)
		for _, s := range live {
			key, _ := mvcc.GetRegionKey(s.GetKey()) // setStreams has parsed it.
			regionKeys = append(regionKeys, key)
		}
		err = errors.Join(err, collectErr)
	}
	return regionKeys, err
}

// collectLog returns the live streams of log, and deletes it if there are none.
func (e *Engine) collectLog(log *revokedLog) (live []commitlog.Stream, err error) {
	if log, err = e.completeLog(log); err != nil {
		return nil, err
	}
	if live, err = commitlog.SelectUnadopted(e.tables.ReadStore, log.incarnation, log.streams); err == nil && len(live) == 0 {
		_, err = e.background.Commit(commitlog.Delete(log.incarnation))
	}
	return live, err
}
