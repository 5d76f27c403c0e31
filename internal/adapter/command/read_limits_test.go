package command

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestReadIsDroppedAfterItsMaxExecutionDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faults, keys := faultkv.Wrap(memkv.New()), buildKeys(2000)
		f := newFixtureWithOwnership(t, ownership.Config{DB: faults, LeaseDuration: time.Hour})
		time.AfterFunc(2*time.Second, faults.HoldRead(faultkv.MatchReadKey(keys[0]), faultkv.AfterStore).Release)
		f.context.MaxExecutionDurationMs = 1000
		response, err := f.KvBatchGet(f.ctx, &kvrpcpb.BatchGetRequest{Context: f.context, Keys: keys, Version: f.allocateTS()})
		require.NoError(t, err)
		require.Equal(t, "deadline is exceeded", response.RegionError.GetServerIsBusy().GetReason())
	})
}

func TestCommandWhoseKeysExceedTheEntryLimitReadsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keys := newFixture(t), buildKeys(40_000)
		f.config.MaxEntryBytes = 256 << 10
		f.putKeys("value", keys[1])
		synctest.Wait()
		initialCount := f.store.readCount.Load()
		response, err := f.KvPrewrite(f.ctx, f.buildPrewrite(f.allocateTS(), nil, keys...))
		require.NoError(t, err)
		require.NotNil(t, response.RegionError.GetRaftEntryTooLarge())
		rawResponse, err := f.RawBatchDelete(f.ctx, &kvrpcpb.RawBatchDeleteRequest{Context: f.context, Keys: keys})
		require.NoError(t, err)
		require.NotNil(t, rawResponse.RegionError.GetRaftEntryTooLarge())
		require.Equal(t, initialCount, f.store.readCount.Load())
	})
}
