package command

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Concurrent status checks of one transaction wait for each other without their contexts.
func TestCheckOfStaleLockDoesNotBlockLoop(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		_, err := f.KvPessimisticLock(f.ctx, f.buildLockRequest(key, kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeNormal))
		require.NoError(t, err)
		lockTS := f.lastTS.Load()
		f.advanceTS(2 * staleLockCheckAge)
		release := make(chan struct{})
		var calls sync.WaitGroup
		calls.Go(func() {
			_, _, _ = f.statusReads.Do(strconv.FormatUint(lockTS, 10), func() (any, error) { <-release; return nil, nil })
		})
		synctest.Wait()
		calls.Go(func() {
			_, err := f.KvPrewrite(f.ctx, f.buildPrewrite(f.allocateTS(), nil, key))
			assert.NoError(t, err)
		})
		synctest.Wait()
		f.putKeys("value", []byte("other"))
		close(release)
		calls.Wait()
	})
}
