package storage

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/parvane/kvbridge/internal/kv"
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
