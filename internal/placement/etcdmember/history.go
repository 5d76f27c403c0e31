package etcdmember

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// historyChecksum covers what a keyChecksum omits: superseded values, deletions and the TTLs of leases.
// The zero value matches every replica.
type historyChecksum struct {
	// Sum covers the keys at CompactedRevision and all later records up to Revision.
	CompactedRevision int64         `json:"compacted_revision"`
	Revision          int64         `json:"revision"`
	Sum               uint64        `json:"sum"`
	Leases            leaseChecksum `json:"leases"`
}

// leaseChecksum has no revision, so TTLSum is comparable only between replicas with equal IDSum.
type leaseChecksum struct {
	IDSum  uint64 `json:"id_sum"`
	TTLSum uint64 `json:"ttl_sum"`
}

func (c *leaseChecksum) addLease(encodedID []byte, ttlSeconds int64) {
	c.IDSum += computeRecordHash(encodedID, nil)
	c.TTLSum += computeRecordHash(encodedID, binary.AppendVarint(nil, ttlSeconds))
}

func computeRecordHash(key, value []byte) uint64 {
	digest := sha256.Sum256(slices.Concat(key, value))
	return binary.BigEndian.Uint64(digest[:])
}

// getHistoryChecksum describes the whole database.
func (s *databaseScan) getHistoryChecksum() historyChecksum {
	return historyChecksum{
		CompactedRevision: s.compactedRevision, Revision: s.hashes.checksum.Revision,
		Sum: s.computeHistorySum(s.compactedRevision, s.hashes.checksum.Revision), Leases: s.leases,
	}
}

func (s *databaseScan) computeHistorySum(compactedRevision, lastRevision int64) uint64 {
	return s.sums[compactedRevision] + s.recordSums[lastRevision] - s.recordSums[compactedRevision]
}

// contradictsHistory requires that both revisions of other were passed to scanDatabase.
func (s *databaseScan) contradictsHistory(other historyChecksum) bool {
	if other.Leases.IDSum == s.leases.IDSum && other.Leases.TTLSum != s.leases.TTLSum {
		return true
	}
	return other.CompactedRevision >= s.compactedRevision && other.Sum != s.computeHistorySum(other.CompactedRevision, other.Revision)
}

// getAppliedIndex returns the log index of getHistoryChecksum, or 0 if that is zero.
func (d *disk) getAppliedIndex() uint64 {
	if d.getHistoryChecksum() == (historyChecksum{}) {
		return 0
	}
	return d.scan.appliedIndex
}

// getHistoryChecksum is zero unless every later generation must contain all revisions of the replica.
func (d *disk) getHistoryChecksum() historyChecksum {
	if d.corruption != nil || d.scan == nil || d.manifest.IsSeeding {
		return historyChecksum{}
	}
	return d.scan.getHistoryChecksum()
}
