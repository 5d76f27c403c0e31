package coprocessor_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/verify/model"
)

var planCount = flag.Uint64("plans", 1000, "count of random plans")

const handleCount = 300

// The table has an integer handle and one column of each value type. Its index
// covers the integer and the datetime column.
var (
	tableTypes   = append([]*valueType{integerValues}, valueTypes...)
	tableColumns = func() (columns []plan.Column) {
		for index, kind := range tableTypes {
			columns = append(columns, plan.Column{ID: int64(index + 1), Type: kind.fieldType, IsHandle: index == 0})
		}
		return columns
	}()
	indexColumns = []int{1, 5, 0}
)

// randomTable keeps the table's history in the reference model.
type randomTable struct {
	random *rand.Rand
	model  *model.Model
	// rowsByPair gives the naive evaluator the row of a stored pair without decoding it.
	rowsByPair       map[[2]string]naiveRow
	currentRows      map[int64]naiveRow
	commitTimestamps []uint64
}

func newRandomTable(seed uint64) *randomTable {
	return &randomTable{
		random: rand.New(rand.NewPCG(seed, 2)), model: model.New(),
		rowsByPair: map[[2]string]naiveRow{}, currentRows: map[int64]naiveRow{},
	}
}

func (r *randomTable) generateRow(handle int64) naiveRow {
	row := naiveRow{strconv.FormatInt(handle, 10)}
	for _, kind := range valueTypes {
		row = append(row, generateValue(r.random, kind))
	}
	return row
}

func parseRow(row naiveRow) (values []sqltype.Value) {
	for index, text := range row {
		values = append(values, plantest.ParseValue(tableColumns[index].Type, text))
	}
	return values
}

func (r *randomTable) encodeRow(row naiveRow) scan.Pair {
	values := parseRow(row)
	encode := choose(r.random, plan.EncodeRowV1, plan.EncodeRowV2)
	return scan.Pair{Key: codec.EncodeRowKey(plantest.TableID, values[0].Int), Value: encode(tableColumns, values)}
}

func encodeIndexEntry(row naiveRow) scan.Pair {
	key, values := codec.EncodeIndexPrefix(plantest.TableID, 1), parseRow(row)
	for _, index := range indexColumns {
		key = append(key, plan.EncodeDatum(tableColumns[index].Type, values[index])...)
	}
	return scan.Pair{Key: key, Value: []byte("0")}
}

// generateTransaction returns new values by key, with nil for a deletion.
func (r *randomTable) generateTransaction() map[string][]byte {
	writes := map[string][]byte{}
	for _, handle := range r.random.Perm(handleCount)[:handleCount/2] {
		if previous := r.currentRows[int64(handle)]; previous != nil {
			writes[string(r.encodeRow(previous).Key)], writes[string(encodeIndexEntry(previous).Key)] = nil, nil
			delete(r.currentRows, int64(handle))
		}
		if row := r.generateRow(int64(handle)); r.random.IntN(5) > 0 {
			r.currentRows[int64(handle)] = row
			for _, pair := range []scan.Pair{r.encodeRow(row), encodeIndexEntry(row)} {
				writes[string(pair.Key)], r.rowsByPair[[2]string{string(pair.Key), string(pair.Value)}] = pair.Value, row
			}
		}
	}
	return writes
}

// writeHistory passes several transactions to commit and repeats them in the model.
func (r *randomTable) writeHistory(t *testing.T, commit func(writes map[string][]byte) (startTS, commitTS uint64)) {
	for range 5 {
		writes := r.generateTransaction()
		startTS, commitTS := commit(writes)
		prewrite := &kvrpcpb.PrewriteRequest{StartVersion: startTS, LockTtl: 3000}
		completion := &kvrpcpb.CommitRequest{StartVersion: startTS, CommitVersion: commitTS}
		for _, key := range slices.Sorted(maps.Keys(writes)) {
			mutation := &kvrpcpb.Mutation{Op: kvrpcpb.Op_Put, Key: []byte(key), Value: writes[key]}
			if mutation.Value == nil {
				mutation.Op = kvrpcpb.Op_Del
			}
			prewrite.Mutations, completion.Keys = append(prewrite.Mutations, mutation), append(completion.Keys, mutation.Key)
		}
		prewrite.PrimaryLock = completion.Keys[0]
		require.Empty(t, r.model.Execute(prewrite).(*kvrpcpb.PrewriteResponse).Errors)
		require.Nil(t, r.model.Execute(completion).(*kvrpcpb.CommitResponse).Error)
		r.commitTimestamps = append(r.commitTimestamps, commitTS)
	}
}

func (r *randomTable) scanModel(keys *wire.KeyRange, ts uint64) (pairs []scan.Pair) {
	request := &kvrpcpb.ScanRequest{StartKey: keys.Start, EndKey: keys.End, Version: ts, Limit: math.MaxInt32}
	for _, pair := range r.model.Execute(request).(*kvrpcpb.ScanResponse).Pairs {
		pairs = append(pairs, scan.Pair{Key: pair.Key, Value: pair.Value})
	}
	return pairs
}

func (r *randomTable) evaluateNaively(p *randomPlan, ranges []*wire.KeyRange, ts uint64) (rows []naiveRow) {
	for _, keys := range ranges {
		for _, pair := range r.scanModel(keys, ts) {
			var row naiveRow
			for _, index := range p.scannedColumns {
				row = append(row, r.rowsByPair[[2]string{string(pair.Key), string(pair.Value)}][index])
			}
			rows = append(rows, row)
		}
	}
	if p.isDescending {
		slices.Reverse(rows)
	}
	for _, execute := range p.executors {
		rows = execute(rows)
	}
	return rows
}

func generateRanges(random *rand.Rand, usesIndex bool) (ranges []*wire.KeyRange) {
	encodeBound := func(position int) []byte {
		if usesIndex {
			return codec.AppendIntDatum(codec.EncodeIndexPrefix(plantest.TableID, 1), int64(position/30-3), false)
		}
		return codec.EncodeRowKey(plantest.TableID, int64(position))
	}
	for start := random.IntN(20); start < handleCount; {
		end := start + choose(random, 1, 1, 5, 60, 300)
		ranges = append(ranges, &wire.KeyRange{Start: encodeBound(start), End: encodeBound(end)})
		start = end + choose(random, 0, 1, 30)
	}
	if usesIndex {
		ranges[0].Start = codec.EncodeIndexPrefix(plantest.TableID, 1) // Includes NULL.
	}
	return clipRanges(ranges, nil, nil)
}

// clipRanges returns the non-empty parts of ranges in [start, end). An empty end is unbounded.
func clipRanges(ranges []*wire.KeyRange, start, end []byte) (clipped []*wire.KeyRange) {
	for _, keys := range ranges {
		part := &wire.KeyRange{Start: slices.MaxFunc([][]byte{keys.Start, start}, bytes.Compare), End: keys.End}
		if len(end) > 0 && bytes.Compare(end, part.End) < 0 {
			part.End = end
		}
		if bytes.Compare(part.Start, part.End) < 0 {
			clipped = append(clipped, part)
		}
	}
	return clipped
}

// checkPlans sends each random plan, page by page, to the regions between
// boundaries and compares every page with the naive result over its range.
func (r *randomTable) checkPlans(t *testing.T, count uint64, boundaries [][]byte, send func(*wire.Request) *wire.Response) {
	nonEmptyCount := uint64(0)
	for seed := range count {
		generator := newPlanGenerator(seed)
		p := generator.generatePlan()
		request := newDAGRequest(t, p.dag)
		request.PagingSize, request.StartTs = p.pagingSize, choose(generator.Rand, r.commitTimestamps[1:]...)-generator.Uint64N(2)
		ranges := generateRanges(generator.Rand, p.usesIndex)
		for region := range len(boundaries) - 1 {
			for request.Ranges = clipRanges(ranges, boundaries[region], boundaries[region+1]); len(request.Ranges) > 0; {
				response := send(request)
				require.Empty(t, response.OtherError, "seed %d", seed)
				expected := r.evaluateNaively(p, clipRanges(request.Ranges, response.Range.GetStart(), response.Range.GetEnd()), request.StartTs)
				p.checkRows(t, seed, p.formatRows(expected), p.formatRows(p.decodeRows(t, response.Data)))
				nonEmptyCount += uint64(min(len(expected), 1))
				switch {
				case response.Range == nil:
					request.Ranges = nil
				case p.isDescending:
					request.Ranges = clipRanges(request.Ranges, nil, response.Range.Start)
				default:
					request.Ranges = clipRanges(request.Ranges, response.Range.End, nil)
				}
			}
		}
	}
	require.Greater(t, nonEmptyCount, count/2)
}

// checkRows accepts any p.groupLimit of the expected rows, each at most once, if that limit applies.
func (p *randomPlan) checkRows(t *testing.T, seed uint64, expected, actual []string) {
	if p.groupLimit == 0 {
		require.Equal(t, expected, actual, "seed %d: %v", seed, p.dag)
		return
	}
	require.Len(t, actual, min(p.groupLimit, len(expected)), "seed %d: %v", seed, p.dag)
	for _, row := range actual {
		index := slices.Index(expected, row)
		require.GreaterOrEqual(t, index, 0, "seed %d: %s is a duplicate or no group of %v", seed, row, p.dag)
		expected = slices.Delete(expected, index, index+1)
	}
}

func (p *randomPlan) decodeRows(t *testing.T, data []byte) (rows []naiveRow) {
	var schema []sqltype.FieldType
	for _, kind := range p.schema {
		schema = append(schema, kind.fieldType)
	}
	for _, values := range decodeReply(t, data, schema...) {
		row := make(naiveRow, len(values))
		for index := range values {
			row[index] = plantest.FormatValue(schema[index], &values[index])
		}
		rows = append(rows, row)
	}
	return rows
}

func (p *randomPlan) formatRows(rows []naiveRow) (lines []string) {
	for _, row := range rows {
		normalized := make([]string, len(row))
		for index, text := range row {
			normalized[index] = p.schema[index].normalize(text)
		}
		lines = append(lines, fmt.Sprintf("%q", normalized))
	}
	if p.isUnordered {
		slices.Sort(lines)
	}
	return lines
}

func TestRandomPlansMatchTheNaiveEvaluator(t *testing.T) {
	table, clock := newRandomTable(1), uint64(0)
	table.writeHistory(t, func(map[string][]byte) (uint64, uint64) {
		clock += 10
		return clock, clock + 5
	})
	snapshots, excerptCount := map[uint64]*plantest.Snapshot{}, 0
	service := coprocessor.NewServiceOnSnapshots(0, func(_ *kvrpcpb.Context, ts uint64) (scan.Snapshot, error) {
		if snapshots[ts] == nil {
			snapshots[ts] = &plantest.Snapshot{Pairs: table.scanModel(plantest.GetTableRange()[0], ts)}
		}
		// These lengths give no excerpt, one with some columns, or one with all.
		snapshots[ts].ExcerptBytes = 40 + table.random.IntN(40)
		return snapshots[ts], nil
	})
	table.checkPlans(t, *planCount, [][]byte{nil, nil}, func(request *wire.Request) *wire.Response { return send(t, service, request) })
	for _, snapshot := range snapshots {
		excerptCount += snapshot.ExcerptCount
	}
	require.Positive(t, excerptCount)
}
