// Package overlay keeps in memory the logged mutations of one region that the tables may lack.
package overlay

import (
	"bytes"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// removalsPerLock bounds how long RemoveBelow delays readers.
const removalsPerLock = 64

// Overlay is safe for concurrent use. The zero Overlay is empty.
//
// Invariant: the tables at any version from minVersion to the latest, with the
// overlay applied, hold every published write.
type Overlay struct {
	mutex      sync.Mutex
	tables     [mvcc.DirectClass]table
	minVersion kv.Version
	// tableEpoch rises whenever the overlay stops covering a change of the tables.
	tableEpoch uint64
	// headBytes is the size of the heads in the tree.
	headBytes int
	// epoch counts the calls of ListFrom.
	epoch uint64
}

// Publish applies, in one step, the mutations of a log entry and a write to the tables
// at tableVersion, which may be 0. wasUnlocked may be nil; it reports whether a lock's
// store key was absent before the entry.
func (o *Overlay) Publish(entry *commitlog.Entry, tableVersion kv.Version, wasUnlocked func(storeKey []byte) bool) {
	o.publish(entry, tableVersion, wasUnlocked, true)
}

// PublishUnstored is Publish for an entry whose store commit has no outcome yet.
func (o *Overlay) PublishUnstored(entry *commitlog.Entry, wasUnlocked func(storeKey []byte) bool) {
	o.publish(entry, 0, wasUnlocked, false)
}

func (o *Overlay) publish(entry *commitlog.Entry, tableVersion kv.Version, wasUnlocked func(storeKey []byte) bool, isStored bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if tableVersion != 0 {
		o.raiseTableVersion(tableVersion)
	}
	for index, mutation := range entry.Mutations {
		class, position := mvcc.GetTableClass(mutation.Key), 0
		if isStored {
			position = index + 1
		}
		wasAbsent := class == mvcc.LockClass && wasUnlocked != nil && wasUnlocked(mutation.Key)
		if class == mvcc.LockClass && !wasAbsent {
			// Most locks end within their batch, and so never enter the tree.
			if previous := o.tables[class].findPending(mutation.Key); previous != nil {
				previous.Mutation, previous.sequence, previous.position = mutation, entry.Sequence, position
				continue
			}
		}
		next := &record{Mutation: mutation, sequence: entry.Sequence, position: position}
		if wasAbsent {
			next.absentEpoch = o.epoch + 1
		}
		if o.tables[class].addPending(next); len(o.tables[class].pending) == maxPendingCount {
			o.applyPending(class)
		}
	}
}

// applyPending returns the tree with every mutation of class, or nil if there is none. It requires the mutex.
func (o *Overlay) applyPending(class mvcc.TableClass) *tree {
	t := &o.tables[class]
	if len(t.pending) == 0 {
		return t.items
	}
	if t.items == nil {
		t.items = btree.NewWithFreeListG(treeDegree, isLess, freeNodes)
	}
	for _, next := range t.pending {
		if class == mvcc.LockClass {
			o.putLock(next)
		} else if previous, _ := t.items.ReplaceOrInsert(next); class == mvcc.HeadClass {
			o.headBytes += next.getBytes() - previous.getBytes()
		}
	}
	clear(t.pending)
	t.pending, t.pendingHashes = t.pending[:0], t.pendingHashes[:0]
	return t.items
}

func (o *Overlay) raiseTableVersion(version kv.Version) {
	o.minVersion = max(o.minVersion, version)
	o.tableEpoch++
}

// putLock drops a lock that is released before any checkpoint has taken it.
func (o *Overlay) putLock(next item) {
	locks := o.tables[mvcc.LockClass].items
	previous, isFound := locks.Get(next)
	if isFound {
		next.absentEpoch = previous.absentEpoch
	}
	if next.Type == kv.Set || next.absentEpoch != o.epoch+1 {
		locks.ReplaceOrInsert(next)
	} else if isFound {
		locks.Delete(next)
	}
}

// HasAnyKey reports whether a checkpoint or a replay may still write a key of mutations.
// It omits the locks that came and went between two checkpoints, which a replay still clears.
func (o *Overlay) HasAnyKey(mutations []kv.Mutation) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.ContainsFunc(mutations, func(mutation kv.Mutation) bool {
		class := mvcc.GetTableClass(mutation.Key)
		items := o.applyPending(class)
		return items != nil && items.Has(makeProbe(mutation.Key))
	})
}

// GetHeadBytes returns the size of the overlay's heads.
func (o *Overlay) GetHeadBytes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.applyPending(mvcc.HeadClass)
	return o.headBytes
}

// HasChangedSince reports whether the tables at version may lack a published write.
func (o *Overlay) HasChangedSince(version kv.Version) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.minVersion > version || slices.ContainsFunc(o.tables[:], func(t table) bool { return t.items != nil || len(t.pending) > 0 })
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
// The work is bounded by the queries' limits: a patch that ends among Clears continues in a copy-on-write clone of its tree.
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
		o.minVersion = max(o.minVersion, preferredVersion)
		o.visitRecords(class, query, func(found item) bool {
			if patches == nil {
				patches = make([]commitlog.Patch, len(queries))
			}
			if patches[index].GetMutationCount() == 0 {
				patches[index] = commitlog.MakePatch(query)
			}
			return patches[index].Add(query, found.Mutation)
		})
		if patches != nil && patches[index].NeedsSource() {
			patches[index].Source = makeSource(o.tables[class].items.Clone())
		}
	}
	return View{Patches: patches, Version: max(preferredVersion, o.minVersion), TableEpoch: o.tableEpoch}
}

func (o *Overlay) visitRecords(class mvcc.TableClass, query *kv.Query, visitor func(item) bool) {
	if query.End == nil {
		if found := o.tables[class].findRecord(query.Begin); found != nil {
			visitor(item{record: found})
		}
		return
	}
	visitRange(o.applyPending(class), query, visitor)
}

func makeSource(items *tree) commitlog.MutationSource {
	return func(query kv.Query, visit func(kv.Mutation) bool) {
		visitRange(items, &query, func(found item) bool { return visit(found.Mutation) })
	}
}

func visitRange(items *tree, query *kv.Query, visitor func(item) bool) {
	switch {
	case items == nil:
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
	for class := range mvcc.DirectClass {
		items := o.applyPending(class)
		// An idle region keeps no buffers.
		if o.tables[class] = (table{}); items != nil && items.Len() > 0 {
			o.tables[class].items, clones = items, append(clones, items.Clone())
		}
	}
	return clones
}

// ListFrom returns the mutations at or above the sequence number floor, in the order
// in which a checkpoint must write them.
func (o *Overlay) ListFrom(floor uint64) (mutations []kv.Mutation) {
	o.mutex.Lock()
	clones := o.cloneTrees()
	o.epoch++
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

// CountBytesFrom returns the size of the mutations that ListFrom would return.
func (o *Overlay) CountBytesFrom(floor uint64) (byteCount int) {
	o.mutex.Lock()
	clones := o.cloneTrees()
	o.mutex.Unlock()
	for _, items := range clones {
		items.Ascend(func(found item) bool {
			if found.sequence >= floor {
				byteCount += found.Size()
			}
			return true
		})
	}
	return byteCount
}

// RemoveBelow drops the mutations below the sequence number floor, which the tables hold at version.
func (o *Overlay) RemoveBelow(floor uint64, version kv.Version) {
	o.mutex.Lock()
	o.raiseTableVersion(version)
	clones := o.cloneTrees()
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
		if items := o.applyPending(class); items != nil {
			if removed, isFound := items.Delete(expired); isFound && removed.sequence != expired.sequence {
				items.ReplaceOrInsert(removed)
			} else if class == mvcc.HeadClass {
				o.headBytes -= removed.getBytes()
			}
			if items.Len() == 0 {
				o.tables[class] = table{}
			}
		}
	}
}
