package model

import "github.com/pingcap/kvproto/pkg/kvrpcpb"

// minSkippedVersionCount is the versionCount from which TiKV follows a
// lastChange instead of stepping over the records in between.
const minSkippedVersionCount = 8

// lastChange points from a lock or record without a value to the key's newest
// Put or Del. The zero value is "unknown"; commitTS 0 with versionCount 1 says
// that the key has no value.
type lastChange struct{ commitTS, versionCount uint64 }

var noLastChange = lastChange{versionCount: 1}

func (c lastChange) isKnown() bool { return c.versionCount > 0 }

// computeLastChange returns the pointer for a lock that is placed on top of h.
func (h history) computeLastChange() lastChange {
	switch {
	case len(h) == 0 || h[0].lastChange == noLastChange:
		return noLastChange
	case h[0].changesValue():
		return lastChange{h[0].commitTS, 1}
	case h[0].lastChange.isKnown():
		return lastChange{h[0].lastChange.commitTS, h[0].lastChange.versionCount + 1}
	}
	// TiKV reads the key's value and counts the iterator's steps, so a Del counts
	// as no change, and the records that a pointer skips are not counted.
	for index, r := range h {
		skipsRecords := r.lastChange.versionCount >= minSkippedVersionCount
		if target := h.sliceAt(r.lastChange.commitTS); skipsRecords && len(target) > 0 && target[0].commitTS == r.lastChange.commitTS {
			r = target[0]
		}
		if r.kind == kvrpcpb.Op_Put {
			return lastChange{r.commitTS, uint64(index) + 1}
		} else if skipsRecords || r.kind == kvrpcpb.Op_Del || r.lastChange == noLastChange {
			break
		}
	}
	return noLastChange
}
