package packed

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxPeriodCount bounds the layouts of one directory. Reads use versions up to half a second old.
const maxPeriodCount = 4

const unboundedVersion = kv.Version(math.MaxInt64)

// period is a range of versions at which layout is the store's.
type period struct {
	layout                 *Layout
	minVersion, maxVersion kv.Version
}

// Directory is the owner's copy of the manifests of one region. It is safe for concurrent use.
//
// A commit gets a version above every version that was known before it was sent. So the manifests
// are certain up to the version that was latest at BeginChange, and again from that of EndChange.
type Directory struct {
	ranges []kv.Range
	cache  *Cache
	// periods are ordered newest first.
	periods atomic.Pointer[[]period]
	// finalVersion bounds the newest period once another region may change the manifests.
	finalVersion atomic.Int64

	mutex sync.Mutex
	// newest has all changes that have ended. It is nil until Load.
	newest *Layout
	// pendingCount counts the changes in progress.
	pendingCount int
	// lastVersion is the highest version of the changes that have ended since pendingCount was 0.
	lastVersion kv.Version
}

// NewDirectory returns a directory that is not loaded. ranges are ordered and in different tables, and cache may be nil.
func NewDirectory(ranges []kv.Range, cache *Cache) *Directory {
	d := &Directory{ranges: ranges, cache: cache}
	d.periods.Store(new([]period))
	d.finalVersion.Store(int64(unboundedVersion))
	return d
}

// GetRanges returns the logical store keys that the region can pack.
func (d *Directory) GetRanges() []kv.Range { return d.ranges }

// IsLoaded reports whether Load or Inherit has supplied the manifests.
func (d *Directory) IsLoaded() bool { return len(*d.periods.Load()) > 0 }

// IsPacked returns Layout.IsPacked of the newest layout, also while a change is pending, or false before Load.
func (d *Directory) IsPacked() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.newest != nil && d.newest.IsPacked
}

// Load takes the manifests with which the region was acquired. Only the first call has an effect.
func (d *Directory) Load(manifests []*segment.Manifest) { d.load(manifests, false) }

func (d *Directory) load(manifests []*segment.Manifest, isPacked bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.newest == nil {
		d.newest = &Layout{Ranges: d.ranges, IsPacked: isPacked}
		for _, keys := range d.ranges {
			d.newest.Manifests = append(d.newest.Manifests, segment.Select(manifests, keys)...)
		}
		d.periods.Store(&[]period{{d.newest, 0, unboundedVersion}})
	}
}

// Inherit loads d from the directory of a region that contains it and makes no more changes.
// It reports false if that one's manifests are not certain.
func (d *Directory) Inherit(predecessor *Directory) bool {
	periods := *predecessor.periods.Load()
	if len(periods) == 0 || periods[0].maxVersion != unboundedVersion {
		return false
	}
	d.load(periods[0].layout.Manifests, periods[0].layout.IsPacked)
	return true
}

// GetManifests returns the manifests with all changes that have ended, in key order. The directory must be loaded.
func (d *Directory) GetManifests() []*segment.Manifest {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.newest.Manifests
}

// FindLayout returns the layout at version, or nil if it is not certain. The store must already
// have reported version, and it must not precede the acquisition of the region.
func (d *Directory) FindLayout(version kv.Version) *Layout {
	for _, p := range *d.periods.Load() {
		if p.minVersion <= version {
			// The region was still owned at the commit of its last change.
			if version <= min(p.maxVersion, max(kv.Version(d.finalVersion.Load()), p.minVersion)) {
				return p.layout
			}
			break
		}
	}
	return nil
}

// MarkFinal precedes the hand-over of the region. latestVersion is any version that the store has reported.
func (d *Directory) MarkFinal(latestVersion kv.Version) {
	d.finalVersion.CompareAndSwap(int64(unboundedVersion), int64(latestVersion))
}

// Reopen reverts MarkFinal, while the region has had no other owner.
func (d *Directory) Reopen() { d.finalVersion.Store(int64(unboundedVersion)) }

// BeginChange precedes the sending of a commit that changes a manifest. latestVersion is any version that the
// store has reported. EndChange or CancelChange follows, unless the outcome stays unknown. Changes of different segments may overlap.
func (d *Directory) BeginChange(latestVersion kv.Version) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.pendingCount++; d.pendingCount == 1 {
		periods := slices.Clone(*d.periods.Load())
		periods[0].maxVersion = latestVersion
		d.periods.Store(&periods)
		d.lastVersion = 0
	}
}

// CancelChange ends a change that is known not to have been committed.
func (d *Directory) CancelChange() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.finishChange()
}

// EndChange ends a change that was committed at or before commitVersion. It removed the segments that start at
// clearedBegins, and then stored the manifests of set. written has the new runs that are to be cached.
func (d *Directory) EndChange(commitVersion kv.Version, clearedBegins [][]byte, set []*segment.Manifest, written ...sortedrun.Written) {
	for _, run := range written {
		d.cache.AddRun(run)
	}
	isReplaced, isListed := map[string]bool{}, map[string]bool{}
	for _, begin := range clearedBegins {
		isReplaced[string(begin)] = true
	}
	for _, manifest := range set {
		isReplaced[string(manifest.Keys.Begin)] = true
		for _, run := range manifest.Runs {
			isListed[string(run.Prefix)] = true
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	manifests := slices.Clone(set)
	for _, manifest := range d.newest.Manifests {
		if !isReplaced[string(manifest.Keys.Begin)] {
			manifests = append(manifests, manifest)
			continue
		}
		for _, run := range manifest.Runs {
			if !isListed[string(run.Prefix)] {
				d.cache.demoteRun(run.Prefix)
			}
		}
	}
	slices.SortFunc(manifests, func(a, b *segment.Manifest) int { return bytes.Compare(a.Keys.Begin, b.Keys.Begin) })
	d.newest = &Layout{Ranges: d.ranges, Manifests: manifests, IsPacked: d.newest.IsPacked}
	d.lastVersion = max(d.lastVersion, commitVersion)
	d.finishChange()
}

// MarkPacked records that the region has no plain key at version, which the store has reported, or at any later one.
func (d *Directory) MarkPacked(version kv.Version) {
	d.BeginChange(version)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.newest = &Layout{Ranges: d.ranges, Manifests: d.newest.Manifests, IsPacked: true}
	// A change can have ended since the caller took version.
	d.lastVersion = max(d.lastVersion, version, (*d.periods.Load())[0].minVersion)
	d.finishChange()
}

func (d *Directory) finishChange() {
	if d.pendingCount--; d.pendingCount > 0 {
		return
	}
	periods := slices.Clone(*d.periods.Load())
	if d.lastVersion == 0 {
		periods[0].maxVersion = unboundedVersion
	} else {
		periods = slices.Insert(periods[:min(len(periods), maxPeriodCount-1)], 0, period{d.newest, d.lastVersion, unboundedVersion})
	}
	d.periods.Store(&periods)
}

// AppendManifestQueries appends one query for each of ranges.
func AppendManifestQueries(queries []kv.Query, ranges []kv.Range) []kv.Query {
	for _, keys := range ranges {
		queries = append(queries, segment.MakeQuery(keys))
	}
	return queries
}

// ReadRegionManifests returns the segments that start in ranges, in order. firstPages is nil, or has
// the results of AppendManifestQueries. The manifests must not change between those and the calls of read.
func ReadRegionManifests(read ReadFunc, ranges []kv.Range, firstPages []kv.Result) (manifests []*segment.Manifest, err error) {
	queries := AppendManifestQueries(nil, ranges)
	if firstPages == nil {
		firstPages, err = read(queries)
	}
	if err == nil {
		err = completeResults(read, queries, firstPages)
	}
	for index := 0; err == nil && index < len(ranges); index++ {
		var decoded []*segment.Manifest
		decoded, err = segment.DecodeManifests(firstPages[index].Pairs)
		manifests = append(manifests, decoded...)
	}
	return manifests, err
}
