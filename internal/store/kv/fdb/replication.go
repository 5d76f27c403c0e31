package fdb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// The records that fdbdr keeps in its destination, as of FoundationDB 7.4. They serve only as evidence
// of a complete copy: a record that is missing or has another layout causes a refusal.
const (
	// databaseLockKey holds a versionstamp and the ID of the lock's holder.
	databaseLockKey   = "\xff/dbLocked"
	versionstampBytes = 10
	replicationPrefix = "\xff\x02/db-backup-agent/"

	statusConsistent = "is differential"
	statusAborted    = "has been aborted"
	// protocolVersionBytes is the length of the header of a serialized list.
	protocolVersionBytes = 8
)

// LockAwareTransaction accesses user and system keys, also of a locked database.
type LockAwareTransaction interface {
	// Get returns nil for a missing key.
	Get(key string) ([]byte, error)
	Set(key string, value []byte)
	Clear(key string)
}

// Replication is the last run of one fdbdr tag into the database.
type Replication struct {
	// ID is the same for all runs of Tag, and RunCounter differs between them. Tag is "" if ID is unknown.
	ID, RunCounter []byte
	Tag            string
	// HoldsLock means that the database is locked with ID, so nothing but the replication writes to it.
	HoldsLock bool
	IsAborted bool

	status, stopVersion, encodedRanges, prefixChange []byte
}

// ReadLockID returns the ID with which the database is locked, or nil.
func ReadLockID(transaction LockAwareTransaction) ([]byte, error) {
	lock, err := transaction.Get(databaseLockKey)
	if err != nil || len(lock) <= versionstampBytes {
		return nil, err
	}
	return lock[versionstampBytes:], nil
}

// ReadReplication returns the records of the replication with id.
func ReadReplication(transaction LockAwareTransaction, id []byte) (Replication, error) {
	lockID, err := ReadLockID(transaction)
	readField := func(group, name string) (value []byte) {
		if err == nil {
			value, err = transaction.Get(replicationPrefix + encodeTuple(group, string(id), name))
		}
		return value
	}
	replication := Replication{
		ID: id, HoldsLock: bytes.Equal(lockID, id),
		RunCounter:    readField("state", "config_folderid"),
		Tag:           string(readField("state", "config_backup_tag")),
		status:        readField("state", "state_status"),
		stopVersion:   readField("state", "state_stop"),
		encodedRanges: readField("config", "config_backup_ranges"),
		prefixChange:  append(readField("config", "add_prefix"), readField("config", "remove_prefix")...),
	}
	replication.IsAborted = string(replication.status) == statusAborted
	return replication, err
}

// CheckComplete returns nil if keyRange is a consistent copy of the same range of the replication's source.
func (r Replication) CheckComplete(keyRange kv.Range) error {
	if !r.HoldsLock || r.Tag == "" {
		return errors.New("no running fdbdr holds the lock of the database")
	}
	// state_stop is the version from which the destination is consistent.
	if len(r.stopVersion) == 0 || string(r.status) != statusConsistent {
		return fmt.Errorf("the fdbdr with tag %q is not a running, complete copy: it %s", r.Tag, r.status)
	}
	ranges, err := decodeRanges(r.encodedRanges)
	if err != nil {
		return fmt.Errorf("key ranges of the fdbdr with tag %q: %w", r.Tag, err)
	}
	// FoundationDB merges adjacent ranges.
	for _, copied := range ranges {
		if len(r.prefixChange) == 0 && bytes.Compare(copied.Begin, keyRange.Begin) <= 0 && bytes.Compare(keyRange.End, copied.End) <= 0 {
			return nil
		}
	}
	return fmt.Errorf("the fdbdr with tag %q does not copy all keys from %q to %q", r.Tag, keyRange.Begin, keyRange.End)
}

// ReleaseLock is the last step of `fdbdr abort`, which that command does not repeat after an interruption.
func (r Replication) ReleaseLock(transaction LockAwareTransaction) {
	if r.HoldsLock && r.IsAborted {
		transaction.Clear(databaseLockKey)
	}
}

// encodeTuple encodes a FoundationDB tuple of byte strings.
func encodeTuple(elements ...string) string {
	var encoded strings.Builder
	for _, element := range elements {
		encoded.WriteString("\x01" + strings.ReplaceAll(element, "\x00", "\x00\xff") + "\x00")
	}
	return encoded.String()
}

// decodeRanges decodes a protocol version, a count, and two length-prefixed bounds for each range.
// A range of a single key has an empty End.
func decodeRanges(encoded []byte) (ranges []kv.Range, err error) {
	errMalformed := fmt.Errorf("record of %d bytes is not a list of ranges", len(encoded))
	if len(encoded) < protocolVersionBytes+4 {
		return nil, errMalformed
	}
	count, rest := binary.LittleEndian.Uint32(encoded[protocolVersionBytes:]), encoded[protocolVersionBytes+4:]
	for range count {
		var bounds [2][]byte
		for index := range bounds {
			if len(rest) < 4 || uint64(binary.LittleEndian.Uint32(rest)) > uint64(len(rest)-4) {
				return nil, errMalformed
			}
			end := 4 + int(binary.LittleEndian.Uint32(rest))
			bounds[index], rest = rest[4:end], rest[end:]
		}
		ranges = append(ranges, kv.Range{Begin: bounds[0], End: bounds[1]})
	}
	if len(rest) > 0 {
		return nil, errMalformed
	}
	return ranges, nil
}
