package packer

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// CutFirstSegment divides the first segment that spans any of the ascending keys, at up to maxCutCount of them.
// It changes nothing if there is no such segment.
func (c *Change) CutFirstSegment(keys [][]byte, maxCutCount int) error {
	for index, key := range keys {
		m, _ := segment.Find(c.region.Manifests, key)
		if m == nil || bytes.Equal(key, m.Keys.Begin) {
			continue
		}
		if bytes.Compare(m.GetRowKeys().End, key) <= 0 {
			c.replaceManifest(m, &segment.Manifest{Keys: kv.Range{Begin: m.Keys.Begin, End: key}, Runs: m.Runs})
			return nil
		}
		rows, err := c.mergeRows(m, len(m.Runs), nil)
		if err != nil {
			return err
		}
		c.replaceManifest(m, nil)
		count, _ := slices.BinarySearchFunc(keys[index:], m.Keys.End, bytes.Compare)
		// The keys are spread evenly, so each row is rewritten a logarithmic number of times.
		begin, cutCount := m.Keys.Begin, min(count, maxCutCount)
		for cutIndex := range cutCount + 1 {
			end := m.Keys.End
			if cutIndex < cutCount {
				end = keys[index+(2*cutIndex+1)*count/(2*cutCount)]
			}
			rowCount := seekRow(rows, end)
			if err := c.writeSegments(kv.Range{Begin: begin, End: end}, rows[:rowCount]); err != nil {
				return err
			}
			begin, rows = end, rows[rowCount:]
		}
		return nil
	}
	return nil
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
