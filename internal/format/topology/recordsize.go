package topology

import (
	"encoding/binary"
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// maxRecordOverheadBytes bounds the length of a region record without its bounds:
	// three single bytes, two key lengths, seven numbers, and two numbers for each peer.
	maxRecordOverheadBytes = 3 + 2*binary.MaxVarintLen32 + (7+2*PeerCount)*binary.MaxVarintLen64
	// compactRecordMarker precedes a region record whose bounds are raw keys.
	// Only the long bounds of format 2 need it.
	compactRecordMarker = 0xff
)

// encodeStoredRegion returns the compact record, which is a ninth shorter, only if the usual one exceeds maxBytes.
func encodeStoredRegion(region *Region, maxBytes int) []byte {
	record := encodeRegion(region)
	if len(record) <= maxBytes {
		return record
	}
	compact := *region
	var err error
	if compact.StartKey, compact.EndKey, err = region.DecodeBounds(); err != nil {
		return record
	}
	return append([]byte{compactRecordMarker}, encodeRegion(&compact)...)
}

// checkBoundsSize refuses bounds with which a later change of a region's owner,
// peers or epoch could exceed the store's value limit.
func (c *Change) checkBoundsSize(startKey, endKey []byte) error {
	if byteCount, limit := len(startKey)+len(endKey), c.limits.ValueBytes-maxRecordOverheadBytes; byteCount > limit {
		return fmt.Errorf("%w: region bounds of %d bytes, limit %d", kv.ErrValueTooLarge, byteCount, limit)
	}
	return nil
}

// isRecordTooLarge can be true only for a region with a long bound of format 2.
func (c *Change) isRecordTooLarge(regionID uint64) bool {
	region := c.GetRegion(regionID)
	return c.checkBoundsSize(region.StartKey, region.EndKey) != nil && len(encodeRegion(region)) > c.limits.ValueBytes
}

// isCompactRecordTooLarge can be true only for a region with corrupt bounds.
func (c *Change) isCompactRecordTooLarge(regionID uint64) bool {
	return c.isRecordTooLarge(regionID) && len(encodeStoredRegion(c.GetRegion(regionID), c.limits.ValueBytes)) > c.limits.ValueBytes
}

// tryRegionUpdate runs update, which may change only the region regionID. If
// isTooLarge then holds, it reverts the update and returns false.
func (c *Change) tryRegionUpdate(regionID uint64, isTooLarge func(regionID uint64) bool, update func()) bool {
	previous, lastID, byteCount := c.GetRegion(regionID), c.header.lastID, c.byteCount
	if update(); !isTooLarge(regionID) {
		return true
	}
	if c.putRegion(previous); previous == c.base.GetRegion(regionID) {
		delete(c.regions, regionID)
	}
	c.header.lastID, c.byteCount = lastID, byteCount
	return false
}
