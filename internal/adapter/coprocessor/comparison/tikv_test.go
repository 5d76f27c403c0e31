package comparison

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/pddouble/tikvtest"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

var (
	caseCount = flag.Int("cases", recordedCaseCount, "cases for each signature in the comparison with a running TiKV")
	pdAddress = flag.String("tikv-pd", "", "PD address of a disposable TiKV cluster to use instead of starting one")
	records   = flag.Bool("record", false, "rewrite "+recordPath+" with the running TiKV's answers")
)

// referenceServer sends requests to the leader of the table's region. It bypasses
// client-go, whose retries would take a request that causes a panic to every node.
type referenceServer struct {
	client  tikvpb.TikvClient
	context kvrpcpb.Context
	readTS  uint64
}

// copyingCodec gives each response its own buffer. Response.Data refers to that
// buffer, which gRPC's default codec would reuse for another call.
type copyingCodec struct{}

func (copyingCodec) Name() string                        { return "proto" }
func (copyingCodec) Marshal(message any) ([]byte, error) { return message.(*wire.Request).Marshal() }

func (copyingCodec) Unmarshal(data []byte, message any) error {
	return message.(*wire.Response).Unmarshal(bytes.Clone(data))
}

func startReferenceServer(t *testing.T, extraPairs ...scan.Pair) *referenceServer {
	addresses := []string{*pdAddress}
	if *pdAddress == "" {
		addresses = tikvtest.Start(t, "--for-replay").PDAddresses
	}
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	client, err := txnkv.NewClient(addresses)
	require.NoError(t, err)
	defer client.Close()
	transaction, err := client.Begin()
	require.NoError(t, err)
	var keys [][]byte
	for _, pair := range slices.Concat(getTable().Pairs, extraPairs) {
		require.NoError(t, transaction.Set(pair.Key, pair.Value))
		keys = append(keys, pair.Key)
	}
	require.NoError(t, transaction.Commit(t.Context()))
	readTS, err := client.CurrentTimestamp(oracle.GlobalTxnScope)
	require.NoError(t, err)
	// client-go commits secondary keys in the background.
	require.Eventually(t, func() bool {
		locks, err := tikv.StoreProbe{KVStore: client.KVStore}.ScanLocks(t.Context(), keys[0], []byte("u"), readTS)
		return err == nil && len(locks) == 0
	}, time.Minute, 10*time.Millisecond)
	backoffer := tikv.NewBackofferWithVars(t.Context(), 60000, nil)
	location, err := client.GetRegionCache().LocateKey(backoffer, keys[0])
	require.NoError(t, err)
	leader, err := client.GetRegionCache().GetTiKVRPCContext(backoffer, location.Region, kv.ReplicaReadLeader, 0)
	require.NoError(t, err)
	connection, err := grpc.NewClient(leader.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.ForceCodec(copyingCodec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return &referenceServer{tikvpb.NewTikvClient(connection), kvrpcpb.Context{RegionId: leader.Meta.Id, RegionEpoch: leader.Meta.RegionEpoch, Peer: leader.Peer}, readTS}
}

func (s *referenceServer) sendRequest(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	request.Context, request.StartTs = new(s.context), s.readTS
	for ; ; time.Sleep(100 * time.Millisecond) {
		if response, err := s.client.Coprocessor(ctx, request); response.GetRegionError() == nil {
			return response, err
		}
	}
}

const (
	outcomeEqual   = "equal"
	outcomeLastBit = "last bit of a transcendental function"
)

// compareCase returns TiKV's answer and outcomeEqual, or the reason for a difference.
func (s *referenceServer) compareCase(t *testing.T, c *testCase) (expected, outcome string) {
	actual := c.describeAnswer(c.evaluateLocally())
	if defect := c.findTiKVDefect("panic"); defect != "" {
		return "", defect
	}
	response, err := s.sendRequest(t.Context(), c.request)
	if err != nil {
		t.Errorf("%s\nTiKV did not answer: %v", c.describeRequest(), err)
		require.NotEqual(t, codes.DeadlineExceeded, status.Code(err), "TiKV was not restarted")
		return "", "no answer"
	}
	if expected = c.describeAnswer(response); expected == actual {
		return expected, outcomeEqual
	} else if reason := c.explainDifference(response, expected, actual); reason != "" {
		return expected, reason
	}
	expectedLines, actualLines := strings.Split(expected, "\n"), strings.Split(actual, "\n")
	for len(expectedLines) > 1 && len(actualLines) > 1 && expectedLines[0] == actualLines[0] {
		expectedLines, actualLines = expectedLines[1:], actualLines[1:]
	}
	t.Errorf("%s\nTiKV:     %s\nkvbridge: %s", c.describeRequest(), expectedLines[0], actualLines[0])
	return expected, "unexplained"
}

func TestAnswersEqualRunningTiKV(t *testing.T) {
	server, outcomeCounts := startReferenceServer(t), map[string]int{}
	var mutex sync.Mutex
	record := fmt.Sprintf(recordHeader, time.Now().UTC().Format(time.RFC3339))
	for _, family := range listFamilies() {
		t.Run(family, func(t *testing.T) {
			if !*records {
				t.Parallel()
			}
			digests := ""
			for seed := range *caseCount * max(familyWeights[family], 1) {
				expected, outcome := server.compareCase(t, generateCase(family, seed))
				mutex.Lock()
				outcomeCounts[outcome]++
				mutex.Unlock()
				if outcome == outcomeEqual && *records {
					digests += computeDigest(expected)
				} else if *records {
					digests += omittedDigest
				}
			}
			if *records {
				record += family + " " + digests + "\n"
			}
		})
	}
	t.Cleanup(func() {
		for _, outcome := range slices.Sorted(maps.Keys(outcomeCounts)) {
			t.Logf("%9d %s", outcomeCounts[outcome], outcome)
		}
		require.LessOrEqual(t, outcomeCounts[outcomeLastBit], 1+*caseCount/100, "too many differences to be the C library's rounding errors")
	})
	if *records && !t.Failed() {
		require.NoError(t, os.WriteFile(recordPath, []byte(record), 0o644))
	}
}

func TestConversionsOfAllCodePointsEqualRunningTiKV(t *testing.T) {
	const blockSize = 256
	server := startReferenceServer(t)
	for first := rune(0); first <= utf8.MaxRune; first += blockSize {
		var text []byte
		for offset := range rune(blockSize) {
			text = utf8.AppendRune(text, first+offset)
		}
		for _, charset := range []string{"utf8mb4", "gbk", "gb18030"} {
			textType := plantest.ParseType("varchar")
			textType.Charset = charset
			constant := plan.NewConstant(textType, sqltype.Value{Bytes: text})
			encoded := plan.NewCall(tipb.ScalarFuncSig_ToBinary, textType, constant)
			for _, call := range []*tipb.Expr{
				plan.NewCall(tipb.ScalarFuncSig_LowerUTF8, textType, constant), plan.NewCall(tipb.ScalarFuncSig_UpperUTF8, textType, constant),
				encoded, plan.NewCall(tipb.ScalarFuncSig_FromBinary, textType, encoded),
			} {
				server.compareConstantCall(t, call)
			}
			for code := first; 0x8000 <= code && code < min(first+blockSize, 0x10000); code++ {
				server.compareConstantCall(t, plan.NewCall(tipb.ScalarFuncSig_FromBinary, textType, newStringConstant(string([]byte{byte(code >> 8), byte(code)}))))
			}
		}
	}
}

func (s *referenceServer) compareConstantCall(t *testing.T, call *tipb.Expr) {
	c := generateCase("PI", 0)
	c.family, c.dag.Executors[1], c.schema = call.FieldType.Charset, plan.NewProjection(call), getResultTypes(call)
	c.request.Data, _ = c.dag.Marshal()
	s.compareCase(t, c)
}
