package main

import (
	"bytes"
	"cmp"
	"context"
	"hash/crc64"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// TiDB's defaults.
const (
	queryWorkerCount = 15
	sampleRowCount   = 110_000
	bucketCount      = 256
	sketchSize       = 10_000
	topValueCount    = 100
)

// filterCategoryCount of the categories pass the filter.
const filterCategoryCount = 5

var (
	intType      = sqltype.NewFieldType(sqltype.TypeLongLong, sqltype.FlagNotNull)
	decimalType  = sqltype.NewFieldType(sqltype.TypeDecimal, 0)
	handleColumn = plan.Column{ID: 1, Type: intType, IsHandle: true}
)

func describeColumn(position int) plan.Column {
	return plan.Column{ID: int64(position + 2), Type: intType}
}

// getQueryRange returns the keys of all rows. The coprocessor would take GetRange, a prefix and its successor, for one key.
func (v *view) getQueryRange() table.KeyRange {
	return table.KeyRange{Start: v.EncodeKey(math.MinInt64), End: v.GetRange().End}
}

type marshaler interface{ Marshal() ([]byte, error) }

// cachedReply is an entry of TiDB's coprocessor cache.
type cachedReply struct {
	version uint64
	data    []byte
}

// query is a request for all regions of keys.
type query struct {
	requestType int64
	body        marshaler
	keys        table.KeyRange
	// cache, if set, holds replies by the range of their request.
	cache map[[2]string]cachedReply
	// mutex guards cache.
	mutex sync.Mutex
}

// execute returns the replies of all regions in key order.
func (q *query) execute(ctx context.Context, v *view) ([][]byte, error) {
	data, err := q.body.Marshal()
	if err != nil {
		return nil, err
	}
	locations, err := v.frontend.Store.GetRegionCache().LocateKeyRange(txnclient.NewBackoffer(ctx), q.keys.Start, q.keys.End)
	if err != nil {
		return nil, err
	}
	replies := make([][][]byte, len(locations))
	err = repeat(int64(len(locations)), queryWorkerCount, func(ctx context.Context, index int64) (err error) {
		part := q.keys
		if index > 0 {
			part.Start = locations[index-1].EndKey
		}
		if int(index) < len(locations)-1 {
			part.End = locations[index].EndKey
		}
		replies[index], err = q.executePart(ctx, v, data, part)
		return err
	})(ctx)
	return slices.Concat(replies...), err
}

// executePart returns one reply, or several if the region of part has split.
func (q *query) executePart(ctx context.Context, v *view, data []byte, part table.KeyRange) (replies [][]byte, _ error) {
	cacheKey := [2]string{string(part.Start), string(part.End)}
	q.mutex.Lock()
	cached := q.cache[cacheKey]
	q.mutex.Unlock()
	for cursor := v.getSnapshot().NewQuery(ctx, part, false); !cursor.IsDone(); cached.version = 0 {
		response, err := cursor.ReadNextRegion(coprocessor.Request{
			Tp: q.requestType, Data: data, IsCacheEnabled: q.cache != nil, CacheIfMatchVersion: cached.version})
		if err != nil {
			return nil, err
		}
		if response.IsCacheHit {
			return [][]byte{cached.data}, nil
		}
		replies = append(replies, response.Data)
		if q.cache != nil && response.CanBeCached && len(replies) == 1 && cursor.IsDone() {
			q.mutex.Lock()
			q.cache[cacheKey] = cachedReply{response.CacheLastVersion, response.Data}
			q.mutex.Unlock()
		}
	}
	return replies, nil
}

// selection is a DAG request whose output has the types of schema.
type selection struct {
	query
	schema []sqltype.FieldType
}

func newSelection(keys table.KeyRange, schema []sqltype.FieldType, executors ...*tipb.Executor) *selection {
	return &selection{query{requestType: frontend.RequestTypeDAG, body: plan.NewDAG(len(schema), executors...), keys: keys}, schema}
}

// checkRows returns the read that passes the rows of all regions to check, with decimals converted to integers.
func (s *selection) checkRows(v *view, check func(rows [][]int64) error) read {
	return func(ctx context.Context, _ int64) error {
		replies, err := s.execute(ctx, v)
		if err != nil {
			return err
		}
		var rows [][]int64
		for _, reply := range replies {
			result, err := frontend.DecodeSelectResponse(reply)
			if err != nil {
				return err
			}
			decoded, err := plan.DecodeDatumRows(result.Chunks, s.schema)
			if err != nil {
				return measure.Violationf("query at %d: %v", v.timestamp, err)
			}
			for _, values := range decoded {
				row := make([]int64, len(values))
				for index, value := range values {
					if row[index] = value.Int; s.schema[index].Kind == sqltype.KindDecimal {
						row[index], _ = value.Decimal.ToInt() // an overflow fails the check
					}
				}
				rows = append(rows, row)
			}
		}
		return check(rows)
	}
}

func checkRowsEqual(actual, expected [][]int64) error {
	if !slices.EqualFunc(actual, expected, slices.Equal) {
		return measure.Violationf("the query returned %d rows, expected %d: they start with %v and %v",
			len(actual), len(expected), actual[:min(len(actual), limitRowCount)], expected[:min(len(expected), limitRowCount)])
	}
	return nil
}

func newCount(keys table.KeyRange, scan *tipb.Executor) *selection {
	count := plan.NewAggregate(tipb.ExprType_Count, intType, plan.NewConstant(intType, sqltype.Value{Int: 1}))
	return newSelection(keys, []sqltype.FieldType{intType}, scan, plan.NewAggregation(nil, count))
}

func (s *selection) checkCount(v *view) read {
	return s.checkRows(v, func(rows [][]int64) error {
		var count int64
		for _, row := range rows {
			count += row[0]
		}
		return checkEqual("COUNT(*)", count, v.endID-v.firstID)
	})
}

func countRows(v *view, _ string) read {
	return newCount(v.getQueryRange(), plan.NewTableScan(false, handleColumn)).checkCount(v)
}

func countRowsWithCache(v *view, _ string) read {
	count := newCount(v.getQueryRange(), plan.NewTableScan(false, handleColumn))
	count.cache = map[[2]string]cachedReply{}
	return count.checkCount(v)
}

func countIndexEntries(v *view, _ string) read {
	return newCount(v.indexes[0].GetRange(), plan.NewIndexScan(false, describeColumn(v.indexedColumns[0]))).checkCount(v)
}

// filterRows is SELECT category, version, handle WHERE category < filterCategoryCount.
func filterRows(v *view, _ string) read {
	var expected [][]int64
	for rowID := v.firstID; rowID < v.endID; rowID++ {
		if category := v.makeRow(rowID).Columns[categoryColumn]; category < filterCategoryCount {
			expected = append(expected, []int64{category, v.version, rowID})
		}
	}
	condition := plan.NewCall(tipb.ScalarFuncSig_LTInt, intType,
		plan.NewColumnReference(0, intType), plan.NewConstant(intType, sqltype.Value{Int: filterCategoryCount}))
	return newSelection(v.getQueryRange(), []sqltype.FieldType{intType, intType, intType},
		plan.NewTableScan(false, describeColumn(categoryColumn), describeColumn(versionColumn), handleColumn), plan.NewSelection(condition),
	).checkRows(v, func(rows [][]int64) error { return checkRowsEqual(rows, expected) })
}

// sumByCategory is SELECT SUM(ascending), category GROUP BY category.
func sumByCategory(v *view, _ string) read {
	expected := map[int64]int64{}
	for rowID := v.firstID; rowID < v.endID; rowID++ {
		expected[v.makeRow(rowID).Columns[categoryColumn]] += rowID
	}
	sum := plan.NewAggregate(tipb.ExprType_Sum, decimalType, plan.NewColumnReference(1, intType))
	return newSelection(v.getQueryRange(), []sqltype.FieldType{decimalType, intType},
		plan.NewTableScan(false, describeColumn(categoryColumn), describeColumn(ascendingColumn)),
		plan.NewAggregation([]*tipb.Expr{plan.NewColumnReference(0, intType)}, sum),
	).checkRows(v, func(rows [][]int64) error {
		sums := map[int64]int64{}
		for _, row := range rows {
			sums[row[1]] += row[0]
		}
		if !maps.Equal(sums, expected) {
			return measure.Violationf("the sums by category are %v, expected %v", sums, expected)
		}
		return nil
	})
}

// findTopRows is SELECT random, version ORDER BY random LIMIT limitRowCount.
func findTopRows(v *view, _ string) read {
	keepTop := func(rows [][]int64) [][]int64 {
		slices.SortFunc(rows, func(left, right []int64) int { return cmp.Compare(left[0], right[0]) })
		return rows[:min(len(rows), limitRowCount)]
	}
	var expected [][]int64
	for rowID := v.firstID; rowID < v.endID; rowID++ {
		expected = keepTop(append(expected, []int64{v.makeRow(rowID).Columns[randomColumn], v.version}))
	}
	return newSelection(v.getQueryRange(), []sqltype.FieldType{intType, intType},
		plan.NewTableScan(false, describeColumn(randomColumn), describeColumn(versionColumn)),
		plan.NewTopN(limitRowCount, &tipb.ByItem{Expr: plan.NewColumnReference(0, intType)}),
	).checkRows(v, func(rows [][]int64) error { return checkRowsEqual(keepTop(rows), expected) })
}

// visitReplies executes q and decodes each region's reply as a Reply.
func visitReplies[Reply any, Pointer interface {
	*Reply
	Unmarshal([]byte) error
}](ctx context.Context, v *view, q *query, visit func(Pointer) error) error {
	replies, err := q.execute(ctx, v)
	for index := 0; err == nil && index < len(replies); index++ {
		reply := Pointer(new(Reply))
		if err = reply.Unmarshal(replies[index]); err == nil {
			err = visit(reply)
		}
		if err != nil {
			return measure.Violationf("%T at %d: %v", reply, v.timestamp, err)
		}
	}
	return err
}

// analyzeTable samples the integer columns, and checks the row count and every sample.
func analyzeTable(v *view, _ string) read {
	columns, schema := []plan.Column{handleColumn}, slices.Repeat([]sqltype.FieldType{intType}, 1+columnCount)
	for position := range columnCount {
		columns = append(columns, describeColumn(position))
	}
	sampleRate := min(1, sampleRowCount/float64(v.rowCount))
	q := &query{requestType: frontend.RequestTypeAnalyze, keys: v.getQueryRange(), body: &tipb.AnalyzeReq{Tp: tipb.AnalyzeType_TypeFullSampling,
		ColReq: &tipb.AnalyzeColumnsReq{BucketSize: bucketCount, SketchSize: sketchSize, SampleRate: &sampleRate, ColumnsInfo: plan.NewColumnInfos(columns...)}}}
	return func(ctx context.Context, _ int64) error {
		var count, sampleCount int64
		err := visitReplies(ctx, v, q, func(reply *tipb.AnalyzeColumnsResp) error {
			count += reply.RowCollector.GetCount()
			var datums []byte
			for _, sample := range reply.RowCollector.GetSamples() {
				datums = append(datums, bytes.Join(sample.Row, nil)...)
			}
			samples, err := plan.DecodeDatumRows([]tipb.Chunk{{RowsData: datums}}, schema)
			for index := 0; err == nil && index < len(samples); index++ {
				row := table.Row{ID: samples[index][0].Int, Size: v.rowBytes}
				for position, value := range samples[index][1:] {
					row.Columns[position] = value.Int
				}
				err, sampleCount = v.checkRow(row, row.ID), sampleCount+1
			}
			return err
		})
		// Below a rate of 1 the margin is over 30 standard deviations.
		if expected := sampleRate * float64(count); err == nil && float64(sampleCount) < 0.9*expected {
			return measure.Violationf("the analysis has %d samples, expected about %.0f", sampleCount, expected)
		}
		return cmp.Or(err, checkEqual("the analyzed row count", count, v.endID-v.firstID))
	}
}

// analyzeIndex checks the histogram's counts of entries and of distinct values.
func analyzeIndex(v *view, _ string) read {
	q := &query{requestType: frontend.RequestTypeAnalyze, keys: v.indexes[0].GetRange(), body: &tipb.AnalyzeReq{Tp: tipb.AnalyzeType_TypeIndex,
		IdxReq: &tipb.AnalyzeIndexReq{BucketSize: bucketCount, NumColumns: 1, SketchSize: sketchSize,
			CmsketchDepth: new(int32(5)), CmsketchWidth: new(int32(2048)), TopNSize: new(int32(topValueCount)), Version: new(int32(2))}}}
	return func(ctx context.Context, _ int64) error {
		var count, distinctCount int64
		err := visitReplies(ctx, v, q, func(reply *tipb.AnalyzeIndexResp) error {
			if buckets := reply.Hist.GetBuckets(); len(buckets) > 0 {
				count, distinctCount = count+buckets[len(buckets)-1].Count, distinctCount+reply.Hist.Ndv
			}
			return nil
		})
		return cmp.Or(err, checkEqual("the analyzed entry count", count, v.endID-v.firstID), checkEqual("the count of distinct values", distinctCount, count))
	}
}

func checksumTable(v *view, _ string) read {
	var expected uint64
	polynomial := crc64.MakeTable(crc64.ECMA)
	for rowID := v.firstID; rowID < v.endID; rowID++ {
		expected ^= crc64.Checksum(v.EncodeRow(v.EncodeKey(rowID), new(v.makeRow(rowID))), polynomial)
	}
	q := &query{requestType: frontend.RequestTypeChecksum, keys: v.getQueryRange(), body: &tipb.ChecksumRequest{}}
	return func(ctx context.Context, _ int64) error {
		var checksum uint64
		err := visitReplies(ctx, v, q, func(reply *tipb.ChecksumResponse) error { checksum ^= reply.Checksum; return nil })
		return cmp.Or(err, checkEqual("the checksum", checksum, expected))
	}
}
