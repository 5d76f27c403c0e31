package etcdmember

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// A database holds its own checksums, which are committed together with the data:
//
//   - Each record of the key and lease buckets has a checksum under the same key in a checksumBucket.
//   - One checksum of all other buckets, the metadata, follows the value of etcd's term.
//
// etcd reads only the first termBytes of that value and rewrites it in every commit. A commit by
// an earlier release thus removes the metadata checksum, which marks the others as outdated.
const termBytes = 8

var checksumBuckets = map[backend.BucketID]checksumBucket{
	schema.Key.ID():   {schema.Key, []byte("kvbridge_key_checksums")},
	schema.Lease.ID(): {schema.Lease, []byte("kvbridge_lease_checksums")},
}

// checksumBucket is the backend.Bucket that holds the checksums of the bucket data.
type checksumBucket struct {
	data backend.Bucket
	name []byte
}

func (b checksumBucket) ID() backend.BucketID    { return -b.data.ID() }
func (b checksumBucket) Name() []byte            { return b.name }
func (b checksumBucket) String() string          { return string(b.name) }
func (b checksumBucket) IsSafeRangeBucket() bool { return b.data.IsSafeRangeBucket() }

// bucketIterator calls visit for each record of bucket, in key order.
type bucketIterator func(bucket backend.Bucket, visit func(key, value []byte) error) error

func updateChecksum(checksum uint32, key, value []byte) uint32 {
	checksum = crc32.Update(checksum+uint32(len(key)), castagnoliTable, key)
	return crc32.Update(checksum+uint32(len(value)), castagnoliTable, value)
}

func computeRecordChecksum(key, value []byte) []byte {
	return binary.BigEndian.AppendUint32(nil, updateChecksum(0, key, value))
}

func computeMetadataChecksum(iterate bucketIterator) []byte {
	var checksum uint32
	// The list is part of the stored format, so it must not follow schema.AllBuckets.
	for _, bucket := range []backend.Bucket{
		schema.Meta, schema.Alarm, schema.Cluster, schema.Members, schema.MembersRemoved, schema.Auth, schema.AuthUsers, schema.AuthRoles,
	} {
		checksum = updateChecksum(checksum, bucket.Name(), nil)
		_ = iterate(bucket, func(key, value []byte) error { // It returns only this function's error.
			if bucket.ID() == schema.Meta.ID() && bytes.Equal(key, schema.MetaTermKeyName) {
				value = value[:min(len(value), termBytes)]
			}
			checksum = updateChecksum(checksum, key, value)
			return nil
		})
	}
	return binary.BigEndian.AppendUint32(nil, checksum)
}

func readTermRecord(tx *bbolt.Tx) []byte {
	if meta := tx.Bucket(schema.Meta.Name()); meta != nil {
		return meta.Get(schema.MetaTermKeyName)
	}
	return nil
}

// hasChecksums reports whether the last commit has maintained the checksums.
func hasChecksums(tx *bbolt.Tx) bool {
	return len(readTermRecord(tx)) > termBytes
}

func verifyMetadata(tx *bbolt.Tx) error {
	if !hasChecksums(tx) {
		return nil
	}
	actual := computeMetadataChecksum(func(bucket backend.Bucket, visit func(key, value []byte) error) error {
		if records := tx.Bucket(bucket.Name()); records != nil {
			return records.ForEach(visit)
		}
		return nil
	})
	if !bytes.Equal(actual, readTermRecord(tx)[termBytes:]) {
		return errors.New("metadata does not match its checksum, or etcd has read a corrupt record")
	}
	return nil
}

// verifyChecksums verifies every record, unless the checksums are absent or outdated.
func verifyChecksums(tx *bbolt.Tx) error {
	if !hasChecksums(tx) {
		if key, _ := tx.Bucket(schema.Key.Name()).Cursor().First(); key != nil && len(readTermRecord(tx)) != termBytes {
			return errors.New("database has keys, but no valid term")
		}
		return nil
	}
	for _, bucket := range checksumBuckets {
		records, checksums := tx.Bucket(bucket.data.Name()).Cursor(), tx.Bucket(bucket.Name()).Cursor()
		key, value := records.First()
		for checksumKey, checksum := checksums.First(); key != nil || checksumKey != nil; checksumKey, checksum = checksums.Next() {
			if err := verifyRecord(key, value, checksumKey, checksum); err != nil {
				return fmt.Errorf("bucket %s: %w", bucket.data, err)
			}
			key, value = records.Next()
		}
	}
	return verifyMetadata(tx)
}

func verifyRecord(key, value, checksumKey, checksum []byte) error {
	if !bytes.Equal(key, checksumKey) || !bytes.Equal(computeRecordChecksum(key, value), checksum) {
		return fmt.Errorf("record %.32x does not match its checksum", key)
	}
	return nil
}
