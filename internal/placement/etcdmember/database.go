package etcdmember

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"runtime/debug"
	"slices"
	"syscall"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

var (
	errCorrupt = errors.New("etcd replica is corrupt")

	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// classifyReadError wraps a failure to read a replica in errCorrupt, unless its
// cause is the process's permissions or resources.
func classifyReadError(err error) error {
	environmentErrors := []error{
		fs.ErrPermission, syscall.EROFS, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC, syscall.EDQUOT, bbolterrors.ErrTimeout,
	}
	if err == nil || slices.ContainsFunc(environmentErrors, func(target error) bool { return errors.Is(err, target) }) {
		return err
	}
	return fmt.Errorf("%w: %w", errCorrupt, err)
}

// databaseScan is the result of reading all of an etcd database.
type databaseScan struct {
	// hashes is at the database's last revision.
	hashes *keyHashes
	// appliedIndex is the index of the last log entry that the database contains.
	appliedIndex      uint64
	compactedRevision int64
	// hasChecksums is false if only the structure could be verified, as after a commit by an earlier release.
	hasChecksums bool
	// sums holds keyChecksum.Sum for the requested revisions and compactedRevision.
	sums map[int64]uint64
	// recordSums holds the sum of the hashes of all records up to each of those revisions, and up to the last.
	recordSums map[int64]uint64
	leases     leaseChecksum
}

// scanDatabase reads the file at path, which no etcd may have open, and computes
// its checksums at revisions.
func scanDatabase(path string, revisions ...int64) (scan *databaseScan, err error) {
	// bbolt maps the file, and both it and etcd's decoders panic on invalid input.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		if err != nil {
			scan, err = nil, classifyReadError(fmt.Errorf("read database %s: %w", path, err))
		}
	}()
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: requestTimeout})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	scan = &databaseScan{hashes: newKeyHashes(), sums: map[int64]uint64{}, recordSums: map[int64]uint64{}}
	return scan, database.View(func(tx *bbolt.Tx) error {
		if err := checkPages(tx); err != nil {
			return err
		}
		if err := verifyChecksums(tx); err != nil {
			return err
		}
		scan.hasChecksums = hasChecksums(tx)
		meta := tx.Bucket(schema.Meta.Name())
		if encoded := meta.Get(schema.MetaConsistentIndexKeyName); encoded != nil {
			scan.appliedIndex = binary.BigEndian.Uint64(encoded)
		}
		if encoded := meta.Get(schema.ScheduledCompactKeyName); encoded != nil {
			scan.compactedRevision = mvcc.BytesToRev(encoded).Main
		}
		sortedRevisions := slices.Sorted(slices.Values(append([]int64{scan.compactedRevision}, revisions...)))
		return errors.Join(checkBuckets(tx), checkStorageVersion(tx), scan.readLeases(tx), scan.readKeys(tx, sortedRevisions))
	})
}

func checkPages(tx *bbolt.Tx) error {
	file, err := os.Open(tx.DB().Path())
	if err != nil {
		return err
	}
	pageBytes := uint64(tx.DB().Info().PageSize)
	checker := pageChecker{file: file, pageBytes: pageBytes, isVisited: make([]bool, uint64(tx.Size())/pageBytes)}
	return errors.Join(checker.checkTree(uint64(tx.Cursor().Bucket().Root()), &keyOrder{}), file.Close())
}

// checkBuckets refuses a top-level key that is not a bucket, on which etcd would exit at every start.
func checkBuckets(tx *bbolt.Tx) error {
	return tx.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
		if bucket == nil {
			return fmt.Errorf("top-level key %.32q is not a bucket", name)
		}
		return nil
	})
}

// checkStorageVersion refuses a version on which etcd would fail at every start.
func checkStorageVersion(tx *bbolt.Tx) error {
	if stored := schema.ReadStorageVersionFromSnapshot(tx); stored != nil && (stored.LessThan(version.V3_5) || version.V3_6.LessThan(*stored)) {
		return fmt.Errorf("storage version %s is outside %s to %s", stored, version.V3_5, version.V3_6)
	}
	return nil
}

func (s *databaseScan) readLeases(tx *bbolt.Tx) error {
	return tx.Bucket(schema.Lease.Name()).ForEach(func(key, value []byte) error {
		var lease leasepb.Lease
		if id := int64(binary.BigEndian.Uint64(key)); lease.Unmarshal(value) != nil || lease.ID != id {
			return fmt.Errorf("record of lease %x is invalid", id)
		}
		s.leases.addLease(key, lease.TTL)
		return nil
	})
}

func (s *databaseScan) readKeys(tx *bbolt.Tx, sortedRevisions []int64) error {
	var recordSum uint64
	err := tx.Bucket(schema.Key.Name()).ForEach(func(key, value []byte) error {
		revision, isDeletion := mvcc.BytesToRev(key).Main, mvcc.IsTombstone(key)
		var pair mvccpb.KeyValue
		if pair.Unmarshal(value) != nil || !isDeletion && pair.ModRevision != revision {
			return fmt.Errorf("record of revision %d is invalid", revision)
		}
		for ; len(sortedRevisions) > 0 && sortedRevisions[0] < revision; sortedRevisions = sortedRevisions[1:] {
			s.sums[sortedRevisions[0]], s.recordSums[sortedRevisions[0]] = s.hashes.checksum.Sum, recordSum
		}
		recordSum += computeRecordHash(key, value)
		s.hashes.applyChange(revision, &pair, isDeletion)
		return nil
	})
	for _, revision := range sortedRevisions {
		s.sums[revision], s.recordSums[revision] = s.hashes.checksum.Sum, recordSum
	}
	s.hashes.checksum.Revision = max(s.hashes.checksum.Revision, s.compactedRevision)
	s.recordSums[s.hashes.checksum.Revision] = recordSum
	return err
}

// compareChecksum returns an error unless the database has the expected keys or
// has compacted their revision, which must have been passed to scanDatabase.
func (s *databaseScan) compareChecksum(expected keyChecksum) error {
	if lastRevision := s.hashes.checksum.Revision; lastRevision < expected.Revision {
		return fmt.Errorf("database ends at revision %d, expected at least %d", lastRevision, expected.Revision)
	}
	if actual := s.sums[expected.Revision]; expected.Revision >= s.compactedRevision && actual != expected.Sum {
		return fmt.Errorf("checksum of the keys at revision %d is %016x, expected %016x", expected.Revision, actual, expected.Sum)
	}
	return nil
}
