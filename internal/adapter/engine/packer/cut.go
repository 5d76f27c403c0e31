package packer

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// CutSegments divides the segments that span any of the ascending, distinct keys. It leaves the rest to a later
// change once it writes maxBytes, and changes nothing if there is no such segment.
func (c *Change) CutSegments(keys [][]byte, maxBytes int) error {
	for len(keys) > 0 && c.byteCount < maxBytes {
		m, _ := segment.Find(c.region.Manifests, keys[0])
		if m == nil || bytes.Equal(keys[0], m.Keys.Begin) {
			keys = keys[1:]
			continue
		}
		count, _ := slices.BinarySearchFunc(keys, m.Keys.End, bytes.Compare)
		if err := c.cutSegment(m, keys[:count], maxBytes); err != nil {
			return err
		}
		keys = keys[count:]
	}
	return nil
}

// cutSegment cuts m at the first of keys, and at the others while the last step is below maxBytes.
func (c *Change) cutSegment(m *segment.Manifest, keys [][]byte, maxBytes int) error {
	if bytes.Compare(m.GetRowKeys().End, keys[0]) <= 0 {
		c.replaceManifest(m, &segment.Manifest{Keys: kv.Range{Begin: m.Keys.Begin, End: keys[0]}, Runs: m.Runs})
		return nil
	}
	rows, err := c.mergeRows(m, len(m.Runs), nil)
	if err != nil {
		return err
	}
	c.replaceManifest(m, nil)
	rest := m.Keys
	for _, key := range keys {
		rowCount := seekRow(rows, key)
		if err := c.writeSegments(kv.Range{Begin: rest.Begin, End: key}, rows[:rowCount]); err != nil {
			return err
		}
		if rest.Begin, rows = key, rows[rowCount:]; c.byteCount-c.valueBytes >= maxBytes {
			break
		}
	}
	return c.writeSegments(rest, rows)
}

// ClearSegments removes the segments in keys, whose bounds no segment may span. Its mutations do not depend on their number.
func (c *Change) ClearSegments(keys kv.Range) {
	for _, m := range segment.Select(c.region.Manifests, keys) {
		c.Removed = append(c.Removed, m.Keys.Begin)
	}
	if len(c.Removed) > 0 {
		c.AddMutations(segment.ListClears(keys)...)
	}
}

// ReplaceSegments is ClearSegments that also adds manifests, whose runs are stored already.
func (c *Change) ReplaceSegments(keys kv.Range, manifests []*segment.Manifest) {
	for _, m := range segment.Select(c.region.Manifests, keys) {
		c.replaceManifest(m, nil)
	}
	for _, m := range manifests {
		c.addManifest(m)
	}
}
