// Package packer plans the changes of a region's segments: checkpoints, merges, cuts and deletions.
//
// Each of them writes new runs and then replaces manifests in one commit, so a crash needs no
// recovery. The package commits nothing. Its caller runs one Change of a region at a time, from
// NewChange until the commit is settled. See journal/packed-rows-writes.md.
package packer

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/packed"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxIndexRowBytes is the mean size up to which rows are taken for the entries of an index.
const maxIndexRowBytes = 128

// Config sets the sizes of what is written. Readers need none of them.
type Config struct {
	// BlockBytes bounds a stored block of several rows.
	BlockBytes int
	// SegmentBytes is the decoded size above which a merge of all runs divides a segment.
	SegmentBytes int
	// TailBytes is the decoded size from which rows above a segment's last are appended without a merge.
	TailBytes int
	// ArchiveRowCount is the least row count of a run of archived versions.
	ArchiveRowCount int
	// FanOut is how many runs of equal size are merged into one.
	FanOut int
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{BlockBytes: block.DefaultStoredBytes, SegmentBytes: 8 << 20, TailBytes: 64 << 10, ArchiveRowCount: 16, FanOut: 4}
}

// ScanFunc visits the merged rows of runs, which are ordered newest first, with tombstones. The rows stay valid.
type ScanFunc func(runs []sortedrun.Run, keys kv.Range, visit func(key, value []byte) error) error

// Region is the state from which a Change starts.
type Region struct {
	// Layout has the logical store keys that the region can pack, and its segments.
	packed.Layout
	// Span is its transactional keys.
	Span mvcc.Span
	// Store reads the plain keys, with every earlier Change applied and without the overlay.
	Store    mvcc.StoreReader
	ScanRuns ScanFunc
}

// Change is one atomic change of a region's tables. It may change each segment only once.
type Change struct {
	// Removed has the first keys of the segments that it removes or replaces, and Added their successors.
	Removed [][]byte
	Added   []*segment.Manifest
	// Runs are the new runs.
	Runs []sortedrun.Written

	config Config
	format *mvcc.Format
	region Region
	// values belong to Runs, and are invisible until publication is committed.
	values      []kv.Mutation
	publication mvcc.Step
	// byteCount is the size of both, and valueBytes that of values.
	byteCount, valueBytes int
}

// NewChange returns a change without effect.
func NewChange(config Config, format *mvcc.Format, region Region) *Change {
	return &Change{config: config, format: format, region: region}
}

// ChangesManifests reports whether the change has more than plain mutations.
func (c *Change) ChangesManifests() bool {
	return len(c.Removed)+len(c.Added) > 0
}

// IsEmpty reports whether the change has no mutation.
func (c *Change) IsEmpty() bool {
	return len(c.publication) == 0
}

// AddMutations adds plain mutations to the last step.
func (c *Change) AddMutations(mutations ...kv.Mutation) {
	c.publication, c.byteCount = append(c.publication, mutations...), c.byteCount+mvcc.Step(mutations).Size()+sentinel.CountBytes(mutations...)
}

// MakeSteps returns the commits of the change, in order. Only the last has a visible effect,
// and only the last can exceed stepBytes.
func (c *Change) MakeSteps(stepBytes int) []mvcc.Step {
	return c.format.MakeStagedSteps(c.values, c.publication, stepBytes)
}

func (c *Change) canPack(key []byte) bool { return c.region.FindRange(key).Contains(key) }

// findSegment returns the segment that contains key and its keys, or nil and the whole gap between two segments.
func (c *Change) findSegment(key []byte) (m *segment.Manifest, keys kv.Range) {
	manifests := c.region.Manifests
	m, index := segment.Find(manifests, key)
	if keys = c.region.FindRange(key); m != nil {
		return m, m.Keys
	}
	if index > 0 && keys.Contains(manifests[index-1].Keys.Begin) {
		keys.Begin = manifests[index-1].Keys.End
	}
	if index < len(manifests) && keys.Contains(manifests[index].Keys.Begin) {
		keys.End = manifests[index].Keys.Begin
	}
	return nil, keys
}

// writeRun takes at least one row, for the segment that starts at begin.
func (c *Change) writeRun(begin []byte, rows []kv.Pair, isBase bool) (sortedrun.Run, error) {
	// Short scans of an index would otherwise miss the cache after each merge of its base.
	keepsBlocks := !isBase || countBytes(rows) <= maxIndexRowBytes*len(rows)
	// The history table gets no point reads.
	hasFilters := !isBase && begin[0] != segment.HistoryTable
	written, err := c.encodeRun(begin, rows, sortedrun.Options{HasFilters: hasFilters, KeepsBlocks: keepsBlocks})
	c.Runs = append(c.Runs, written)
	return written.Run, err
}

// encodeRun adds the values of a new run, and supplies the sizes in options.
func (c *Change) encodeRun(begin []byte, rows []kv.Pair, options sortedrun.Options) (sortedrun.Written, error) {
	options.BlockBytes, options.RowBytes, options.Limits = c.config.BlockBytes, countBytes(rows), c.format.Limits
	writer := sortedrun.NewWriter(segment.MakeRunPrefix(begin, segment.RunID(c.format.NewChunkID())), options)
	for _, row := range rows {
		if err := writer.Add(row.Key, row.Value); err != nil {
			return sortedrun.Written{}, err
		}
	}
	written, values := writer.Finish()
	valueBytes := mvcc.Step(values).Size()
	c.values, c.byteCount, c.valueBytes = append(c.values, values...), c.byteCount+valueBytes, c.valueBytes+valueBytes
	return written, nil
}

// writeSegments packs rows into new segments that cover keys. It modifies rows. Without a live row, or with few locks, it leaves a gap.
func (c *Change) writeSegments(keys kv.Range, rows []kv.Pair) error {
	if rows = slices.DeleteFunc(rows, isTombstone); c.addFewLocks(keys, rows) {
		return nil
	} else if len(rows) > 0 && (isLock(keys.Begin) || !segment.CanBeginAt(c.format.Limits, keys.Begin)) {
		// Locks rarely fill their gap. A split or range deletion below the first of them then needs no cut, which would read the runs.
		keys.Begin = rows[0].Key
	}
	for restBytes := countBytes(rows); len(rows) > 0; {
		partCount := (restBytes + c.config.SegmentBytes - 1) / c.config.SegmentBytes
		count, partKeys := 0, keys
		for endBytes := restBytes - max(restBytes/partCount, 1); restBytes > endBytes; count++ {
			restBytes -= countBytes(rows[count : count+1])
		}
		if count < len(rows) {
			partKeys.End = segment.MakeSeparator(rows[count-1].Key, rows[count].Key)
		}
		run, err := c.writeRun(partKeys.Begin, rows[:count], true)
		if err != nil {
			return err
		}
		c.addManifest(&segment.Manifest{Keys: partKeys, Runs: []sortedrun.Run{run}})
		keys.Begin, rows = partKeys.End, rows[count:]
	}
	return nil
}

// addManifest copies the bounds, which can alias rows.
func (c *Change) addManifest(m *segment.Manifest) {
	m.Keys = kv.Range{Begin: bytes.Clone(m.Keys.Begin), End: bytes.Clone(m.Keys.End)}
	c.Added = append(c.Added, m)
	c.AddMutations(m.Encode(c.format.Limits.ValueBytes)...)
}

// replaceManifest gives m's segment the bounds and runs of successor, and clears the runs of m that it lacks.
// successor may be nil. A new segment at the same first key must be added afterwards.
func (c *Change) replaceManifest(m, successor *segment.Manifest) {
	valueBytes := c.format.Limits.ValueBytes
	var keptRuns []sortedrun.Run
	keptPartCount := 0
	if c.Removed = append(c.Removed, m.Keys.Begin); successor != nil {
		keptRuns, keptPartCount = successor.Runs, len(successor.Encode(valueBytes))
		c.addManifest(successor)
	}
	c.clearExtraParts(m, keptPartCount)
	for _, run := range m.Runs {
		if !slices.ContainsFunc(keptRuns, func(kept sortedrun.Run) bool { return bytes.Equal(kept.Prefix, run.Prefix) }) {
			c.clearRange(kv.PrefixRange(run.Prefix))
		}
	}
}

// clearExtraParts removes the stored parts of m that follow the first keptPartCount.
func (c *Change) clearExtraParts(m *segment.Manifest, keptPartCount int) {
	if parts := m.Encode(c.format.Limits.ValueBytes); len(parts) > keptPartCount {
		c.clearRange(kv.Range{Begin: parts[keptPartCount].Key, End: kv.KeyAfter(parts[len(parts)-1].Key)})
	}
}

func (c *Change) clearRange(keys kv.Range) {
	c.AddMutations(kv.Mutation{Type: kv.ClearRange, Key: keys.Begin, Value: keys.End})
}

// markerValue stands for the empty value of a garbage marker, which in a run would be a tombstone. Nothing reads it.
var markerValue = []byte{0}

// makeRow converts a Set or a Clear.
func makeRow(mutation kv.Mutation) kv.Pair {
	if mutation.Type == kv.Set && len(mutation.Value) == 0 {
		return kv.Pair{Key: mutation.Key, Value: markerValue}
	}
	return kv.Pair{Key: mutation.Key, Value: mutation.Value}
}

func isTombstone(row kv.Pair) bool { return len(row.Value) == 0 }

func countBytes(rows []kv.Pair) (byteCount int) {
	for _, row := range rows {
		byteCount += len(row.Key) + len(row.Value)
	}
	return byteCount
}

// seekRow returns the index of the first row at or above key.
func seekRow(rows []kv.Pair, key []byte) int {
	index, _ := slices.BinarySearchFunc(rows, key, func(row kv.Pair, key []byte) int { return bytes.Compare(row.Key, key) })
	return index
}
