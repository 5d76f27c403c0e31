package command

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// roundTripTime is simulated, so a command's duration divided by it is the count of its serial store calls.
const roundTripTime = 10 * time.Millisecond

const queryType, analyzeType, checksumType = 103, 104, 105

// meteredStore delays each read and commit while isMetering is set.
type meteredStore struct {
	kv.DB
	isMetering     atomic.Bool
	queryCount     atomic.Int64
	peakQueryCount atomic.Pointer[atomicmax.Value[int64]]
}

func (s *meteredStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	if s.isMetering.Load() {
		s.peakQueryCount.Load().Raise(s.queryCount.Add(int64(len(queries))))
		defer s.queryCount.Add(-int64(len(queries)))
		time.Sleep(roundTripTime)
	}
	return s.DB.Read(ctx, version, queries)
}

func (s *meteredStore) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if s.isMetering.Load() {
		time.Sleep(roundTripTime)
	}
	return s.DB.Commit(ctx, commit)
}

// dataShape describes a region in which each key has versionCount Puts, and above them lockRecordCount Lock records.
type dataShape struct {
	name                                                string
	keyCount, valueBytes, versionCount, lockRecordCount int
	// spillsLocks makes the region read its locks from the store.
	spillsLocks       bool
	maxRoundTripCount int
}

func TestRoundTripsAndQueriesInFlightOfEveryCommandAreBounded(t *testing.T) {
	for _, shape := range []dataShape{
		{name: "large", keyCount: 2048, valueBytes: 64, versionCount: 3, maxRoundTripCount: 75},
		{name: "wide", keyCount: 512, valueBytes: 5000, versionCount: 3, maxRoundTripCount: 50},
		{name: "old", keyCount: 256, valueBytes: 64, versionCount: 30, maxRoundTripCount: 100},
		{name: "old inline values", keyCount: 256, valueBytes: 2000, versionCount: 12, lockRecordCount: 2, maxRoundTripCount: 100},
		{name: "trimmed history", keyCount: 257, valueBytes: 2000, versionCount: 12, lockRecordCount: 2, maxRoundTripCount: 100},
		{name: "lock records", keyCount: 256, valueBytes: 64, versionCount: 2, lockRecordCount: 20, maxRoundTripCount: 50},
		{name: "few lock records", keyCount: 256, valueBytes: 64, versionCount: 2, lockRecordCount: 7, maxRoundTripCount: 50},
		{name: "spilled locks", keyCount: 512, valueBytes: 5000, versionCount: 3, spillsLocks: true, maxRoundTripCount: 100},
		{name: "long history", keyCount: 2, valueBytes: 5000, versionCount: 400, maxRoundTripCount: 50},
	} {
		t.Run(shape.name, func(t *testing.T) {
			checkRoundTrips(t, shape.maxRoundTripCount, func(f *fixture, measure func(string, func())) { runEveryCommand(f, shape, measure) })
		})
	}
}

// checkRoundTrips bounds the round trips and the queries in flight of each command that run passes to measure.
func checkRoundTrips(t *testing.T, maxRoundTripCount int, run func(f *fixture, measure func(name string, send func()))) {
	// This is one part of a command's read, and the adapter's background reads.
	const maxQueriesInFlight = 512 + 16
	synctest.Test(t, func(t *testing.T) {
		store := &meteredStore{DB: memkv.New()}
		f := newFixtureWithCache(t, store, smallCacheBytes)
		run(f, func(name string, send func()) {
			f.checkpointOpenRegions()
			startTime := time.Now()
			store.peakQueryCount.Store(new(atomicmax.Value[int64]))
			store.isMetering.Store(true)
			send()
			store.isMetering.Store(false)
			roundTripCount, queryCount := int(time.Since(startTime)/roundTripTime), int(store.peakQueryCount.Load().Load())
			t.Logf("%-45s %5d round trips, %4d queries in flight", name, roundTripCount, queryCount)
			assert.LessOrEqual(t, roundTripCount, maxRoundTripCount, "round trips of %s", name)
			assert.LessOrEqual(t, queryCount, maxQueriesInFlight, "queries in flight of %s", name)
		})
		time.Sleep(roundTripTime) // Delayed background calls must return before the test does.
	})
}

// smallCacheBytes leaves the block cache room for the indexes of runs, but for few blocks. The cache of heads has a minimum size.
const smallCacheBytes = 256 << 10

func newFixtureWithCache(t *testing.T, store kv.DB, cacheBytes int) *fixture {
	return newFixtureWithOwnership(t, ownership.Config{DB: store, LeaseDuration: time.Hour, Engine: engine.Config{CacheBytes: cacheBytes}})
}

// checkpointOpenRegions empties the overlays, which would answer reads without the store.
func (f *fixture) checkpointOpenRegions() {
	for _, region := range f.config.Regions.ListOpenRegions() {
		require.NoError(f.t, region.Range.Checkpoint(f.ctx))
	}
}

// commandScript sends commands that each cover all keys of a dataShape.
type commandScript struct {
	*fixture
	dataShape
	table   table.Table
	keys    [][]byte
	measure func(name string, send func())
	// earliestTS precedes all records. firstStartTS and firstCommitTS belong to the oldest Puts.
	earliestTS, firstStartTS, firstCommitTS uint64
}

// runEveryCommand writes the data of shape, and passes each command to measure.
func runEveryCommand(f *fixture, shape dataShape, measure func(name string, send func())) {
	s := &commandScript{fixture: f, dataShape: shape, table: table.Table{ID: 1, ColumnCount: 1}, measure: measure, earliestTS: f.allocateTS()}
	if shape.spillsLocks {
		f.prewriteKeys("value", buildKeys(33_000)...)
		requireSuccess(s, s.KvDeleteRange, &kvrpcpb.DeleteRangeRequest{Context: f.context, StartKey: []byte("k"), EndKey: []byte("l")})
	}
	for index := range shape.keyCount {
		s.keys = append(s.keys, s.table.EncodeKey(int64(index)))
	}
	s.firstStartTS, s.firstCommitTS = s.writeHistory(s.keys, s.buildRowPrewrite)
	s.measureReads("", s.context, s.allocateTS(), shape.versionCount-1)
	s.measureReads(" of an old snapshot", s.context, s.firstCommitTS, 0)
	s.measureHistorySearches()
	s.measureFlashback()
	s.measurePessimisticWrites()
	s.measureOptimisticWrites()
	s.measureRawCommands()
	s.measureIndexScans()
	s.measureRangeCommands()
}

// writeHistory gives keys the records of the dataShape, and returns the timestamps of the oldest.
func (s *commandScript) writeHistory(keys [][]byte, buildPrewrite func(kvrpcpb.Op, int) *kvrpcpb.PrewriteRequest) (firstStartTS, firstCommitTS uint64) {
	for version := range s.versionCount + s.lockRecordCount {
		operation := kvrpcpb.Op_Put
		if version >= s.versionCount {
			operation = kvrpcpb.Op_Lock
		}
		prewrite := buildPrewrite(operation, version)
		requireSuccess(s, s.KvPrewrite, prewrite)
		if commitTS := s.commitKeys(prewrite.StartVersion, keys...); version == 0 {
			firstStartTS, firstCommitTS = prewrite.StartVersion, commitTS
		}
	}
	return firstStartTS, firstCommitTS
}

func (s *commandScript) encodeRow(index, version int) []byte {
	row := table.Row{ID: int64(index), Size: s.valueBytes}
	row.Columns[0] = int64(version)
	return s.table.EncodeRow(nil, &row)
}

func (s *commandScript) buildRowPrewrite(operation kvrpcpb.Op, version int) *kvrpcpb.PrewriteRequest {
	request := s.buildPrewrite(s.allocateTS(), nil, s.keys...)
	for index, mutation := range request.Mutations {
		if mutation.Op = operation; operation == kvrpcpb.Op_Put {
			mutation.Value = s.encodeRow(index, version)
		}
	}
	return request
}

func (s *commandScript) requireRows(pairs []*kvrpcpb.KvPair, version int) {
	require.Len(s.t, pairs, s.keyCount)
	for index, pair := range pairs {
		require.True(s.t, bytes.Equal(s.encodeRow(index, version), pair.Value), "row %d is not version %d", index, version)
	}
}

// requireSuccess returns the response to request, which must have no error of any kind.
func requireSuccess[Request, Response any](s *commandScript, handle func(context.Context, *Request) (*Response, error), request *Request) *Response {
	response, err := handle(s.ctx, request)
	require.NoError(s.t, err)
	for _, name := range []string{"RegionError", "Error", "Errors", "OtherError", "Locked"} {
		if field := reflect.ValueOf(response).Elem().FieldByName(name); field.IsValid() {
			require.Empty(s.t, field.Interface(), "%s of %T", name, response)
		}
	}
	return response
}

// measureCommand is requireSuccess under s.measure, with an empty record cache.
func measureCommand[Request, Response any](
	s *commandScript, name string, handle func(context.Context, *Request) (*Response, error), request *Request,
) (response *Response) {
	// Any range deletion checkpoints the region and invalidates its cache.
	requireSuccess(s, s.RawDeleteRange, &kvrpcpb.RawDeleteRangeRequest{Context: s.context, StartKey: []byte("a"), EndKey: []byte("b")})
	s.measure(name, func() { response = requireSuccess(s, handle, request) })
	return response
}

// measureReads expects the rows of version at ts.
func (s *commandScript) measureReads(suffix string, region *kvrpcpb.Context, ts uint64, version int) {
	span := s.table.GetRange()
	measureCommand(s, "Get"+suffix, s.KvGet, &kvrpcpb.GetRequest{Context: region, Key: s.keys[0], Version: ts})
	s.requireRows(measureCommand(s, "BatchGet"+suffix, s.KvBatchGet, &kvrpcpb.BatchGetRequest{Context: region, Keys: s.keys, Version: ts}).Pairs, version)
	s.requireRows(measureCommand(s, "Scan"+suffix, s.KvScan, &kvrpcpb.ScanRequest{Context: region, Version: ts, Limit: math.MaxInt32}).Pairs, version)
	measureCommand(s, "reverse Scan"+suffix, s.KvScan, &kvrpcpb.ScanRequest{Context: region, Version: ts, Limit: math.MaxInt32, Reverse: true, StartKey: span.End})

	plan := table.NewTablePlan(&s.table)
	query, err := plan.EncodeRequest(math.MaxInt32)
	require.NoError(s.t, err)
	analyze, err := (&tipb.AnalyzeReq{Tp: tipb.AnalyzeType_TypeFullSampling, ColReq: &tipb.AnalyzeColumnsReq{
		SampleSize: 10, SketchSize: 10, ColumnsInfo: []*tipb.ColumnInfo{{ColumnId: 2, Tp: 8}}}}).Marshal()
	require.NoError(s.t, err)
	// The coprocessor would take span itself for a point, because it ends at the successor of its prefix.
	whole := []*wire.KeyRange{{Start: s.keys[0], End: span.End}}
	var points, ranges []*wire.KeyRange
	for _, key := range s.keys {
		points, ranges = append(points, &wire.KeyRange{Start: key, End: kv.PrefixEnd(key)}), append(ranges, &wire.KeyRange{Start: key, End: append(slices.Clip(key), 1)})
	}
	service := coprocessor.NewService(coprocessor.Config{Reader: s.Service})
	handle := service.Coprocessor
	measureQuery := func(name string, requestType int64, data []byte, ranges []*wire.KeyRange) {
		response := measureCommand(s, name+suffix, handle, &wire.Request{Context: region, Tp: requestType, Data: data, StartTs: ts, Ranges: ranges})
		require.EqualValues(s.t, s.keyCount, response.ExecDetailsV2.ScanDetailV2.ProcessedVersions, "rows of %s", name+suffix)
	}
	measureQuery("table scan", queryType, query, whole)
	measureQuery("point lookups", queryType, query, points)
	measureQuery("range lookups", queryType, query, ranges)
	measureQuery("analyze", analyzeType, analyze, whole)
	measureQuery("checksum", checksumType, nil, whole)
	handle = func(ctx context.Context, request *wire.Request) (*wire.Response, error) {
		stream := &recordingStream{ctx: ctx}
		err := service.CoprocessorStream(request, stream)
		return stream.lastResponse, err
	}
	for _, ranges := range [][]*wire.KeyRange{whole, points, ranges} {
		measureQuery(fmt.Sprintf("CoprocessorStream of %d ranges", len(ranges)), queryType, query, ranges)
	}
}

// recordingStream keeps the last response, which carries any error.
type recordingStream struct {
	tikvpb.Tikv_CoprocessorStreamServer
	ctx          context.Context
	lastResponse *wire.Response
}

func (s *recordingStream) Context() context.Context { return s.ctx }

func (s *recordingStream) Send(response *wire.Response) error {
	s.lastResponse = response
	return nil
}

// measureIndexScans writes an index of the dataShape, and then deletes its entries.
func (s *commandScript) measureIndexScans() {
	index := table.Index{TableID: s.table.ID, ID: 1, Columns: []int{0}}
	var keys [][]byte
	var points, prefixes []*wire.KeyRange
	for id := range int64(s.keyCount) {
		row := table.Row{ID: id}
		row.Columns[0] = 2 * id
		key, _ := index.EncodeEntry(&row)
		span := index.GetPrefixRange(row.Columns[0])
		keys, points = append(keys, key), append(points, &wire.KeyRange{Start: key, End: kv.PrefixEnd(key)})
		prefixes = append(prefixes, &wire.KeyRange{Start: span.Start, End: span.End})
	}
	// An entry's value has an empty tail and then restored columns in the row format.
	buildPrewrite := func(operation kvrpcpb.Op, version int) *kvrpcpb.PrewriteRequest {
		request := s.buildPrewrite(s.allocateTS(), nil, keys...)
		for id, mutation := range request.Mutations {
			if mutation.Op = operation; operation == kvrpcpb.Op_Put {
				mutation.Value = append([]byte{0}, s.encodeRow(id, version)...)
			}
		}
		return request
	}
	_, firstCommitTS := s.writeHistory(keys, buildPrewrite)

	plan, span := table.NewIndexPlan(&index), index.GetRange()
	encoded, err := plan.EncodeRequest(math.MaxInt32)
	var query tipb.DAGRequest
	require.NoError(s.t, errors.Join(err, query.Unmarshal(encoded)))
	service := coprocessor.NewService(coprocessor.Config{Reader: s.Service})
	measureScans := func(suffix string, region *kvrpcpb.Context, ts uint64, expectedRowCount int) {
		for _, ranges := range [][]*wire.KeyRange{{{Start: span.Start, End: span.End}}, points, prefixes} {
			for _, isDescending := range []bool{false, true} {
				query.Executors[0].IdxScan.Desc = isDescending
				data, err := query.Marshal()
				require.NoError(s.t, err)
				name := fmt.Sprintf("index scan%s (%d ranges, descending: %t)", suffix, len(ranges), isDescending)
				response := measureCommand(s, name, service.Coprocessor, &wire.Request{Context: region, Tp: queryType, Data: data, StartTs: ts, Ranges: ranges})
				var result tipb.SelectResponse
				require.NoError(s.t, result.Unmarshal(response.Data))
				require.Nil(s.t, result.Error, name)
				rows, err := plan.DecodeResult(nil, &result)
				require.NoError(s.t, err)
				require.Len(s.t, rows, expectedRowCount, name)
			}
		}
	}
	measureScans("", s.context, s.allocateTS(), s.keyCount)
	measureScans(" of an old snapshot", s.context, firstCommitTS, s.keyCount)
	for _, operation := range []kvrpcpb.Op{kvrpcpb.Op_Put, kvrpcpb.Op_Del} {
		prewrite, committed, resolved := buildPrewrite(operation, 0), *s.context, *s.context
		requireSuccess(s, s.KvPrewrite, prewrite)
		committed.CommittedLocks, resolved.ResolvedLocks = []uint64{prewrite.StartVersion}, []uint64{prewrite.StartVersion}
		if operation == kvrpcpb.Op_Put {
			measureScans(" through committed locks", &committed, s.allocateTS(), s.keyCount)
		} else {
			measureScans(" below resolved locks", &resolved, s.allocateTS(), s.keyCount)
		}
		s.commitKeys(prewrite.StartVersion, keys...)
	}
	measureScans(" of deleted entries", s.context, s.allocateTS(), 0)
	measureScans(" below deletions", s.context, firstCommitTS, s.keyCount)
}

// measureHistorySearches sends the commands of transactions that all other records have passed.
func (s *commandScript) measureHistorySearches() {
	info := measureCommand(s, "MvccGetByKey", s.MvccGetByKey, &kvrpcpb.MvccGetByKeyRequest{Context: s.context, Key: s.keys[0]}).Info
	require.Len(s.t, info.Writes, s.versionCount+s.lockRecordCount)
	for index, value := range info.Values {
		require.Equal(s.t, s.encodeRow(0, s.versionCount-1-index), value.Value)
	}
	require.Empty(s.t, measureCommand(s, "MvccGetByStartTs", s.MvccGetByStartTs, &kvrpcpb.MvccGetByStartTsRequest{Context: s.context, StartTs: s.earliestTS}).Key)
	require.Equal(s.t, s.keys[0], measureCommand(s, "MvccGetByStartTs with a match", s.MvccGetByStartTs,
		&kvrpcpb.MvccGetByStartTsRequest{Context: s.context, StartTs: s.firstStartTS}).Key)
	require.Equal(s.t, s.firstCommitTS, measureCommand(s, "late CheckTxnStatus", s.KvCheckTxnStatus,
		&kvrpcpb.CheckTxnStatusRequest{Context: s.context, PrimaryKey: s.keys[0], LockTs: s.firstStartTS}).CommitVersion)
	require.Equal(s.t, s.firstCommitTS, measureCommand(s, "late CheckSecondaryLocks", s.KvCheckSecondaryLocks,
		&kvrpcpb.CheckSecondaryLocksRequest{Context: s.context, Keys: s.keys, StartVersion: s.firstStartTS}).CommitTs)
	measureCommand(s, "late Commit", s.KvCommit, &kvrpcpb.CommitRequest{Context: s.context, Keys: s.keys, StartVersion: s.firstStartTS, CommitVersion: s.firstCommitTS})
	measureCommand(s, "late ResolveLock", s.KvResolveLock,
		&kvrpcpb.ResolveLockRequest{Context: s.context, Keys: s.keys, StartVersion: s.firstStartTS, CommitVersion: s.firstCommitTS})
	measureCommand(s, "late Cleanup", s.KvCleanup, &kvrpcpb.CleanupRequest{Context: s.context, Key: s.keys[0], StartVersion: s.earliestTS})
	for _, startTS := range []uint64{s.earliestTS + 1, s.firstCommitTS + 1, s.firstCommitTS + 2} {
		measureCommand(s, "late BatchRollback", s.KvBatchRollback, &kvrpcpb.BatchRollbackRequest{Context: s.context, Keys: s.keys, StartVersion: startTS})
	}
}

func (s *commandScript) measureFlashback() {
	requireSuccess(s, s.KvPrewrite, s.buildRowPrewrite(kvrpcpb.Op_Put, 1))
	span, startTS := s.table.GetRange(), s.allocateTS()
	measureCommand(s, "PrepareFlashbackToVersion", s.KvPrepareFlashbackToVersion, &kvrpcpb.PrepareFlashbackToVersionRequest{
		Context: s.context, StartKey: span.Start, EndKey: span.End, StartTs: startTS, Version: s.firstCommitTS})
	s.measure("FlashbackToVersion", func() {
		requireSuccess(s, s.KvFlashbackToVersion, &kvrpcpb.FlashbackToVersionRequest{
			Context: s.context, StartKey: span.Start, EndKey: span.End, StartTs: startTS, CommitTs: s.allocateTS(), Version: s.firstCommitTS})
	})
	s.requireRows(requireSuccess(s, s.KvScan, &kvrpcpb.ScanRequest{Context: s.context, Version: s.allocateTS(), Limit: math.MaxInt32}).Pairs, 0)
}

func (s *commandScript) buildRowLocks(startTS uint64, keys [][]byte) *kvrpcpb.PessimisticLockRequest {
	request := &kvrpcpb.PessimisticLockRequest{Context: s.context, StartVersion: startTS, ForUpdateTs: s.allocateTS(), PrimaryLock: keys[0], ReturnValues: true}
	for _, key := range keys {
		request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Op: kvrpcpb.Op_PessimisticLock, Key: key})
	}
	return request
}

// measurePessimisticWrites uses transactions that Lock and Rollback records have passed.
func (s *commandScript) measurePessimisticWrites() {
	var transactions []*kvrpcpb.TxnInfo
	for range s.keys {
		transactions = append(transactions, &kvrpcpb.TxnInfo{Txn: s.allocateTS()})
	}
	startTS := s.allocateTS()
	for range 3 {
		prewrite := s.buildRowPrewrite(kvrpcpb.Op_Lock, 0)
		requireSuccess(s, s.KvPrewrite, prewrite)
		s.commitKeys(prewrite.StartVersion, s.keys...)
		requireSuccess(s, s.KvBatchRollback, &kvrpcpb.BatchRollbackRequest{Context: s.context, Keys: s.keys, StartVersion: s.allocateTS()})
	}
	retried := s.buildRowPrewrite(kvrpcpb.Op_Lock, 0)
	retried.StartVersion -= 17 // This is just below the Rollback records.
	retried.ForUpdateTs, retried.PessimisticActions = retried.StartVersion, make([]kvrpcpb.PrewriteRequest_PessimisticAction, s.keyCount)
	retried.Context = &kvrpcpb.Context{RegionId: s.context.RegionId, RegionEpoch: s.context.RegionEpoch, Peer: s.context.Peer, IsRetryRequest: true}
	measureCommand(s, "retried pessimistic Prewrite", s.KvPrewrite, retried)
	measureCommand(s, "ResolveLock that rolls back", s.KvResolveLock, &kvrpcpb.ResolveLockRequest{Context: s.context, StartVersion: retried.StartVersion})

	measureCommand(s, "PessimisticLock", s.KvPessimisticLock, s.buildRowLocks(startTS, s.keys))
	measureCommand(s, "repeated PessimisticLock", s.KvPessimisticLock, s.buildRowLocks(startTS, s.keys))
	measureCommand(s, "PessimisticRollback", s.KVPessimisticRollback, &kvrpcpb.PessimisticRollbackRequest{Context: s.context, StartVersion: startTS, ForUpdateTs: s.allocateTS()})
	for index, transaction := range transactions {
		requireSuccess(s, s.KvPessimisticLock, s.buildRowLocks(transaction.Txn, s.keys[index:index+1]))
	}
	measureCommand(s, "ResolveLock of many transactions", s.KvResolveLock, &kvrpcpb.ResolveLockRequest{Context: s.context, TxnInfos: transactions})
	require.Empty(s.t, s.scanAllLocks())
}

func (s *commandScript) measureOptimisticWrites() {
	prewrite := s.buildRowPrewrite(kvrpcpb.Op_Put, 1)
	startTS := prewrite.StartVersion
	measureCommand(s, "Prewrite", s.KvPrewrite, prewrite)
	owned, regionError := s.config.Regions.OpenRegion(s.ctx, s.context.RegionId)
	require.Nil(s.t, regionError)
	require.Equal(s.t, s.spillsLocks, owned.Range.Engine().GetLockTableBytes() == 0)
	measureCommand(s, "TxnHeartBeat", s.KvTxnHeartBeat, &kvrpcpb.TxnHeartBeatRequest{Context: s.context, PrimaryLock: s.keys[0], StartVersion: startTS, AdviseLockTtl: 9000})
	measureCommand(s, "CheckSecondaryLocks", s.KvCheckSecondaryLocks, &kvrpcpb.CheckSecondaryLocksRequest{Context: s.context, Keys: s.keys, StartVersion: startTS})
	measureCommand(s, "ScanLock", s.KvScanLock, &kvrpcpb.ScanLockRequest{Context: s.context, MaxVersion: startTS})
	measureCommand(s, "Commit", s.KvCommit, &kvrpcpb.CommitRequest{Context: s.context, Keys: s.keys, StartVersion: startTS, CommitVersion: s.allocateTS()})

	startTS = s.allocateTS()
	measureCommand(s, "Flush", s.KvFlush, &kvrpcpb.FlushRequest{Context: s.context, Mutations: prewrite.Mutations, PrimaryKey: s.keys[0], StartTs: startTS, Generation: 1})
	s.requireRows(measureCommand(s, "BufferBatchGet", s.KvBufferBatchGet, &kvrpcpb.BufferBatchGetRequest{Context: s.context, Keys: s.keys, Version: startTS}).Pairs, 1)
	measureCommand(s, "BatchRollback", s.KvBatchRollback, &kvrpcpb.BatchRollbackRequest{Context: s.context, Keys: s.keys, StartVersion: startTS})

	// Two transactions lock alternate keys.
	region := *s.context
	for parity := range byte(2) {
		prewrite = s.buildRowPrewrite(kvrpcpb.Op_Put, 2)
		prewrite.Mutations = slices.DeleteFunc(prewrite.Mutations, func(mutation *kvrpcpb.Mutation) bool { return mutation.Key[len(mutation.Key)-1]%2 == parity })
		requireSuccess(s, s.KvPrewrite, prewrite)
		region.CommittedLocks = append(region.CommittedLocks, prewrite.StartVersion)
	}
	s.measureReads(" through committed locks", &region, s.allocateTS(), 2)
	measureCommand(s, "ResolveLock that commits", s.KvResolveLock,
		&kvrpcpb.ResolveLockRequest{Context: s.context, StartVersion: prewrite.StartVersion, CommitVersion: s.allocateTS()})
}

func (s *commandScript) measureRawCommands() {
	var pairs []*kvrpcpb.KvPair
	var ranges []*kvrpcpb.KeyRange
	for index, key := range s.keys {
		pairs, ranges = append(pairs, &kvrpcpb.KvPair{Key: key, Value: s.encodeRow(index, 0)}), append(ranges, &kvrpcpb.KeyRange{StartKey: key, EndKey: kv.KeyAfter(key)})
	}
	key, value, span := pairs[0].Key, pairs[0].Value, s.table.GetRange()
	measureCommand(s, "RawPut", s.RawPut, &kvrpcpb.RawPutRequest{Context: s.context, Key: key, Value: value})
	measureCommand(s, "RawBatchPut", s.RawBatchPut, &kvrpcpb.RawBatchPutRequest{Context: s.context, Pairs: pairs})
	measureCommand(s, "RawCompareAndSwap", s.RawCompareAndSwap, &kvrpcpb.RawCASRequest{Context: s.context, Key: key, Value: value, PreviousValue: value})
	measureCommand(s, "RawGet", s.RawGet, &kvrpcpb.RawGetRequest{Context: s.context, Key: key})
	s.requireRows(measureCommand(s, "RawBatchGet", s.RawBatchGet, &kvrpcpb.RawBatchGetRequest{Context: s.context, Keys: s.keys}).Pairs, 0)
	s.requireRows(measureCommand(s, "RawScan", s.RawScan, &kvrpcpb.RawScanRequest{Context: s.context, Limit: math.MaxInt32}).Kvs, 0)
	s.requireRows(measureCommand(s, "RawBatchScan", s.RawBatchScan, &kvrpcpb.RawBatchScanRequest{Context: s.context, Ranges: ranges, EachLimit: 1}).Kvs, 0)
	measureCommand(s, "RawChecksum", s.RawChecksum, &kvrpcpb.RawChecksumRequest{Context: s.context, Ranges: ranges})
	measureCommand(s, "RawDelete", s.RawDelete, &kvrpcpb.RawDeleteRequest{Context: s.context, Key: key})
	measureCommand(s, "RawBatchDelete", s.RawBatchDelete, &kvrpcpb.RawBatchDeleteRequest{Context: s.context, Keys: s.keys[:s.keyCount/2]})
	measureCommand(s, "RawDeleteRange", s.RawDeleteRange, &kvrpcpb.RawDeleteRangeRequest{Context: s.context, StartKey: span.Start, EndKey: span.End})
}

func (s *commandScript) measureRangeCommands() {
	span, middle := s.table.GetRange(), s.keys[s.keyCount/2]
	measureCommand(s, "DeleteRange", s.KvDeleteRange, &kvrpcpb.DeleteRangeRequest{Context: s.context, StartKey: span.Start, EndKey: s.keys[s.keyCount/4]})
	measureCommand(s, "UnsafeDestroyRange", s.UnsafeDestroyRange, &kvrpcpb.UnsafeDestroyRangeRequest{StartKey: span.Start, EndKey: middle})
	measureCommand(s, "SplitRegion", s.SplitRegion, &kvrpcpb.SplitRegionRequest{Context: s.context, SplitKeys: s.keys})
}
