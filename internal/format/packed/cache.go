package packed

import (
	"cmp"
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
)

const (
	// Entries are evicted from the probation queue while it has more than 1/probationDivisor of the capacity.
	probationDivisor = 8
	// entryOverheadBytes estimates an entry and its list element, and slotBytes is an element of cachedRun.blocks.
	entryOverheadBytes = 128
	slotBytes          = 8
	// Rows up to maxNarrowRowBytes on average are probably index entries, which short scans read from every run.
	maxNarrowRowBytes = 128
	indexOnlyBytes    = 16 << 20
	// An unused index survives indexPassCount more passes of the protected queue than a block,
	// because its miss costs a second round trip, and it is used once for each miss of any of its blocks.
	indexPassCount = 16
	// typicalBlockBytes converts the capacity into a count of decoded blocks.
	typicalBlockBytes = 8 << 10
)

// Cache holds the indexes and decoded blocks of runs. It is safe for concurrent use. A nil Cache holds nothing.
//
// A block that a read has fetched waits in the probation queue, and moves to the protected one only if it is
// used again. So a long scan evicts no block that is in repeated use. A hit only sets a flag, as in S3-FIFO.
// Once the protected queue is nearly full, a short read adds a block only at its second recent miss.
type Cache struct {
	capacityBytes int
	omitsBlocks   bool

	// recentMisses is a direct-mapped table of the hashes of blocks.
	recentMisses []atomic.Uint32
	isNearlyFull atomic.Bool

	mutex                sync.Mutex
	probation, protected queue
	// A change of runs requires both mutexes, so a lookup never waits for an eviction of blocks.
	runsMutex sync.RWMutex
	runs      map[string]*cachedRun
}

type queue struct {
	entries   list.List
	usedBytes int
}

// cachedRun is a run's index and the blocks of it that are cached. It remains usable after its eviction.
type cachedRun struct {
	entry
	prefix string
	index  *sortedrun.Index
	blocks []atomic.Pointer[entry]
}

// entry is a block of run, or the index if rows is nil.
type entry struct {
	run         *cachedRun
	rows        *block.Block
	blockIndex  int
	memoryBytes int
	isUsed      atomic.Bool
	// queue is nil while the entry is not cached. Cache.mutex guards it and the following fields.
	queue   *queue
	element *list.Element
	// remainingPassCount is how often an index can still be spared without a use.
	remainingPassCount int
}

func (e *entry) markUsed() {
	// Most hits leave the cache line shared.
	if !e.isUsed.Load() {
		e.isUsed.Store(true)
	}
}

// NewCache returns a cache of capacityBytes. With 0 it holds no blocks, but still
// indexOnlyBytes of indexes, without which every read takes two round trips.
func NewCache(capacityBytes int) *Cache {
	capacityBytes -= capacityBytes % entryOverheadBytes // A size that fits no entry counts as 0.
	return &Cache{capacityBytes: cmp.Or(capacityBytes, indexOnlyBytes), omitsBlocks: capacityBytes == 0, runs: map[string]*cachedRun{},
		recentMisses: make([]atomic.Uint32, capacityBytes/typicalBlockBytes+1)}
}

// GetUsedBytes returns the memory of the entries.
func (c *Cache) GetUsedBytes() int {
	if c == nil {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.probation.usedBytes + c.protected.usedBytes
}

// AddRun caches a run that was just written.
func (c *Cache) AddRun(written sortedrun.Written) {
	if c == nil || written.Run.RowCount == 0 || written.Index == nil {
		return
	}
	run, isNarrow := c.addIndex(written.Run.Prefix, written.Index), written.Run.DecodedBytes <= maxNarrowRowBytes*written.Run.RowCount
	for blockIndex, rows := range written.Blocks {
		c.addBlock(run, blockIndex, rows, isNarrow)
	}
}

func (c *Cache) findRun(prefix []byte) *cachedRun {
	if c == nil {
		return nil
	}
	c.runsMutex.RLock()
	run := c.runs[string(prefix)]
	if c.runsMutex.RUnlock(); run != nil {
		run.markUsed()
	}
	return run
}

// addIndex returns the cached run of prefix, which it creates if there is none.
func (c *Cache) addIndex(prefix []byte, index *sortedrun.Index) *cachedRun {
	run := &cachedRun{prefix: string(prefix), index: index, blocks: make([]atomic.Pointer[entry], index.GetBlockCount())}
	run.run, run.memoryBytes = run, 2*entryOverheadBytes+len(prefix)+index.GetMemoryBytes()+slotBytes*len(run.blocks)
	if c == nil {
		return run
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if existing := c.runs[run.prefix]; existing != nil {
		return existing
	}
	c.runsMutex.Lock()
	c.runs[run.prefix], run.remainingPassCount = run, indexPassCount
	c.runsMutex.Unlock()
	c.insertEntry(&run.entry, &c.protected)
	return run
}

// admitBlock records a short read's miss, and reports whether the block is worth its memory.
func (c *Cache) admitBlock(id blockID) bool {
	if c == nil || c.omitsBlocks {
		return false
	} else if !c.isNearlyFull.Load() {
		return true
	}
	hash := xxh3.HashStringSeed(id.run.prefix, uint64(id.blockIndex))
	return c.recentMisses[hash>>32%uint64(len(c.recentMisses))].Swap(uint32(hash)) == uint32(hash)
}

func (c *Cache) addBlock(run *cachedRun, blockIndex int, rows *block.Block, isProtected bool) {
	if c == nil || c.omitsBlocks {
		return
	}
	added, destination := &entry{run: run, rows: rows, blockIndex: blockIndex, memoryBytes: entryOverheadBytes + rows.GetMemoryBytes()}, &c.probation
	if isProtected {
		destination = &c.protected
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if run.queue != nil && run.blocks[blockIndex].CompareAndSwap(nil, added) {
		c.insertEntry(added, destination)
	}
}

// demoteRun makes a replaced run the next to be evicted after the probation queue. Reads at older versions still use it.
func (c *Cache) demoteRun(prefix []byte) {
	run := c.findRun(prefix)
	if run == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for demoted := range run.visitEntries {
		demoted.isUsed.Store(false)
		demoted.remainingPassCount = 0
		demoted.moveTo(&c.probation)
	}
	c.updateFullness()
}

// updateFullness requires Cache.mutex.
func (c *Cache) updateFullness() {
	if isNearlyFull := c.protected.usedBytes > c.capacityBytes-2*c.capacityBytes/probationDivisor; isNearlyFull != c.isNearlyFull.Load() {
		c.isNearlyFull.Store(isNearlyFull)
	}
}

// visitEntries yields the cached blocks and then the index. It requires Cache.mutex.
func (r *cachedRun) visitEntries(yield func(*entry) bool) {
	for index := range r.blocks {
		if cached := r.blocks[index].Load(); cached != nil && !yield(cached) {
			return
		}
	}
	if r.queue != nil {
		yield(&r.entry)
	}
}

// moveTo moves the entry to the end of destination, or with nil out of its queue.
func (e *entry) moveTo(destination *queue) {
	if e.queue != nil && e.queue == destination {
		destination.entries.MoveToBack(e.element)
		return
	} else if e.queue != nil {
		e.queue.entries.Remove(e.element)
		e.queue.usedBytes -= e.memoryBytes
	}
	if e.queue, e.element = destination, nil; destination != nil {
		e.element = destination.entries.PushBack(e)
		destination.usedBytes += e.memoryBytes
	}
}

func (c *Cache) insertEntry(added *entry, destination *queue) {
	added.moveTo(destination)
	for sparedCount := 0; c.probation.usedBytes+c.protected.usedBytes > c.capacityBytes; {
		source := &c.protected
		if c.probation.usedBytes > c.capacityBytes/probationDivisor {
			source = &c.probation
		}
		oldest, _ := source.entries.Front().Value.(*entry)
		if oldest.spare(sparedCount, source == &c.protected) {
			sparedCount++
			oldest.moveTo(&c.protected)
		} else {
			c.evictEntry(oldest)
		}
	}
	c.updateFullness()
}

// spare reports whether the oldest entry of a queue stays, after sparedCount others during one insertion.
func (e *entry) spare(sparedCount int, isProtected bool) bool {
	// The bound keeps a sequence of used entries, or concurrent hits, from prolonging the insertion.
	const maxSparedCount = 256
	isUsed := e.isUsed.Swap(false)
	if e.rows != nil || !isProtected {
		return isUsed && sparedCount < maxSparedCount
	} else if e.remainingPassCount--; isUsed {
		e.remainingPassCount = indexPassCount
	}
	return e.remainingPassCount >= 0 && sparedCount < maxSparedCount*indexPassCount
}

// evictEntry evicts a block, or an index with all its blocks.
func (c *Cache) evictEntry(evicted *entry) {
	run := evicted.run
	if evicted.moveTo(nil); evicted.rows != nil {
		run.blocks[evicted.blockIndex].Store(nil)
		return
	}
	c.runsMutex.Lock()
	delete(c.runs, run.prefix)
	c.runsMutex.Unlock()
	for cached := range run.visitEntries {
		c.evictEntry(cached)
	}
}
