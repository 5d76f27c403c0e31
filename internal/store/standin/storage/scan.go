package storage

import (
	"bytes"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

// cursor visits the keys that have a visible record in one generation.
type cursor struct {
	generation *generation
	position   indexPosition
	// keyCount is that of the index when position was computed.
	keyCount int
	// hasClears is constant for a version that the generation has reached.
	hasClears bool
	isValid   bool
	// value is nil if the generation leaves key absent.
	key, value []byte
}

// scanner merges the generations and Pebble for one range read.
type scanner struct {
	query   *kv.Query
	version kv.Version
	// step is 1 for a forward scan and -1 for a reverse one.
	step int
	// cursors is ordered from the newest generation to the oldest.
	cursors  []cursor
	iterator spaceIterator
	// active is the only generation that can still change, and so needs its lock.
	active *generation
}

// startCursor requires the read lock unless source is sealed.
func (s *scanner) startCursor(source *generation) {
	started := cursor{generation: source, keyCount: source.keys.keyCount}
	if index := source.clears.findFrom(s.query.Begin); index < len(source.clears.fragments) {
		started.hasClears = bytes.Compare(source.clears.fragments[index].Begin, s.query.End) < 0
	}
	if started.keyCount > 0 {
		startKey, limitKey := s.query.Begin, s.query.End
		if s.query.Reverse {
			startKey, limitKey = limitKey, startKey
		}
		if started.position = source.keys.search(startKey); s.query.Reverse {
			started.position.slot--
		}
		// Most generations have no key in a short range, and reading a key costs two cache misses.
		if !source.keys.isPastLimit(started.position, startKey, limitKey, s.step) {
			s.settleCursor(&started)
		}
	}
	if started.isValid || started.hasClears {
		s.cursors = append(s.cursors, started)
	}
}

// settleCursor moves to the first visible key from the cursor's position on.
func (s *scanner) settleCursor(c *cursor) {
	source := c.generation
	for ; ; c.position.slot += s.step {
		var firstID uint32
		if firstID, c.isValid = source.keys.resolve(&c.position); !c.isValid {
			return
		}
		c.key = source.getKey(firstID)
		if s.query.Reverse {
			c.isValid = bytes.Compare(c.key, s.query.Begin) >= 0
		} else {
			c.isValid = bytes.Compare(c.key, s.query.End) < 0
		}
		if !c.isValid {
			return
		}
		if recordID := source.findVisible(firstID, s.version); recordID != noRecord {
			c.value, _ = source.resolve(c.key, recordID, s.version)
			return
		}
	}
}

func (s *scanner) advanceCursor(c *cursor) {
	source := c.generation
	if source == s.active {
		source.mutex.RLock()
		defer source.mutex.RUnlock()
	}
	if c.keyCount != source.keys.keyCount {
		c.position, c.keyCount = source.keys.search(c.key), source.keys.keyCount
	}
	c.position.slot += s.step
	s.settleCursor(c)
}

// findClear returns a cleared range around key from the first count cursors.
func (s *scanner) findClear(key []byte, count int) (cleared kv.Range, isCleared bool) {
	for index := range s.cursors[:count] {
		if c := &s.cursors[index]; c.hasClears {
			c.generation.mutex.RLock()
			mark, cleared := c.generation.clears.find(key, s.version)
			c.generation.mutex.RUnlock()
			if mark != nil {
				return cleared, true
			}
		}
	}
	return kv.Range{}, false
}

// findNextCursor returns the newest cursor on the window's next key, or -1.
func (s *scanner) findNextCursor() int {
	best := -1
	for index := range s.cursors {
		if c := &s.cursors[index]; c.isValid && (best < 0 || bytes.Compare(c.key, s.cursors[best].key)*s.step < 0) {
			best = index
		}
	}
	return best
}

func (s *scanner) advanceIterator() {
	if s.query.Reverse {
		s.iterator.Prev()
	} else {
		s.iterator.Next()
	}
}

// takeFromWindow returns the pair of cursor best and moves all cursors past its key.
func (s *scanner) takeFromWindow(best int) (key, value []byte) {
	key, value = s.cursors[best].key, s.cursors[best].value
	if _, isCleared := s.findClear(key, best); isCleared {
		value = nil
	}
	for index := best; index < len(s.cursors); index++ {
		if c := &s.cursors[index]; c.isValid && bytes.Equal(c.key, key) {
			s.advanceCursor(c)
		}
	}
	return key, value
}

// run appends one result to reply.
func (s *scanner) run(reply []byte) ([]byte, error) {
	byteLimit := protocol.DefaultResultBytes
	if s.query.ByteLimit > 0 {
		byteLimit = min(s.query.ByteLimit, protocol.MaxResultBytes)
	}
	if s.query.Reverse {
		s.iterator.Last()
	} else {
		s.iterator.First()
	}
	pairCount, byteCount := 0, 0
	appendPair := func(key, value []byte) (isFull bool) {
		reply = protocol.AppendPair(reply, key, value)
		pairCount, byteCount = pairCount+1, byteCount+len(key)+len(value)
		return pairCount == s.query.Limit || byteCount >= byteLimit
	}
	for best := s.findNextCursor(); best >= 0 || s.iterator.Valid(); {
		// order is negative if Pebble's key comes first.
		order := 1
		if best < 0 {
			order = -1
		} else if s.iterator.Valid() {
			order = bytes.Compare(s.iterator.getKey(), s.cursors[best].key) * s.step
		}
		if order >= 0 {
			if key, value := s.takeFromWindow(best); value != nil && appendPair(key, value) {
				return protocol.AppendResultEnd(reply, true), s.iterator.Error()
			}
			if best = s.findNextCursor(); order > 0 {
				continue
			}
		} else if cleared, isCleared := s.findClear(s.iterator.getKey(), len(s.cursors)); isCleared {
			s.skipRange(cleared)
			continue
		} else if value, err := s.iterator.ValueAndErr(); err != nil || appendPair(s.iterator.getKey(), value) {
			return protocol.AppendResultEnd(reply, true), err
		}
		s.advanceIterator()
	}
	return protocol.AppendResultEnd(reply, false), s.iterator.Error()
}

func (s *scanner) skipRange(keys kv.Range) {
	if s.query.Reverse {
		s.iterator.seekBackward(keys.Begin)
	} else {
		s.iterator.seekForward(keys.End)
	}
}
