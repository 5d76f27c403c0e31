package comparison

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/executor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

const batchRecordPath = "testdata/tikv_batches.txt"

// listBatchCases returns plans whose executors choose the size of the scan's batches, over several batches of rows.
func listBatchCases() (cases []*testCase) {
	const tableID, handleCount = 2000, 2500
	var pairs []scan.Pair
	for handle := range int64(handleCount) {
		pairs = append(pairs, scan.Pair{Key: codec.EncodeRowKey(tableID, handle), Value: []byte{0}})
	}
	addCase := func(name string, executors ...*tipb.Executor) {
		cases = append(cases, newMalformedCase(name, func(c *testCase) {
			c.pairs, c.dag.Executors, c.dag.CollectRangeCounts = pairs, append(c.dag.Executors[:1], executors...), new(true)
			c.request.Ranges = []*wire.KeyRange{{Start: pairs[0].Key, End: pairs[700].Key}, {Start: pairs[710].Key, End: pairs[handleCount-1].Key}}
		}))
	}
	intType := plantest.ParseType("int")
	handle := plan.NewColumnReference(0, intType)
	for _, groupSize := range []int64{1, 7, 1500} {
		key := plan.NewCall(tipb.ScalarFuncSig_IntDivideInt, intType, handle, plan.NewConstant(intType, sqltype.Value{Int: groupSize}))
		prefix := fmt.Sprintf("groups of %d, ", groupSize)
		streamAggregation, topN := plan.NewAggregation([]*tipb.Expr{key}), plan.NewTopN(2, &tipb.ByItem{Expr: handle, Desc: true})
		streamAggregation.Tp, topN.TopN.PartitionBy = tipb.ExecType_TypeStreamAgg, []*tipb.ByItem{{Expr: key}}
		addCase(prefix+"hash aggregation", plan.NewAggregation([]*tipb.Expr{key}))
		addCase(prefix+"stream aggregation", streamAggregation)
		addCase(prefix+"limit before stream aggregation", plan.NewLimit(1100), streamAggregation)
		addCase(prefix+"limit after stream aggregation", streamAggregation, plan.NewLimit(200))
		addCase(prefix+"partitioned TopN", topN)
		for _, rowLimit := range []uint64{0, 5, 32, 200} {
			limit := plan.NewLimit(rowLimit)
			limit.Limit.TruncateKeyExpr = []*tipb.Expr{key}
			addCase(fmt.Sprint(prefix, "truncate key, limit ", rowLimit), limit)
			addCase(fmt.Sprint(prefix, "selection, truncate key, limit ", rowLimit), plan.NewSelection(handle), limit)
		}
	}
	return cases
}

// describeBatchCases returns one line for each case: a digest of the unary answer for each paging size, and of each streamed message.
func describeBatchCases(sendUnary func(*testCase) *wire.Response, sendStream func(*testCase) []*wire.Response) string {
	lines := []string{"# Answers of TiKV v8.5.8. Rewrite with -run RecordedBatchesEqualRunningTiKV -record."}
	for _, c := range listBatchCases() {
		line := c.family + ":"
		for _, c.request.PagingSize = range []uint64{5, 100, 0} {
			if c.request.PagingSize == 0 || c.dag.Executors[1].TopN == nil { // See countPartitionedPageRows.
				line += " " + computeDigest(c.describeAnswer(sendUnary(c)))
			}
		}
		for _, response := range sendStream(c) {
			message := decodeMessage[tipb.StreamResponse](response.Data)
			line += fmt.Sprintf(" %v/%s", message.OutputCounts, computeDigest(fmt.Sprint(response.Range, message.Error, crc32.ChecksumIEEE(message.Data))))
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n") + "\n"
}

// countPartitionedPageRows returns the scanned and the returned rows of the first page of a
// TopN in which each row is a partition. TiKV loses the last partition of the page's range.
func countPartitionedPageRows(t *testing.T, sendUnary func(*testCase) *wire.Response) [2]int {
	cases := listBatchCases()
	c := cases[slices.IndexFunc(cases, func(c *testCase) bool { return c.family == "groups of 1, partitioned TopN" })]
	c.request.PagingSize = 100
	response := sendUnary(c)
	require.Greater(t, string(response.Range.End), string(c.pairs[1033].Key), "the range includes the 1,024th scanned row")
	rows := plantest.DecodeRows(decodeMessage[tipb.SelectResponse](response.Data), c.schema)
	return [2]int{int(response.ExecDetailsV2.ScanDetailV2.ProcessedVersions), len(rows)}
}

func TestPageOfPartitionedTopNHasItsLastPartition(t *testing.T) {
	require.Equal(t, [2]int{1024, 1024}, countPartitionedPageRows(t, (*testCase).evaluateLocally))
}

func TestBatchesEqualRecordedTiKV(t *testing.T) {
	record, err := os.ReadFile(batchRecordPath)
	require.NoError(t, err)
	require.Equal(t, string(record), describeBatchCases((*testCase).evaluateLocally, func(c *testCase) []*wire.Response {
		source := getTable().NewSource()
		source.Snapshot, source.Ranges = &plantest.Snapshot{Pairs: c.pairs}, c.request.Ranges
		pipeline, err := executor.NewPipeline(c.dag, source, 0)
		require.NoError(t, err)
		responses, err := pipeline.RunStream()
		require.NoError(t, err)
		return responses
	}))
}

func TestRecordedBatchesEqualRunningTiKV(t *testing.T) {
	server := startReferenceServer(t, listBatchCases()[0].pairs...)
	sendUnary := func(c *testCase) *wire.Response {
		response, err := server.sendRequest(t.Context(), c.request)
		require.NoError(t, err, c.family)
		require.Empty(t, response.OtherError, c.family)
		require.Nil(t, decodeMessage[tipb.SelectResponse](response.Data).Error, c.family)
		return response
	}
	require.Equal(t, [2]int{1024, 1023}, countPartitionedPageRows(t, sendUnary))
	answers := describeBatchCases(sendUnary, func(c *testCase) (responses []*wire.Response) {
		stream, err := server.client.CoprocessorStream(t.Context(), c.request)
		require.NoError(t, err, c.family)
		for response, err := stream.Recv(); !errors.Is(err, io.EOF); response, err = stream.Recv() {
			require.NoError(t, err, c.family)
			responses = append(responses, response)
		}
		return responses
	})
	if *records {
		require.NoError(t, os.WriteFile(batchRecordPath, []byte(answers), 0o644))
	}
	record, err := os.ReadFile(batchRecordPath)
	require.NoError(t, err)
	require.Equal(t, string(record), answers)
}
