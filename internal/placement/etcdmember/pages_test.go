package etcdmember

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// These bits belong to no record, but bbolt fails or corrupts the file at a later write.
func TestFlippedBitInThePageStructureIsDetected(t *testing.T) {
	t.Parallel()
	content, _, checksum := createDatabase(t)
	path := filepath.Join(t.TempDir(), "db")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	editDatabase(t, path, func(tx *bbolt.Tx) error {
		_, err := tx.CreateBucket(schema.Alarm.Name())
		return err
	})
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, verifyContent(t, path, content, checksum))
	var rootOffset, branchOffset int
	editDatabase(t, path, func(tx *bbolt.Tx) error {
		content = content[:tx.Size()]
		rootOffset = int(tx.Cursor().Bucket().Root()) * os.Getpagesize()
		branchOffset = int(tx.Bucket(schema.Key.Name()).Root())*os.Getpagesize() + pageHeaderBytes
		return nil
	})
	getBranchKeyOffset := func(index int) int {
		elementOffset := branchOffset + index*pageElementBytes
		return elementOffset + int(binary.NativeEndian.Uint32(content[elementOffset:]))
	}
	// The root's first element is the alarm bucket. Byte 8 of a revision is '_'.
	for name, offset := range map[string]int{
		"first branch key":            getBranchKeyOffset(0) + 8,
		"second branch key":           getBranchKeyOffset(1) + 8,
		"length of a branch key":      branchOffset + 4,
		"flags of an empty bucket":    rootOffset + pageHeaderBytes,
		"page ID of an inline bucket": rootOffset + bytes.Index(content[rootOffset:], []byte("lease")) + len("lease") + bucketHeaderBytes,
	} {
		t.Run(name, func(t *testing.T) {
			corrupted := slices.Clone(content)
			corrupted[offset] ^= 1
			require.ErrorIs(t, verifyContent(t, path, corrupted, checksum), errCorrupt)
		})
	}
}

func TestPagesAreValidAfterRandomSplitsAndMerges(t *testing.T) {
	t.Parallel()
	database, err := bbolt.Open(filepath.Join(t.TempDir(), "db"), 0o600, &bbolt.Options{NoSync: true, NoGrowSync: true, NoFreelistSync: true})
	require.NoError(t, err)
	defer database.Close()
	random, maxDepth := rand.New(rand.NewPCG(7, 8)), 0
	for round := range 500 {
		require.NoError(t, database.Update(func(tx *bbolt.Tx) error {
			bucket, err := tx.CreateBucketIfNotExists([]byte("bucket"))
			require.NoError(t, err)
			maxDepth = max(maxDepth, bucket.Stats().Depth)
			for range 1 + random.IntN(4) {
				start, step, isDeletion := max(0, random.IntN(1200)-200), 1+random.IntN(2), random.IntN(3) > 0
				for index, end := start, min(1000, start+1<<random.IntN(12)); index < end; index += step {
					key := append(binary.BigEndian.AppendUint16(nil, uint16(index)), make([]byte, 200)...)
					if isDeletion {
						err = errors.Join(err, bucket.Delete(key))
					} else {
						err = errors.Join(err, bucket.Put(key, make([]byte, 1<<random.IntN(13))))
					}
				}
			}
			return err
		}))
		require.NoError(t, database.View(checkPages), "round %d", round)
	}
	require.GreaterOrEqual(t, maxDepth, 4)
}
