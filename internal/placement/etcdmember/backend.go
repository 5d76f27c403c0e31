package etcdmember

import (
	"fmt"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// corruptionMarker replaces the metadata checksum once etcd has read a corrupt
// record, because the results of later log entries may depend on that record.
const corruptionMarker = "corrupt"

// checksumBackend writes a checksum with each record of a key or lease, and verifies
// each record of a key that etcd reads. etcd reads leases only when it opens a database.
type checksumBackend struct {
	backend.Backend
	corruption *corruptionFlag
}

func (b checksumBackend) ReadTx() backend.ReadTx {
	return checksumReadTx{b.Backend.ReadTx(), b.corruption}
}

func (b checksumBackend) ConcurrentReadTx() backend.ReadTx {
	return checksumReadTx{b.Backend.ConcurrentReadTx(), b.corruption}
}

func (b checksumBackend) BatchTx() backend.BatchTx {
	return checksumBatchTx{b.Backend.BatchTx(), b.corruption}
}

type checksumReadTx struct {
	backend.ReadTx
	corruption *corruptionFlag
}

func (tx checksumReadTx) UnsafeRange(bucket backend.Bucket, key, endKey []byte, limit int64) (keys, values [][]byte) {
	return readVerifiedRange(tx.ReadTx, tx.corruption, bucket, key, endKey, limit)
}

type checksumBatchTx struct {
	backend.BatchTx
	corruption *corruptionFlag
}

func (tx checksumBatchTx) UnsafeRange(bucket backend.Bucket, key, endKey []byte, limit int64) (keys, values [][]byte) {
	return readVerifiedRange(tx.BatchTx, tx.corruption, bucket, key, endKey, limit)
}

func (tx checksumBatchTx) UnsafePut(bucket backend.Bucket, key, value []byte) {
	tx.BatchTx.UnsafePut(bucket, key, value)
	if checksums, exists := checksumBuckets[bucket.ID()]; exists {
		tx.BatchTx.UnsafePut(checksums, key, computeRecordChecksum(key, value))
	}
}

func (tx checksumBatchTx) UnsafeSeqPut(bucket backend.Bucket, key, value []byte) {
	tx.BatchTx.UnsafeSeqPut(bucket, key, value)
	if checksums, exists := checksumBuckets[bucket.ID()]; exists {
		tx.BatchTx.UnsafeSeqPut(checksums, key, computeRecordChecksum(key, value))
	}
}

func (tx checksumBatchTx) UnsafeDelete(bucket backend.Bucket, key []byte) {
	tx.BatchTx.UnsafeDelete(bucket, key)
	if checksums, exists := checksumBuckets[bucket.ID()]; exists {
		tx.BatchTx.UnsafeDelete(checksums, key)
	}
}

// readVerifiedRange sets corruption instead of returning an error, which UnsafeRange cannot.
func readVerifiedRange(
	reader backend.UnsafeReader, corruption *corruptionFlag, bucket backend.Bucket, key, endKey []byte, limit int64,
) (keys, values [][]byte) {
	keys, values = reader.UnsafeRange(bucket, key, endKey, limit)
	if bucket.ID() != schema.Key.ID() {
		return keys, values
	}
	var err error
	checksumKeys, checksums := reader.UnsafeRange(checksumBuckets[bucket.ID()], key, endKey, limit)
	if len(keys) != len(checksums) {
		err = fmt.Errorf("range at %x has %d records, but %d checksums", key, len(keys), len(checksums))
	}
	for index := 0; err == nil && index < len(keys); index++ {
		err = verifyRecord(keys[index], values[index], checksumKeys[index], checksums[index])
	}
	if err == nil {
		return keys, values
	}
	corruption.setCause(err)
	if endKey == nil {
		// etcd exits if a record that its index lists is missing or does not decode.
		return [][]byte{key}, [][]byte{nil}
	}
	return nil, nil
}

// checksumHooks adds the metadata checksum to each commit of database.
type checksumHooks struct {
	backend.Hooks
	database   backend.Backend
	corruption *corruptionFlag
}

func (h checksumHooks) OnPreCommitUnsafe(tx backend.UnsafeReadWriter) {
	h.Hooks.OnPreCommitUnsafe(tx)
	checksum := computeMetadataChecksum(tx.UnsafeForEach)
	// tx has read the unchanged records from the file, so they must still match the previous checksum.
	if err := getBoltDatabase(h.database).View(verifyMetadata); err != nil {
		h.corruption.setCause(err)
	}
	if h.corruption.getError() != nil {
		checksum = []byte(corruptionMarker)
	}
	if _, terms := tx.UnsafeRange(schema.Meta, schema.MetaTermKeyName, nil, 0); len(terms) == 1 {
		tx.UnsafePut(schema.Meta, schema.MetaTermKeyName, slices.Concat(terms[0][:termBytes], checksum))
	}
}

// enableChecksums computes the checksums of database if they are absent or outdated.
// Afterwards, keys and leases must be written only through a checksumBackend.
func enableChecksums(database backend.Backend, corruption *corruptionFlag) {
	tx := database.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	hooks := getPrivateField[backend.Hooks](database, "hooks")
	*hooks = checksumHooks{*hooks, database, corruption}
	if _, terms := tx.UnsafeRange(schema.Meta, schema.MetaTermKeyName, nil, 0); len(terms) == 1 && len(terms[0]) > termBytes {
		return
	}
	for _, checksums := range checksumBuckets {
		// bbolt logs an error for the deletion of a missing bucket.
		tx.UnsafeCreateBucket(checksums)
		tx.UnsafeDeleteBucket(checksums)
		tx.UnsafeCreateBucket(checksums)
		_ = tx.UnsafeForEach(checksums.data, func(key, value []byte) error { // It returns only this function's error.
			tx.UnsafeSeqPut(checksums, slices.Clone(key), computeRecordChecksum(key, value))
			return nil
		})
	}
}
