package executor

import (
	"errors"
	"regexp"
	"slices"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/expression"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/format/rowv2"
)

// comparisonSignature matches functions whose result depends only on their arguments, and which build no long value.
var comparisonSignature = regexp.MustCompile(
	`^((EQ|NE|LT|LE|GT|GE|NullEQ|In)(Int|Real|Decimal|String|Time|Duration)|\w+IsNull|Logical(And|Or)|UnaryNotInt|LikeSig)$`)

// errComparisonTooSlow leaves a comparison to the selection, whose time the request's limiter bounds.
var errComparisonTooSlow = errors.New("comparison is too slow for an excerpt")

// excerptFilter accepts the excerpt of a wide row if it has all columns of the table scan, or if it shows that
// the selection after the scan drops the row. That selection still evaluates each row, and reads the same
// columns up to the same condition. The filter runs ahead of it, and so shares no state with the pipeline.
type excerptFilter struct {
	request *tipb.DAGRequest
	// scanColumnIDs is sorted.
	scanColumnIDs []int64

	// The other fields are set at the first excerpt that lacks a column.
	isCompiled bool
	decoder    *codec.TableDecoder
	row        codec.Row
	// comparisons are the selection's first conditions.
	comparisons []comparison
}

type comparison struct {
	*expression.Expression
	sortedColumnIDs []int64
}

func (f *excerptFilter) acceptExcerpt(key []byte, excerpt rowv2.Excerpt) bool {
	if excerpt.HasColumns(f.scanColumnIDs) {
		return true
	}
	if !f.isCompiled {
		f.isCompiled = true
		f.compileComparisons()
	}
	if len(f.comparisons) == 0 || f.decoder.Decode(f.row, key, excerpt.GetRow(), 0) != nil {
		return false
	}
	for _, condition := range f.comparisons {
		if !excerpt.HasColumns(condition.sortedColumnIDs) {
			return false
		}
		if isTrue, err := condition.EvaluateCondition(f.row); !isTrue || err != nil {
			return err == nil
		}
	}
	return false
}

// compileComparisons stops at an error, which the pipeline has reported.
func (f *excerptFilter) compileComparisons() {
	executors := f.request.Executors
	if len(executors) < 2 || executors[1].Tp != tipb.ExecType_TypeSelection {
		return
	}
	table := executors[0].TblScan
	context, err := sqltype.NewRequestContext(f.request)
	if err == nil {
		f.decoder, err = newTableDecoder(table)
	}
	if err != nil {
		return
	}
	context.CheckInterrupt, f.row = func() error { return errComparisonTooSlow }, make(codec.Row, len(table.GetColumns()))
	for _, message := range executors[1].Selection.GetConditions() {
		if !isComparison(message) {
			return
		}
		compiled, err := expression.Compile(context, message, f.decoder.Schema)
		if err != nil {
			return
		}
		var ids []int64
		for _, index := range compiled.ListColumnIndexes() {
			ids = append(ids, table.Columns[index].ColumnId)
		}
		// The commit timestamp is not in an excerpt.
		if slices.Sort(ids); slices.Contains(ids, codec.ColumnIDCommitTS) {
			return
		}
		f.comparisons = append(f.comparisons, comparison{compiled, ids})
	}
}

func isComparison(message *tipb.Expr) bool {
	return message.GetTp() != tipb.ExprType_ScalarFunc || comparisonSignature.MatchString(message.Sig.String()) &&
		!slices.ContainsFunc(message.Children, func(child *tipb.Expr) bool { return !isComparison(child) })
}

func newTableDecoder(table *tipb.TableScan) (*codec.TableDecoder, error) {
	return codec.NewTableDecoder(table.GetColumns(), table.GetPrimaryColumnIds(), table.GetPrimaryPrefixColumnIds())
}
