package expression

import (
	"math"
	"time"
	"unicode/utf8"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

type timeFields = sqltype.TimeFields

// addDates adds the functions that take dates and times apart or assemble them.
func (r registry) addDates() {
	r.addCalendarFunctions()
	r.define("Year", "time -> int", newDatePart(func(fields timeFields) int { return fields.Year }))
	r.define("DayOfMonth", "time -> int", newDatePart(func(fields timeFields) int { return fields.Day }))
	r.define("Month", "time -> int", func(call *Expression, arguments []*value) error {
		return call.setInt(arguments[0].GetTime().GetFields().Month)
	})
	r.define("Quarter", "time -> int", func(call *Expression, arguments []*value) error {
		return call.setInt((arguments[0].GetTime().GetFields().Month + 2) / 3)
	})
	for name, part := range map[string]struct{ unit, period time.Duration }{
		"Hour": {time.Hour, math.MaxInt64}, "Minute": {time.Minute, time.Hour},
		"Second": {time.Second, time.Minute}, "MicroSecond": {time.Microsecond, time.Second},
	} {
		r.define(name, "duration -> int", func(call *Expression, arguments []*value) error {
			return call.setInt64(int64(time.Duration(arguments[0].Int).Abs() % part.period / part.unit))
		})
	}
	r.define("TimeToSec", "duration -> int", func(call *Expression, arguments []*value) error { return call.setInt64(arguments[0].Int / 1e9) })
	r.define("LastDay", "time -> time", findLastDayOfMonth)
	r.define("FromDays", "int -> time", func(call *Expression, arguments []*value) error {
		return call.setDayNumber(uint32(arguments[0].Int))
	})
	r.define("MakeDate", "int int -> time", makeDate)
	r.define("MakeTime", "int int real -> duration", makeTime)
	r.define("SysDateWithoutFsp", "-> time", readSystemDate)
	r.define("SysDateWithFsp", "int -> time", readSystemDate)
	r.define("PeriodAdd", "int int -> int", addToPeriod)
	r.define("PeriodDiff", "int int -> int", func(call *Expression, arguments []*value) error {
		return call.setInt(countPeriodMonths(arguments[0].Int) - countPeriodMonths(arguments[1].Int))
	})
}

// addCalendarFunctions adds the functions that are invalid for a zero month or day.
func (r registry) addCalendarFunctions() {
	define := func(name, prototype string, compute func(call *Expression, fields timeFields, arguments []*value) error) {
		r.define(name, prototype, func(call *Expression, arguments []*value) error {
			fields := arguments[0].GetTime().GetFields()
			if fields.HasZeroInDate() {
				return call.setInvalidTime(sqltype.NewDatetimeError(arguments[0].GetTime().String()))
			}
			return compute(call, fields, arguments)
		})
	}
	for name, compute := range map[string]func(timeFields) int{
		"DayOfWeek": func(fields timeFields) int { return int(fields.Normalize().Weekday()) + 1 },
		"WeekDay":   func(fields timeFields) int { return int(fields.Normalize().Weekday()+6) % 7 },
		"DayOfYear": func(fields timeFields) int { return fields.Normalize().YearDay() },
		"ToDays":    timeFields.GetDayNumber,
		"ToSeconds": func(fields timeFields) int { return fields.GetDayNumber()*24*3600 + fields.CountSecondsOfDay() },
		"WeekOfYear": func(fields timeFields) int {
			return computeWeek(fields, sqltype.WeekStartsOnMonday|sqltype.WeekSpansYears)
		},
		"WeekWithoutMode":     func(fields timeFields) int { return computeWeek(fields, 0) },
		"YearWeekWithoutMode": func(fields timeFields) int { return computeYearWeek(fields, 0) },
	} {
		define(name, "time -> int", func(call *Expression, fields timeFields, _ []*value) error { return call.setInt(compute(fields)) })
	}
	for name, compute := range map[string]func(timeFields, int) int{"WeekWithMode": computeWeek, "YearWeekWithMode": computeYearWeek} {
		define(name, "time int -> int", func(call *Expression, fields timeFields, arguments []*value) error {
			return call.setInt(compute(fields, int(arguments[1].Int)))
		})
	}
	define("Date", "time -> time", func(call *Expression, fields timeFields, _ []*value) error {
		return call.setTime(sqltype.NewTime(fields, sqltype.TypeDate, 0))
	})
	define("MonthName", "time -> string", func(call *Expression, fields timeFields, _ []*value) error {
		return call.setString(time.Month(fields.Month).String())
	})
	define("DayName", "time -> string", func(call *Expression, fields timeFields, _ []*value) error {
		return call.setString(fields.Normalize().Weekday().String())
	})
	define("DateFormatSig", "time string -> string", func(call *Expression, fields timeFields, arguments []*value) error {
		const maxBytesPerLayoutByte = 6 // "%r" gives 11 bytes.
		layout := arguments[1].Bytes
		if !utf8.Valid(layout) {
			return sqltype.ErrEncoding
		} else if err := call.reserveMemory(maxBytesPerLayoutByte * len(layout)); err != nil {
			return err
		}
		return call.setBuffer(fields.AppendWithLayout(call.buffer, layout))
	})
}

func computeWeek(fields timeFields, mode int) int {
	_, week := fields.GetWeek(mode)
	return week
}

func computeYearWeek(fields timeFields, mode int) int {
	year, week := fields.GetWeek(mode | sqltype.WeekSpansYears)
	if year < 0 {
		return math.MaxUint32
	}
	return 100*year + week
}

// newDatePart returns a function that is invalid for the zero date under NO_ZERO_DATE.
func newDatePart(getPart func(timeFields) int) method {
	return func(call *Expression, arguments []*value) error {
		datetime := arguments[0].GetTime()
		if datetime.IsZero() && call.context.SQLMode&sqltype.ModeNoZeroDate != 0 {
			return call.setInvalidTime(sqltype.NewDatetimeError(datetime.String()))
		}
		return call.setInt(getPart(datetime.GetFields()))
	}
}

func findLastDayOfMonth(call *Expression, arguments []*value) error {
	datetime := arguments[0].GetTime()
	fields := datetime.GetFields()
	if fields.Month == 0 {
		return call.setInvalidTime(sqltype.NewDatetimeError(datetime.String()))
	}
	lastDay := timeFields{Year: fields.Year, Month: fields.Month, Day: sqltype.CountDaysInMonth(fields.Year, fields.Month)}
	return call.setTime(sqltype.NewTime(lastDay, datetime.GetTypeCode(), datetime.GetFSP()))
}

func (e *Expression) setDayNumber(dayNumber uint32) error {
	date, err := e.context.NewValidTime(sqltype.ConvertDayNumber(dayNumber), sqltype.TypeDate, 0)
	if err != nil {
		return err
	}
	return e.setTime(date)
}

func makeDate(call *Expression, arguments []*value) error {
	year, dayOfYear := int(arguments[0].Int), int(arguments[1].Int)
	if year < 0 || year > sqltype.MaxYear || dayOfYear < 1 || dayOfYear > 366*sqltype.MaxYear {
		return call.setNull()
	}
	firstDay := timeFields{Year: sqltype.ExpandTwoDigitYear(year), Month: 1, Day: 1}
	err := call.setDayNumber(uint32(firstDay.GetDayNumber() + dayOfYear - 1))
	call.result.IsNull = call.result.GetTime().IsZero()
	return err
}

func makeTime(call *Expression, arguments []*value) error {
	hours, minutes := widen(arguments[0].Int, call.arguments[0].Type.IsUnsigned()), arguments[1].Int
	seconds, fraction := math.Modf(arguments[2].Real)
	if minutes < 0 || minutes > 59 || seconds < 0 || seconds > 59 {
		return call.setNull()
	}
	fsp, err := call.Type.GetFSP()
	if err != nil {
		return err
	}
	wholeSeconds := int64(min(hours.magnitude, math.MaxUint16))*3600 + minutes*60 + int64(seconds)
	nanoseconds := wholeSeconds*1e9 + int64(math.Abs(fraction)*1e9)
	if hours.isNegative {
		nanoseconds = -nanoseconds
	}
	return call.setDuration(sqltype.Duration{Nanoseconds: nanoseconds}.Saturate().Round(fsp))
}

func readSystemDate(call *Expression, arguments []*value) error {
	var precision sqltype.FieldType
	if len(arguments) > 0 {
		precision.Scale = int32(int8(arguments[0].Int))
	}
	fsp, err := precision.GetFSP()
	if err != nil {
		return call.setInvalidTime(&sqltype.Error{Code: sqltype.CodeOther, Message: err.Error()})
	}
	return call.setTime(sqltype.NewTime(sqltype.GetTimeFields(call.context.GetCurrentTime().In(call.context.Location)), sqltype.TypeDatetime, fsp))
}

// countPeriodMonths converts YYMM or YYYYMM to the months since the year 0.
func countPeriodMonths(period int64) int {
	if period == 0 {
		return 0
	}
	return sqltype.ExpandTwoDigitYear(int(uint64(period)/100))*12 + int(uint64(period)%100) - 1
}

// addToPeriod counts months in 32 bits, as MySQL 5.7 does.
func addToPeriod(call *Expression, arguments []*value) error {
	months := int(uint32(countPeriodMonths(arguments[0].Int) + int(arguments[1].Int)))
	if arguments[0].Int == 0 || months == 0 {
		return call.setInt(0)
	}
	return call.setInt(sqltype.ExpandTwoDigitYear(months/12)*100 + months%12 + 1)
}
