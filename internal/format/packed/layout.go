package packed

import (
	"bytes"
	"errors"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// ReadFunc runs queries on the store.
type ReadFunc = func(queries []kv.Query) ([]kv.Result, error)

// maxLayoutPartCount bounds the parts of manifests that one readLayout covers.
const maxLayoutPartCount = 64

// Layout lists, in order, all segments that overlap Ranges at some version. It is not modified once it is shared.
type Layout struct {
	// Ranges has at most one element for each table.
	Ranges    []kv.Range
	Manifests []*segment.Manifest
	// IsPacked means that Ranges have no key but locks outside the segments, so that a read between them needs no query.
	IsPacked bool
}

// HasEmptyGaps reports whether the table of key has no key between the segments.
func (l *Layout) HasEmptyGaps(key []byte) bool { return l.IsPacked && key[0] != segment.LockTable }

// FindRange returns the element of Ranges in the table of key, or an empty range. The layout may be nil.
func (l *Layout) FindRange(key []byte) kv.Range {
	for index := 0; l != nil && index < len(l.Ranges); index++ {
		if l.Ranges[index].Begin[0] == key[0] {
			return l.Ranges[index]
		}
	}
	return kv.Range{}
}

// DamageError is a block.ErrCorrupt that prevents a read of some of Keys.
type DamageError struct {
	Keys  kv.Range
	Cause error
}

func (e *DamageError) Error() string { return e.Cause.Error() }

// Unwrap returns the cause.
func (e *DamageError) Unwrap() error { return e.Cause }

func locateDamage(keys kv.Range, err error) error {
	if errors.Is(err, block.ErrCorrupt) {
		return &DamageError{Keys: keys, Cause: err}
	}
	return err
}

// readLayout returns the layout of the first part of keys, in the given direction.
func readLayout(read ReadFunc, keys kv.Range, isReverse bool) (*Layout, error) {
	probe := segment.MakeQuery(kv.Range{Begin: kv.KeyAfter(keys.Begin), End: keys.End})
	probe.Limit, probe.Reverse = maxLayoutPartCount, isReverse
	results, err := read([]kv.Query{probe})
	if err != nil {
		return nil, err
	}
	if pairs := results[0].Pairs; results[0].More {
		bound, _, err := segment.ParseKey(pairs[len(pairs)-1].Key)
		switch {
		case err != nil:
			return nil, locateDamage(keys, err)
		case isReverse:
			keys.Begin = bound
		default:
			keys.End = bound
		}
	}
	manifests, err := segment.ReadManifests(read, keys)
	if err != nil {
		return nil, locateDamage(keys, err)
	}
	return &Layout{Ranges: []kv.Range{keys}, Manifests: manifests}, nil
}

// findFirstPart returns the first part of keys, in the given direction, that lies in one segment or in none.
// It reports false if the layout, which may be nil, does not cover that end of keys.
func (l *Layout) findFirstPart(keys kv.Range, isReverse bool) (manifest *segment.Manifest, part kv.Range, isCovered bool) {
	covered := l.FindRange(keys.Begin)
	if !covered.Overlaps(keys) {
		return nil, part, false
	}
	if part = intersect(keys, covered); isReverse && !bytes.Equal(part.End, keys.End) || !isReverse && !bytes.Equal(part.Begin, keys.Begin) {
		return nil, part, false
	}
	overlapping := segment.Select(l.Manifests, part)
	if len(overlapping) == 0 {
		return nil, part, true
	}
	if manifest = overlapping[0]; isReverse {
		manifest = overlapping[len(overlapping)-1]
	}
	switch {
	case isReverse && bytes.Compare(manifest.Keys.End, part.End) < 0:
		return nil, kv.Range{Begin: manifest.Keys.End, End: part.End}, true
	case !isReverse && bytes.Compare(part.Begin, manifest.Keys.Begin) < 0:
		return nil, kv.Range{Begin: part.Begin, End: manifest.Keys.Begin}, true
	}
	return manifest, intersect(part, manifest.Keys), true
}

// isPlain reports whether the store answers query as it is. The layout may be nil.
func (l *Layout) isPlain(query *kv.Query) bool {
	keys := kv.Range{Begin: query.Begin, End: query.End}
	if len(query.Begin) == 0 || query.End != nil && keys.IsEmpty() {
		return true
	}
	covered := l.FindRange(query.Begin)
	switch {
	case !covered.Contains(query.Begin):
		return !segment.IsPackable(query.Begin)
	case l.HasEmptyGaps(query.Begin):
		return false
	case query.End == nil:
		manifest, _ := segment.Find(l.Manifests, query.Begin)
		return manifest == nil
	}
	return bytes.Compare(query.End, covered.End) <= 0 && len(segment.Select(l.Manifests, keys)) == 0
}

func intersect(a, b kv.Range) kv.Range {
	if bytes.Compare(a.Begin, b.Begin) < 0 {
		a.Begin = b.Begin
	}
	if bytes.Compare(a.End, b.End) > 0 {
		a.End = b.End
	}
	return a
}

// enclose returns the least range that contains a and b.
func enclose(a, b kv.Range) kv.Range {
	if bytes.Compare(b.Begin, a.Begin) < 0 {
		a.Begin = b.Begin
	}
	if bytes.Compare(b.End, a.End) > 0 {
		a.End = b.End
	}
	return a
}
