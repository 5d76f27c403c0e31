// Package tables reads the rows of a region: from the key filter and the caches, or from the
// store's tables with the region's overlay applied.
//
// Its callers name rows by their keys, and get heads and locks. Package packed finds the
// heads that are stored in runs, below the overlay, so only segments.go knows of those.
// Older versions and long values are loaded by package mvcc through Reader.ReadStore.
package tables

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/cache"
	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/overlay"
	"github.com/parvane/kvbridge/internal/adapter/engine/undolog"
	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/base/memory"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/packed"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// The divisors size the caches of chunks and of scans outside segments relative to those of heads and of blocks.
const (
	chunkCacheDivisor = 2
	pageCacheDivisor  = 8
)

// Config has the settings of engine.Config with the same names.
type Config struct {
	CacheBytes, InlineValueBytes int
}

// Tables holds the caches and the budgets that the regions of one incarnation share.
type Tables struct {
	// MaxCollectedTS is the result of engine.Engine.GetMaxCollectedTS.
	MaxCollectedTS atomicmax.Value[uint64]

	store        *fencedstore.Store
	config       Config
	hashSeed     maphash.Seed
	heads        *cache.Heads
	pages        *cache.Pages
	blocks       *packed.Cache
	chunks       *cache.Chunks
	filterBudget filterBudget
	undoBudget   memory.Account
	readBudget   *readBudget
	readQueues   readQueues
	// publishedCount counts the writes of records that have reached an overlay or the tables.
	publishedCount atomic.Uint64
	// lastID numbers regions and cache epochs.
	lastID atomic.Uint64
}

// New returns tables with empty caches.
func New(store *fencedstore.Store, config Config) *Tables {
	t := &Tables{store: store, config: config, hashSeed: maphash.MakeSeed(), readBudget: newReadBudget(),
		heads: cache.New(config.CacheBytes), pages: cache.NewPages((config.CacheBytes + pageCacheDivisor - 1) / pageCacheDivisor)}
	t.blocks, t.chunks = packed.NewCache(config.CacheBytes), cache.NewChunks(config.CacheBytes/chunkCacheDivisor)
	t.undoBudget.Capacity, t.filterBudget.limitBytes = maxUndoBytes, int64(config.CacheBytes/filterBudgetDivisor)
	return t
}

// Close frees the caches.
func (t *Tables) Close() {
	t.heads.Close()
	t.pages.Close()
	t.chunks.Close()
}

// Usage is the memory of the key filters, of the results that reads hold, and of the undo logs.
type Usage struct {
	FilterBytes, HeldBytes, UndoBytes int64
}

// GetUsage returns the memory in use outside the caches.
func (t *Tables) GetUsage() Usage {
	return Usage{t.filterBudget.usedBytes.Load(), t.readBudget.heldBytes.GetUsed(), t.undoBudget.GetUsed()}
}

// NewBackgroundReader returns a reader that applies no overlay and unpacks no rows. Of its methods, only ReadStore may be called.
func (t *Tables) NewBackgroundReader(ctx context.Context) *Reader {
	return &Reader{tables: t, request: ctx}
}

// ReadStore reads at the latest version, for no request, without an overlay and without unpacking rows. It is safe for concurrent use.
func (t *Tables) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	return t.NewBackgroundReader(t.store.Lifetime).ReadStore(queries)
}

func (t *Tables) hashKey(key []byte) uint64 {
	return maphash.Bytes(t.hashSeed, key)
}

// Region is the tables of one region during one period in which its owner and bounds do not change.
type Region struct {
	tables    *Tables
	id        uint64
	bounds    mvcc.Bounds
	overlay   *overlay.Overlay
	directory *packed.Directory
	filter    keyFilter
	undoLog   undolog.Log
	// cacheEpoch is the cache.Scope.Epoch of the region's heads.
	cacheEpoch atomic.Uint64
	// hasSuccessor means that other regions use cacheEpoch, and log writes that overlay lacks.
	hasSuccessor atomic.Bool
	isFinal      atomic.Bool
	// lastStallTime is when a large read of the region last timed out, or nil.
	lastStallTime atomic.Pointer[time.Time]
	// readAheadScore decides whether cold reads of heads also fetch chunks.
	readAheadScore atomic.Int32
}

// OpenRegion returns a region with nothing cached. logged holds its writes that the store's tables may lack.
func (t *Tables) OpenRegion(bounds mvcc.Bounds, logged *overlay.Overlay) *Region {
	r := &Region{tables: t, id: t.lastID.Add(1), bounds: bounds, overlay: logged}
	r.directory = packed.NewDirectory(bounds.ListPackableRanges(), t.blocks)
	r.filter.budget, r.undoLog.Budget = &t.filterBudget, &t.undoBudget
	r.cacheEpoch.Store(r.id)
	return r
}

// InheritCaches gives r, which is not yet shared, the manifests, the cached heads and the key filter of a region
// that contains its bounds and takes no more writes. If it reports false, r has none of them and must be loaded.
func (r *Region) InheritCaches(predecessor *Region) bool {
	if !r.directory.Inherit(predecessor.directory) {
		return false
	}
	predecessor.hasSuccessor.Store(true)
	r.cacheEpoch.Store(predecessor.cacheEpoch.Load())
	r.filter.takeSegments(&predecessor.filter, r.bounds.GetSpan(mvcc.Transactional))
	return true
}

// SetFinal records whether another region may write the keys. Such writes add no undo record to this one.
func (r *Region) SetFinal(isFinal bool) {
	if r.isFinal.Store(isFinal); isFinal {
		r.directory.MarkFinal(r.tables.store.Versions.Latest.Load())
	} else {
		r.directory.Reopen()
	}
}

// Close frees the key filter. Readers can continue.
func (r *Region) Close() {
	r.filter.close()
}

// Publish adds a durable write to the key filter and the cache. The overlay or the store's tables must already
// have it. With bypassesCache, the changed heads are removed from the cache instead.
func (r *Region) Publish(keyspace mvcc.Keyspace, updates []mvcc.KeyUpdate, bypassesCache bool) {
	t := r.tables
	position, scope := t.publishedCount.Add(1), cache.Scope{Epoch: r.cacheEpoch.Load(), Keyspace: keyspace}
	for index := range updates {
		if update := &updates[index]; update.HasRecordChange {
			keyHash := t.hashKey(update.Key)
			if update.HasHeadChange && keyspace == mvcc.Transactional {
				r.filter.publish(update.Key, keyHash)
			}
			t.heads.Publish(scope, update, keyHash, position, !bypassesCache)
		}
	}
}

// PublishDeletion is Publish for the deletion of a span. It drops all cached heads of the region.
// The key filter stays valid, because it only proves that a key is absent.
func (r *Region) PublishDeletion() {
	r.cacheEpoch.Store(r.tables.lastID.Add(1))
}

// Position is a point in the order of a region's published writes.
type Position struct {
	cacheEpoch, publishedCount uint64
}

// GetPosition returns the position after all writes that are published now.
func (r *Region) GetPosition() Position {
	return Position{r.cacheEpoch.Load(), r.tables.publishedCount.Load()}
}

// RunIfUnchanged calls run, and delays the key's Publish meanwhile, if no record of key was
// published after position. It can skip the call for an unchanged key.
func (r *Region) RunIfUnchanged(key []byte, position Position, run func()) {
	if r.cacheEpoch.Load() == position.cacheEpoch {
		r.tables.heads.RunIfUnchanged(r.tables.hashKey(key), position.publishedCount, run)
	}
}
