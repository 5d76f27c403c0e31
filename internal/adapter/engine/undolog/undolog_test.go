package undolog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/memory"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestSnapshotsKeepTheirStateInAnyOrderOfClosing(t *testing.T) {
	const keyCount = 8
	type reader struct {
		*Snapshot
		expected [keyCount]byte
	}
	random, log := rand.New(rand.NewPCG(1, 2)), &Log{Budget: &memory.Account{Capacity: 1 << 30}}
	var current [keyCount]byte
	var readers []reader
	for range 5000 {
		switch choice := random.IntN(4); {
		case choice == 0 && len(readers) < 6:
			readers = append(readers, reader{log.OpenSnapshot(), current})
		case choice == 1 && len(readers) > 0:
			index := random.IntN(len(readers))
			readers[index].Close()
			readers = slices.Delete(readers, index, index+1)
		default:
			key := byte(random.IntN(keyCount))
			log.AddWrite([]Record{{StoreKey: []byte{key}, Head: []byte{current[key]}}})
			current[key]++
		}
		for _, r := range readers {
			actual := current
			records, err := r.ListRecords(kv.PrefixRange(nil))
			require.NoError(t, err)
			for _, record := range records {
				actual[record.StoreKey[0]] = record.Head[0]
			}
			require.Equal(t, r.expected, actual)
		}
		require.LessOrEqual(t, log.Budget.GetUsed(), int64(len(readers)*keyCount*(recordOverheadBytes+2)))
	}
}

func TestOverflowEndsTheOldestSnapshotFirst(t *testing.T) {
	log := &Log{Budget: &memory.Account{Capacity: 2 * recordOverheadBytes}}
	older := log.OpenSnapshot()
	log.AddWrite([]Record{{StoreKey: []byte("a")}})
	newer := log.OpenSnapshot()
	log.AddWrite([]Record{{StoreKey: []byte("b"), Head: []byte("old")}})
	_, err := older.FindRecord([]byte("b"))
	require.ErrorIs(t, err, ErrOverflow)
	record, err := newer.FindRecord([]byte("b"))
	require.NoError(t, err)
	require.Equal(t, "old", string(record.Head))
	older.Close()
	newer.Close()
	require.Zero(t, log.Budget.GetUsed())
}
