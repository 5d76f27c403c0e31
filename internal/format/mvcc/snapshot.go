package mvcc

// KeyReader reads the state of single keys. Its methods block on the store when
// memory does not have the answer. It is not safe for concurrent use. An error
// from it must be returned, wrapped or not, to the scheduler.
//
// The first access fixes a key's lock and newest records for the reader's lifetime.
type KeyReader interface {
	// Prefetch loads the state of keys in as few round trips as possible.
	Prefetch(keys [][]byte, depth PrefetchDepth) error
	// PrefetchHistory loads, up to a limit in bytes, the first few older records of each
	// key that has its newest record loaded and committed after ts.
	PrefetchHistory(ts uint64) error
	// TrimHistory ends a search in the records of key. If the command has read too many
	// older records to keep them, it calls KeyState.TrimHistory and returns true.
	TrimHistory(key []byte, ts uint64) bool
	// PrefetchVersions loads the version at ts of each key, which must be loaded to
	// PrefetchRecords. From then on, the values that are loaded ahead are those at ts.
	PrefetchVersions(ts uint64) error
	// InterleaveTasks calls run for each index below taskCount, as an Interleaver does. A task may read values,
	// and the records of a key that no other task searches. Those keys must be loaded to PrefetchRecords.
	InterleaveTasks(taskCount int, run func(index int) error) error
	// GetStoreReadCount returns a count that rises with each store read.
	GetStoreReadCount() int
	// GetLock returns the key's lock, or nil.
	GetLock(key []byte) (*Lock, error)
	// SeekRecord returns the newest record of any type with a commit timestamp
	// in [minTS, maxTS], or nil. A tight minTS often saves a store read.
	SeekRecord(key []byte, minTS, maxTS uint64) (*Record, error)
	// GetVersion returns the newest Put or Delete committed at or before ts, or nil.
	GetVersion(key []byte, ts uint64) (*Record, error)
	// HasRollback reports whether the record at exactly startTS is a Rollback or
	// has the overlapped flag. It rarely needs the store, unlike SeekRecord at
	// an old timestamp.
	HasRollback(key []byte, startTS uint64) (bool, error)
	// ListStoredKeys is Format.ListStoredKeys for the region. In a raw keyspace, Prefetch
	// and the latches cover all of these keys, and every other method takes one of them.
	ListStoredKeys(key []byte) (keys [][]byte, writeIndex int)
	// LoadValue returns the content of a value of key. The caller must not modify it.
	LoadValue(key []byte, value Value) ([]byte, error)
	// ReserveReply accounts for byteCount more bytes of the command's reply. An
	// error must fail the whole command.
	ReserveReply(byteCount int) error
}

// PrefetchDepth selects what Prefetch loads. Each depth includes the ones before it.
type PrefetchDepth uint8

const (
	// PrefetchLocks loads the locks.
	PrefetchLocks PrefetchDepth = iota
	// PrefetchRecords loads the newest record and the newest Put or Delete.
	PrefetchRecords
	// PrefetchValues loads the version at the read's timestamp, with its value.
	// In a Writer that timestamp is MaxTimestamp.
	PrefetchValues
)

// Snapshot reads one region without latches. It never shows in-memory locks:
// it waits until a pending write that could commit at or before the read's
// timestamp is durable, and then shows its result.
//
// Scan bounds are clipped to the region, and an empty end is unbounded. A scan
// continues across store transactions; what it returns at a SQL timestamp does
// not depend on where they divide it.
type Snapshot interface {
	KeyReader
	// Scan iterates over the keys that have a lock or a record.
	Scan(options ScanOptions) Iterator
	// AnnounceScans names the bounds of the next calls of Scan, in order, so that they can
	// share store reads. Those calls must agree in Reverse, Timestamp and KeyOnly.
	AnnounceScans(spans []Span)
	// AnnounceLockValues names the locks whose values the read will use, so that those share store reads.
	AnnounceLockValues(isUsed LockFilter)
	// AnnounceExcerpts names the excerpts that the read will use, so that their values are not loaded ahead.
	AnnounceExcerpts(isUsed ExcerptFilter)
	// ScanLocks calls visit for each lock in key order until it returns false.
	ScanLocks(options ScanLocksOptions, visit func(key []byte, lock *Lock) bool) error
}

// ScanOptions describes a scan of [Start, End) in either direction.
type ScanOptions struct {
	Start, End []byte
	Reverse    bool
	// Timestamp selects Row.Version.
	Timestamp uint64
	// ExpectedRowCount sizes the first store read; later reads grow. 0 means many.
	ExpectedRowCount int
	// KeyOnly skips the batched loading of large values.
	KeyOnly bool
	// LoadsAttachedKeys batches the loads of DetachKey for Row.Newest, even with KeyOnly.
	LoadsAttachedKeys bool
	// ReusesRows lets Next overwrite the previous Row and its records, which
	// saves about 300 bytes of allocation per row. Key and value bytes stay valid.
	ReusesRows bool
}

// ScanLocksOptions describes a scan of the locks in [Start, End).
type ScanLocksOptions struct {
	Start, End []byte
	// StartTimestamps, unless empty, restricts the scan to these transactions
	// and to the shared sets that contain one. The cost is then proportional to
	// their locks and not to all locks of the region.
	StartTimestamps []uint64
	// SkipsCorruptLocks omits lost and damaged locks instead of failing. StartTimestamps implies it.
	SkipsCorruptLocks bool
}

// Row is the state of one key in a scan. At least one of Lock and Newest is set.
type Row struct {
	Key  []byte
	Lock *Lock
	// Newest is the newest record of any type.
	Newest *Record
	// Version is the newest Put or Delete at or before ScanOptions.Timestamp, or nil.
	Version *Record
	// HasOlderRecords is false if Newest is the key's only record.
	HasOlderRecords bool
}

// Iterator returns the rows of a scan. It holds no resource that needs release.
type Iterator interface {
	// Next returns the next row, or nil at the end. The row stays valid
	// unless ScanOptions.ReusesRows is set.
	Next() (*Row, error)
}

// Writer buffers the writes of one command to its latched keys, and reads its
// own writes. Using a key that is not latched fails the command. The scheduler
// applies the buffer atomically, whatever its size.
type Writer interface {
	KeyReader
	// PutLock sets the key's lock.
	PutLock(key []byte, lock *Lock)
	// DeleteLock removes the key's lock.
	DeleteLock(key []byte)
	// PutRecord stores record, replacing any record at the same commit timestamp.
	PutRecord(key []byte, record *Record)
	// DeleteRecord removes the record at commitTS.
	DeleteRecord(key []byte, commitTS uint64)

	// MarkPending returns max_ts and, in the same atomic step, makes reads of key
	// above that timestamp wait for this command. An async-commit or one-phase
	// prewrite calls it for each key before it chooses min_commit_ts.
	MarkPending(key []byte) (maxTS uint64)

	// GetSavepoint returns the current position in the buffer.
	GetSavepoint() Savepoint
	// RollBackTo discards the writes made after savepoint.
	RollBackTo(savepoint Savepoint)
}

// Savepoint is a position in a Writer's buffer. 0 is the empty buffer.
type Savepoint int
