package dataset

import (
	"sync"

	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// versionSlotCount bounds a VersionTracker. A row that shares a slot with a
// later written one is forgotten, so its reads go unchecked until its next write.
const versionSlotCount = 1 << 18

// VersionTracker checks reads of a table against the commits that this process
// saw acknowledged. Each update of a row must raise its version by one.
type VersionTracker struct {
	name  string
	slots []versionSlot
}

type versionSlot struct {
	mutex sync.Mutex
	commit
}

type commit struct {
	rowID, version int64
	commitTS       uint64
}

// NewVersionTracker returns a tracker for tbl.
func NewVersionTracker(tbl *table.Table) *VersionTracker {
	return &VersionTracker{name: tbl.Name, slots: make([]versionSlot, versionSlotCount)}
}

func (v *VersionTracker) getSlot(rowID int64) *versionSlot {
	return &v.slots[uint64(rowID)%versionSlotCount]
}

// RecordCommit records an acknowledged update, and checks that versions and commit timestamps have the same order.
func (v *VersionTracker) RecordCommit(rowID, version int64, commitTS uint64) error {
	slot := v.getSlot(rowID)
	slot.mutex.Lock()
	known := slot.commit
	if known.rowID != rowID || known.version < version {
		slot.commit = commit{rowID, version, commitTS}
	}
	slot.mutex.Unlock()
	if known.rowID == rowID && (known.version == version || known.commitTS == commitTS || (known.version < version) != (known.commitTS < commitTS)) {
		return measure.Violationf("lost update: %s %d got version %d at commit_ts %d and version %d at commit_ts %d",
			v.name, rowID, known.version, known.commitTS, version, commitTS)
	}
	return nil
}

// CheckRead checks that a read at timestamp sees the row's last acknowledged
// commit if that commit is at or below timestamp, and does not see it otherwise.
func (v *VersionTracker) CheckRead(rowID, version int64, timestamp uint64) error {
	slot := v.getSlot(rowID)
	slot.mutex.Lock()
	known := slot.commit
	slot.mutex.Unlock()
	if known.rowID == rowID && (known.commitTS <= timestamp) != (known.version <= version) {
		return measure.Violationf("read at %d returned version %d of %s %d, but version %d has commit_ts %d",
			timestamp, version, v.name, rowID, known.version, known.commitTS)
	}
	return nil
}
