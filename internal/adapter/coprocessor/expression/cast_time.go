package expression

import (
	"errors"
	"strconv"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// The range of the YEAR type, apart from 0.
const (
	minYear = 1901
	maxYear = 2155
)

func (c *cast) convertToTime(result, operand *value) error {
	code := c.target.Code
	var converted sqltype.Time
	var isValid bool
	var text []byte
	switch c.sourceKind {
	case intKind:
		if c.source.Code == sqltype.TypeYear {
			return c.convertYearToTime(result, operand.Int)
		}
		c.text = appendInteger(c.text[:0], operand.Int, false)
		text = c.text
		converted, isValid = c.context.ConvertIntToTime(operand.Int, code, c.fsp)
	case realKind, decimalKind:
		if text = c.formatNumber(operand); c.sourceKind == realKind && operand.Real == 0 {
			converted, isValid = c.context.ConvertIntToTime(0, code, c.fsp)
			text = converted.AppendText(nil)
		} else {
			converted, isValid = c.context.ConvertNumberToTime(text, code, c.fsp)
		}
	case stringKind:
		text = operand.Bytes
		converted, isValid = c.context.ParseTime(text, code, c.fsp)
	default:
		return c.convertTemporalToTime(result, operand)
	}
	if result.Int, result.IsNull = int64(converted), !isValid; isValid {
		return nil
	} else if err := c.context.ReserveUTF8Replacement(text); err != nil {
		return err
	}
	return c.context.HandleInvalidTime(sqltype.NewDatetimeError(string(text)))
}

func (c *cast) convertTemporalToTime(result, operand *value) (err error) {
	var converted sqltype.Time
	var invalid *sqltype.Error
	if c.sourceKind == durationKind {
		converted, invalid = addDurationToCurrentDate(c.context, operand.GetDuration(), c.target.Code)
	} else if converted, err = changeTimeType(operand.GetTime(), c.target.Code); err != nil {
		return err
	}
	if invalid == nil {
		converted, invalid = c.context.RoundTime(converted, c.fsp)
	}
	if result.Int, result.IsNull = int64(converted), invalid != nil; result.IsNull {
		return c.context.HandleInvalidTime(invalid)
	}
	return nil
}

func changeTimeType(source sqltype.Time, code uint8) (sqltype.Time, error) {
	if code == sqltype.TypeTimestamp && source.GetTypeCode() != code {
		return 0, errors.New("can not convert datetime/date to timestamp")
	}
	return sqltype.NewTime(source.GetFields(), code, source.GetFSP()), nil
}

// addDurationToCurrentDate uses the date in UTC, as TiKV does.
func addDurationToCurrentDate(context *sqltype.Context, duration sqltype.Duration, code uint8) (sqltype.Time, *sqltype.Error) {
	midnight := context.GetCurrentTime().UTC().Truncate(24 * time.Hour)
	fields := sqltype.GetTimeFields(midnight.Add(time.Duration(duration.Nanoseconds)))
	return context.NewValidTime(fields, code, int(duration.FSP))
}

func (c *cast) convertYearToTime(result *value, year int64) error {
	if year != 0 && (year < minYear || year > maxYear) {
		result.IsNull = true
		return c.context.HandleTruncation(sqltype.NewWrongValueError("YEAR", strconv.FormatInt(year, 10)))
	}
	fields := sqltype.TimeFields{Year: int(year)}
	converted, isValid := c.context.ValidateTime(fields, c.target.Code, c.fsp)
	if !isValid {
		return sqltype.NewDatetimeError(sqltype.NewTime(fields, c.target.Code, c.fsp).String())
	}
	result.Int = int64(converted)
	return nil
}

func (c *cast) convertToDuration(result, operand *value) error {
	text := operand.Bytes
	switch c.sourceKind {
	case intKind:
		duration, err := c.context.ConvertIntToDuration(operand.Int, c.fsp)
		result.SetDuration(duration)
		if result.IsNull = err != nil; !result.IsNull {
			return nil
		}
		if err.Code == sqltype.CodeOutOfRange {
			return c.context.HandleOverflow(err)
		}
		return c.context.HandleTruncation(err)
	case timeKind:
		result.SetDuration(operand.GetTime().GetTimeOfDay().Round(c.fsp))
		return nil
	case durationKind:
		result.SetDuration(operand.GetDuration().Round(c.fsp))
		return nil
	case realKind, decimalKind:
		text = c.formatNumber(operand)
	default:
		if err := c.context.ReserveUTF8Replacement(text); err != nil {
			return err
		}
		text = sqltype.ReplaceInvalidUTF8(text)
	}
	duration, isValid := c.context.ParseDuration(text, c.fsp, c.sourceKind == stringKind)
	result.SetDuration(duration)
	if result.IsNull = !isValid; isValid {
		return nil
	}
	return c.context.HandleTruncation(sqltype.NewWrongValueError("TIME", string(text)))
}
