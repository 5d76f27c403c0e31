package expression

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// addDateIntervals adds DATE_ADD and DATE_SUB for each type of base and of interval.
func (r registry) addDateIntervals() {
	for prefix, operator := range timeOperators {
		for _, intervalKind := range []kind{stringKind, intKind, realKind, decimalKind} {
			define := func(baseName, suffix string, baseKind, resultKind kind) {
				prototype := fmt.Sprintf("%s %s string -> %s", kindSuffixes[baseKind], kindSuffixes[intervalKind], kindSuffixes[resultKind])
				r.defineBuilder(prefix+"Date"+baseName+kindSuffixes[intervalKind]+suffix, prototype, func(call *Expression) (method, error) {
					return (&intervalCall{Expression: call, operator: operator, baseKind: baseKind, intervalKind: intervalKind}).buildMethod()
				})
			}
			for _, baseKind := range []kind{stringKind, intKind, realKind, decimalKind} {
				define(kindSuffixes[baseKind], "", baseKind, stringKind)
			}
			define("Datetime", "", timeKind, timeKind)
			define("Duration", "", durationKind, durationKind)
			define("Duration", "Datetime", durationKind, timeKind)
		}
	}
}

// intervalCall is a call with a base, an interval and a constant unit.
type intervalCall struct {
	*Expression
	operator               timeOperator
	baseKind, intervalKind kind
	unit                   sqltype.IntervalUnit
}

func (c *intervalCall) buildMethod() (compute method, err error) {
	if !c.arguments[2].isConstant() {
		return nil, errors.New("the interval unit is not a constant")
	}
	if c.unit, err = sqltype.LookupIntervalUnit(string(c.arguments[2].result.Bytes)); c.Type.Kind == durationKind {
		return c.addToDuration, err
	}
	return c.addToTime, err
}

// convertBase returns the first argument as a DATE or DATETIME.
func (c *intervalCall) convertBase(base *value) (result sqltype.Time, err *sqltype.Error) {
	var isValid bool
	switch c.baseKind {
	case timeKind:
		return base.GetTime(), nil
	case durationKind:
		return addDurationToCurrentDate(c.context, base.GetDuration(), sqltype.TypeDatetime)
	case stringKind:
		if !utf8.Valid(base.Bytes) {
			return 0, sqltype.ErrEncoding
		} else if result, isValid = c.context.ParseTime(base.Bytes, sqltype.TypeUnspecified, sqltype.MaxFSP); !isValid {
			err = sqltype.NewDatetimeError(string(base.Bytes))
		}
	case intKind:
		if result, isValid = c.convertNumber(base.Int, 0, 0); !isValid {
			err = sqltype.NewDatetimeError(strconv.FormatInt(base.Int, 10))
		}
	case realKind:
		integer, fraction := math.Modf(base.Real)
		if result, isValid = c.convertNumber(saturateToInt(integer), max(saturateToInt(math.Round(fraction*1e6)), 0), sqltype.MaxFSP); !isValid {
			err = sqltype.NewDatetimeError(sqltype.FormatReal(base.Real))
		}
	default:
		if integer, status := base.Decimal.ToInt(); status != decimal.Overflow {
			fraction, _ := base.Decimal.Subtract(decimal.FromInt(integer))
			fraction, _ = fraction.Multiply(decimal.FromInt(1e6))
			microseconds, _ := fraction.ToInt()
			result, isValid = c.convertNumber(integer, microseconds, min(base.Decimal.Scale(), sqltype.MaxFSP))
		}
		if !isValid {
			err = sqltype.NewDatetimeError(base.Decimal.String())
		}
	}
	return result, err
}

// convertNumber reads number as a DATE, or as a DATETIME if it is too long for one.
func (c *intervalCall) convertNumber(number, microseconds int64, fsp int) (result sqltype.Time, isValid bool) {
	const maxDateNumber = 99991231
	if number <= maxDateNumber {
		return c.context.ConvertIntToTime(number, sqltype.TypeDate, 0)
	}
	result, isValid = c.context.ConvertIntToTime(number, sqltype.TypeDatetime, 0)
	fields := result.GetFields()
	fields.Microsecond = int(microseconds)
	return sqltype.NewTime(fields, sqltype.TypeDatetime, fsp), isValid
}

// intervalCountPattern also takes the digits of other scripts, which then fail to parse.
var intervalCountPattern = regexp.MustCompile(`^[+-]?\p{Nd}+`)

// formatInterval returns the second argument as the text that the unit parses.
func (c *intervalCall) formatInterval(interval *value) ([]byte, error) {
	declaredType := &c.arguments[1].declaredType
	switch {
	case c.intervalKind == intKind:
		return appendInteger(nil, interval.Int, declaredType.IsUnsigned()), nil
	case c.intervalKind == realKind:
		return sqltype.AppendReal(nil, interval.Real, int(min(declaredType.Scale, math.MaxUint8)), 64), nil
	case c.intervalKind == decimalKind && (c.unit.IsCompound() || c.unit.IsSecond()):
		return c.unit.FormatDecimal(interval.Decimal.String()), nil
	case c.intervalKind == decimalKind:
		rounded, _ := interval.Decimal.Round(0, decimal.HalfAwayFromZero)
		count, status := rounded.ToInt()
		return appendInteger(nil, count, false), c.context.HandleDecimalStatus(status, newDecimalRangeError)
	case !utf8.Valid(interval.Bytes):
		return nil, sqltype.ErrEncoding
	case c.unit.IsCompound():
		return interval.Bytes, nil
	case c.unit.IsSecond():
		seconds, status, err := decimal.Parse(interval.Bytes)
		if err != nil {
			status = decimal.Truncated
		}
		return []byte(seconds.String()), c.context.HandleDecimalStatus(status, newDecimalRangeError)
	}
	text := bytes.TrimSpace(interval.Bytes)
	switch length := len(intervalCountPattern.Find(text)); length {
	case 0:
		return []byte("0"), c.context.HandleTruncation(sqltype.ErrTruncated)
	case len(text):
		return text, nil
	default:
		return text[:length], c.context.HandleTruncation(sqltype.ErrTruncated)
	}
}

// parsedInterval is the second argument with the problems that its conversion found.
type parsedInterval struct {
	sqltype.Interval
	fits bool
	// defect, if set, occurred defectCount times.
	defect      *sqltype.Error
	defectCount int
}

func (c *intervalCall) parseInterval(interval *value) (parsed parsedInterval, err error) {
	if c.intervalKind == intKind && interval.Int >= 0 && !c.unit.IsCompound() {
		parsed.Interval, parsed.fits = c.unit.Multiply(interval.Int)
		return parsed, nil
	}
	text, err := c.formatInterval(interval)
	if parsed.Interval, parsed.defectCount, parsed.fits = c.unit.Parse(text); parsed.defectCount > 0 {
		parsed.defect = sqltype.NewDatetimeError(string(text))
	}
	return parsed, err
}

func (c *intervalCall) addToTime(_ *Expression, arguments []*value) error {
	base, invalid := c.convertBase(arguments[0])
	if invalid != nil {
		return c.setInvalidTime(invalid)
	}
	if c.unit.HasClock() || base.GetTypeCode() == sqltype.TypeTimestamp {
		base = base.WithTypeCode(sqltype.TypeDatetime)
	}
	interval, err := c.parseInterval(arguments[1])
	for count := 0; count < interval.defectCount && err == nil; count++ {
		err = c.context.HandleInvalidTime(interval.defect)
	}
	switch {
	case err != nil:
		return err
	case !interval.fits:
		return c.setInvalidTime(sqltype.ErrDatetimeOverflow)
	case c.operator == timeSubtraction:
		interval.Interval = interval.Negate()
	}
	switch sum, invalid := c.context.AddInterval(base, interval.Interval); {
	case invalid != nil:
		return c.setInvalidTime(invalid)
	case c.Type.Kind == stringKind:
		return c.setBuffer(sum.WithMinimalFSP().AppendText(c.buffer))
	default:
		if fsp, err := c.Type.GetFSP(); err == nil {
			sum = sum.WithFSP(fsp)
		}
		return c.setTime(sum)
	}
}

func (c *intervalCall) addToDuration(_ *Expression, arguments []*value) error {
	interval, err := c.parseInterval(arguments[1])
	if err != nil {
		return err
	} else if interval.defect != nil || !interval.fits {
		return c.setInvalidTime(cmp.Or(interval.defect, sqltype.ErrDatetimeOverflow))
	}
	operand, invalid := c.unit.ConvertToDuration(interval.Interval)
	if invalid != nil {
		return c.setInvalidTime(invalid)
	}
	sum, isInRange := arguments[0].GetDuration().Add(c.operator.applySign(operand))
	if !isInRange {
		// TiKV's message shows a subtraction for both operators.
		return c.setInvalidTime(timeSubtraction.newOverflowError("Duration", arguments[0].GetDuration(), operand))
	}
	return c.setDuration(sum)
}
