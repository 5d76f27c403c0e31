package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// regionView is a region between two checkpoints.
type regionView struct {
	layout layout
	// expected has the live versions in key order, and previous those before the last checkpoint.
	expected, previous []version
	// archive locates the versions that the last checkpoint replaced.
	archive blockList
	// storeVersion has this state. Later versions have it too, unless isPinned.
	storeVersion kv.Version
	isPinned     bool
}

// region is a key range of one key space. Reads run beside its checkpoints, at a version that precedes them.
type region struct {
	store  *store
	space  *keySpace
	config *layoutConfig
	first  version
	bounds kv.Range
	view   atomic.Pointer[regionView]
}

// runRead calls read with the current view and a reader of it, until the store gives no retryable error.
func (g *region) runRead(read func(*regionView, *reader) error) error {
	return g.store.runWithRetries(func() error {
		agedVersion := kv.Version(g.store.agedVersion.Load())
		view := g.view.Load()
		r := reader{store: g.store, version: view.storeVersion}
		if !view.isPinned {
			r.version = max(r.version, agedVersion)
		}
		err := read(view, &r)
		return cmp.Or(r.err, err)
	})
}

func (g *region) encodeArchiveKey(v version) []byte {
	return binary.BigEndian.AppendUint64(g.space.encodeKey(v), ^v.getCommitTimestamp())
}

// resolveWrites returns the live versions after the sorted writes, each key's last record, and the replaced records.
func (g *region) resolveWrites(live, writes []version) (expected []version, updates, replaced []kv.Pair) {
	expected = make([]version, 0, len(live)+len(writes))
	addReplaced := func(v version) {
		replaced = append(replaced, kv.Pair{Key: g.encodeArchiveKey(v), Value: g.space.encodePair(v).Value})
	}
	for len(writes) > 0 {
		newest := writes[0]
		for writes = writes[1:]; len(writes) > 0 && compareKeys(writes[0], newest) == 0; writes = writes[1:] {
			if writes[0].number != newest.number {
				addReplaced(writes[0])
			}
		}
		index, isLive := slices.BinarySearchFunc(live, newest, compareKeys)
		if expected, live = append(expected, live[:index]...), live[index:]; isLive {
			addReplaced(live[0])
			live = live[1:]
		}
		if updates = append(updates, g.space.encodePair(newest)); !newest.isDelete {
			expected = append(expected, newest)
		}
	}
	return append(expected, live...), updates, replaced
}

// checkpoint is one region's part of a sweep.
type checkpoint struct {
	*region
	// writes are sorted by key, and then from the newest.
	writes []version
	next   regionView
}

// prepareMutations sets c.next, and returns the mutations that store it.
func (c *checkpoint) prepareMutations(sweep uint32) (mutations []kv.Mutation, err error) {
	live := c.view.Load().expected
	expected, updates, replaced := c.resolveWrites(live, c.writes)
	c.next = regionView{expected: expected, previous: live, archive: blockList{prefix: encodeSweepPrefix('a', sweep)}}
	err = c.runRead(func(view *regionView, r *reader) error {
		c.next.layout, mutations = view.layout.applyUpdates(r, sweep, updates)
		return nil
	})
	if c.config.name == "keys" {
		return appendSets(mutations, c.next.archive.prefix, replaced), err
	}
	return append(mutations, c.next.archive.appendBlocks(replaced, c.config.blockBytes, 1)...), err
}

// writeCheckpoints stores checkpoints in shared commits.
func (s *store) writeCheckpoints(sweep uint32, checkpoints []*checkpoint) error {
	var mutations []kv.Mutation
	for _, c := range checkpoints {
		part, err := c.prepareMutations(sweep)
		if err != nil {
			return err
		}
		mutations = append(mutations, part...)
	}
	for _, c := range checkpoints {
		pinned := *c.view.Load()
		pinned.storeVersion, pinned.isPinned = max(pinned.storeVersion, kv.Version(s.agedVersion.Load())), true
		c.view.Store(&pinned)
	}
	storeVersion, err := s.commitSteps(mutations)
	for _, c := range checkpoints {
		c.next.storeVersion = max(storeVersion, c.view.Load().storeVersion)
		c.view.Store(new(c.next))
	}
	return err
}

func selectVersions(versions []version, beginHigh, endHigh int64) []version {
	begin, _ := slices.BinarySearchFunc(versions, version{high: beginHigh}, compareKeys)
	end, _ := slices.BinarySearchFunc(versions, version{high: endHigh}, compareKeys)
	return versions[begin:end]
}

// clipRange returns the region's keys whose version.high lies in [beginHigh, endHigh).
func (g *region) clipRange(beginHigh, endHigh int64) kv.Range {
	begin, end := g.space.encodeKey(version{high: beginHigh}), g.space.encodeKey(version{high: endHigh})
	return kv.Range{Begin: slices.MaxFunc([][]byte{begin, g.bounds.Begin}, bytes.Compare),
		End: slices.MinFunc([][]byte{end, g.bounds.End}, bytes.Compare)}
}

func (g *region) checkRows(actual []kv.Pair, expected []version) error {
	if len(actual) != len(expected) {
		return fmt.Errorf("a read of region %x returned %d rows, expected %d", g.bounds.Begin, len(actual), len(expected))
	}
	for index, v := range expected {
		if pair := g.space.encodePair(v); !bytes.Equal(actual[index].Key, pair.Key) || !bytes.Equal(actual[index].Value, pair.Value) {
			return fmt.Errorf("a read returned %x = %.16x, expected %x = %.16x", actual[index].Key, actual[index].Value, pair.Key, pair.Value)
		}
	}
	return nil
}

func (g *region) checkGet(id int64) error {
	return g.runRead(func(view *regionView, r *reader) error {
		return g.checkRows(view.layout.getRow(r, g.space.encodeKey(version{high: id})), selectVersions(view.expected, id, id+1))
	})
}

// checkScan reads [beginHigh, endHigh), or only its last reverseLimit rows, among which none may be deleted.
func (g *region) checkScan(beginHigh, endHigh int64, reverseLimit int) error {
	return g.runRead(func(view *regionView, r *reader) error {
		actual := removeDeletes(view.layout.scanRows(r, g.clipRange(beginHigh, endHigh), reverseLimit))
		expected := selectVersions(view.expected, beginHigh, endHigh)
		if reverseLimit > 0 {
			actual, expected = actual[max(0, len(actual)-reverseLimit):], expected[max(0, len(expected)-reverseLimit):]
		}
		return g.checkRows(actual, expected)
	})
}

// checkOldScan reads [beginHigh, endHigh) at the snapshot before the last checkpoint, which must have updated each row once.
func (g *region) checkOldScan(beginHigh, endHigh int64) error {
	return g.runRead(func(view *regionView, r *reader) error {
		keys, expected := g.clipRange(beginHigh, endHigh), selectVersions(view.previous, beginHigh, endHigh)
		err := g.checkRows(view.layout.scanRows(r, keys, 0), selectVersions(view.expected, beginHigh, endHigh))
		var rows []kv.Pair
		if query, hasBlocks := view.archive.newQuery(keys); hasBlocks {
			rows = r.decodeStored(r.readQueries(query)[0], keys)
		} else {
			// expected stands for the heads' archive pointers.
			queries := make([]kv.Query, len(expected))
			for index, v := range expected {
				queries[index].Begin = slices.Concat(view.archive.prefix, g.encodeArchiveKey(v))
			}
			for _, pair := range slices.Concat(r.readQueries(queries...)...) {
				rows = append(rows, kv.Pair{Key: pair.Key[len(view.archive.prefix):], Value: pair.Value})
			}
		}
		for index := range rows {
			rows[index].Key = rows[index].Key[:len(rows[index].Key)-8]
		}
		return cmp.Or(err, g.checkRows(rows, expected))
	})
}
