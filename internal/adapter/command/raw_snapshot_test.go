package command

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// putRawKeys sets each key to 1,000 copies of value.
func (f *fixture) putRawKeys(value byte, keys ...[]byte) error {
	request := &kvrpcpb.RawBatchPutRequest{Context: f.context}
	for _, key := range keys {
		request.Pairs = append(request.Pairs, &kvrpcpb.KvPair{Key: key, Value: bytes.Repeat([]byte{value}, 1000)})
	}
	_, err := f.RawBatchPut(f.ctx, request)
	return err
}

func TestRawScanOfSeveralPagesIsOneSnapshot(t *testing.T) {
	const keyCount, scanCount = 3000, 30
	f, keys := newFixture(t), buildKeys(keyCount)
	require.NoError(t, f.putRawKeys(0, keys...))
	var writer errgroup.Group
	finished := make(chan struct{}, 1)
	writer.Go(func() (err error) {
		for value := byte(1); err == nil && len(finished) == 0; value++ {
			err = f.putRawKeys(value, keys[0], keys[keyCount-1])
		}
		return err
	})
	defer func() {
		finished <- struct{}{}
		require.NoError(t, writer.Wait())
	}()
	for range scanCount {
		response, err := f.RawScan(f.ctx, &kvrpcpb.RawScanRequest{Context: f.context, Limit: keyCount})
		require.NoError(t, err)
		require.Len(t, response.Kvs, keyCount)
		require.Equal(t, response.Kvs[0].Value[0], response.Kvs[keyCount-1].Value[0])
	}
}

func TestRawBatchGetOfLongValuesFinishesBesideOverwrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faults, keys := faultkv.Wrap(memkv.New()), buildKeys(2)
		f := newFixtureWithOwnership(t, ownership.Config{DB: faults, LeaseDuration: time.Hour})
		overwriteKeys := func() error {
			value := bytes.Repeat([]byte{byte(f.allocateTS() / 16)}, 40_000)
			_, err := f.RawBatchPut(f.ctx, &kvrpcpb.RawBatchPutRequest{
				Context: f.context, Pairs: []*kvrpcpb.KvPair{{Key: keys[0], Value: value}, {Key: keys[1], Value: value}}})
			return err
		}
		require.NoError(t, overwriteKeys())
		hold, responses := holdRawRead(faults, faultkv.AfterStore), make(chan *kvrpcpb.RawBatchGetResponse, 1)
		var commands errgroup.Group
		commands.Go(func() error {
			// The absent key makes each attempt read heads from the store.
			response, err := f.RawBatchGet(f.ctx, &kvrpcpb.RawBatchGetRequest{Context: f.context, Keys: buildKeys(3)})
			responses <- response
			return err
		})
		for synctest.Wait(); len(responses) == 0; time.Sleep(100 * time.Millisecond) {
			commands.Go(overwriteKeys)
			time.Sleep(100 * time.Millisecond)
			previous := hold
			hold = holdRawRead(faults, faultkv.AfterStore)
			previous.Release()
		}
		hold.Release()
		require.NoError(t, commands.Wait())
		response := <-responses
		require.Nil(t, response.RegionError)
		require.Len(t, response.Pairs, 2)
		require.Equal(t, response.Pairs[0].Value, response.Pairs[1].Value)
	})
}

func holdRawRead(faults *faultkv.DB, point faultkv.HoldPoint) *faultkv.Hold {
	table := mvcc.HeadKey(mvcc.Raw, nil)
	return faults.HoldRead(func(queries []kv.Query) bool {
		return bytes.HasPrefix(bytes.TrimPrefix(queries[0].Begin, []byte{segment.RunTable}), table)
	}, point)
}

// The get finds no write in progress. Its store read is then repeated between two steps of the put.
func TestRawBatchGetSeesNoPartOfLargePut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, keys := memkv.New(), buildKeys(3000)
		faults, lastKey := faultkv.Wrap(store), keys[len(keys)-1]
		f := newFixtureWithOwnership(t, ownership.Config{DB: faults, LeaseDuration: time.Hour})
		require.NoError(t, f.putRawKeys(0, keys...))
		require.NoError(t, f.config.Regions.FindOpenRegion(f.context).Range.Checkpoint(f.ctx))
		firstRead := holdRawRead(faults, faultkv.BeforeStore)
		// The commits from the intent on are that, the step with the first key, and a later one.
		stepCount := 0
		laterStep := faults.HoldCommit(func(commit *kv.Commit) bool {
			if stepCount > 0 || slices.ContainsFunc(commit.Mutations, func(m kv.Mutation) bool { return mvcc.IntentRange().Contains(m.Key) }) {
				stepCount++
			}
			return stepCount == 3
		}, faultkv.BeforeStore)
		var commands errgroup.Group
		var response *kvrpcpb.RawBatchGetResponse
		commands.Go(func() (err error) {
			response, err = f.RawBatchGet(f.ctx, &kvrpcpb.RawBatchGetRequest{Context: f.context, Keys: [][]byte{keys[0], lastKey}})
			return err
		})
		<-firstRead.Reached()
		commands.Go(func() error { return f.putRawKeys(1, keys...) })
		<-laterStep.Reached()
		store.AdvanceVersion(6 * kv.VersionsPerSecond)
		firstRead.Release()
		time.Sleep(time.Second)
		laterStep.Release()
		require.NoError(t, commands.Wait())
		require.Len(t, response.Pairs, 2)
		require.Equal(t, response.Pairs[0].Value[0], response.Pairs[1].Value[0])
	})
}

// The put has returned during a lapse of the lease, and lands between two pages of the scan.
func TestRawScanSeesNoPartOfPutWithUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faults, keys, startTime := faultkv.Wrap(memkv.New()), buildKeys(3000), time.Now()
		f := newFixtureWithOwnership(t, ownership.Config{DB: faults, ReadClock: func() time.Duration { return time.Since(startTime) }})
		require.NoError(t, f.putRawKeys(0, keys...))
		commit := faults.HoldCommit(func(commit *kv.Commit) bool { return commit.Priority == kv.PriorityDefault }, faultkv.BeforeStore)
		go func() { assert.ErrorIs(t, f.putRawKeys(1, keys[0], keys[len(keys)-1]), engine.ErrUnknownOutcome) }()
		<-commit.Reached()
		faults.CutOff()
		time.Sleep(3 * ownership.DefaultLeaseDuration)
		faults.Reconnect()
		time.Sleep(ownership.DefaultLeaseDuration)

		firstPage := holdRawRead(faults, faultkv.AfterStore)
		time.AfterFunc(100*time.Millisecond, commit.Release)
		time.AfterFunc(time.Second, firstPage.Release)
		response, err := f.RawScan(f.ctx, &kvrpcpb.RawScanRequest{Context: f.context, Limit: uint32(len(keys))})
		require.NoError(t, err)
		require.Len(t, response.Kvs, len(keys))
		require.Equal(t, response.Kvs[0].Value[0], response.Kvs[len(keys)-1].Value[0])
	})
}
