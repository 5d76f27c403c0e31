package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// keySpace is the first byte of a Pebble key. It also keeps the empty key, which
// the store allows, away from Pebble.
type keySpace byte

const (
	dataSpace   keySpace = 'd'
	stateSpace  keySpace = 'm'
	sampleSpace keySpace = 's'
)

// encodeKey returns the Pebble key in the reused slice *buffer.
func (s keySpace) encodeKey(buffer *[]byte, key []byte) []byte {
	*buffer = append(append((*buffer)[:0], byte(s)), key...)
	return *buffer
}

// spaceIterator is a Pebble iterator over one key space, in unprefixed keys.
type spaceIterator struct {
	*pebble.Iterator
	space                keySpace
	keyBuffer, endBuffer []byte
}

// open restricts the iterator to keys, and creates it if it is closed.
func (i *spaceIterator) open(db *pebble.DB, space keySpace, keys kv.Range) (err error) {
	i.space = space
	begin, end := space.encodeKey(&i.keyBuffer, keys.Begin), space.encodeKey(&i.endBuffer, keys.End)
	if i.Iterator != nil {
		i.SetBounds(begin, end)
		return nil
	}
	i.Iterator, err = db.NewIter(&pebble.IterOptions{LowerBound: begin, UpperBound: end})
	return err
}

func (i *spaceIterator) getKey() []byte { return i.Key()[1:] }

func (i *spaceIterator) seekForward(key []byte) bool {
	return i.SeekGE(i.space.encodeKey(&i.keyBuffer, key))
}

func (i *spaceIterator) seekBackward(end []byte) bool {
	return i.SeekLT(i.space.encodeKey(&i.keyBuffer, end))
}

func (i *spaceIterator) release() (err error) {
	if i.Iterator != nil {
		err, i.Iterator = i.Close(), nil
	}
	return err
}

// keyProbe looks up user keys, best in ascending order, with one iterator. The
// iterator stops at the first entry after the key, even a tombstone. So a run of
// absent keys costs one seek, however many deleted keys follow it.
type keyProbe struct {
	iterator spaceIterator
	// limit is the successor of the last key.
	limit []byte
}

func (p *keyProbe) isOpen() bool { return p.iterator.Iterator != nil }

// seek reports whether key is stored, and if so leaves the iterator on it.
func (p *keyProbe) seek(db *pebble.DB, key []byte) (isStored bool, err error) {
	if !p.isOpen() {
		if err := p.iterator.open(db, dataSpace, kv.PrefixRange(nil)); err != nil {
			return false, err
		}
	}
	p.limit = append(dataSpace.encodeKey(&p.limit, key), 0)
	target, iterator := p.limit[:len(p.limit)-1], p.iterator.Iterator
	isOnTarget := func(state pebble.IterValidityState) bool {
		return state == pebble.IterValid && bytes.Equal(iterator.Key(), target)
	}
	// In a run of stored keys, a step is much cheaper than a seek.
	if iterator.Valid() && isAdjacent(iterator.Key(), target) && isOnTarget(iterator.NextWithLimit(p.limit)) {
		return true, nil
	}
	return isOnTarget(iterator.SeekGEWithLimit(target, p.limit)), iterator.Error()
}

func (p *keyProbe) release() error { return p.iterator.release() }

// isAdjacent reports whether next follows key and differs only in key's last two bytes.
func isAdjacent(key, next []byte) bool {
	return getCommonPrefixLength(key, next) >= len(key)-2 && bytes.Compare(key, next) < 0
}
