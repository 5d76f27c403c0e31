package storage

import (
	"bytes"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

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
