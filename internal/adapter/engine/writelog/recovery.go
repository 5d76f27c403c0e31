package writelog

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

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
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
	logs  map[uint64]*RevokedLog
	// prefetched maps an incarnation to its *prefetchedLog.
	prefetched sync.Map
	// blockedTruncation is the value of Log.truncated at which the store last refused a write.
	blockedTruncation atomic.Pointer[future.Future]
}

// RevokedLog is the log of an incarnation that can never write again.
type RevokedLog struct {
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
	recovered *RevokedLog
}

func newRevokedLog(incarnation uint64) *RevokedLog {
	return &RevokedLog{incarnation: incarnation}
}

// GetRevokedLogs returns the logs among headers whose incarnation is revoked. It needs no witness.
func (l *Log) GetRevokedLogs(headers []commitlog.Header) (logs []*RevokedLog, err error) {
	for _, header := range headers {
		if header.Incarnation != l.store.Lease.Incarnation() && l.store.Lease.IsRevoked(header.Incarnation) {
			logs = append(logs, l.startLogRead(header.Incarnation))
		}
	}
	for _, revoked := range logs {
		if err := l.store.WaitForResult(l.store.Lifetime, &revoked.outcome); err != nil {
			return nil, err
		}
	}
	return logs, nil
}

func (l *Log) startLogRead(incarnation uint64) *RevokedLog {
	l.revoked.mutex.Lock()
	defer l.revoked.mutex.Unlock()
	revoked := l.revoked.logs[incarnation]
	if revoked == nil {
		revoked = newRevokedLog(incarnation)
		l.revoked.logs[incarnation] = revoked
		go func() {
			err := l.readRevokedLog(revoked)
			if err != nil {
				l.forgetLogs(func(other uint64) bool { return other == incarnation })
			}
			revoked.outcome.Resolve(err)
		}()
	}
	return revoked
}

func (l *Log) forgetLogs(matches func(incarnation uint64) bool) {
	l.revoked.mutex.Lock()
	defer l.revoked.mutex.Unlock()
	maps.DeleteFunc(l.revoked.logs, func(incarnation uint64, _ *RevokedLog) bool { return matches(incarnation) })
}

// readRevokedLog can miss entries if the log is deleted meanwhile. Users of the
// result therefore check afterwards that its header still exists.
func (l *Log) readRevokedLog(revoked *RevokedLog) error {
	defer prometheus.NewTimer(logReadSeconds).ObserveDuration()
	stored := l.takePrefetchedLog(revoked.incarnation)
	// The log is final at any version after the revocation.
	if err := l.store.RefreshVersion(l.store.Lifetime); err != nil {
		return err
	}
	header, isFound, err := l.readHeader(revoked.incarnation)
	if !isFound {
		return err
	}
	if err := l.updateLogCopy(stored, header); err != nil {
		return err
	}
	if header.NeedsWitnesses {
		revoked.unrecovered = stored
		if revoked.registeredKeys, err = commitlog.ReadRegisteredRegions(l.config.ReadStore, revoked.incarnation); err != nil {
			return err
		}
	}
	return revoked.setStreams(stored)
}

// updateLogCopy reads each page at its own version, so the log's deletion can remove the
// rest of a record. Only a log that still has its header is corrupt.
func (l *Log) updateLogCopy(stored *commitlog.Log, header commitlog.Header) error {
	err := stored.Update(l.config.ReadStore, header)
	if errors.Is(err, commitlog.ErrCorrupt) {
		if _, isFound, headerErr := l.readHeader(header.Incarnation); !isFound {
			return headerErr
		}
	}
	return err
}

func (l *Log) readHeader(incarnation uint64) (header commitlog.Header, isFound bool, err error) {
	results, err := l.config.ReadStore([]kv.Query{{Begin: commitlog.HeaderKey(incarnation)}})
	if err != nil || len(results[0].Pairs) == 0 {
		return header, false, err
	}
	header, err = commitlog.DecodeHeader(results[0].Pairs[0])
	return header, err == nil, err
}

// completeLog returns revoked with the entries that only witnesses had. It fails while too few of them respond.
func (l *Log) completeLog(revoked *RevokedLog) (*RevokedLog, error) {
	if revoked.unrecovered == nil {
		return revoked, nil
	}
	l.revoked.mutex.Lock()
	recovered := revoked.recovered
	if recovered == nil {
		recovered = newRevokedLog(revoked.incarnation)
		revoked.recovered = recovered
		go func() {
			err := l.readRecoveredLog(recovered, revoked.unrecovered)
			if err != nil {
				l.revoked.mutex.Lock()
				revoked.recovered = nil
				l.revoked.mutex.Unlock()
			}
			recovered.outcome.Resolve(err)
		}()
	}
	l.revoked.mutex.Unlock()
	return recovered, l.store.WaitForResult(l.store.Lifetime, &recovered.outcome)
}

func (l *Log) readRecoveredLog(revoked *RevokedLog, stored *commitlog.Log) error {
	// Another adapter may have recovered the log, or deleted it.
	header, isFound, err := l.readHeader(revoked.incarnation)
	if !isFound {
		return err
	}
	if header.NeedsWitnesses {
		if err := l.recoverWitnessed(header, stored); err != nil {
			return err
		}
	}
	if err := l.updateLogCopy(stored, header); err != nil {
		return err
	}
	return revoked.setStreams(stored)
}

func (revoked *RevokedLog) setStreams(stored *commitlog.Log) (err error) {
	revoked.streams = stored.ListStreams()
	keys := make(map[uint64][]byte, len(revoked.streams))
	for _, stream := range revoked.streams {
		if keys[stream.ID], err = mvcc.GetRegionKey(stream.GetKey()); err != nil {
			return err
		}
	}
	slices.SortFunc(revoked.streams, func(a, b commitlog.Stream) int { return bytes.Compare(keys[a.ID], keys[b.ID]) })
	for _, stream := range revoked.streams {
		revoked.regionKeys = append(revoked.regionKeys, keys[stream.ID])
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
func (revoked *RevokedLog) selectStreams(bounds mvcc.Bounds) []commitlog.Stream {
	start, end := findRegionKeys(revoked.regionKeys, bounds)
	return revoked.streams[start:end]
}

// CanAffect reports whether the log or its witnesses can have an entry in bounds.
func (revoked *RevokedLog) CanAffect(bounds mvcc.Bounds) bool {
	if len(revoked.registeredKeys) > 0 && len(revoked.registeredKeys[0]) == 0 {
		return true // The region of a lost registration is unknown.
	}
	start, end := findRegionKeys(revoked.registeredKeys, bounds)
	return start < end || len(revoked.selectStreams(bounds)) > 0
}

// Adopt takes over the region's live entries in revoked. reader applies the region's overlay.
// A live or registered stream lies within one region, because a region is loaded before it splits.
func (r *RegionLog) Adopt(revoked *RevokedLog, reader mvcc.StoreReader) error {
	if !revoked.CanAffect(r.bounds) {
		return nil
	}
	revoked, err := r.log.completeLog(revoked)
	if err != nil {
		return err
	}
	for _, stream := range revoked.selectStreams(r.bounds) {
		adoptionKey := commitlog.AdoptionKey(revoked.incarnation, stream.ID)
		locks := mvcc.LockRange(r.bounds.GetSpan(mvcc.Transactional))
		queries := []kv.Query{{Begin: commitlog.HeaderKey(revoked.incarnation)}, {Begin: adoptionKey}, {Begin: locks.Begin, End: locks.End}}
		results, err := reader.ReadStore(queries)
		if errors.Is(err, mvcc.ErrCorrupt) {
			// A damaged block of locks proves none absent, and must not fail the region's other keys.
			results, err = reader.ReadStore(queries[:2])
			results = append(results, kv.Result{More: true})
		}
		if err != nil {
			return err
		} else if len(results[0].Pairs) == 0 || len(results[1].Pairs) > 0 {
			continue
		}
		mutations := dropAbsentLocks(commitlog.Resolve(stream), results[2])
		adoptedKeys.Add(float64(len(mutations)))
		// A checkpoint can run between two steps, so they keep its order.
		mvcc.SortForCheckpoint(mutations)
		for _, step := range mvcc.PackSteps(append(mutations, kv.Mutation{Key: adoptionKey, Value: []byte{}}), r.log.stepBytes) {
			if err := r.waitForAdoptionSpace(); err != nil {
				return err
			}
			if r.CommitStep(Recovery, step, false) != nil {
				// The waiting commands have not run, whatever became of the step.
				return fencedstore.ErrNotOwner
			}
		}
	}
	return nil
}

// writeProbeTimeout is the time after which a store counts as refusing commits of default priority.
const writeProbeTimeout = 2 * time.Second

// waitForAdoptionSpace waits while the log is full, unless the store refuses writes. No checkpoint
// can then free space, and the log grows at most by the revoked logs, which are in memory already.
func (r *RegionLog) waitForAdoptionSpace() error {
	l := r.log
	truncated := l.truncated.Load()
	if truncated == nil || truncated == l.revoked.blockedTruncation.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(l.store.Lifetime, writeProbeTimeout)
	defer cancel()
	if _, err := kv.Transact(ctx, l.store.GetFencedDB(), kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
		transaction.Clear(commitlog.HeaderKey(0)) // No incarnation is 0.
		return nil
	}); err != nil {
		l.revoked.blockedTruncation.Store(truncated)
		return nil
	}
	return r.log.WaitForSpace(r.log.store.Lifetime, false)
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
func (l *Log) CollectRevokedLogs() (regionKeys [][]byte, err error) {
	headers, err := commitlog.ReadHeaders(l.config.ReadStore)
	if err != nil {
		return nil, err
	}
	l.forgetLogs(func(incarnation uint64) bool {
		return !slices.ContainsFunc(headers, func(header commitlog.Header) bool { return header.Incarnation == incarnation })
	})
	logs, err := l.GetRevokedLogs(headers)
	if err != nil {
		return nil, err
	}
	// A log that waits for witnesses does not keep the others.
	for _, revoked := range logs {
		live, collectErr := l.collectLog(revoked)
		for _, stream := range live {
			key, _ := mvcc.GetRegionKey(stream.GetKey()) // setStreams has parsed it.
			regionKeys = append(regionKeys, key)
		}
		err = errors.Join(err, collectErr)
	}
	return regionKeys, err
}

// collectLog returns the live streams of revoked, and deletes it if there are none.
func (l *Log) collectLog(revoked *RevokedLog) (live []commitlog.Stream, err error) {
	if revoked, err = l.completeLog(revoked); err != nil {
		return nil, err
	}
	if live, err = commitlog.SelectUnadopted(l.config.ReadStore, revoked.incarnation, revoked.streams); err == nil && len(live) == 0 {
		_, err = l.queues[background].Commit(commitlog.Delete(revoked.incarnation))
	}
	return live, err
}
