package etcdmember

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

// updateDatabase opens path as the etcd of an earlier release does, and returns its keys after update.
func updateDatabase(t testing.TB, path string, update func(mvcc.KV)) *mvcc.RangeResult {
	config := backend.DefaultBackendConfig(zap.NewNop())
	config.Path, config.UnsafeNoFsync = path, true
	database := backend.New(config)
	database.BatchTx().Lock()
	schema.UnsafeCreateLeaseBucket(database.BatchTx())
	schema.UnsafeCreateMetaBucket(database.BatchTx())
	index, term := schema.UnsafeReadConsistentIndex(database.BatchTx())
	schema.UnsafeUpdateConsistentIndex(database.BatchTx(), max(index, 1), max(term, 1))
	database.BatchTx().Unlock()
	store := mvcc.NewStore(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{})
	update(store)
	result, err := store.Range(t.Context(), []byte{0}, []byte{}, mvcc.RangeOptions{})
	require.NoError(t, errors.Join(err, store.Close(), database.Close()))
	return result
}

func (c *testCluster) commitAsEarlierRelease(index int) {
	updateDatabase(c.t, c.getDatabasePath(index), func(mvcc.KV) {})
}

// createDatabase returns a compacted file with overwritten and deleted keys, its keys and their checksum.
func createDatabase(t testing.TB) ([]byte, []mvccpb.KeyValue, keyChecksum) {
	path, random := filepath.Join(t.TempDir(), "db"), rand.New(rand.NewPCG(1, 2))
	result := updateDatabase(t, path, func(store mvcc.KV) {
		for range 200 {
			store.Put(fmt.Append(nil, "key", random.IntN(80)), fmt.Append(nil, random.Uint64()), lease.NoLease)
			store.DeleteRange(fmt.Append(nil, "key", random.IntN(400)), nil)
		}
		done, err := store.Compact(traceutil.TODO(), 100)
		require.NoError(t, err)
		<-done
	})
	hashes := newKeyHashes()
	for _, pair := range result.KVs {
		hashes.applyChange(result.Rev, &pair, false)
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	// etcd preallocates the file.
	pageCount := len(bytes.TrimRight(content, "\x00"))/os.Getpagesize() + 1
	return content[:pageCount*os.Getpagesize()], result.KVs, hashes.checksum
}

func verifyContent(t testing.TB, path string, content []byte, expected keyChecksum) error {
	require.NoError(t, os.WriteFile(path, content, 0o600))
	scan, err := scanDatabase(path, expected.Revision)
	if err != nil {
		require.ErrorIs(t, err, errCorrupt)
		return err
	}
	return scan.compareChecksum(expected)
}

func TestFlippedBitIsDetectedOrChangesNoKey(t *testing.T) {
	t.Parallel()
	content, expectedPairs, checksum := createDatabase(t)
	path, random := filepath.Join(t.TempDir(), "db"), rand.New(rand.NewPCG(3, 4))
	require.NoError(t, verifyContent(t, path, content, checksum))
	detectedCount := 0
	for round := range 400 {
		corrupted, offset := slices.Clone(content), random.IntN(len(content))
		if round%2 == 0 {
			// The header and the first elements of a page.
			offset = offset - offset%os.Getpagesize() + random.IntN(64)
		}
		corrupted[offset] ^= 1 << random.IntN(8)
		if verifyContent(t, path, corrupted, checksum) != nil {
			detectedCount++
		} else {
			require.Equal(t, expectedPairs, updateDatabase(t, path, func(mvcc.KV) {}).KVs, "offset %d", offset)
		}
	}
	require.Greater(t, detectedCount, 40)
}

func TestCorruptStorageVersionIsDetected(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "db")
	updateDatabase(t, path, func(mvcc.KV) {})
	for storageVersion, expected := range map[string]error{"3.6.0": nil, "2.6.0": errCorrupt, "3.7.0": errCorrupt} {
		database, err := bbolt.Open(path, 0, nil)
		require.NoError(t, err)
		err = database.Update(func(tx *bbolt.Tx) error {
			return tx.Bucket(schema.Meta.Name()).Put(schema.MetaStorageVersionName, []byte(storageVersion))
		})
		require.NoError(t, errors.Join(err, database.Close()))
		_, err = scanDatabase(path)
		require.ErrorIs(t, err, expected, storageVersion)
	}
}

func FuzzPageChecker(f *testing.F) {
	const pageBytes = 64
	leaf := []byte{2, 7: 0, leafPageFlag, 0, 1, 16: bucketElementFlag, 20: 16, 24: 1, 28: 16, 32: 'k', 3, pageBytes - 1: 0}
	f.Add(slices.Concat(leaf, []byte{3, 8: branchPageFlag, 10: 1, 16: 16, 20: 1, 24: 2, pageBytes - 1: 0}))
	f.Fuzz(func(t *testing.T, pages []byte) {
		content := append(make([]byte, metaPageCount*pageBytes), pages...)
		checker := pageChecker{file: bytes.NewReader(content), pageBytes: pageBytes, isVisited: make([]bool, len(content)/pageBytes)}
		if checker.checkTree(metaPageCount, &keyOrder{}) == nil {
			require.ErrorContains(t, checker.checkTree(metaPageCount, &keyOrder{}), "two references")
		}
	})
}
