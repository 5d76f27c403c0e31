package ownership_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

const prefetchRegionCount = 2000

func lockKey(t *testing.T, found *ownership.Region, key string) {
	require.NoError(t, found.Range.Write(t.Context(), engine.WriteOptions{Keys: [][]byte{[]byte(key)}}, func(writer mvcc.Writer) error {
		writer.PutLock([]byte(key), &mvcc.Lock{Type: mvcc.LockPessimistic, Primary: []byte(key), StartTS: 7, ForUpdateTS: 7})
		return nil
	}))
}

func isLocked(t *testing.T, found *ownership.Region, key string) bool {
	var lock *mvcc.Lock
	require.NoError(t, found.Range.Read(t.Context(), engine.ReadOptions{Timestamp: 8}, func(snapshot mvcc.Snapshot) (err error) {
		lock, err = snapshot.GetLock([]byte(key))
		return err
	}))
	return lock != nil
}

func TestSuccessorsLoadManyRegionsWithFewReads(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, other *ownershiptest.Adapter) {
		c.SplitEvenly(prefetchRegionCount)
		for index := 0; index < prefetchRegionCount; index += 7 {
			lockKey(t, mustLookUp(t, c, owner, ownershiptest.FormatKey(index)), ownershiptest.FormatKey(index))
		}
		owner.Kill()
		time.Sleep(3 * leaseDuration)
		readCount := other.DB.GetStats().ReadCount
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(prefetchRegionCount) {
			key := ownershiptest.FormatKey(index)
			require.Equal(t, index%7 == 0, isLocked(t, mustLookUp(t, c, c.GetOwner(key), key), key), key)
		}
		require.Len(t, other.ListOpenRegions(), len(other.ListOwnedRegions(nil, nil)))
		require.Less(t, other.DB.GetStats().ReadCount-readCount, len(other.ListOpenRegions())/10)
	})
}

func TestPrefetchSkipsRegionThatIsBeingHandedOver(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, other *ownershiptest.Adapter) {
		c.SplitEvenly(prefetchRegionCount)
		usedKey, movingKey := ownershiptest.FormatKey(1000), ownershiptest.FormatKey(1001)
		// After a restart no region is open.
		owner.Kill()
		c.Router().Close()
		owner, err := c.StartAdapter(owner.Address)
		require.NoError(t, err)
		c.RestartRouter()
		time.Sleep(time.Second)

		commit := owner.DB.HoldCommit(matchChange, faultkv.BeforeStore)
		transfer := startTransfer(t, c, movingKey, other)
		<-commit.Reached()
		mustLookUp(t, c, owner, usedKey)
		synctest.Wait()
		require.Greater(t, len(owner.ListOpenRegions()), 1)
		for _, opened := range owner.ListOpenRegions() {
			require.False(t, opened.Contains([]byte(movingKey)))
		}
		commit.Release()
		require.NoError(t, <-transfer)

		lockKey(t, mustLookUp(t, c, other, movingKey), movingKey)
		c.Transfer(movingKey, owner)
		require.True(t, isLocked(t, mustLookUp(t, c, owner, movingKey), movingKey))
	})
}
