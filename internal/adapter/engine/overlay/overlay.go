// Package overlay keeps in memory the logged mutations of one region that the tables may lack.
package overlay

import (
	"bytes"
	"hash/maphash"
	"maps"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	treeDegree = 12
	// removalsPerLock bounds how long RemoveBelow delays readers.
	removalsPerLock = 64
)

// item is the latest logged mutation of a store key.
type item struct {
	kv.Mutation
	sequence uint64
	// absentEpoch, if it equals Overlay.epoch+1, means that the tables lack the key.
	absentEpoch uint64
}

func (i *item) getBytes() int {
	return len(i.Key) + len(i.Value)
}

type tree = btree.BTreeG[item]

var freeNodes = btree.NewFreeListG[item](btree.DefaultFreeListSize)

func isLess(a, b item) bool {
	return bytes.Compare(a.Key, b.Key) < 0
}

func makeProbe(key []byte) item {
	return item{Mutation: kv.Mutation{Key: key}}
}

// Overlay is safe for concurrent use. The zero Overlay is empty.
//
// Invariant: the tables at any version from minVersion to the latest, with the
// overlay applied, hold every published write.
type Overlay struct {
	mutex      sync.Mutex
	trees      [mvcc.DirectClass]*tree
	minVersion kv.Version
	// tableEpoch rises whenever the overlay stops covering a change of the tables.
	tableEpoch uint64
	// headBytes is the size of the heads.
	headBytes int
	// epoch counts the calls of ListFrom.
	epoch uint64
	// releasedLocks maps the hash of each lock key that came and went between two
	// checkpoints to the sequence number of its removal. Only the log has those.
	releasedLocks map[uint64]uint64
}

var hashSeed = maphash.MakeSeed()

// Publish applies, in one step, the mutations of a log entry and a write to the tables
// at tableVersion, which may be 0. wasUnlocked may be nil; it reports whether a lock's
// store key was absent before the entry.
func (o *Overlay) Publish(entry *commitlog.Entry, tableVersion kv.Version, wasUnlocked func(storeKey []byte) bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if tableVersion != 0 {
		o.raiseTableVersion(tableVersion)
	}
	for _, mutation := range entry.Mutations {
		class := mvcc.GetTableClass(mutation.Key)
		if o.trees[class] == nil {
			o.trees[class] = btree.NewWithFreeListG(treeDegree, isLess, freeNodes)
		}
		if next := (item{Mutation: mutation, sequence: entry.Sequence}); class == mvcc.LockClass {
			o.putLock(next, wasUnlocked)
		} else if previous, _ := o.trees[class].ReplaceOrInsert(next); class == mvcc.HeadClass {
			o.headBytes += next.getBytes() - previous.getBytes()
		}
	}
}

func (o *Overlay) raiseTableVersion(version kv.Version) {
	o.minVersion = max(o.minVersion, version)
	o.tableEpoch++
}

// putLock drops a lock that is released before any checkpoint has taken it.
func (o *Overlay) putLock(next item, wasUnlocked func([]byte) bool) {
	locks := o.trees[mvcc.LockClass]
	if previous, isFound := locks.Get(next); isFound {
		next.absentEpoch = previous.absentEpoch
	} else if wasUnlocked != nil && wasUnlocked(next.Key) {
		next.absentEpoch = o.epoch + 1
	}
	if next.Type == kv.Set || next.absentEpoch != o.epoch+1 {
		locks.ReplaceOrInsert(next)
		return
	}
	if locks.Delete(next); o.releasedLocks == nil {
		o.releasedLocks = map[uint64]uint64{}
	}
	o.releasedLocks[maphash.Bytes(hashSeed, next.Key)] = next.sequence
}

// HasAnyKey reports whether a checkpoint or a replay may still write a key of mutations.
func (o *Overlay) HasAnyKey(mutations []kv.Mutation) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.ContainsFunc(mutations, func(mutation kv.Mutation) bool {
		class := mvcc.GetTableClass(mutation.Key)
		return o.trees[class] != nil && o.trees[class].Has(item{Mutation: mutation}) ||
			class == mvcc.LockClass && o.releasedLocks[maphash.Bytes(hashSeed, mutation.Key)] != 0
	})
}

// GetHeadBytes returns the size of the overlay's heads.
func (o *Overlay) GetHeadBytes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.headBytes
}

// HasChangedSince reports whether the tables at version may lack a published write.
func (o *Overlay) HasChangedSince(version kv.Version) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.minVersion > version || o.trees != [len(o.trees)]*tree{}
}

// View is what one read needs from the overlay.
type View struct {
	// Patches is the argument of commitlog.ReadPatched.
	Patches []commitlog.Patch
	// The patches apply to the tables at Version, or as any read of the same TableEpoch saw them.
	Version    kv.Version
	TableEpoch uint64
}

// Capture returns the view for queries at or above preferredVersion. Each query must lie within one table.
//
// The versions of the logged tables never decrease. A reader that has seen the head of
// an unpublished write to the tables therefore finds its history too.
func (o *Overlay) Capture(queries []kv.Query, preferredVersion kv.Version) View {
	var patches []commitlog.Patch
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for index := range queries {
		query := &queries[index]
		class := mvcc.GetTableClass(query.Begin)
		if class == mvcc.DirectClass {
			continue
		}
		if o.minVersion = max(o.minVersion, preferredVersion); o.trees[class] != nil {
			visit(o.trees[class], query, func(found item) bool {
				if patches == nil {
					patches = make([]commitlog.Patch, len(queries))
				}
				return patches[index].Add(query, found.Mutation)
			})
		}
	}
	return View{Patches: patches, Version: max(preferredVersion, o.minVersion), TableEpoch: o.tableEpoch}
}

func visit(items *tree, query *kv.Query, visitor func(item) bool) {
	switch {
	case query.End == nil:
		if found, isFound := items.Get(makeProbe(query.Begin)); isFound {
			visitor(found)
		}
	case !query.Reverse:
		items.AscendRange(makeProbe(query.Begin), makeProbe(query.End), visitor)
	default:
		items.DescendLessOrEqual(makeProbe(query.End), func(found item) bool {
			return bytes.Equal(found.Key, query.End) || bytes.Compare(found.Key, query.Begin) >= 0 && visitor(found)
		})
	}
}

// cloneTrees requires the mutex. The clones can be read without it.
func (o *Overlay) cloneTrees() (clones []*tree) {
	for _, items := range o.trees {
		if items != nil {
			clones = append(clones, items.Clone())
		}
	}
	return clones
}

// ListFrom returns the mutations at or above the sequence number floor, in the order
// in which a checkpoint must write them.
func (o *Overlay) ListFrom(floor uint64) (mutations []kv.Mutation) {
	o.mutex.Lock()
	o.epoch++
	clones := o.cloneTrees()
	o.mutex.Unlock()
	for _, items := range clones {
		mutations = slices.Grow(mutations, items.Len())
		items.Ascend(func(found item) bool {
			if found.sequence >= floor {
				mutations = append(mutations, found.Mutation)
			}
			return true
		})
	}
	mvcc.SortForCheckpoint(mutations)
	return mutations
}

// RemoveBelow drops the mutations below the sequence number floor, which the tables hold at version.
func (o *Overlay) RemoveBelow(floor uint64, version kv.Version) {
	o.mutex.Lock()
	o.raiseTableVersion(version)
	clones := o.cloneTrees()
	if maps.DeleteFunc(o.releasedLocks, func(_, sequence uint64) bool { return sequence < floor }); len(o.releasedLocks) == 0 {
		o.releasedLocks = nil
	}
	o.mutex.Unlock()
	batch := make([]item, 0, removalsPerLock)
	for _, items := range clones {
		items.Ascend(func(found item) bool {
			if found.sequence < floor {
				if batch = append(batch, found); len(batch) == removalsPerLock {
					o.removeItems(batch)
					batch = batch[:0]
				}
			}
			return true
		})
	}
	o.removeItems(batch)
}

// removeItems spares the keys that were written again.
func (o *Overlay) removeItems(batch []item) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, expired := range batch {
		class := mvcc.GetTableClass(expired.Key)
		if items := o.trees[class]; items != nil {
			if removed, isFound := items.Delete(expired); isFound && removed.sequence != expired.sequence {
				items.ReplaceOrInsert(removed)
			} else if class == mvcc.HeadClass {
				o.headBytes -= removed.getBytes()
			}
			if items.Len() == 0 {
				o.trees[class] = nil
			}
		}
	}
}
