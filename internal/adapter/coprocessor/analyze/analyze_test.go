package analyze

import (
	"encoding/binary"
	"slices"
	"strconv"
	"testing"

	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
)

var unlimited = &plantest.Snapshot{}

func encodeVarint(number int) []byte {
	return binary.AppendVarint([]byte{codec.FlagVarint}, int64(number))
}

// The data sets and estimates are those of TiKV v8.5.8's sketch test.
func TestDistinctSketchEqualsTiKV(t *testing.T) {
	skew := func(index int) int {
		if index < 1000 {
			return 2 * min(index, 1)
		}
		return index + []int{1, 0, 0}[(index-1000)%3] + []int{2, 0, 0, 0, 0}[index%5]
	}
	for _, testCase := range []struct {
		getValue        func(int) int
		count, expected int
	}{{skew, 10000, 6232}, {skew, 100000, 73344}, {func(index int) int { return index }, 100000, 100480}} {
		sketch := newDistinctSketch(unlimited, 1000)
		for index := range testCase.count {
			require.NoError(t, sketch.insert(encodeVarint(testCase.getValue(index))))
		}
		require.Equal(t, testCase.expected, int(sketch.mask+1)*len(sketch.hashes))
	}
}

func TestFrequencySketchUsesTiKVsHash(t *testing.T) {
	sketch, err := newFrequencySketch(unlimited, 2, 2048)
	require.NoError(t, err)
	sketch.add([]byte("€"), 3)
	require.EqualValues(t, 3, sketch.message.Rows[0].Counters[0x59E3303A2FDD9555%2048])
	require.EqualValues(t, 3, sketch.message.Rows[1].Counters[(0x59E3303A2FDD9555+0x4F9D8BB3E4BC3164)%2048])
}

// The steps are those of TiKV v8.5.8's histogram test.
func TestHistogramMergesAsTiKV(t *testing.T) {
	built := newHistogram(unlimited, 3)
	for _, step := range []struct {
		values                            []int
		bucketCount, depth, distinctCount int64
	}{{[]int{0, 1, 2}, 3, 1, 3}, {[]int{3}, 2, 2, 4}, {[]int{3, 3, 3}, 2, 2, 4}, {[]int{4, 4, 4, 4}, 3, 2, 5}, {[]int{5}, 3, 4, 6}} {
		for _, value := range step.values {
			require.NoError(t, built.insert(encodeVarint(value)))
		}
		require.Equal(t, []int64{step.bucketCount, step.depth, step.distinctCount}, []int64{int64(len(built.message.Buckets)), built.bucketDepth, built.message.Ndv})
	}
	require.Equal(t, &tipb.Bucket{Count: 7, LowerBound: encodeVarint(0), UpperBound: encodeVarint(3), Repeats: 4, Ndv: new(int64)}, built.message.Buckets[0])
}

// collect returns the reply as a client decodes it.
func collect[Result any](t *testing.T, snapshot *plantest.Snapshot, request *tipb.AnalyzeReq) *Result {
	message, err := CollectStatistics(request, snapshot.NewSource())
	require.NoError(t, err)
	data, err := message.Marshal()
	require.NoError(t, err)
	result := new(Result)
	require.NoError(t, any(result).(interface{ Unmarshal([]byte) error }).Unmarshal(data))
	return result
}

func sumCounters(sketch *tipb.CMSketch) (sum uint32) {
	for _, counter := range sketch.Rows[0].Counters {
		sum += counter
	}
	return sum
}

func TestAnalyzeIndex(t *testing.T) {
	snapshot := &plantest.Snapshot{}
	for handle, value := range []int64{1, 2, 2, 2, 3, 3, 4} {
		key := codec.AppendIntDatum(codec.AppendIntDatum(codec.EncodeIndexPrefix(plantest.TableID, 1), value, false), int64(handle), false)
		snapshot.Pairs = append(snapshot.Pairs, scan.Pair{Key: key})
	}
	options := &tipb.AnalyzeIndexReq{BucketSize: 4, NumColumns: 2, SketchSize: 100, CmsketchDepth: new(int32(4)), CmsketchWidth: new(int32(32))}
	result := collect[tipb.AnalyzeIndexResp](t, snapshot, &tipb.AnalyzeReq{Tp: tipb.AnalyzeType_TypeIndex, IdxReq: options})
	require.EqualValues(t, 7, result.Hist.Ndv)
	require.EqualValues(t, 14, sumCounters(result.Cms), "each column prefix counts")

	options.NumColumns, options.Version, options.TopNSize = 1, new(int32(2)), new(int32(2))
	result = collect[tipb.AnalyzeIndexResp](t, snapshot, &tipb.AnalyzeReq{Tp: tipb.AnalyzeType_TypeIndex, IdxReq: options})
	require.EqualValues(t, 4, result.Hist.Ndv)
	require.EqualValues(t, 1, result.Hist.Buckets[0].GetNdv())
	require.Len(t, result.Collector.FmSketch.Hashset, 4)
	require.EqualValues(t, 2, sumCounters(result.Cms))
	require.ElementsMatch(t, []*tipb.CMSketchTopN{
		{Data: codec.AppendIntDatum(nil, 2, false), Count: 3}, {Data: codec.AppendIntDatum(nil, 3, false), Count: 2},
	}, result.Cms.TopN)
}

func newColumnsRequest() (*plantest.Snapshot, *tipb.AnalyzeColumnsReq) {
	columns := []plan.Column{
		{ID: 1, Type: plantest.ParseType("int"), IsHandle: true},
		{ID: 2, Type: plantest.ParseType("varchar@-45")}, {ID: 3, Type: plantest.ParseType("int")},
	}
	rows := make([][]string, 1000)
	for index := range rows {
		rows[index] = []string{"0", []string{"a", "A", "b", "NULL"}[index%4], strconv.Itoa(index % 5)}
	}
	return plantest.NewTable(columns, rows...), &tipb.AnalyzeColumnsReq{
		ColumnsInfo: plan.NewColumnInfos(columns...), BucketSize: 4, SampleSize: 100, SketchSize: 2000,
		CmsketchDepth: new(int32(4)), CmsketchWidth: new(int32(32)),
	}
}

func TestAnalyzeColumns(t *testing.T) {
	snapshot, options := newColumnsRequest()
	result := collect[tipb.AnalyzeColumnsResp](t, snapshot, &tipb.AnalyzeReq{Tp: tipb.AnalyzeType_TypeColumn, ColReq: options})
	require.EqualValues(t, 1000, result.PkHist.Ndv)
	text, number := result.Collectors[0], result.Collectors[1]
	require.Equal(t, []int64{750, 250, 2250}, []int64{text.Count, text.NullCount, text.GetTotalSize()})
	require.Len(t, text.FmSketch.Hashset, 2, "a and A have one sort key")
	require.Contains(t, text.Samples, codec.AppendBytesDatum(nil, []byte{0, 'A'}))
	require.Len(t, number.Samples, 100)
	require.Contains(t, number.Samples, encodeVarint(4))
	require.EqualValues(t, 1000, sumCounters(number.CmSketch))
}

func TestAnalyzeClusteredHandle(t *testing.T) {
	snapshot, options := newColumnsRequest()
	for index := range snapshot.Pairs {
		snapshot.Pairs[index].Key = codec.AppendIntDatum(codec.EncodeRecordPrefix(plantest.TableID), int64(index), false)
	}
	options.ColumnsInfo[0].PkHandle, options.PrimaryColumnIds = false, []int64{1}
	mixed := collect[tipb.AnalyzeMixedResp](t, snapshot, &tipb.AnalyzeReq{Tp: tipb.AnalyzeType_TypeMixed, ColReq: options})
	require.Len(t, mixed.ColumnsResp.Collectors, 3)
	require.EqualValues(t, 1000, mixed.IndexResp.Hist.Ndv)
	alone := collect[tipb.AnalyzeIndexResp](t, snapshot, &tipb.AnalyzeReq{Tp: tipb.AnalyzeType_TypeCommonHandle, IdxReq: &tipb.AnalyzeIndexReq{
		BucketSize: 4, NumColumns: 1, SketchSize: 2000, CmsketchDepth: options.CmsketchDepth, CmsketchWidth: options.CmsketchWidth,
	}})
	require.Equal(t, alone, mixed.IndexResp)
}

func TestFullSampling(t *testing.T) {
	snapshot, options := newColumnsRequest()
	options.ColumnGroups = []*tipb.AnalyzeColumnGroup{{ColumnOffsets: []int64{1}}, {ColumnOffsets: []int64{1, 2}}}
	request := &tipb.AnalyzeReq{Tp: tipb.AnalyzeType_TypeFullSampling, ColReq: options}
	result := collect[tipb.AnalyzeColumnsResp](t, snapshot, request).RowCollector
	require.EqualValues(t, 1000, result.Count)
	require.Equal(t, []int64{0, 250, 0, 250, 0}, result.NullCounts)
	require.Equal(t, []int64{8000, 1500, 8000, 1500, 9500}, result.TotalSize)
	for index, expected := range []int{1000, 2, 5, 2, 15} {
		require.Len(t, result.FmSketch[index].Hashset, expected)
	}
	require.Len(t, result.Samples, 100)
	require.True(t, slices.ContainsFunc(result.Samples, func(sample *tipb.RowSample) bool {
		handle, _ := codec.DecodeIntegerDatum(sample.Row[0])
		return handle > 500
	}), "the reservoir replaces early rows")

	options.SampleSize, options.SampleRate = 0, new(0.5)
	require.InDelta(t, 500, len(collect[tipb.AnalyzeColumnsResp](t, snapshot, request).RowCollector.Samples), 150)
}

func TestChecksum(t *testing.T) {
	snapshot := &plantest.Snapshot{Pairs: []scan.Pair{{Key: []byte("new45"), Value: []byte("6789")}}}
	source := snapshot.NewSource()
	source.Ranges[0].Start = nil
	rule := &tipb.ChecksumRewriteRule{OldPrefix: []byte("123"), NewPrefix: []byte("new")}
	result, err := ComputeChecksum(&tipb.ChecksumRequest{Rule: rule}, source)
	require.NoError(t, err)
	// This is the check value of CRC-64/XZ, the checksum of "123456789".
	require.Equal(t, &tipb.ChecksumResponse{Checksum: 0x995dc9bbdf1939fa, TotalKvs: 1, TotalBytes: 9}, result)

	rule.NewPrefix = []byte("other")
	_, err = ComputeChecksum(&tipb.ChecksumRequest{Rule: rule}, source)
	require.ErrorContains(t, err, "Wrong prefix expect: [111, 116, 104, 101, 114]")
}
