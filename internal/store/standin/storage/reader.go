package storage

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

// denseRunLength is the count of adjacent keys from which one seek, which cannot
// use bloom filters, is cheaper than separate lookups.
const denseRunLength = 8

// snapshotReader reads at one version. It is reused by one goroutine at a time.
//
// generations is loaded before Pebble is read, so together they have no gap. The
// caller checks afterwards that Pebble has not moved past the version.
type snapshotReader struct {
	db          *pebble.DB
	generations []*generation
	version     kv.Version
	scanner     scanner
	probe       keyProbe
	keyBuffer   []byte
}

// appendResult appends the answer to queries[0] to reply. The others are the rest of its request.
func (r *snapshotReader) appendResult(reply []byte, queries []kv.Query) (_ []byte, err error) {
	key := queries[0].Begin
	if queries[0].End != nil {
		return r.appendRange(reply, &queries[0])
	}
	if value, isDecided := r.readWindow(key); isDecided {
		if value != nil {
			reply = protocol.AppendPair(reply, key, value)
		}
	} else if r.probe.isOpen() || isDenseRun(queries) {
		reply, err = r.appendFromIterator(reply, key)
	} else {
		reply, err = r.appendFromLookup(reply, key)
	}
	return protocol.AppendResultEnd(reply, false), err
}

func (r *snapshotReader) readWindow(key []byte) (value []byte, isDecided bool) {
	hash, index := hashKey(key), len(r.generations)-1
	active := r.generations[index]
	active.mutex.RLock()
	value, isDecided = active.get(key, hash, r.version)
	active.mutex.RUnlock()
	for index--; index >= 0 && !isDecided; index-- {
		value, isDecided = r.generations[index].get(key, hash, r.version)
	}
	return value, isDecided
}

// isDenseRun reports whether the next queries read nearly adjacent keys in
// ascending order, as the existence checks of a bulk insert do.
func isDenseRun(queries []kv.Query) bool {
	return len(queries) >= denseRunLength && isAdjacent(queries[0].Begin, queries[denseRunLength-1].Begin)
}

func (r *snapshotReader) appendFromIterator(reply, key []byte) ([]byte, error) {
	if isStored, err := r.probe.seek(r.db, key); !isStored {
		return reply, err
	}
	value, err := r.probe.iterator.ValueAndErr()
	return protocol.AppendPair(reply, key, value), err
}

func (r *snapshotReader) appendFromLookup(reply, key []byte) ([]byte, error) {
	value, closer, err := r.db.Get(dataSpace.encodeKey(&r.keyBuffer, key))
	if errors.Is(err, pebble.ErrNotFound) {
		return reply, nil
	} else if err != nil {
		return reply, err
	}
	reply = protocol.AppendPair(reply, key, value)
	return reply, closer.Close()
}

func (r *snapshotReader) appendRange(reply []byte, query *kv.Query) ([]byte, error) {
	s := &r.scanner
	s.query, s.version, s.step, s.cursors = query, r.version, 1, s.cursors[:0]
	if query.Reverse {
		s.step = -1
	}
	sealed := r.generations[:len(r.generations)-1]
	s.active = r.generations[len(sealed)]
	s.active.mutex.RLock()
	s.startCursor(s.active)
	s.active.mutex.RUnlock()
	for _, source := range slices.Backward(sealed) {
		s.startCursor(source)
	}
	if err := s.iterator.open(r.db, dataSpace, kv.Range{Begin: query.Begin, End: query.End}); err != nil {
		return nil, err
	}
	return s.run(reply)
}

// release drops the reader's references to Pebble and the window.
func (r *snapshotReader) release() error {
	clear(r.scanner.cursors[:cap(r.scanner.cursors)])
	r.generations, r.scanner.active = nil, nil
	return errors.Join(r.scanner.iterator.release(), r.probe.release())
}
