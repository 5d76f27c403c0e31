package packed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// owner is a region with a loaded directory.
type owner struct {
	*fixture
	directory *Directory
}

var (
	leftKeys  = kv.Range{Begin: allKeys.Begin, End: formatKey(50)}
	rightKeys = kv.Range{Begin: formatKey(50), End: allKeys.End}
)

func newOwner(t *testing.T) *owner {
	o := &owner{fixture: newFixture(t), directory: NewDirectory([]kv.Range{allKeys}, NewCache(1<<20))}
	o.writeSegment(leftKeys, makeRows(0, 50, 1, 20), makeRows(0, 50, 5, 20))
	o.writeHeads(makeRows(50, 100, 1, 20))
	o.directory.Load(o.readLayout().Manifests)
	o.requireRows()
	return o
}

// requireRows reads all rows at the store's version. It fills the cache.
func (o *owner) requireRows() {
	o.requireRead(o.directory.FindLayout(o.version), o.directory.cache, makeScan(0, 100, 0, false), kv.Query{Begin: formatKey(5)}, kv.Query{Begin: formatKey(55)})
}

// rewriteLeft replaces the left segment's runs by one with other rows, and returns what ends the change.
func (o *owner) rewriteLeft() (endChange func()) {
	manifest, written := o.writeSegment(leftKeys, makeRows(0, 50, 1, 21+int(o.runCount)))
	version := o.version
	return func() { o.directory.EndChange(version, nil, []*segment.Manifest{manifest}, written...) }
}

// packRight moves the right heads into a segment, and returns what ends the change.
func (o *owner) packRight() (endChange func()) {
	o.commit(kv.Mutation{Type: kv.ClearRange, Key: rightKeys.Begin, Value: rightKeys.End})
	manifest, written := o.writeSegment(rightKeys, makeRows(50, 100, 1, 20))
	version := o.version
	return func() { o.directory.EndChange(version, nil, []*segment.Manifest{manifest}, written...) }
}

func TestReadBetweenACommitAndItsAnnouncementSeesIt(t *testing.T) {
	for _, commitChange := range []func(*owner) func(){(*owner).rewriteLeft, (*owner).packRight} {
		o := newOwner(t)
		o.directory.BeginChange(o.version)
		require.NotNil(t, o.directory.FindLayout(o.version))
		endChange := commitChange(o)
		o.requireRows()
		endChange()
		require.NotNil(t, o.directory.FindLayout(o.version))
		o.requireRows()
	}
}

func TestReadAtAnOlderVersionUsesItsManifests(t *testing.T) {
	o := newOwner(t)
	o.directory.cache = nil
	var snapshots []fixture
	for range 2 * maxPeriodCount {
		snapshots = append(snapshots, *o.fixture)
		o.expected = makeRows(50, 100, 1, 20)
		o.directory.BeginChange(o.version)
		o.rewriteLeft()()
	}
	for _, snapshot := range snapshots {
		(&owner{&snapshot, o.directory}).requireRows()
	}
	require.NotNil(t, o.directory.FindLayout(snapshots[len(snapshots)-1].version))
	require.Len(t, *o.directory.periods.Load(), maxPeriodCount)
}

func TestOverlappingChangesEndInAnyOrder(t *testing.T) {
	o := newOwner(t)
	o.directory.cache = nil
	o.directory.BeginChange(o.version)
	o.directory.BeginChange(o.version)
	endFirst := o.packRight()
	between := *o.fixture
	o.expected = makeRows(50, 100, 1, 20)
	o.rewriteLeft()()
	o.requireRows()
	endFirst()
	require.Len(t, o.directory.FindLayout(o.version).Manifests, 2)
	(&owner{&between, o.directory}).requireRows()
}

func TestCancelledChangeRestoresCertainty(t *testing.T) {
	o := newOwner(t)
	o.directory.BeginChange(o.version)
	require.Nil(t, o.directory.FindLayout(o.version+1))
	require.False(t, NewDirectory([]kv.Range{leftKeys}, nil).Inherit(o.directory))
	o.directory.CancelChange()
	require.NotNil(t, o.directory.FindLayout(o.version+1))
	successor := NewDirectory([]kv.Range{rightKeys}, nil)
	require.True(t, successor.Inherit(o.directory))
	require.Empty(t, successor.GetManifests())
}

func TestReaderThatOutlivesItsOwnershipSeesTheNextOwnersMerges(t *testing.T) {
	o := newOwner(t)
	o.directory.MarkFinal(o.version)
	o.directory.BeginChange(o.version)
	o.rewriteLeft()()
	require.NotNil(t, o.directory.FindLayout(o.version), "the last checkpoint")
	// The next owner's changes are not announced here.
	o.rewriteLeft()
	o.packRight()
	o.directory.MarkFinal(o.version)
	o.requireRows()
}

func TestOnlyTheFirstLoadCounts(t *testing.T) {
	o := newOwner(t)
	outdated := o.directory.GetManifests()
	o.directory.BeginChange(o.version)
	o.packRight()()
	o.directory.Load(outdated)
	o.requireRows()
}

func TestGapCostsNoQueryOnceItsPlainKeysAreGone(t *testing.T) {
	o := newOwner(t)
	before := *o.fixture
	o.commit(kv.Mutation{Type: kv.ClearRange, Key: rightKeys.Begin, Value: rightKeys.End})
	o.directory.MarkPacked(o.version)
	(&owner{&before, o.directory}).requireRows()

	o.expected = rowMap{}
	o.directory.BeginChange(o.version)
	o.rewriteLeft()()
	successor := NewDirectory([]kv.Range{allKeys}, o.directory.cache)
	require.True(t, successor.Inherit(o.directory))
	o.takeCounts()
	(&owner{o.fixture, successor}).requireRows()
	require.Zero(t, o.takeCounts())
}

func TestMarkAtAnOlderVersionDoesNotBackdateTheNewestManifests(t *testing.T) {
	o := newOwner(t)
	o.directory.cache = nil
	o.directory.BeginChange(o.version)
	o.packRight()()
	before := *o.fixture
	o.expected = makeRows(50, 100, 1, 20)
	o.directory.BeginChange(o.version)
	o.rewriteLeft()()
	o.directory.MarkPacked(before.version)
	(&owner{&before, o.directory}).requireRows()
}

func TestDirectoryIsPackedWhileAChangeIsPending(t *testing.T) {
	directory := NewDirectory(nil, nil)
	require.False(t, directory.IsPacked())
	directory.Load(nil)
	directory.BeginChange(1)
	directory.MarkPacked(1)
	require.True(t, directory.IsPacked(), "the search for plain keys would repeat without a pause")
}
