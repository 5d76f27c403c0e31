package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func (o *owner) loseLock(key string) *owner {
	require.NoError(o.t, runCheckpoint(o))
	o.changeFence(func(tx *kv.Transaction) { tx.Clear(mvcc.LockKey([]byte(key))) })
	return o.failOver()
}

func TestScanFailsOnlyWhenItReachesALostLock(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		for _, key := range []string{"a", "c", "e"} {
			require.NoError(t, o.put(key, 10, "value"))
		}
		for _, key := range []string{"b", "c", "d"} {
			o.putLock(key, "value")
		}
		o = o.loseLock("c")
		for isReverse, expected := range map[bool]string{false: "ab", true: "ed"} {
			keys := ""
			require.ErrorIs(t, o.Read(t.Context(), ReadOptions{Timestamp: 40}, func(s mvcc.Snapshot) error {
				keys = ""
				for rows := s.Scan(mvcc.ScanOptions{Timestamp: 40, Reverse: isReverse}); ; {
					row, err := rows.Next()
					if row == nil {
						return err
					}
					keys += string(row.Key)
				}
			}), mvcc.ErrCorrupt)
			require.Equal(t, expected, keys)
		}
	})
}

func TestSearchForATransactionSkipsALostLock(t *testing.T) {
	// With the second count, the search builds an index.
	for _, otherLockCount := range []int{3, maxSkippedLockCount + 10} {
		runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
			for index := range otherLockCount {
				o.putLock(fmt.Sprintf("b%04d", index), "value")
			}
			o.putLock("d", "value")
			for _, key := range []string{"a", "c", "e"} {
				require.NoError(t, receive(t, o.startLock(key, 20)))
			}
			o = o.loseLock("d")
			scanLocks := func(startTimestamps ...uint64) (keys string, err error) {
				err = o.Read(t.Context(), ReadOptions{KeepMaxTS: true}, func(s mvcc.Snapshot) error {
					keys = ""
					return s.ScanLocks(mvcc.ScanLocksOptions{StartTimestamps: startTimestamps}, func(key []byte, _ *mvcc.Lock) bool {
						keys += string(key)
						return true
					})
				})
				return keys, err
			}
			keys, err := scanLocks(20)
			require.NoError(t, err)
			require.Equal(t, "ace", keys)
			// Garbage collection must not pass the lost lock.
			_, err = scanLocks()
			require.ErrorIs(t, err, mvcc.ErrCorrupt)
		})
	}
}

func TestLostChunkOfALockFailsOnlyItsKey(t *testing.T) {
	runWithOwner(t, newSmallStore, func(t *testing.T, o *owner) {
		require.NoError(t, o.put("a", 10, "value"))
		require.NoError(t, o.write("c", func(w mvcc.Writer, key []byte) {
			w.PutLock(key, &mvcc.Lock{Type: mvcc.LockPessimistic, Primary: []byte(strings.Repeat("p", 200_000)), StartTS: 35, ForUpdateTS: 35})
		}))
		require.NoError(t, runCheckpoint(o))
		require.NotEmpty(t, o.listStoredKeys('c'))
		o.changeFence(func(tx *kv.Transaction) { tx.ClearRange(kv.PrefixRange([]byte("c"))) })
		o.stop()
		o.revoke()
		o = startUnloadedOwner(t, o.store, newTestConfig())
		knownbug.Expect(t, "a lost chunk of a large lock", o.Read(t.Context(), ReadOptions{Timestamp: 40}, func(s mvcc.Snapshot) error {
			_, err := s.Scan(mvcc.ScanOptions{Timestamp: 40}).Next()
			return err
		}))
	})
}

func TestLostRegistrationDropsNoWitnessedLock(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		_, middle, _ := c.splitInThree()
		require.NoError(t, middle.Checkpoint(t.Context()))
		time.Sleep(settlePeriod)
		// The stored log has no live entry of this region.
		c.faults.CutOff()
		require.NoError(t, receive(t, middle.startLock("n", 20)))
		c.changeFence(func(tx *kv.Transaction) { tx.ClearRange(kv.PrefixRange(commitlog.RegistrationKey(0, 0)[:1])) })
		require.EqualValues(t, 20, c.crash().openRange("m", "t", nil).getLockStartTS("n"))
	})
}

func TestLostRecordOfWitnessedLocksIsCorrupt(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.lockWithoutStore("row", 20)
		isOldKey := map[string]bool{}
		for _, pair := range readAllPairs(t, c.store) {
			isOldKey[string(pair.Key)] = true
		}
		successor := c.crash()
		// It recovers the log, and adopts nothing.
		_, err := successor.engine.log.CollectRevokedLogs()
		require.NoError(t, err)
		successor.checkStore()
		lostCount := 0
		for _, pair := range readAllPairs(t, c.store) {
			if pair.Key[0] == 'w' && !isOldKey[string(pair.Key)] {
				c.changeFence(func(tx *kv.Transaction) { tx.Clear(pair.Key) })
				lostCount++
			}
		}
		require.Equal(t, 1, lostCount)
		next, _ := c.startEngine(t, c.store, c.store)
		require.ErrorContains(t, next.Load(t.Context()), commitlog.ErrCorrupt.Error())
	})
}
