package packer

import (
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// FindSmallSegments returns the first of the ordered manifests that JoinSegments would replace, or nil. They are
// two or more, or one of locks. Segments of locks are not joined, because plain locks can lie between them.
func FindSmallSegments(config Config, manifests []*segment.Manifest) []*segment.Manifest {
	// A segment that tails have filled is larger, so a growing table is not written again.
	maxJoinedBytes := int64(min(config.TailBytes*maxBaseRunCount/2, config.SegmentBytes))
	for ; len(manifests) > 0; manifests = manifests[1:] {
		if isLock(manifests[0].Keys.Begin) {
			if canBeMostlyReleased(manifests[0]) {
				return manifests[:1]
			}
			continue
		}
		count := 0
		for restBytes := maxJoinedBytes; count < len(manifests); count++ {
			if restBytes -= sumRuns(manifests[count].Runs).DecodedBytes; restBytes < 0 || manifests[count].Keys.Begin[0] != manifests[0].Keys.Begin[0] {
				break
			}
		}
		if count > 1 {
			return manifests[:count]
		}
	}
	return nil
}

// JoinSegments replaces the result of FindSmallSegments by one segment, or its first part once the change
// writes maxBytes. The region must have no plain key but locks.
func (c *Change) JoinSegments(maxBytes int) error {
	joined := FindSmallSegments(c.config, c.region.Manifests)
	if joined == nil {
		return nil
	}
	var rows []kv.Pair
	for index, m := range joined {
		segmentRows, err := c.mergeRows(m, len(m.Runs), nil)
		if err != nil {
			return err
		}
		rows = append(rows, segmentRows...)
		if c.replaceManifest(m, nil); index > 0 && c.byteCount >= maxBytes {
			joined = joined[:index+1]
			break
		}
	}
	return c.writeSegments(kv.Range{Begin: joined[0].Keys.Begin, End: joined[len(joined)-1].Keys.End}, rows)
}
