package coprocessor_test

import (
	"bytes"
	"sync/atomic"
	"testing"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

// Each query must have the reply and the statistics that it has on whole rows.
func TestQueriesReadOnlyTheWideRowsThatTheyNeed(t *testing.T) {
	const rowCount, chunksPerRow, chunkTable = 40, 2, 'c'
	blobType := sqltype.FieldType{Code: sqltype.TypeBlob, Kind: sqltype.KindString, CollationID: 63}
	columns := []plan.Column{{ID: 1, Type: blobType}, {ID: 2, Type: intType}}
	var chunkCount atomic.Int64
	db := faultkv.Wrap(memkv.New())
	db.FailRead(func(queries []kv.Query) bool {
		for _, query := range queries {
			if bytes.HasPrefix(query.Begin, []byte{chunkTable}) && bytes.Contains(query.Begin, []byte("_r")) {
				chunkCount.Add(1)
			}
		}
		return false
	}, nil)
	start := func(db kv.DB, inlineValueBytes int) (client clusterClient, timestamps []uint64) {
		client = clusterClient{testcluster.Start(t, testcluster.Options{DB: db, AdapterCount: 1, ConfigureAdapter: func(_ int, config *adapter.Config) {
			// This size turns the chunk cache off, so each load is a store read.
			config.Engine.InlineValueBytes, config.Engine.CacheBytes = inlineValueBytes, 1
		}}).NewClient(), t}
		for version := range int64(2) {
			writes := map[string][]byte{}
			for handle := range int64(rowCount) {
				blob := bytes.Repeat([]byte{byte(handle), byte(version)}, 10_000)
				writes[string(getRowKey(handle))] = plan.EncodeRowV2(columns, []sqltype.Value{{Bytes: blob}, {Int: handle + version}})
			}
			client.commit(writes)
			timestamps = append(timestamps, client.getTimestamp())
		}
		return client, timestamps
	}
	client, timestamps := start(db, 4096)
	reference, referenceTimestamps := start(memkv.New(), 30_000)

	number := plan.NewColumnReference(1, intType)
	isAbove := func(operand *tipb.Expr) *tipb.Expr {
		return plan.NewCall(tipb.ScalarFuncSig_GTInt, intType, operand, plan.NewConstant(intType, sqltype.Value{Int: 35}))
	}
	selectAll := func(conditions ...*tipb.Expr) *tipb.DAGRequest {
		return plan.NewDAG(2, plan.NewTableScan(false, columns...), plan.NewSelection(conditions...))
	}
	hasNullBlob := plan.NewCall(tipb.ScalarFuncSig_StringIsNull, intType, plan.NewColumnReference(0, blobType))
	var points []*wire.KeyRange
	for handle := range int64(rowCount) {
		points = append(points, getRowRange(handle, handle+1)...)
	}
	for name, test := range map[string]struct {
		dag *tipb.DAGRequest
		// loadedRowCounts has an element for each version.
		loadedRowCounts [2]int64
	}{
		"short column":             {plan.NewDAG(1, plan.NewTableScan(true, columns[1])), [2]int64{0, 0}},
		"all columns":              {plan.NewDAG(2, plan.NewTableScan(false, columns...)), [2]int64{rowCount, rowCount}},
		"comparison":               {selectAll(isAbove(number)), [2]int64{4, 5}},
		"comparison, then blob":    {selectAll(isAbove(number), hasNullBlob), [2]int64{4, 5}},
		"blob, then comparison":    {selectAll(hasNullBlob, isAbove(number)), [2]int64{rowCount, rowCount}},
		"function of short column": {selectAll(isAbove(plan.NewCall(tipb.ScalarFuncSig_AbsInt, intType, number))), [2]int64{rowCount, rowCount}},
	} {
		for _, ranges := range [][]*wire.KeyRange{getRowRange(0, rowCount), points} {
			for version, loadedRowCount := range test.loadedRowCounts {
				request := newDAGRequest(t, test.dag)
				request.Ranges, request.StartTs = ranges, referenceTimestamps[version]
				expected := reference.send(request)
				request.StartTs = timestamps[version]
				chunkCount.Store(0)
				actual := client.send(request)
				require.Empty(t, expected.OtherError, name)
				require.Equal(t, expected.Data, actual.Data, name)
				require.Equal(t, expected.ExecDetailsV2.ScanDetailV2, actual.ExecDetailsV2.ScanDetailV2, name)
				require.Equal(t, chunksPerRow*loadedRowCount, chunkCount.Load(), "%s, version %d, %d ranges", name, version, len(ranges))
			}
		}
	}
}
