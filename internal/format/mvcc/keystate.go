package mvcc

// KeyState is one command's view of a key: what is stored, and the changes that
// the command has buffered on top. The engine supplies the stored lock and
// head; the history is read from the store on demand.
type KeyState struct {
	Keyspace Keyspace
	// HasLockLoaded and HasHeadLoaded tell whether SetLock and SetHead were called.
	HasLockLoaded, HasHeadLoaded bool
	// firstKeptGeneration follows the newest generation in which a read has missed an archived record, or is 0.
	firstKeptGeneration Generation
	Key                 []byte

	lock    *Lock
	head    Head
	newest  Record // storage for head.Newest
	history *historyPage
	// archived holds the archived records that were read, or nil for a collected one.
	archived map[uint64]*Record
	changes  []Change
	// encodedHead is the argument of SetHead.
	encodedHead []byte
	search      *versionSearch
}

// Change is a buffered write to a key's lock or to its record at CommitTS. A
// nil Lock or Record is a deletion.
type Change struct {
	IsLock   bool
	Lock     *Lock
	CommitTS uint64
	Record   *Record
}

// SetChangeBuffer supplies the memory for the first changes. It precedes PushChange.
func (k *KeyState) SetChangeBuffer(buffer []Change) {
	k.changes = buffer
}

// SetLock supplies the stored lock, or nil.
func (k *KeyState) SetLock(lock *Lock) {
	k.lock, k.HasLockLoaded = lock, true
}

// SetHead supplies the encoded stored head, which is empty if there is none.
// The records alias data.
func (k *KeyState) SetHead(data []byte) (err error) {
	k.head, err = decodeHead(data, &k.newest)
	k.HasHeadLoaded, k.encodedHead, k.search = err == nil, data, nil
	return err
}

// Undo reverts one PushChange. Later ones on its key must be reverted first.
type Undo struct {
	state *KeyState
	index int
	// replaced is nil if the change was appended.
	replaced *Change
}

// PushChange buffers a write. It replaces an earlier one to the same lock or
// record, so that a key repeated in a request costs constant time.
func (k *KeyState) PushChange(change Change) Undo {
	for index := range k.changes {
		if other := &k.changes[index]; other.IsLock == change.IsLock && other.CommitTS == change.CommitTS {
			replaced := *other
			*other = change
			return Undo{state: k, index: index, replaced: &replaced}
		}
	}
	k.changes = append(k.changes, change)
	return Undo{state: k, index: len(k.changes) - 1}
}

// Apply reverts the change.
func (u Undo) Apply() {
	if u.replaced != nil {
		u.state.changes[u.index] = *u.replaced
	} else {
		u.state.changes = u.state.changes[:u.index]
	}
}

// HasChanges reports whether any write is buffered.
func (k *KeyState) HasChanges() bool {
	return len(k.changes) > 0
}

// DescribeChanges reports whether the lock and the records have buffered writes.
func (k *KeyState) DescribeChanges() (hasLockChange, hasRecordChange bool) {
	for _, change := range k.changes {
		hasLockChange = hasLockChange || change.IsLock
		hasRecordChange = hasRecordChange || !change.IsLock
	}
	return hasLockChange, hasRecordChange
}

// GetStoredLock returns the lock without the buffered writes.
func (k *KeyState) GetStoredLock() *Lock {
	return k.lock
}

// GetStoredHead returns the encoded head without the buffered writes.
func (k *KeyState) GetStoredHead() []byte {
	return k.encodedHead
}

// GetBufferedVersionTS returns the highest commit timestamp of a buffered Put or Delete, or 0.
func (k *KeyState) GetBufferedVersionTS() (commitTS uint64) {
	for _, change := range k.changes {
		if change.Record != nil && change.Record.IsVersion() {
			commitTS = max(commitTS, change.CommitTS)
		}
	}
	return commitTS
}

// GetBufferedRecordTS is GetBufferedVersionTS for records of every type.
func (k *KeyState) GetBufferedRecordTS() (commitTS uint64) {
	for _, change := range k.changes {
		if change.Record != nil {
			commitTS = max(commitTS, change.CommitTS)
		}
	}
	return commitTS
}

// GetLock returns the lock with the buffered writes applied.
func (k *KeyState) GetLock() *Lock {
	for index := len(k.changes) - 1; index >= 0; index-- {
		if k.changes[index].IsLock {
			return k.changes[index].Lock
		}
	}
	return k.lock
}

// SeekRecord implements KeyReader.SeekRecord for this key.
func (k *KeyState) SeekRecord(store StoreReader, minTS, maxTS uint64) (*Record, error) {
	return k.seek(store, minTS, maxTS, false)
}

// GetVersion implements KeyReader.GetVersion for this key.
func (k *KeyState) GetVersion(store StoreReader, ts uint64) (*Record, error) {
	return k.seek(store, 0, ts, true)
}

// HasRollback implements KeyReader.HasRollback for this key.
func (k *KeyState) HasRollback(store StoreReader, startTS uint64) (bool, error) {
	if !k.head.rollbacks.reaches(startTS) && k.seekChange(startTS, startTS) == nil {
		return false, nil
	}
	record, err := k.SeekRecord(store, startTS, startTS)
	return record != nil && record.IsRollback(), err
}

// seek merges the buffered record changes with the stored records.
func (k *KeyState) seek(store StoreReader, minTS, maxTS uint64, versionsOnly bool) (*Record, error) {
	for {
		change := k.seekChange(minTS, maxTS)
		if change == nil {
			return k.seekStored(store, minTS, maxTS, versionsOnly)
		}
		if change.CommitTS < maxTS {
			if record, err := k.seekStored(store, change.CommitTS+1, maxTS, versionsOnly); record != nil || err != nil {
				return record, err
			}
		}
		if change.Record != nil && (!versionsOnly || change.Record.IsVersion()) {
			return change.Record, nil
		}
		if change.CommitTS == minTS {
			return nil, nil
		}
		maxTS = change.CommitTS - 1
	}
}

// seekChange returns the latest change at the highest changed timestamp in
// [minTS, maxTS], or nil.
func (k *KeyState) seekChange(minTS, maxTS uint64) *Change {
	var found *Change
	for index := range k.changes {
		if change := &k.changes[index]; !change.IsLock && minTS <= change.CommitTS && change.CommitTS <= maxTS {
			found, minTS = change, change.CommitTS
		}
	}
	return found
}

func (k *KeyState) seekStored(store StoreReader, minTS, maxTS uint64, versionsOnly bool) (*Record, error) {
	if versionsOnly && minTS == 0 && k.search.isResultFor(maxTS) {
		return k.search.version, nil
	}
	newest := k.head.Newest
	if versionsOnly {
		newest = k.head.Version
	}
	if newest == nil || newest.CommitTS < minTS || minTS > maxTS {
		return nil, nil
	}
	if newest.CommitTS <= maxTS {
		return newest, nil
	}
	version := k.head.Version
	if version == nil || version.CommitTS > maxTS || version.CommitTS < minTS {
		return k.seekHistory(store, minTS, maxTS, versionsOnly)
	}
	// Lock and Rollback records between the two head records are in the history.
	if record, err := k.seekHistory(store, version.CommitTS+1, maxTS, false); record != nil || err != nil {
		return record, err
	}
	return version, nil
}

// GetStoredNewest returns the newest record without the buffered writes, or nil.
func (k *KeyState) GetStoredNewest() *Record {
	return k.head.Newest
}
