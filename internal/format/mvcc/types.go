package mvcc

import (
	"errors"
	"math"

	"github.com/parvane/kvbridge/internal/format/block"
)

// MaxTimestamp is the timestamp that reads the newest committed version.
const MaxTimestamp uint64 = math.MaxUint64

var (
	// ErrCorrupt means that stored data violates the storage format.
	ErrCorrupt = block.ErrCorrupt
	// ErrKeyTooLarge means that a written key does not fit in a store key.
	ErrKeyTooLarge = errors.New("key is too large for the store")
	// ErrValueMissing means that a value's chunks are absent. A reader that holds
	// no latch gets it when the value was removed after its record was read.
	ErrValueMissing = errors.New("value chunks are missing")
)

// LockType is the operation that a lock commits.
type LockType uint8

// The lock types.
const (
	LockPut LockType = iota
	LockDelete
	LockLock
	LockPessimistic
	// LockShared is a set of locks; only Members and IsShrinkOnly apply to it.
	LockShared
)

// Lock is the lock on one key. A Lock obtained from a reader or given to a
// Writer is shared and immutable: copy the struct, and any slice that changes.
type Lock struct {
	Type                 LockType
	UseAsyncCommit       bool
	IsLockedWithConflict bool
	IsShrinkOnly         bool

	Primary     []byte
	StartTS     uint64
	TTL         uint64
	ForUpdateTS uint64
	TxnSize     uint64
	MinCommitTS uint64
	Generation  uint64
	TxnSource   uint64
	Secondaries [][]byte
	RollbackTS  []uint64
	// Value is the value of a LockPut.
	Value Value
	// LastChange applies to a LockLock and a LockPessimistic.
	LastChange LastChange
	// Members are the locks of a LockShared set. They have no values or members.
	Members []*Lock

	// overflow locates the encoded lock if it exceeds one store value.
	overflow Value
}

// RecordType is the kind of a record.
type RecordType uint8

// The record types.
const (
	RecordPut RecordType = iota
	RecordDelete
	RecordLock
	RecordRollback
)

// Record is a key's entry at one commit timestamp. A Rollback record has
// CommitTS equal to StartTS. Like a Lock, a Record is immutable once shared.
type Record struct {
	Type                  RecordType
	IsProtected           bool
	HasOverlappedRollback bool
	// HasKey marks a result of AttachKey. Such a record has a Value, whatever its type.
	HasKey bool

	StartTS   uint64
	CommitTS  uint64
	TxnSource uint64
	// Value is the value of a RecordPut.
	Value Value
	// LastChange applies to a RecordLock.
	LastChange LastChange
}

// LastChange is TiKV's reference to the newest Put or Delete at the time a lock was
// taken. VersionCount is the estimated distance to it in records, or 0 if the
// reference is unknown. CommitTS is 0 if the key had no row.
type LastChange struct {
	CommitTS, VersionCount uint64
}

// IsVersion reports whether the record is a Put or a Delete.
func (r *Record) IsVersion() bool {
	return r.Type == RecordPut || r.Type == RecordDelete
}

// IsRollback reports whether the record shows that the transaction with
// start timestamp r.CommitTS was rolled back.
func (r *Record) IsRollback() bool {
	return r.Type == RecordRollback || r.HasOverlappedRollback
}

// Keyspace separates transactional data from the raw key-value API's data.
type Keyspace uint8

const (
	// Transactional holds the data of the transactional commands.
	Transactional Keyspace = iota
	// Raw holds the default column family of the raw commands: no locks, and for
	// each key one Put record at RawTimestamp.
	Raw
	// RawLockFamily is like Raw, for the column family "lock".
	RawLockFamily
	// RawWriteFamily is like Raw, for the column family "write".
	RawWriteFamily

	// KeyspaceCount is the number of keyspaces.
	KeyspaceCount
)

// RawTimestamp is the start and commit timestamp of every raw record.
const RawTimestamp uint64 = 1
