package benchmark

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/tipb/go-tipb"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/binaryjson"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

var clusterDirectories = flag.String("cluster-dirs", "", "for BenchmarkFamilies: the data directories of a running kvbridge and a running TiKV cluster, separated by a comma")

const (
	familyTableID = 900_000
	// familyRowCount rows fit one region of either engine.
	familyRowCount = 150_000
)

var familyColumns = func() (columns []plan.Column) {
	for index, name := range strings.Fields("int decimal varchar varchar@-45 datetime(0) real json vector") {
		columns = append(columns, plan.Column{ID: int64(index + 1), Type: plantest.ParseType(name)})
	}
	return columns
}()

// Indexes in familyColumns.
const (
	depotColumn = iota
	amountColumn
	statusColumn
	consigneeColumn
	bookedAtColumn
	weightColumn
	detailsColumn
	embeddingColumn
)

func encodeFamilyRow(position int64) []byte {
	row := generateCharge(position)
	details, _ := binaryjson.Parse(fmt.Appendf(nil, `{"depot": %d, "tags": [%q, 1]}`, row.depot, row.status))
	embedding := []byte{8, 0, 0, 0}
	for index := range embedding[0] {
		embedding = binary.LittleEndian.AppendUint32(embedding, math.Float32bits(float32(row.cents>>index%7)))
	}
	return plan.EncodeRowV2(familyColumns, []sqltype.Value{
		{Int: row.depot}, {Decimal: convertCents(row.cents)}, {Bytes: []byte(row.status)}, {Bytes: fmt.Appendf(nil, "Harbour Logistics %d Ltd", row.cents)},
		{Int: int64(sqltype.NewTime(sqltype.GetTimeFields(time.Unix(1.6e9+20*row.cents, 0).UTC()), sqltype.TypeDatetime, 0))},
		{Real: float64(row.cents) / 997}, {Bytes: details.AppendEncoded(nil)}, {Bytes: embedding},
	})
}

// queryBuilder collects the columns that a query reads.
type queryBuilder struct{ columns []plan.Column }

func (q *queryBuilder) referTo(index int) *tipb.Expr {
	q.columns = append(q.columns, familyColumns[index])
	return plan.NewColumnReference(len(q.columns)-1, familyColumns[index].Type)
}

func newCall(signatureName, typeName string, arguments ...*tipb.Expr) *tipb.Expr {
	return plan.NewCall(tipb.ScalarFuncSig(tipb.ScalarFuncSig_value[signatureName]), plantest.ParseType(typeName), arguments...)
}

func newLiteral(typeName, text string) *tipb.Expr {
	return plan.NewConstant(plantest.ParseType(typeName), plantest.ParseValue(plantest.ParseType(typeName), text))
}

var familyFilters = map[string]func(q *queryBuilder) *tipb.Expr{
	"comparison": func(q *queryBuilder) *tipb.Expr {
		return newCall("LTInt", "int", q.referTo(depotColumn), newLiteral("int", "50"))
	},
	"decimal": func(q *queryBuilder) *tipb.Expr {
		quotient := newCall("DivideDecimal", "decimal", newCall("MultiplyDecimal", "decimal", q.referTo(amountColumn), newLiteral("decimal", "1.19")), newLiteral("decimal", "3.5"))
		return newCall("GTDecimal", "int", newCall("RoundWithFracDec", "decimal", quotient, newLiteral("int", "1")), newLiteral("decimal", "20000"))
	},
	"mathematics": func(q *queryBuilder) *tipb.Expr {
		return newCall("GTReal", "int", newCall("Pow", "real", q.referTo(weightColumn), newLiteral("real", "0.7")), newLiteral("real", "300"))
	},
	"trigonometry": func(q *queryBuilder) *tipb.Expr {
		return newCall("GTReal", "int", newCall("Asin", "real", newCall("Sin", "real", q.referTo(weightColumn))), newLiteral("real", "0.3"))
	},
	"compression": func(q *queryBuilder) *tipb.Expr {
		return newCall("GTInt", "int", newCall("Length", "int", newCall("Compress", "varchar", q.referTo(consigneeColumn))), newLiteral("int", "38"))
	},
	"string": func(q *queryBuilder) *tipb.Expr {
		suffix := newCall("Substring2ArgsUTF8", "varchar", newCall("LowerUTF8", "varchar", q.referTo(consigneeColumn)), newLiteral("int", "-5"))
		return newCall("EQString", "int", suffix, newLiteral("varchar", "7 ltd"))
	},
	"like": func(q *queryBuilder) *tipb.Expr {
		return newCall("LikeSig", "int@-45", q.referTo(consigneeColumn), newLiteral("varchar", "%7 ltd"), newLiteral("int", "92"))
	},
	"collation": func(q *queryBuilder) *tipb.Expr {
		return newCall("GTString", "int@-248", q.referTo(consigneeColumn), newLiteral("varchar", "harbour logistics 5"))
	},
	"regexp": func(q *queryBuilder) *tipb.Expr {
		return newCall("RegexpLikeSig", "int", q.referTo(consigneeColumn), newLiteral("varchar", `\d+7 (Ltd|Inc)$`))
	},
	"regexp_substr": func(q *queryBuilder) *tipb.Expr {
		return newCall("GTString", "int", newCall("RegexpSubstrSig", "varchar", q.referTo(consigneeColumn), newLiteral("varchar", `[0-9]+`)), newLiteral("varchar", "5"))
	},
	"date": func(q *queryBuilder) *tipb.Expr {
		due := newCall("AddDateDatetimeInt", "datetime(0)", q.referTo(bookedAtColumn), newLiteral("int", "30"), newLiteral("varchar", "DAY"))
		return newCall("EQString", "int", newCall("DateFormatSig", "varchar", due, newLiteral("varchar", "%Y-%m")), newLiteral("varchar", "2024-02"))
	},
	"json": func(q *queryBuilder) *tipb.Expr {
		tag := newCall("CastJsonAsString", "varchar", newCall("JsonExtractSig", "json", q.referTo(detailsColumn), newLiteral("varchar", "$.tags[0]")))
		return newCall("EQString", "int", newCall("JsonUnquoteSig", "varchar", tag), newLiteral("varchar", "paid"))
	},
	"vector": func(q *queryBuilder) *tipb.Expr {
		origin := newLiteral("vector", "\x08"+strings.Repeat("\x00", 35))
		return newCall("LTReal", "int", newCall("VecL2DistanceSig", "real", q.referTo(embeddingColumn), origin), newLiteral("real", "9"))
	},
	"digest": func(q *queryBuilder) *tipb.Expr {
		return newCall("LTString", "int", newCall("MD5", "varchar", q.referTo(consigneeColumn)), newLiteral("varchar", "8"))
	},
}

func buildFamilyQuery(family string) (*tipb.DAGRequest, []sqltype.FieldType) {
	q, count := &queryBuilder{}, plan.NewAggregate(tipb.ExprType_Count, intType, newLiteral("int", "1"))
	var executors []*tipb.Executor
	schema := []sqltype.FieldType{intType}
	switch family {
	case "aggregate":
		sum := plan.NewAggregate(tipb.ExprType_Sum, decimalType, q.referTo(amountColumn))
		executors, schema = append(executors, plan.NewAggregation([]*tipb.Expr{q.referTo(statusColumn)}, count, sum)), resultSchema
	case "topn":
		executors, schema[0] = append(executors, plan.NewTopN(10, &tipb.ByItem{Expr: q.referTo(amountColumn), Desc: true})), decimalType
	default:
		executors = append(executors, plan.NewSelection(familyFilters[family](q)), plan.NewAggregation(nil, count))
	}
	return plan.NewDAG(len(schema), slices.Insert(executors, 0, plan.NewTableScan(false, q.columns...))...), schema
}

// measuredCluster is a running cluster on this machine that holds the table.
type measuredCluster struct {
	info   launcher.Info
	client *txnkv.Client
}

func openMeasuredCluster(b *testing.B, directory string) *measuredCluster {
	info, err := launcher.ReadInfo(directory)
	require.NoError(b, err)
	client, err := txnkv.NewClient(info.PDAddresses)
	require.NoError(b, err)
	b.Cleanup(func() { _ = client.Close() })
	const rowsPerTransaction = 1000
	for first := int64(0); first < familyRowCount; first += rowsPerTransaction {
		transaction, err := client.Begin()
		require.NoError(b, err)
		if _, err = transaction.Get(b.Context(), codec.EncodeRowKey(familyTableID, first)); err == nil {
			continue
		}
		for position := first; position < first+rowsPerTransaction; position++ {
			require.NoError(b, transaction.Set(codec.EncodeRowKey(familyTableID, position), encodeFamilyRow(position)))
		}
		require.NoError(b, transaction.Commit(b.Context()))
	}
	return &measuredCluster{info, client}
}

// readCPUSeconds sums the CPU time of all server processes.
func (c *measuredCluster) readCPUSeconds(b *testing.B) (seconds float64) {
	for _, node := range c.info.Nodes {
		process, err := procfs.NewProc(node.PID)
		require.NoError(b, err)
		stat, err := process.Stat()
		require.NoError(b, err)
		seconds += stat.CPUTime()
	}
	return seconds
}

// runQueries sends the query for requestCount ranges of rowCount rows, one at a time.
func (c *measuredCluster) runQueries(b *testing.B, dag []byte, rowCount, requestCount int64) (chunks []tipb.Chunk) {
	ts, err := c.client.CurrentTimestamp(oracle.GlobalTxnScope)
	require.NoError(b, err)
	r := &runner{client: c.client.KVStore, dag: dag}
	for index := range requestCount {
		first, backoffer := index*rowCount%familyRowCount, tikv.NewBackofferWithVars(b.Context(), backoffMilliseconds, nil)
		rest := mvcc.Span{Start: codec.EncodeRowKey(familyTableID, first), End: codec.EncodeRowKey(familyTableID, first+rowCount)}
		for bytes.Compare(rest.Start, rest.End) < 0 {
			regionChunks, err := r.queryFirstRegion(backoffer, ts, &rest)
			require.NoError(b, err)
			chunks = append(chunks, regionChunks...)
		}
	}
	return chunks
}

// BenchmarkFamilies runs each query on kvbridge and on TiKV alternately, and compares their results.
func BenchmarkFamilies(b *testing.B) {
	kvbridgeDirectory, tikvDirectory, isSet := strings.Cut(*clusterDirectories, ",")
	if !isSet {
		b.Skip("-cluster-dirs is not set")
	}
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	clusters := [2]*measuredCluster{openMeasuredCluster(b, kvbridgeDirectory), openMeasuredCluster(b, tikvDirectory)}
	for _, size := range []struct{ rowCount, requestCount int64 }{{100, 500}, {familyRowCount, 3}} {
		for _, family := range append(slices.Sorted(maps.Keys(familyFilters)), "aggregate", "topn") {
			b.Run(fmt.Sprintf("rows=%d/%s", size.rowCount, family), func(b *testing.B) {
				request, schema := buildFamilyQuery(family)
				dag, err := request.Marshal()
				require.NoError(b, err)
				var wallSeconds, cpuSeconds [2]float64
				for b.Loop() {
					var results [2][]string
					for index, cluster := range clusters {
						startSeconds, startTime := cluster.readCPUSeconds(b), time.Now()
						chunks := cluster.runQueries(b, dag, size.rowCount, size.requestCount)
						wallSeconds[index] += time.Since(startTime).Seconds()
						cpuSeconds[index] += cluster.readCPUSeconds(b) - startSeconds
						rows, err := plan.DecodeDatumRows(chunks, schema)
						require.NoError(b, err)
						results[index] = slices.Sorted(slices.Values(plantest.FormatRows(schema, rows)))
					}
					require.NotEmpty(b, results[0])
					require.Equal(b, results[1], results[0], "partial results are comparable only while neither engine has split the table")
				}
				for index, name := range []string{"kvbridge", "tikv"} {
					scale := 1e9 / float64(int64(b.N)*size.rowCount*size.requestCount)
					b.ReportMetric(wallSeconds[index]*scale, name+"-ns/row")
					b.ReportMetric(cpuSeconds[index]*scale, name+"-cpu-ns/row")
				}
				b.ReportMetric(wallSeconds[1]/wallSeconds[0], "rate-ratio")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
