package command

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

func TestEntrySizeLimit(t *testing.T) {
	f := newFixture(t)
	request := f.buildPrewrite(f.allocateTS(), make([]byte, DefaultMaxEntryBytes), []byte("key"))
	response, err := f.KvPrewrite(f.ctx, request)
	require.NoError(t, err)
	excessBytes := int(response.RegionError.GetRaftEntryTooLarge().GetEntrySize()) - DefaultMaxEntryBytes
	require.Positive(t, excessBytes)
	require.Empty(t, f.countValues(f.allocateTS()))

	value := strings.Repeat("v", DefaultMaxEntryBytes-excessBytes)
	f.putKeys(value, []byte("key"))
	require.Equal(t, 1, f.countValues(f.allocateTS())[value])
}

func TestKeySizeLimit(t *testing.T) {
	f := newFixture(t)
	f.putKeys("value", bytes.Repeat([]byte("k"), 7279))
	response, err := f.KvPrewrite(f.ctx, f.buildPrewrite(f.allocateTS(), nil, bytes.Repeat([]byte("k"), 7280)))
	require.NoError(t, err)
	require.Equal(t, "Error(KeyTooLarge { size: 8199, limit: 8192 })", response.Errors[0].Abort)
}

func TestFutureTimestampDoesNotRaiseMaxTS(t *testing.T) {
	f := newFixture(t)
	nearTS, farTS := f.allocateTS()+oracle.ComposeTS(59_000, 0), f.allocateTS()+oracle.ComposeTS(61_000, 0)
	get, err := f.KvGet(f.ctx, &kvrpcpb.GetRequest{Context: f.context, Version: farTS})
	require.NoError(t, err)
	require.Contains(t, get.RegionError.GetMessage(), "invalid max_ts update")
	scan, err := f.KvScanLock(f.ctx, &kvrpcpb.ScanLockRequest{Context: f.context, MaxVersion: nearTS})
	require.NoError(t, err)
	require.Contains(t, scan.RegionError.GetMessage(), "invalid max_ts update")
	require.Less(t, f.config.Regions.Engine().GetMaxTS(), nearTS)

	get, err = f.KvGet(f.ctx, &kvrpcpb.GetRequest{Context: f.context, Version: nearTS})
	require.NoError(t, err)
	require.True(t, get.NotFound)
	require.Equal(t, nearTS, f.config.Regions.Engine().GetMaxTS())
}

func TestRegionWideCommandsCoverAllSteps(t *testing.T) {
	f := newFixture(t)
	keys := buildKeys(1000)
	startTS := f.prewriteKeys("committed", keys[:700]...)
	lock := f.buildLockRequest(keys[700], normalMode)
	for _, key := range keys[701:] {
		lock.Mutations = append(lock.Mutations, &kvrpcpb.Mutation{Op: kvrpcpb.Op_PessimisticLock, Key: key})
	}
	locked, err := f.lockKey(lock)
	require.NoError(t, err)
	require.Len(t, locked.NotFounds, 300)

	resolved, err := f.KvResolveLock(f.ctx, &kvrpcpb.ResolveLockRequest{Context: f.context, StartVersion: startTS, CommitVersion: f.allocateTS()})
	require.NoError(t, err)
	require.Zero(t, resolved.Size())
	rolledBack, err := f.KVPessimisticRollback(f.ctx,
		&kvrpcpb.PessimisticRollbackRequest{Context: f.context, StartVersion: lock.StartVersion, ForUpdateTs: lock.ForUpdateTs})
	require.NoError(t, err)
	require.Zero(t, rolledBack.Size())

	require.Equal(t, map[string]int{"committed": 700}, f.countValues(f.allocateTS()))
	remaining, err := f.KvScanLock(f.ctx, &kvrpcpb.ScanLockRequest{Context: f.context, MaxVersion: mvcc.MaxTimestamp})
	require.NoError(t, err)
	require.Zero(t, remaining.Size())
}

func TestFlashbackCoversAllStepsAndRepeats(t *testing.T) {
	f := newFixture(t)
	keys, oldValue := buildKeys(900), strings.Repeat("o", 8<<10)
	version := f.putKeys(oldValue, keys[:600]...)
	changedTS := f.putKeys("new", keys[100:]...)
	f.prewriteKeys("abandoned", keys[300:]...)
	startTS, commitTS := f.allocateTS(), f.allocateTS()
	for range 2 {
		response, err := f.KvPrepareFlashbackToVersion(f.ctx,
			&kvrpcpb.PrepareFlashbackToVersionRequest{Context: f.context, StartTs: startTS, Version: version})
		require.NoError(t, err)
		require.Zero(t, response.Size(), response)
	}
	get, err := f.KvGet(f.ctx, &kvrpcpb.GetRequest{Context: f.context, Version: commitTS})
	require.NoError(t, err)
	require.NotNil(t, get.RegionError.GetFlashbackInProgress())
	for range 2 {
		response, err := f.KvFlashbackToVersion(f.ctx,
			&kvrpcpb.FlashbackToVersionRequest{Context: f.context, StartTs: startTS, CommitTs: commitTS, Version: version})
		require.NoError(t, err)
		require.Zero(t, response.Size(), response)
	}
	require.Equal(t, map[string]int{oldValue: 600}, f.countValues(commitTS))
	require.Equal(t, map[string]int{oldValue: 100, "new": 800}, f.countValues(changedTS))
}

// fillRandomly sets value to boundary cases, most of which form no valid request.
func fillRandomly(random *rand.Rand, value reflect.Value, timestamps []uint64) {
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(random.IntN(3) == 0)
	case reflect.Int32:
		value.SetInt([]int64{0, 0, 0, 1, 2, 4, 5, 5, 6, 7, 8, 99, -1}[random.IntN(13)])
	case reflect.Int64:
		// The only such field is wait_timeout.
		value.SetInt(-1)
	case reflect.Uint32:
		value.SetUint([]uint64{0, 1, 3, 1<<32 - 1}[random.IntN(4)])
	case reflect.Uint64:
		value.SetUint(timestamps[random.IntN(len(timestamps))])
	case reflect.Slice:
		if value.Type().Elem().Kind() == reflect.Uint8 {
			keys := [][]byte{nil, {0}, []byte("a"), []byte("b"), {0xff, 0xff}, bytes.Repeat([]byte("c"), 20_000)}
			value.SetBytes(keys[random.IntN(len(keys))])
			return
		}
		length := random.IntN(3)
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		for index := range length {
			fillRandomly(random, value.Index(index), timestamps)
		}
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		for field, fieldValue := range value.Elem().Fields() {
			if !strings.HasPrefix(field.Name, "XXX_") && field.Name != "Context" && field.Name != "Error" {
				fillRandomly(random, fieldValue, timestamps)
			}
		}
	}
}

func TestMalformedRequestsGetAnswers(t *testing.T) {
	f := newFixture(t)
	f.ignoreTimestampJumps() // The fixture's timestamps stand still, so a deferred rollback would never end.
	sendMalformedRequests(t, f)
}

// With a running clock, the requests also reach the deferral of rollbacks.
func TestMalformedRequestsGetAnswersWhileLocksExpire(t *testing.T) {
	runWithClock(t, sendMalformedRequests)
}

func sendMalformedRequests(t *testing.T, f *fixture) {
	random, service := rand.New(rand.NewPCG(1, 2)), reflect.ValueOf(f.Service)
	timestamps := []uint64{0, 0, 1, 2, f.allocateTS(), f.allocateTS(), f.allocateTS(), mvcc.MaxTimestamp - 1, mvcc.MaxTimestamp}
	for range 300 {
		for method, function := range service.Methods() {
			// A split or a flashback mark would turn all later answers into region errors.
			isRPC := function.Type().NumIn() == 2 && function.Type().NumOut() == 2
			if !isRPC || method.Name == "SplitRegion" || method.Name == "KvPrepareFlashbackToVersion" {
				continue
			}
			request := reflect.New(function.Type().In(1)).Elem()
			fillRandomly(random, request, timestamps)
			if field := request.Elem().FieldByName("Context"); field.IsValid() && random.IntN(20) > 0 {
				field.Set(reflect.ValueOf(f.context))
			}
			results := function.Call([]reflect.Value{reflect.ValueOf(f.ctx), request})
			require.Nil(t, results[1].Interface(), "%s %.300v", method.Name, request)
			require.False(t, results[0].IsNil(), method.Name)
		}
	}
}

func TestMvccGetByStartTsSearchesInSteps(t *testing.T) {
	f, keys := newFixture(t), buildKeys(3000)
	startTS := f.prewriteKeys("old", keys[2500])
	f.commitKeys(startTS, keys[2500])
	f.putKeys("new", keys...)
	for ts, expected := range map[uint64][]byte{startTS: keys[2500], startTS - 1: nil} {
		response, err := f.MvccGetByStartTs(f.ctx, &kvrpcpb.MvccGetByStartTsRequest{Context: f.context, StartTs: ts})
		require.NoError(t, err)
		require.Empty(t, response.Error)
		require.Equal(t, expected, response.Key)
	}
}

func TestPrewriteDropsUnknownPessimisticActions(t *testing.T) {
	f := newFixture(t)
	request := f.buildPrewrite(f.allocateTS(), nil, buildKeys(2)...)
	request.ForUpdateTs, request.PessimisticActions = request.StartVersion, []kvrpcpb.PrewriteRequest_PessimisticAction{9, 0}
	response, err := f.KvPrewrite(f.ctx, request)
	require.NoError(t, err)
	require.Equal(t, &kvrpcpb.PrewriteResponse{}, response)
	require.Equal(t, map[string]int{"locked": 1}, f.countValues(f.allocateTS()))
}
