package command

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func (f *fixture) buildContext(key []byte) *kvrpcpb.Context {
	owner, _ := f.config.Regions.GetOwnerByKey(key)
	return &kvrpcpb.Context{RegionId: owner.Region.ID, RegionEpoch: owner.Region.Epoch(), Peer: owner.Region.Leader()}
}

func (f *fixture) splitAt(key []byte) {
	response, err := f.SplitRegion(f.ctx, &kvrpcpb.SplitRegionRequest{Context: f.buildContext(key), SplitKeys: [][]byte{key}})
	require.NoError(f.t, err)
	require.Nil(f.t, response.RegionError)
}

// hookContext lets a test pause a command where it derives a context with a timeout.
type hookContext struct {
	context.Context
	onDeadline func()
}

func (c hookContext) Deadline() (time.Time, bool) {
	c.onDeadline()
	return c.Context.Deadline()
}

// The request is enqueued, its lease check fails, and the holder commits and the
// region splits while the request looks its region up again.
func TestRegionErrorMeansThatLockWasNotGranted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clockOffset atomic.Int64
		startTime := time.Now()
		f := newFixtureWithOwnership(t, ownership.Config{
			DB: memkv.New(), ReadClock: func() time.Duration { return time.Since(startTime) + time.Duration(clockOffset.Load()) }})
		key := []byte("a")
		holder := f.prewriteKeys("value", key)
		request, resume := f.buildLockRequest(key, fairMode), make(chan struct{})
		responses := make(chan *kvrpcpb.PessimisticLockResponse, 1)
		synctest.Wait()
		clockOffset.Add(int64(ownership.DefaultLeaseDuration + 100*time.Millisecond))
		go func() {
			response, _ := f.Service.KvPessimisticLock(hookContext{f.ctx, func() { <-resume }}, request)
			responses <- response
		}()
		time.Sleep(300 * time.Millisecond)
		f.commitKeys(holder, key)
		f.splitAt([]byte("m"))
		close(resume)
		require.NotNil(t, (<-responses).RegionError.GetEpochNotMatch())
		history, err := f.MvccGetByKey(f.ctx, &kvrpcpb.MvccGetByKeyRequest{Context: f.buildContext(key), Key: key})
		require.NoError(t, err)
		require.Nil(t, history.Info.Lock)
	})
}

func TestSpanScanOfPrewriteDoesNotBlockSplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := faultkv.Wrap(memkv.New())
		f := newFixtureWithOwnership(t, ownership.Config{DB: store, LeaseDuration: time.Hour})
		// Another transaction's lock in the span makes the scan take a second page.
		f.prewriteKeys("other", []byte("key000000a"))
		request := f.buildPrewrite(f.allocateTS(), []byte("value"), buildKeys(13)...)
		request.AssertionLevel, request.Mutations[0].Assertion = kvrpcpb.AssertionLevel_Fast, kvrpcpb.Assertion_Exist
		hold := store.HoldRead(func(queries []kv.Query) bool {
			return queries[0].End != nil && queries[0].Limit == 1 && bytes.Contains(queries[0].Begin, []byte("key0"))
		}, faultkv.AfterStore)
		ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
		defer cancel()
		responses := make(chan *kvrpcpb.PrewriteResponse, 1)
		go func() {
			response, _ := f.KvPrewrite(ctx, request)
			responses <- response
		}()
		synctest.Wait()
		require.True(t, isClosed(hold.Reached()))
		time.AfterFunc(time.Millisecond, hold.Release)
		startTime := time.Now()
		f.splitAt([]byte("m"))
		require.NotNil(t, (<-responses).GetRegionError().GetEpochNotMatch())
		require.Less(t, time.Since(startTime), time.Second)
	})
}
