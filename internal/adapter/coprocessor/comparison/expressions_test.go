package comparison

import (
	"bytes"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/expression"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

const (
	rowCount = 2000
	// The clustered table has the same rows, with indexColumns as its primary key.
	clusteredTableID = plantest.TableID + 1
)

// tableColumn is a stored column and the class of its strings.
type tableColumn struct {
	plan.Column
	class textClass
}

// tableColumns are the handle, one column of each type, and one string column of each class.
var tableColumns = func() []tableColumn {
	columns := []tableColumn{{Column: plan.Column{ID: 1, Type: plantest.ParseType("int"), IsHandle: true}}}
	addColumn := func(typeName string, class textClass) {
		columns = append(columns, tableColumn{plan.Column{ID: int64(len(columns) + 1), Type: plantest.ParseType(typeName)}, class})
	}
	for name := range strings.FieldsSeq("int uint year ubit(64) real float decimal decimal(65,30) date datetime(0) datetime(6) timestamp(3) " +
		"duration(0) duration(4) enum json json vector vector") {
		addColumn(name, plainText)
	}
	for class := range textClassCount {
		addColumn("varchar", class)
	}
	return columns
}()

// indexColumns are those of the table's only index.
var indexColumns = []plan.Column{tableColumns[1].Column, tableColumns[10].Column, tableColumns[0].Column}

var getTable = sync.OnceValue(func() *plantest.Snapshot {
	g, table := newGenerator("table", 0), &plantest.Snapshot{}
	for handle := range int64(rowCount) {
		columns, values := []plan.Column{tableColumns[0].Column}, []sqltype.Value{{Int: handle}}
		for _, column := range tableColumns[1:] {
			columns, values = append(columns, column.Column), append(values, g.generateValue(column.Type, column.class))
		}
		var indexKey []byte
		for _, column := range indexColumns {
			indexKey = append(indexKey, plan.EncodeDatum(column.Type, values[column.ID-1])...)
		}
		table.Pairs = append(table.Pairs, scan.Pair{Key: append(codec.EncodeIndexPrefix(plantest.TableID, 1), indexKey...), Value: []byte("0")},
			scan.Pair{Key: append(codec.EncodeRecordPrefix(clusteredTableID), indexKey...), Value: plan.EncodeRowV2(columns[2:], values[2:])},
			scan.Pair{Key: codec.EncodeRowKey(plantest.TableID, handle), Value: choose(g, plan.EncodeRowV1, plan.EncodeRowV2)(columns, values)})
	}
	slices.SortFunc(table.Pairs, func(left, right scan.Pair) int { return bytes.Compare(left.Key, right.Key) })
	return table
})

var kindsByCastName = map[string]sqltype.Kind{
	"Int": sqltype.KindInt, "Real": sqltype.KindReal, "Decimal": sqltype.KindDecimal, "String": sqltype.KindString,
	"Time": sqltype.KindTime, "Duration": sqltype.KindDuration, "Json": sqltype.KindJSON, "VectorFloat32": sqltype.KindVector,
}

var prototypes = func() map[tipb.ScalarFuncSig][]expression.Prototype {
	all := expression.ListPrototypes(6)
	for signature := range all {
		if names, isCast := strings.CutPrefix(signature.String(), "Cast"); isCast {
			source, target, _ := strings.Cut(names, "As")
			all[signature] = []expression.Prototype{{Parameters: []sqltype.Kind{kindsByCastName[source]}, Result: kindsByCastName[target]}}
		}
	}
	return all
}()

var (
	signatures = slices.Sorted(maps.Keys(prototypes))
	// Of these functions only the size of the result is compared.
	volatilePattern = regexp.MustCompile(`^(Rand|RandomBytes|UUID|SysDate.*)$`)
	// The GNU C library does not round all results of these functions correctly.
	transcendentalPattern = regexp.MustCompile(`^(Exp|Log[12].*|Pow|Sin|Cos|Tan|Cot|Asin|Acos|Atan.*)$`)
	// nestableSignatures has the signatures with reproducible results, by the kind of their result.
	nestableSignatures = func() map[sqltype.Kind][]tipb.ScalarFuncSig {
		byKind := map[sqltype.Kind][]tipb.ScalarFuncSig{}
		for _, signature := range signatures {
			name, kind := signature.String(), prototypes[signature][0].Result
			if !volatilePattern.MatchString(name) && !transcendentalPattern.MatchString(name) {
				byKind[kind] = append(byKind[kind], signature)
			}
		}
		return byKind
	}()
)

// argumentClasses gives the class of each string argument of the first matching
// signatures. The last class also applies to all further arguments.
var argumentClasses = []struct {
	pattern *regexp.Regexp
	classes []textClass
}{
	{regexp.MustCompile(`^RegexpReplace`), []textClass{plainText, regexpText, replacementText, matchTypeText}},
	{regexp.MustCompile(`^Regexp`), []textClass{plainText, regexpText, matchTypeText}},
	{regexp.MustCompile(`AsJson|JsonValid|JsonUnquote`), []textClass{jsonText}},
	{regexp.MustCompile(`JsonObject|^(In|Field|..|NullEQ)String`), []textClass{shortText}},
	{regexp.MustCompile(`^Json[^Q]`), []textClass{pathText}},
	{regexp.MustCompile(`And|TimeDiff|AsDuration`), []textClass{durationText}},
	{regexp.MustCompile(`^(Add|Sub)Date`), []textClass{timeText, intervalText}},
	{regexp.MustCompile(`As(Time|Date)`), []textClass{timeText}},
	{regexp.MustCompile(`As(Int|Real|Decimal)|Conv|OctString`), []textClass{numberText}},
	{regexp.MustCompile(`Inet|IPv`), []textClass{addressText}},
	{regexp.MustCompile(`UnHex|From|Uncompress`), []textClass{encodedText}},
	{regexp.MustCompile(`Locate|FindInSet`), []textClass{shortText, plainText}},
	{regexp.MustCompile(`Like|Instr|Replace|Trim|SubstringIndex`), []textClass{plainText, shortText}},
}

func (g *generator) selectTextClass(signatureName string, argumentIndex int) textClass {
	for _, entry := range argumentClasses {
		if entry.pattern.MatchString(signatureName) && !g.isOneIn(12) {
			return entry.classes[min(argumentIndex, len(entry.classes)-1)]
		}
	}
	return plainText
}

func (g *generator) generateKind() sqltype.Kind {
	return sqltype.KindInt + sqltype.Kind(g.IntN(int(sqltype.KindVector)))
}

// referToColumn returns nil if there is no column of that kind.
func (g *generator) referToColumn(kind sqltype.Kind, class textClass) *tipb.Expr {
	candidates := slices.DeleteFunc(slices.Clone(g.columns), func(column plan.Column) bool { return !g.isSchemaFixed || column.Type.Kind != kind })
	for _, column := range tableColumns {
		if !g.isSchemaFixed && column.Type.Kind == kind && (kind != sqltype.KindString || column.class == class) {
			candidates = append(candidates, column.Column)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	column := choose(g, candidates...)
	index := slices.IndexFunc(g.columns, func(scanned plan.Column) bool { return scanned.ID == column.ID })
	if index < 0 {
		column.Type = g.withRandomCollation(column.Type)
		index, g.columns = len(g.columns), append(g.columns, column)
	}
	return plan.NewColumnReference(index, g.columns[index].Type)
}

// generateExpression returns a call if depth is positive, and otherwise a column or a constant.
func (g *generator) generateExpression(kind sqltype.Kind, class textClass, depth int) *tipb.Expr {
	if depth > 0 && kind != sqltype.KindEnum {
		return g.generateCall(choose(g, nestableSignatures[kind]...), depth)
	}
	if g.isOneIn(2) || kind == sqltype.KindEnum {
		if column := g.referToColumn(kind, class); column != nil {
			return column
		}
	}
	t := g.generateType(kind)
	return plan.NewConstant(t, g.generateValue(t, class))
}

func newStringConstant(text string) *tipb.Expr {
	return plan.NewConstant(plantest.ParseType("varchar"), sqltype.Value{Bytes: []byte(text)})
}

func (g *generator) generateArgument(name string, index int, kind sqltype.Kind, depth int) *tipb.Expr {
	switch {
	case index == 2 && (strings.HasPrefix(name, "AddDate") || strings.HasPrefix(name, "SubDate")):
		return newStringConstant(g.chooseText(intervalUnits))
	case index == 1 && name == "DateFormatSig":
		return newStringConstant(g.joinTokens(9, "%"+strings.Join(strings.Split("abcDdefHhIijklMmprSsTUuVvWwXxYy%qé", ""), "¦%")+"¦-¦%"))
	case kind == sqltype.KindInt && (name == "Repeat" || name == "Space" || strings.Contains(name, "pad")):
		// TiKV sets no limit on REPEAT, and results of many megabytes would only slow the test.
		length := g.Int64N(15) - 2
		if name != "Repeat" && g.isOneIn(8) {
			length = choose[int64](g, math.MinInt64, math.MaxInt64, 16<<20+1)
		}
		return plan.NewConstant(g.generateType(kind), sqltype.Value{Int: length})
	case kind == sqltype.KindNone:
		kind = choose(g, sqltype.KindString, g.generateKind())
	case (strings.HasPrefix(name, "CastInt") || strings.HasPrefix(name, "CastString")) && g.isOneIn(20):
		kind = sqltype.KindEnum
	}
	return g.generateExpression(kind, g.selectTextClass(name, index), g.IntN(depth))
}

func (g *generator) generateCall(signature tipb.ScalarFuncSig, depth int) *tipb.Expr {
	g.signatures = append(g.signatures, signature)
	options := prototypes[signature]
	prototype := choose(g, choose(g, options[:min(2, len(options))], options)...)
	call := plan.NewCall(signature, g.generateType(prototype.Result))
	for index, kind := range prototype.Parameters {
		call.Children = append(call.Children, g.generateArgument(signature.String(), index, kind, depth))
	}
	if strings.HasPrefix(signature.String(), "Cast") && g.isOneIn(5) {
		call.Val, _ = (&tipb.InUnionMetadata{InUnion: true}).Marshal()
	}
	return call
}
