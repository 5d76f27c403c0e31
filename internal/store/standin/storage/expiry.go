package storage

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

const (
	// maxExpiryBacklog bounds the generations that are due but not yet in Pebble.
	// At the bound the node stops reading the log, and its lag throttles commits.
	maxExpiryBacklog = 4
	// maxPointDeleteCount is the size up to which a ClearRange becomes point
	// deletes, since range tombstones slow every Pebble iterator.
	maxPointDeleteCount = 128
	flushCheckInterval  = 250 * time.Millisecond
)

func (n *Node) getSealedGenerations() []*generation {
	generations := *n.generations.Load()
	return generations[:len(generations)-1]
}

func (n *Node) getSealedBytes() (byteCount int64) {
	for _, sealed := range n.getSealedGenerations() {
		byteCount += sealed.byteCount
	}
	return byteCount
}

// getExpiryBacklog counts the generations that have left the version window.
func (n *Node) getExpiryBacklog() (count int) {
	for _, sealed := range n.getSealedGenerations() {
		if sealed.end.Version <= kv.Version(n.appliedVersion.Load())-n.config.VersionWindow {
			count++
		}
	}
	return count
}

// raiseOldestVersion requires diskMutex, or that no task runs yet.
func (n *Node) raiseOldestVersion(version kv.Version) {
	n.oldestVersion.Store(max(n.oldestVersion.Load(), int64(version)))
}

// runExpiry moves generations that have left the window into Pebble.
func (n *Node) runExpiry() error {
	for n.Context.Err() == nil {
		isExpired, err := n.expireGeneration()
		if err != nil {
			return err
		}
		windowBytes.Set(float64(n.getSealedBytes()))
		if notify(n.expirySignal); !isExpired {
			select {
			case <-n.sealSignal:
			case <-n.Context.Done():
			}
		}
	}
	return n.Context.Err()
}

func (n *Node) expireGeneration() (isExpired bool, err error) {
	n.diskMutex.Lock()
	defer n.diskMutex.Unlock()
	if n.getExpiryBacklog() == 0 && n.getSealedBytes() <= n.config.WindowBytes*3/4 {
		return false, nil
	}
	oldest, previous := n.getSealedGenerations()[0], n.getDiskState()
	n.raiseOldestVersion(oldest.end.Version)
	if err := n.writeToDisk(previous.advance(oldest.end), func(writer *diskWriter) error {
		return errors.Join(writer.clearRanges(previous.Assigned.subtract(oldest.end.Assigned)), writer.addGeneration(oldest))
	}); err != nil {
		return false, err
	}
	if !previous.Assigned.isEqual(oldest.end.Assigned) || previous.MapEpoch == 0 {
		n.needsFlush.Store(true)
	}
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	generations := slices.Clone((*n.generations.Load())[1:])
	n.generations.Store(&generations)
	return true, nil
}

func (n *Node) getDiskState() *diskState {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return n.disk
}

// writeToDisk applies what fill adds, together with state, as one batch. It
// requires diskMutex.
func (n *Node) writeToDisk(state *diskState, fill func(*diskWriter) error) error {
	writer := &diskWriter{db: n.db, sampler: &n.sampler}
	writer.batch = n.sampler.newBatch(n.db)
	err := errors.Join(fill(writer), writer.iterator.release(), writer.probe.release(), writer.batch.Set([]byte{byte(stateSpace)}, protocol.EncodeJSON(state), nil))
	if err == nil {
		err = writer.batch.Commit(pebble.NoSync)
	}
	n.sampler.lastBatchBytes = writer.batch.Len()
	if err := errors.Join(err, writer.batch.Close()); err != nil {
		return err
	}
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	n.disk = state
	n.publishReadable()
	notify(n.fetchSignal)
	return nil
}

// diskWriter builds one batch. Its iterators see Pebble as it was before the batch.
type diskWriter struct {
	db         *pebble.DB
	batch      *pebble.Batch
	iterator   spaceIterator
	keyBuffer  []byte
	sampler    *sizeSampler
	probe      keyProbe
	prefetcher prefetcher
}

func (w *diskWriter) set(key, value []byte) error {
	if err := w.sampler.update(w.batch, key, len(key)+len(value)); err != nil {
		return err
	}
	return w.batch.Set(dataSpace.encodeKey(&w.keyBuffer, key), value, nil)
}

func (w *diskWriter) delete(key []byte) error {
	if err := w.sampler.update(w.batch, key, 0); err != nil {
		return err
	}
	return w.batch.Delete(dataSpace.encodeKey(&w.keyBuffer, key), nil)
}

// clearRange deletes the keys that were stored before this batch.
func (w *diskWriter) clearRange(keys kv.Range) error {
	// Without the bounds, the iterator would pass all tombstones after keys.
	if err := w.iterator.open(w.db, dataSpace, keys); err != nil {
		return err
	}
	count := 0
	for isValid := w.iterator.First(); isValid; isValid = w.iterator.Next() {
		if count++; count > maxPointDeleteCount {
			keys.Begin = w.iterator.getKey()
			return errors.Join(w.batch.DeleteRange(w.iterator.Key(), dataSpace.encodeKey(&w.keyBuffer, keys.End), nil),
				w.sampler.removeRange(w.db, w.batch, keys))
		}
		if err := w.delete(w.iterator.getKey()); err != nil {
			return err
		}
	}
	return w.iterator.Error()
}

func (w *diskWriter) clearRanges(ranges rangeSet) (err error) {
	for _, keys := range ranges {
		err = errors.Join(err, w.clearRange(keys.Range))
	}
	return err
}

// addGeneration writes the final state of each assigned key, in key order.
func (w *diskWriter) addGeneration(source *generation) error {
	for _, fragment := range source.clears.fragments {
		if err := w.clearRange(fragment.Range); err != nil {
			return err
		}
	}
	assigned, skippedCount := source.end.Assigned, 0
	for _, node := range source.keys.leaves {
		w.prefetcher.prefetchPairs(source, node.recordIDs[:node.count])
		for _, firstID := range node.recordIDs[:node.count] {
			key := source.getKey(firstID)
			for len(assigned) > 0 && bytes.Compare(assigned[0].End, key) <= 0 {
				assigned = assigned[1:]
			}
			if len(assigned) == 0 || bytes.Compare(key, assigned[0].Begin) < 0 {
				continue
			}
			isWritten, err := w.addKey(source, key, firstID)
			if err != nil {
				return err
			} else if !isWritten {
				skippedCount++
			}
		}
	}
	shortLivedKeyCount.Add(float64(skippedCount))
	expiredKeyCount.Add(float64(source.keys.keyCount))
	return nil
}

func (w *diskWriter) addKey(source *generation, key []byte, firstID uint32) (isWritten bool, err error) {
	if value, _ := source.resolve(key, source.records[firstID].newestID, math.MaxInt64); value != nil {
		return true, w.set(key, value)
	}
	// A key that was set and then cleared is probably short-lived and needs no
	// tombstone. One that was only cleared is probably stored, so a probe would not pay.
	if source.getValue(firstID) != nil {
		if isStored, err := w.probe.seek(w.db, key); !isStored {
			return false, err
		}
	}
	return true, w.delete(key)
}

// runFlusher flushes Pebble when it has not done so by itself for FlushInterval,
// or when the log leader waits for it.
func (n *Node) runFlusher() error {
	lastTime, lastCount := time.Now(), int64(0)
	for clock.Sleep(n.Context, min(flushCheckInterval, n.config.FlushInterval)) == nil {
		if count := n.engine.flushCount.Load(); count != lastCount {
			lastTime, lastCount = time.Now(), count
		}
		if !n.needsFlush.Swap(false) && time.Since(lastTime) < n.config.FlushInterval {
			continue
		}
		flushed, err := n.db.AsyncFlush()
		if err != nil {
			return err
		}
		select {
		case <-flushed:
		case <-n.Context.Done():
		}
		lastTime = time.Now()
	}
	return n.Context.Err()
}
