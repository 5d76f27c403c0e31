package packer

import (
	"fmt"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// PackPlainKeys converts the region's first plain keys, as format 2 has written them, into a segment. It changes nothing if there are none.
func (c *Change) PackPlainKeys() (err error) {
	for index := 0; err == nil && c.IsEmpty() && index < len(c.region.Ranges); index++ {
		if keys := c.region.Ranges[index]; !isLock(keys.Begin) {
			err = c.packFirstPlainKeys(keys)
		}
	}
	return err
}

func (c *Change) packFirstPlainKeys(tableKeys kv.Range) error {
	var keys kv.Range
	var rows []kv.Pair
	byteCount := 0
	err := mvcc.ScanStore(c.region.Store, tableKeys, func(pair kv.Pair) (bool, error) {
		if len(rows) == 0 {
			var m *segment.Manifest
			if m, keys = c.findSegment(pair.Key); m != nil {
				return false, fmt.Errorf("%w: the segment at %x contains a plain key", block.ErrCorrupt, m.Keys.Begin)
			}
		} else if !keys.Contains(pair.Key) {
			return false, nil
		} else if byteCount >= c.config.SegmentBytes/2 {
			keys.End = segment.MakeSeparator(rows[len(rows)-1].Key, pair.Key)
			return false, nil
		}
		rows, byteCount = append(rows, makeRow(kv.Mutation{Key: pair.Key, Value: pair.Value})), byteCount+len(pair.Key)+len(pair.Value)
		return true, nil
	})
	if err != nil || len(rows) == 0 {
		return err
	}
	c.clearRange(keys)
	return c.writeSegments(keys, rows)
}
