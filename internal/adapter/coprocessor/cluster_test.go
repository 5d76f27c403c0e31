package coprocessor_test

import (
	"errors"
	"io"
	"testing"
	"time"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"
	txnprobe "github.com/tikv/client-go/v2/txnkv/transaction"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/collation"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

// clusterClient sends requests through unchanged client-go.
type clusterClient struct {
	*txnkv.Client
	t *testing.T
}

func startCluster(t *testing.T, adapterCount int, splitKeys ...[]byte) clusterClient {
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	client := clusterClient{testcluster.Start(t, testcluster.Options{AdapterCount: adapterCount}).NewClient(), t}
	_, err := client.SplitRegions(t.Context(), splitKeys, false, nil)
	require.NoError(t, err)
	return client
}

func (c clusterClient) newBackoffer() *tikv.Backoffer {
	return tikv.NewBackofferWithVars(c.t.Context(), 60000, nil)
}

func (c clusterClient) locate(key []byte) tikv.RegionVerID {
	location, err := c.GetRegionCache().LocateKey(c.newBackoffer(), key)
	require.NoError(c.t, err)
	return location.Region
}

// sendToKey retries region errors.
func (c clusterClient) sendToKey(key []byte, request *tikvrpc.Request) any {
	for backoffer := c.newBackoffer(); ; {
		reply, err := c.SendReq(backoffer, request, c.locate(key), tikv.ReadTimeoutMedium)
		require.NoError(c.t, err)
		regionError, err := reply.GetRegionError()
		require.NoError(c.t, err)
		if regionError == nil {
			return reply.Resp
		}
		require.NoError(c.t, backoffer.Backoff(tikv.BoRegionMiss(), errors.New(regionError.String())))
	}
}

func (c clusterClient) sendWithContext(request *wire.Request, context kvrpcpb.Context) *wire.Response {
	return c.sendToKey(request.Ranges[0].Start, tikvrpc.NewRequest(tikvrpc.CmdCop, request, context)).(*wire.Response)
}

func (c clusterClient) send(request *wire.Request) *wire.Response {
	return c.sendWithContext(request, kvrpcpb.Context{})
}

func (c clusterClient) getTimestamp() uint64 {
	ts, err := c.CurrentTimestamp(oracle.GlobalTxnScope)
	require.NoError(c.t, err)
	return ts
}

func (c clusterClient) commit(writes map[string][]byte) (startTS, commitTS uint64) {
	transaction, err := c.Begin()
	require.NoError(c.t, err)
	for key, value := range writes {
		if value == nil {
			require.NoError(c.t, transaction.Delete([]byte(key)))
		} else {
			require.NoError(c.t, transaction.Set([]byte(key), value))
		}
	}
	require.NoError(c.t, transaction.Commit(c.t.Context()))
	commitTS = txnprobe.TxnProbe{KVTxn: transaction}.GetCommitTS()
	// client-go commits secondary keys in the background.
	require.Eventually(c.t, func() bool {
		keys := plantest.GetTableRange()[0]
		locks, err := tikv.StoreProbe{KVStore: c.KVStore}.ScanLocks(c.t.Context(), keys.Start, keys.End, commitTS)
		return err == nil && len(locks) == 0
	}, time.Minute, 5*time.Millisecond)
	return transaction.StartTS(), commitTS
}

func TestRandomPlansThroughClientGo(t *testing.T) {
	for name, maxBatchSize := range map[string]uint{"batched": 128, "unary": 0, "unicode_ci": 128} {
		t.Run(name, func(t *testing.T) {
			if name == "unicode_ci" {
				// It orders stringValues as general_ci does.
				stringValues.fieldType.CollationID = collation.UTF8MB4UnicodeID
				t.Cleanup(func() { stringValues.fieldType.CollationID = collation.UTF8MB4GeneralID })
			}
			t.Cleanup(config.UpdateGlobal(func(global *config.Config) { global.TiKVClient.MaxBatchSize = maxBatchSize }))
			boundaries := [][]byte{
				nil, codec.AppendIntDatum(codec.EncodeIndexPrefix(plantest.TableID, 1), 2, false), codec.EncodeRowKey(plantest.TableID, 130), nil,
			}
			client, table := startCluster(t, 2, boundaries[1:3]...), newRandomTable(2)
			table.writeHistory(t, client.commit)
			table.checkPlans(t, *planCount/10, boundaries, client.send)
		})
	}
}

func getRowKey(handle int64) []byte { return codec.EncodeRowKey(plantest.TableID, handle) }

func getRowRange(start, end int64) []*wire.KeyRange {
	return []*wire.KeyRange{{Start: getRowKey(start), End: getRowKey(end)}}
}

// startNumberCluster has the rows 1 to 20 in two regions that meet at row 11.
func startNumberCluster(t *testing.T) (clusterClient, *wire.Request) {
	client, writes := startCluster(t, 1, getRowKey(11)), map[string][]byte{}
	for _, pair := range newNumberTable(20).Pairs {
		writes[string(pair.Key)] = pair.Value
	}
	client.commit(writes)
	request := newDAGRequest(t, plan.NewDAG(1, numberScan))
	request.StartTs, request.Ranges = client.getTimestamp(), getRowRange(1, 11)
	return client, request
}

func (c clusterClient) prewriteRow(handle, number int64, startTS uint64) *kvrpcpb.PrewriteResponse {
	key, value := getRowKey(handle), plan.EncodeRowV2(numberColumns, []sqltype.Value{{Int: number}, {}})
	response := c.sendToKey(key, tikvrpc.NewRequest(tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Key: key, Value: value}}, PrimaryLock: key, StartVersion: startTS, LockTtl: 600000, UseAsyncCommit: true,
	})).(*kvrpcpb.PrewriteResponse)
	require.Empty(c.t, response.Errors)
	return response
}

func TestReadsFollowTheLockRulesOfScan(t *testing.T) {
	client, request := startNumberCluster(t)
	lockTS := client.getTimestamp()
	request.StartTs = client.getTimestamp()
	require.Len(t, decodeReply(t, client.send(request).Data, intType), 10)
	require.Greater(t, client.prewriteRow(3, -3, lockTS).MinCommitTs, request.StartTs, "the read raised max_ts")
	require.Nil(t, client.send(request).Locked, "the lock commits after this timestamp")

	request.StartTs = client.getTimestamp()
	for _, request.Ranges = range [][]*wire.KeyRange{getRowRange(3, 11), getRowRange(3, 4)} {
		require.Equal(t, lockTS, client.send(request).Locked.GetLockVersion())
		readFirst := func(context kvrpcpb.Context) int64 {
			return decodeReply(t, client.sendWithContext(request, context).Data, intType)[0][0].Int
		}
		require.EqualValues(t, 3, readFirst(kvrpcpb.Context{ResolvedLocks: []uint64{lockTS}}))
		require.EqualValues(t, -3, readFirst(kvrpcpb.Context{CommittedLocks: []uint64{lockTS}}))
		require.EqualValues(t, 3, readFirst(kvrpcpb.Context{IsolationLevel: kvrpcpb.IsolationLevel_RC}))
		require.Contains(t, client.sendWithContext(request, kvrpcpb.Context{IsolationLevel: kvrpcpb.IsolationLevel_RCCheckTS}).OtherError, "write conflict")
	}
	request.Data = marshal(t, plan.NewDAG(1, plan.NewTableScan(false, plan.Column{ID: codec.ColumnIDCommitTS, Type: intType})))
	require.NotNil(t, client.sendWithContext(request, kvrpcpb.Context{CommittedLocks: []uint64{lockTS}}).Locked, "a lock has no commit timestamp")
}

func TestAnalysisOfCommitTimestampsReportsACommittedLock(t *testing.T) {
	client, request := startNumberCluster(t)
	lockTS := client.getTimestamp()
	client.prewriteRow(3, -3, lockTS)
	request.Tp, request.StartTs = coprocessor.RequestTypeAnalyze, client.getTimestamp()
	for columnID, expectedLockTS := range map[int64]uint64{1: 0, codec.ColumnIDCommitTS: lockTS} {
		request.Data = marshal(t, &tipb.AnalyzeReq{Tp: tipb.AnalyzeType_TypeFullSampling, ColReq: &tipb.AnalyzeColumnsReq{
			ColumnsInfo: plan.NewColumnInfos(plan.Column{ID: columnID, Type: intType}), SampleSize: 10, SketchSize: 10,
		}})
		response := client.sendWithContext(request, kvrpcpb.Context{CommittedLocks: []uint64{lockTS}})
		require.Empty(t, response.OtherError)
		require.Equal(t, expectedLockTS, response.Locked.GetLockVersion(), "column %d", columnID)
	}
}

func TestStoreBatchedTasksThroughClientGo(t *testing.T) {
	client, request := startNumberCluster(t)
	second, err := client.GetRegionCache().GetTiKVRPCContext(client.newBackoffer(), client.locate(getRowKey(11)), 0, 0)
	require.NoError(t, err)
	staleEpoch := *second.Meta.RegionEpoch
	staleEpoch.Version--
	request.Tasks = []*wire.StoreBatchTask{
		{TaskId: 1, RegionId: second.Meta.Id, RegionEpoch: second.Meta.RegionEpoch, Peer: second.Peer, Ranges: getRowRange(11, 16)},
		{TaskId: 2, RegionId: second.Meta.Id, RegionEpoch: &staleEpoch, Peer: second.Peer, Ranges: getRowRange(11, 16)},
		{TaskId: 3, RegionId: second.Meta.Id, RegionEpoch: second.Meta.RegionEpoch, Peer: second.Peer, Ranges: getRowRange(1, 16)},
		{TaskId: 4, RegionId: second.Meta.Id, RegionEpoch: second.Meta.RegionEpoch, Peer: second.Peer, Ranges: getRowRange(1, 2)},
	}
	response := client.send(request)
	require.Len(t, decodeReply(t, response.Data, intType), 10)
	require.EqualValues(t, 10, response.ExecDetailsV2.ScanDetailV2.ProcessedVersions)
	require.Len(t, decodeReply(t, response.BatchResponses[0].Data, intType), 5)
	require.NotNil(t, response.BatchResponses[1].RegionError.GetEpochNotMatch())
	require.Nil(t, response.BatchResponses[1].ExecDetailsV2)
	require.Regexp(t, `^Request range exceeds bound, request range:\[74[0-9A-F]+, 74[0-9A-F]+\), physical bound:\[74[0-9A-F]+, \)$`, response.BatchResponses[2].OtherError)
	require.Regexp(t, `^unknown error ".* is out of \[region`, response.BatchResponses[3].OtherError)
}

func TestAnalyzeChecksumAndStreamThroughClientGo(t *testing.T) {
	client, request := startNumberCluster(t)
	stream := client.sendToKey(getRowKey(1), tikvrpc.NewRequest(tikvrpc.CmdCopStream, request)).(*tikvrpc.CopStreamResponse)
	defer stream.Close()
	require.Equal(t, request.Ranges[0], stream.Range)
	_, err := stream.Recv()
	require.ErrorIs(t, err, io.EOF)

	var checksum tipb.ChecksumResponse
	request.Tp, request.Data = coprocessor.RequestTypeChecksum, marshal(t, &tipb.ChecksumRequest{})
	require.NoError(t, checksum.Unmarshal(client.send(request).Data))
	require.EqualValues(t, 10, checksum.TotalKvs)

	var statistics tipb.AnalyzeColumnsResp
	request.Tp, request.Data = coprocessor.RequestTypeAnalyze, marshal(t, &tipb.AnalyzeReq{
		Tp: tipb.AnalyzeType_TypeFullSampling, ColReq: &tipb.AnalyzeColumnsReq{ColumnsInfo: plan.NewColumnInfos(numberColumns...), SampleSize: 4},
	})
	require.NoError(t, statistics.Unmarshal(client.send(request).Data))
	require.EqualValues(t, 10, statistics.RowCollector.Count)
	require.Len(t, statistics.RowCollector.Samples, 4)
}

func TestOnlyAChecksumPassesAFlashback(t *testing.T) {
	client, request := startNumberCluster(t)
	prepared := client.sendToKey(getRowKey(1), tikvrpc.NewRequest(tikvrpc.CmdPrepareFlashbackToVersion, &kvrpcpb.PrepareFlashbackToVersionRequest{
		StartKey: getRowKey(1), EndKey: getRowKey(11), StartTs: client.getTimestamp(), Version: request.StartTs,
	})).(*kvrpcpb.PrepareFlashbackToVersionResponse)
	require.Empty(t, prepared.Error)
	request.StartTs = client.getTimestamp()
	_, err := client.SendReq(client.newBackoffer(), tikvrpc.NewRequest(tikvrpc.CmdCop, request), client.locate(getRowKey(1)), tikv.ReadTimeoutMedium)
	require.ErrorContains(t, err, "flashback")

	var checksum tipb.ChecksumResponse
	request.Tp, request.Data = coprocessor.RequestTypeChecksum, marshal(t, &tipb.ChecksumRequest{})
	require.NoError(t, checksum.Unmarshal(client.send(request).Data))
	require.EqualValues(t, 10, checksum.TotalKvs)
}
