package engine

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

const longestPrefixBytes = 32

// c28cc45 writes a second row in a copy, and records that copy's prefix as the original one.
func TestLongRawKeyThatWasStoredTwiceKeepsItsValueUnderTheLongestPrefix(t *testing.T) {
	for _, prefixLengths := range [][]int{{3, 5}, {5, 3}} {
		store, expected := restoredStore{DB: memkv.New()}, map[string]string{}
		keys := [][]byte{bytes.Repeat([]byte("k"), 8850), bytes.Repeat([]byte("k"), 9000)}
		for _, prefixBytes := range prefixLengths {
			store.originalPrefixBytes, store.prefixBytes = prefixBytes, prefixBytes
			o := startOwnerOfFormat(t, store, mvcc.LoggedFormatVersion)
			require.NoError(t, o.Write(t.Context(), WriteOptions{Keyspace: mvcc.Raw, Keys: keys}, func(writer mvcc.Writer) error {
				for _, key := range keys {
					expected[string(key)] = fmt.Sprint("value ", prefixBytes)
					writer.PutRecord(o.engine.format.Load().ShortenKey(key), mvcc.AttachKey(key, makePut(mvcc.RawTimestamp, expected[string(key)])))
				}
				return nil
			}))
			o.stop()
			o.revoke()
		}
		for store.prefixBytes = range longestPrefixBytes + 1 {
			o := startOwnerOfFormat(t, store, mvcc.LoggedFormatVersion)
			o.requireRawRows(keys, expected)
			o.stop()
			o.revoke()
		}
	}
}

func TestManyRollbacksOfLongKeysAreCollectedUnderTheLongestPrefix(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	var keys [][]byte
	for index := range 100 {
		keys = append(keys, fmt.Append(make([]byte, 8900), index))
	}
	require.NoError(t, o.Write(t.Context(), WriteOptions{Keys: keys}, func(writer mvcc.Writer) error {
		for _, key := range keys {
			writer.PutRecord(key, mvcc.AttachKey(key, &mvcc.Record{Type: mvcc.RecordRollback, StartTS: 7, CommitTS: 7}))
		}
		return nil
	}))
	o.store = restoredStore{o.store, 0, longestPrefixBytes}
	o = o.failOver()
	require.Equal(t, len(keys), o.checkStore().KeyCount)
	require.NoError(t, o.CollectGarbage(t.Context(), 1<<40))
	require.Zero(t, o.checkStore().KeyCount)
}
