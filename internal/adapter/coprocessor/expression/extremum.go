package expression

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// addExtrema adds the functions that search their argument list: GREATEST, LEAST, INTERVAL and FIELD.
// As in TiKV, they compare integers as signed, and the first two compare strings as bytes.
func (r registry) addExtrema() {
	for prefix, isGreatest := range map[string]bool{"Greatest": true, "Least": false} {
		for operandKind, suffix := range kindSuffixes {
			if operandKind != jsonKind {
				r.define(prefix+suffix, strings.ReplaceAll("T T {T} -> T", "T", suffix), newExtremum(operandKind, isGreatest))
			}
		}
		r.define(prefix+"Date", "time time {time} -> time", newExtremum(timeKind, isGreatest))
		r.define(prefix+"CmpStringAsDate", "nullable string string {string} -> string", newTimeTextExtremum(sqltype.TypeDate, isGreatest))
		r.define(prefix+"CmpStringAsTime", "nullable string string {string} -> string", newTimeTextExtremum(sqltype.TypeDatetime, isGreatest))
	}
	r.define("IntervalInt", "nullable int int {int} -> int", newIntervalSearch(intKind))
	r.define("IntervalReal", "nullable real real {real} -> int", newIntervalSearch(realKind))
	r.define("FieldInt", "nullable int {int} -> int", newFieldSearch(intKind))
	r.define("FieldReal", "nullable real {real} -> int", newFieldSearch(realKind))
	r.define("FieldString", "nullable collated string {string} -> int", newFieldSearch(stringKind))
}

// replacesExtremum keeps the last of equal values for GREATEST, and the first for LEAST.
func replacesExtremum(operandKind kind, isGreatest bool, candidate, selected *value) bool {
	return (sqltype.Ordering{Kind: operandKind}.Compare(candidate, selected) >= 0) == isGreatest
}

func newExtremum(operandKind kind, isGreatest bool) method {
	return func(call *Expression, arguments []*value) error {
		selected := arguments[0]
		for _, candidate := range arguments[1:] {
			if replacesExtremum(operandKind, isGreatest, candidate, selected) {
				selected = candidate
			}
		}
		return call.setValue(selected)
	}
}

func newTimeTextExtremum(code uint8, isGreatest bool) method {
	return func(call *Expression, arguments []*value) error {
		latest := sqltype.TimeFields{Year: sqltype.MaxYear, Month: 12, Day: 31, Hour: 23, Minute: 59, Second: 59}
		selected := value{IsNull: isGreatest, Int: int64(sqltype.NewTime(latest, code, 0))}
		for _, argument := range arguments {
			if argument.IsNull {
				return call.setNull()
			} else if !utf8.Valid(argument.Bytes) {
				return call.setInvalidTime(sqltype.ErrEncoding)
			}
			parsed, isValid := call.context.ParseTimeWithOwnFSP(argument.Bytes, code)
			if !isValid {
				return call.setInvalidTime(sqltype.NewError(sqltype.CodeTruncatedWrongValue, "invalid time format: '%s'", argument.Bytes))
			}
			if candidate := (value{Int: int64(parsed)}); replacesExtremum(timeKind, isGreatest, &candidate, &selected) {
				selected = candidate
			}
		}
		return call.setBuffer(selected.GetTime().AppendText(call.buffer))
	}
}

// newIntervalSearch counts the bounds up to the first argument. It probes the same
// positions as TiKV, so the results also agree for bounds that are not ascending.
func newIntervalSearch(operandKind kind) method {
	ordering := sqltype.Ordering{Kind: operandKind}
	return func(call *Expression, arguments []*value) error {
		target, bounds := arguments[0], arguments[1:]
		if target.IsNull {
			return call.setInt(-1)
		}
		index := 0
		for count := len(bounds); count > 1; count -= count / 2 {
			if ordering.Compare(bounds[index+count/2], target) <= 0 {
				index += count / 2
			}
		}
		if ordering.Compare(bounds[index], target) <= 0 {
			index++
		}
		return call.setInt(index)
	}
}

func newFieldSearch(operandKind kind) method {
	return func(call *Expression, arguments []*value) error {
		ordering := sqltype.Ordering{Kind: operandKind, Collation: call.collation}
		return call.setInt(1 + slices.IndexFunc(arguments[1:], func(candidate *value) bool {
			return !candidate.IsNull && ordering.Compare(arguments[0], candidate) == 0
		}))
	}
}
