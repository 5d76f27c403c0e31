package overlay

import (
	"bytes"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// minReferenceBytes is about three times the size of a reference.
const minReferenceBytes = 24

// FindReferences returns the references from the heads among mutations to the stored entries of the locks that those
// replace. Both encodings end in the row's value. A key's lock precedes its head, and the caller holds its latch.
func (o *Overlay) FindReferences(mutations []kv.Mutation) (references []commitlog.Reference) {
	var lockKey []byte
	for index, mutation := range mutations {
		switch class := mvcc.GetTableClass(mutation.Key); {
		case class == mvcc.LockClass:
			lockKey = mutation.Key
		case class == mvcc.HeadClass && lockKey != nil && len(mutation.Value) > minReferenceBytes && bytes.Equal(mvcc.UserKey(lockKey), mvcc.UserKey(mutation.Key)):
			lock := o.copyLock(lockKey)
			if byteCount := countCommonSuffix(lock.Value, mutation.Value); lock.position > 0 && byteCount >= minReferenceBytes {
				references = append(references,
					commitlog.Reference{MutationIndex: index, SourceSequence: lock.sequence, SourceIndex: lock.position - 1, ByteCount: byteCount})
			}
		}
	}
	return references
}

// copyLock returns the zero record if the overlay lacks the lock.
func (o *Overlay) copyLock(storeKey []byte) record {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if found := o.tables[mvcc.LockClass].findRecord(storeKey); found != nil {
		return *found
	}
	return record{}
}

func countCommonSuffix(a, b []byte) (count int) {
	for _, step := range [...]int{64, 8, 1} {
		for count+step <= min(len(a), len(b)) && bytes.Equal(a[len(a)-count-step:][:step], b[len(b)-count-step:][:step]) {
			count += step
		}
	}
	return count
}
