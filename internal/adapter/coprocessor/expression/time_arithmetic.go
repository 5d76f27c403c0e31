package expression

import (
	"fmt"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// timeOperator is the direction of ADDTIME, SUBTIME, DATE_ADD or DATE_SUB.
type timeOperator string

const (
	timeAddition    timeOperator = "+"
	timeSubtraction timeOperator = "-"
)

var timeOperators = map[string]timeOperator{"Add": timeAddition, "Sub": timeSubtraction}

func (o timeOperator) applySign(duration sqltype.Duration) sqltype.Duration {
	if o == timeSubtraction {
		duration.Nanoseconds = -duration.Nanoseconds
	}
	return duration
}

func (o timeOperator) newOverflowError(typeName string, left, right fmt.Stringer) *sqltype.Error {
	return sqltype.NewOverflowError(typeName, fmt.Sprintf("(%s %s %s)", left, o, right))
}

// addTimeArithmetic adds ADDTIME, SUBTIME, TIMEDIFF and DATEDIFF.
func (r registry) addTimeArithmetic() {
	for prefix, operator := range timeOperators {
		r.define(prefix+"DatetimeAndDuration", "time duration -> time", operator.newTimeSum(sqltype.TypeDatetime, "DATETIME"))
		r.define(prefix+"DatetimeAndString", "time string -> time", withDurationOperand(1, operator.newTimeSum(sqltype.TypeTimestamp, "DATETIME")))
		r.define(prefix+"DurationAndString", "duration string -> duration", withDurationOperand(1, operator.newDurationSum("DURATION")))
		r.define(prefix+"StringAndDuration", "string duration -> string", operator.addDurationToString)
	}
	r.define("AddDateAndString", "time string -> time", withDurationOperand(1, timeAddition.newTimeSum(sqltype.TypeDate, "DATE")))
	r.define("AddDurationAndDuration", "duration duration -> duration", timeAddition.newDurationSum("DURATION"))
	r.define("SubDurationAndDuration", "duration duration -> duration", timeSubtraction.newDurationSum("Duration"))
	r.define("DurationDurationTimeDiff", "duration duration -> duration", subtractDurations)
	r.define("DurationStringTimeDiff", "duration string -> duration", withDurationOperand(1, subtractDurations))
	r.define("StringDurationTimeDiff", "string duration -> duration", withDurationOperand(0, subtractDurations))
	r.define("StringStringTimeDiff", "string string -> duration", withDurationOperand(0, withDurationOperand(1, subtractDurations)))
	for name, prototype := range map[string]string{
		"NullTimeDiff": "-> duration", "AddTimeDateTimeNull": "time time -> time",
		"AddTimeDurationNull": "time time -> duration", "AddTimeStringNull": "time time -> string",
	} {
		r.define(name, prototype, func(call *Expression, _ []*value) error { return call.setNull() })
	}
	r.define("DateDiff", "time time -> int", func(call *Expression, arguments []*value) error {
		left, right := arguments[0].GetTime().GetFields(), arguments[1].GetTime().GetFields()
		call.result.IsNull = !left.HasValidDate() || !right.HasValidDate()
		return call.setInt(left.CountDaysSinceUnixEpoch() - right.CountDaysSinceUnixEpoch())
	})
}

// withDurationOperand parses the string at index for compute. Text that is not a TIME gives NULL without a warning.
func withDurationOperand(index int, compute method) method {
	return func(call *Expression, arguments []*value) error {
		if !utf8.Valid(arguments[index].Bytes) {
			return sqltype.ErrEncoding
		}
		duration, isValid := call.context.ParseDuration(arguments[index].Bytes, sqltype.MaxFSP, true)
		if !isValid {
			return call.setNull()
		}
		arguments[index] = &value{Int: duration.Nanoseconds, FSP: duration.FSP}
		return compute(call, arguments)
	}
}

func (o timeOperator) newTimeSum(resultCode uint8, typeName string) method {
	return func(call *Expression, arguments []*value) error {
		datetime, duration := arguments[0].GetTime(), arguments[1].GetDuration()
		sum, isValid := call.context.AddDuration(datetime, o.applySign(duration))
		if !isValid {
			return call.setInvalidTime(o.newOverflowError(typeName, datetime, duration))
		}
		return call.setTime(sum.WithTypeCode(resultCode))
	}
}

func (o timeOperator) newDurationSum(typeName string) method {
	return func(call *Expression, arguments []*value) error {
		left, right := arguments[0].GetDuration(), arguments[1].GetDuration()
		sum, isInRange := left.Add(o.applySign(right))
		if !isInRange {
			return call.setInvalidTime(o.newOverflowError(typeName, left, right))
		}
		return call.setDuration(sum)
	}
}

func subtractDurations(call *Expression, arguments []*value) error {
	difference, _ := arguments[0].GetDuration().Add(timeSubtraction.applySign(arguments[1].GetDuration()))
	return call.setDuration(difference)
}

// addDurationToString reads its first argument as a TIME if possible, and otherwise as a DATETIME.
func (o timeOperator) addDurationToString(call *Expression, arguments []*value) error {
	if !utf8.Valid(arguments[0].Bytes) {
		return sqltype.ErrEncoding
	}
	text, operand := arguments[0].Bytes, arguments[1].GetDuration()
	handleOverflow := func(typeName string, parsed fmt.Stringer) error {
		return call.setNullWith(call.context.HandleOverflow(sqltype.NewOverflowError(typeName, fmt.Sprintf("%s %s %s", parsed, o, operand))))
	}
	if duration, isValid := call.context.ParseClockLiteral(text); isValid {
		sum, isInRange := duration.Add(o.applySign(operand))
		if !isInRange {
			return handleOverflow("DURATION", duration)
		} else if sum.Nanoseconds%1e9 == 0 {
			sum.FSP = 0
		}
		return call.setBuffer(sum.AppendText(call.buffer))
	}
	datetime, isValid := call.context.ParseTime(text, sqltype.TypeDatetime, sqltype.MaxFSP)
	if !isValid {
		return call.setInvalidTime(sqltype.NewDatetimeError(string(text)))
	}
	sum, isValid := call.context.AddDuration(datetime, o.applySign(operand))
	if !isValid {
		return handleOverflow("DATETIME", datetime)
	}
	return call.setBuffer(sum.WithMinimalFSP().AppendText(call.buffer))
}
