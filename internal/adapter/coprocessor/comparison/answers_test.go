package comparison

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/gogo/protobuf/proto"
	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/analyze"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/executor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/expression"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// evaluateLocally answers the request from the table in memory.
func (c *testCase) evaluateLocally() (response *wire.Response) {
	source := getTable().NewSource()
	source.Snapshot, source.Ranges = &plantest.Snapshot{Pairs: getTable().Pairs}, c.request.Ranges
	if c.pairs != nil {
		source.Snapshot = &plantest.Snapshot{Pairs: c.pairs}
	}
	var message analyze.Message
	var err error
	switch {
	case c.dag != nil:
		var pipeline *executor.Pipeline
		if pipeline, err = executor.NewPipeline(c.dag, source, c.request.PagingSize); err == nil {
			response, err = pipeline.Run()
		}
	case c.analysis != nil:
		message, err = analyze.CollectStatistics(c.analysis, source)
	default:
		message, err = analyze.ComputeChecksum(decodeMessage[tipb.ChecksumRequest](c.request.Data), source)
	}
	if response == nil && err == nil {
		response = &wire.Response{}
		response.Data, err = message.Marshal()
	}
	if err != nil {
		return &wire.Response{OtherError: err.Error()}
	}
	response.ExecDetailsV2 = &kvrpcpb.ExecDetailsV2{ScanDetailV2: &kvrpcpb.ScanDetailV2{ProcessedVersions: source.RowCount, ProcessedVersionsSize: source.ByteCount}}
	return response
}

func decodeMessage[Message any](data []byte) *Message {
	message := new(Message)
	if err := any(message).(interface{ Unmarshal([]byte) error }).Unmarshal(data); err != nil {
		panic(err)
	}
	return message
}

// describeAnswer returns everything in response that must equal TiKV's.
func (c *testCase) describeAnswer(response *wire.Response) string {
	details := response.ExecDetailsV2.GetScanDetailV2()
	scanned := fmt.Sprintf("\nscanned %d rows of %d bytes", details.GetProcessedVersions(), details.GetProcessedVersionsSize())
	switch {
	case response.OtherError != "":
		return "other_error " + normalizeMessage(response.OtherError)
	case c.analysis != nil:
		return c.describeStatistics(response.Data) + scanned
	case c.dag == nil:
		return decodeMessage[tipb.ChecksumResponse](response.Data).String() + scanned
	}
	result := decodeMessage[tipb.SelectResponse](response.Data)
	if result.Error != nil {
		return "error " + describeError(result.Error)
	}
	var warnings []string
	for _, warning := range result.Warnings {
		warnings = append(warnings, "warning "+describeError(warning))
	}
	if c.isPlan {
		// TiKV counts the warnings of a filter or a projection again in each later batch.
		result.WarningCount = new(int64(len(warnings)))
	}
	summary := fmt.Sprintf("%s, %d warnings, range %x-%x, counts %v, produced", result.EncodeType, result.GetWarningCount(),
		response.Range.GetStart(), response.Range.GetEnd(), result.OutputCounts)
	for _, executorSummary := range result.ExecutionSummaries {
		summary += fmt.Sprint(" ", executorSummary.GetNumProducedRows())
	}
	if result.EncodeType == tipb.EncodeType_TypeDefault && c.ignoredColumns == nil &&
		!volatilePattern.MatchString(c.family) && !transcendentalPattern.MatchString(c.family) {
		var datums []byte
		for _, chunk := range result.Chunks {
			datums = append(datums, chunk.RowsData...)
		}
		summary += fmt.Sprintf("\ndatums %.40x/%x", datums, crc32.ChecksumIEEE(datums))
	}
	return strings.Join(append(append(c.describeRows(result), warnings...), summary), "\n") + scanned
}

var (
	sourceLocationPattern = regexp.MustCompile(`\[[^\[\]]+\.rs:\d+\]: `)
	// TiKV puts the flags before a pattern in the order of a randomly seeded hash set.
	flagGroupPattern = regexp.MustCompile(`\(\?[ims]{2,3}\)`)
)

// normalizeMessage removes the locations in TiKV's source, and what differs between its runs.
func normalizeMessage(message string) string {
	return strconv.Quote(flagGroupPattern.ReplaceAllStringFunc(sourceLocationPattern.ReplaceAllString(message, ""), func(group string) string {
		return string(slices.Sorted(slices.Values([]byte(group))))
	}))
}

func describeError(err *tipb.Error) string {
	return fmt.Sprint(err.Code, " ", normalizeMessage(err.Msg))
}

func (c *testCase) describeRows(result *tipb.SelectResponse) (lines []string) {
	defer func() {
		if cause := recover(); cause != nil {
			lines = []string{fmt.Sprint("malformed rows: ", cause)}
		}
	}()
	schema := slices.Clone(c.schema)
	for index := range schema {
		// These types read the encoded value without validating or rounding it.
		if t := &schema[index]; t.Kind == sqltype.KindTime {
			*t = plantest.ParseType("datetime(6)")
		} else if t.Kind == sqltype.KindDuration {
			t.Scale = sqltype.MaxFSP
		}
	}
	for _, row := range plantest.DecodeRows(result, schema) {
		line := "row"
		for index := range row {
			if !slices.Contains(c.ignoredColumns, index) {
				line += " " + c.describeValue(c.schema[index], &row[index])
			}
		}
		lines = append(lines, line)
	}
	for index := range len(result.Chunks) - 1 {
		chunk := &tipb.SelectResponse{EncodeType: result.EncodeType, Chunks: result.Chunks[index : index+1]}
		lines = append(lines, fmt.Sprintf("chunk %d has %d rows", index, len(plantest.DecodeRows(chunk, schema))))
	}
	return lines
}

func (c *testCase) describeValue(t sqltype.FieldType, value *sqltype.Value) string {
	switch {
	case value.IsNull:
		return "NULL"
	case volatilePattern.MatchString(c.family):
		return fmt.Sprint(len(value.Bytes), value.GetTime().GetFSP(), math.Floor(value.Real))
	case len(value.Bytes) > 1000:
		return fmt.Sprintf("%d bytes/%x", len(value.Bytes), crc32.ChecksumIEEE(value.Bytes))
	case t.Kind == sqltype.KindTime:
		return fmt.Sprintf("%v/%x", value.GetTime().GetFields(), value.Int&0xf)
	case t.Kind == sqltype.KindDuration || t.Kind == sqltype.KindEnum:
		return fmt.Sprintf("%d%s", value.Int, value.Bytes)
	case t.Kind == sqltype.KindDecimal:
		return fmt.Sprintf("%s/%d", value.Decimal.AppendText(nil), value.FSP)
	case t.Kind == sqltype.KindReal:
		return fmt.Sprint(value.Real)
	case t.Kind == sqltype.KindJSON && value.ValidateEncoding(t.Kind) == nil:
		return fmt.Sprintf("%s/%x", sqltype.AppendJSONText(nil, value.GetJSON()), crc32.ChecksumIEEE(value.Bytes))
	}
	return strconv.Quote(plantest.FormatValue(t, value))
}

// describeStatistics sorts the parts of an analyze reply that are sets.
func (c *testCase) describeStatistics(data []byte) string {
	result := &tipb.AnalyzeMixedResp{}
	switch {
	case c.analysis.Tp == tipb.AnalyzeType_TypeMixed:
		result = decodeMessage[tipb.AnalyzeMixedResp](data)
	case c.analysis.IdxReq != nil:
		result.IndexResp = decodeMessage[tipb.AnalyzeIndexResp](data)
	default:
		result.ColumnsResp = decodeMessage[tipb.AnalyzeColumnsResp](data)
	}
	slices.Sort(result.IndexResp.GetCollector().GetFmSketch().GetHashset())
	slices.SortFunc(result.IndexResp.GetCms().GetTopN(), func(left, right *tipb.CMSketchTopN) int { return bytes.Compare(left.Data, right.Data) })
	for _, collector := range result.ColumnsResp.GetCollectors() {
		slices.Sort(collector.FmSketch.GetHashset())
	}
	rows := result.ColumnsResp.GetRowCollector()
	for _, sketch := range rows.GetFmSketch() {
		slices.Sort(sketch.Hashset)
	}
	for _, sample := range rows.GetSamples() {
		sample.Weight = min(sample.Weight, 1)
	}
	slices.SortFunc(rows.GetSamples(), func(left, right *tipb.RowSample) int { return slices.CompareFunc(left.Row, right.Row, bytes.Compare) })
	return proto.MarshalTextString(result)
}

// describeRequest shows the settings and the expressions of a failing case.
func (c *testCase) describeRequest() string {
	text := fmt.Sprintf("%s seed %d:", c.family, c.seed)
	if c.dag == nil {
		return fmt.Sprint(text, " ", c.analysis)
	}
	text += fmt.Sprintf(" flags=%#x mode=%#x zone=%s%+d increment=%d paging=%d", c.dag.Flags, c.dag.GetSqlMode(),
		c.dag.TimeZoneName, c.dag.TimeZoneOffset, c.dag.GetDivPrecisionIncrement(), c.request.PagingSize)
	for _, message := range c.dag.Executors[1:] {
		text += fmt.Sprintf(" %s[%d]", message.Tp, message.Limit.GetLimit()+message.TopN.GetLimit())
		for _, operand := range listExpressions(message) {
			text += " " + c.describeExpression(operand)
		}
	}
	return text
}

func listExpressions(message *tipb.Executor) []*tipb.Expr {
	expressions := slices.Concat(message.Selection.GetConditions(), message.Projection.GetExprs(), message.Aggregation.GetAggFunc(), message.Aggregation.GetGroupBy())
	for _, item := range message.TopN.GetOrderBy() {
		expressions = append(expressions, item.Expr)
	}
	return expressions
}

// evaluateOnRows returns kvbridge's values of expressions for each scanned row. A failure gives NULL.
func (c *testCase) evaluateOnRows(expressions ...*tipb.Expr) (rows [][]sqltype.Value) {
	context, _ := sqltype.NewRequestContext(c.dag)
	tableDecoder, _ := codec.NewTableDecoder(c.dag.Executors[0].TblScan.GetColumns(), nil, nil)
	decode, schema := tableDecoder.Decode, tableDecoder.Schema
	if indexScan := c.dag.Executors[0].IdxScan; indexScan != nil {
		indexDecoder, _ := codec.NewIndexDecoder(indexScan.Columns, 0)
		decode, schema = indexDecoder.Decode, indexDecoder.Schema
	}
	compiled, err := expression.CompileAll(context, expressions, schema)
	if err != nil {
		return nil
	}
	source, cells := getTable().NewSource(), make(codec.Row, len(schema))
	source.Ranges = c.request.Ranges
	_ = source.NewScanner(scan.Options{}, false).VisitPairs(func(pair *scan.Pair) error {
		row, err := make([]sqltype.Value, len(compiled)), decode(cells, pair.Key, pair.Value, 0)
		for index := range compiled {
			row[index].IsNull = true
			if value, err := compiled[index].Evaluate(cells); err == nil {
				row[index].CopyFrom(value)
			}
		}
		rows = append(rows, row)
		return err
	})
	return rows
}

func (c *testCase) describeExpression(message *tipb.Expr) string {
	t := sqltype.FromFieldTypeMessage(message.FieldType)
	text := fmt.Sprintf("<%d,%#x,%d,%d,%d>", t.Code, t.Flags, t.Length, t.Scale, t.CollationID)
	if rows := c.evaluateOnRows(message); len(rows) == 1 && len(message.Children) == 0 {
		text += (&testCase{}).describeValue(t, &rows[0][0])
	}
	var arguments []string
	for _, child := range message.Children {
		arguments = append(arguments, c.describeExpression(child))
	}
	if message.Tp == tipb.ExprType_ScalarFunc {
		return fmt.Sprint(message.Sig, text, arguments)
	}
	return strings.TrimSuffix(fmt.Sprint(message.Tp, text, arguments), "[]")
}
