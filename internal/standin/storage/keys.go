package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parvane/kvbridge/internal/kv"
	"github.com/parvane/kvbridge/internal/standin/protocol"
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

// keyProbe looks up user keys with one iterator. It remembers the gap that the
// last seek crossed, so a run of absent keys costs one seek.
type keyProbe struct {
	iterator spaceIterator
	// gap holds no stored key.
	gap kv.Range
}

func (p *keyProbe) isKnownAbsent(key []byte) bool { return p.gap.Contains(key) }

// seek reports whether key is stored, and if so leaves the iterator on it.
func (p *keyProbe) seek(db *pebble.DB, key []byte) (isStored bool, err error) {
	if p.isKnownAbsent(key) {
		return false, nil
	}
	if p.iterator.Iterator == nil {
		if err := p.iterator.open(db, dataSpace, kv.PrefixRange(nil)); err != nil {
			return false, err
		}
	}
	next := protocol.KeySpaceEnd
	if p.iterator.seekForward(key) {
		next = p.iterator.getKey()
	} else if err := p.iterator.Error(); err != nil {
		return false, err
	}
	p.gap = kv.Range{Begin: append(p.gap.Begin[:0], key...), End: append(p.gap.End[:0], next...)}
	return bytes.Equal(key, next), nil
}

func (p *keyProbe) release() error {
	p.gap.End = p.gap.End[:0]
	return p.iterator.release()
}
