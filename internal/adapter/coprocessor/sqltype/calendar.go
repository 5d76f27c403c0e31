package sqltype

import (
	"math"
	"strconv"
	"strings"
	"time"
)

// MaxYear is the last year of a DATE.
const MaxYear = 9999

// WithFSP returns t with fsp fractional-second digits, without rounding.
func (t Time) WithFSP(fsp int) Time { return NewTime(t.GetFields(), t.GetTypeCode(), fsp) }

// WithTypeCode returns t as another temporal type, without validation.
func (t Time) WithTypeCode(code uint8) Time { return NewTime(t.GetFields(), code, t.GetFSP()) }

// WithMinimalFSP returns t with all fractional-second digits, or none if they are zero.
func (t Time) WithMinimalFSP() Time { return t.WithFSP(MaxFSP * min(t.GetFields().Microsecond, 1)) }

// HasZeroInDate reports whether the month or the day is zero.
func (f TimeFields) HasZeroInDate() bool { return f.Month == 0 || f.Day == 0 }

// CountSecondsOfDay returns the whole seconds since midnight.
func (f TimeFields) CountSecondsOfDay() int { return f.Hour*3600 + f.Minute*60 + f.Second }

// Normalize returns f in UTC. A day or month outside its range moves into the neighbouring ones.
func (f TimeFields) Normalize() time.Time {
	return time.Date(f.Year, time.Month(f.Month), f.Day, f.Hour, f.Minute, f.Second, f.Microsecond*1000, time.UTC)
}

// unixEpochDayNumber is TO_DAYS('1970-01-01').
const unixEpochDayNumber = 719528

// CountDaysSinceUnixEpoch ignores the time of day.
func (f TimeFields) CountDaysSinceUnixEpoch() int {
	return int(TimeFields{Year: f.Year, Month: f.Month, Day: f.Day}.Normalize().Unix() / secondsPerDay)
}

// GetDayNumber returns TO_DAYS, for which the year 0 is not a leap year.
func (f TimeFields) GetDayNumber() int {
	number := f.CountDaysSinceUnixEpoch() + unixEpochDayNumber
	if f.Year < 0 || (f.Year == 0 && f.Month <= 2) {
		number++
	}
	return number
}

// ConvertDayNumber returns FROM_DAYS, which is the zero date outside the years 1 to MaxYear.
func ConvertDayNumber(dayNumber uint32) TimeFields {
	fields := GetTimeFields(time.Unix((int64(dayNumber)-unixEpochDayNumber)*secondsPerDay, 0).UTC())
	if fields.Year < 1 || fields.Year > MaxYear {
		return TimeFields{}
	}
	return fields
}

// Bits of the mode of WEEK.
const (
	WeekStartsOnMonday = 1
	// WeekSpansYears numbers a week in the year to which it belongs, so that there is no week 0.
	WeekSpansYears = 2
	// weekInvertsRule switches between the two definitions of the first week.
	weekInvertsRule = 4
)

// GetWeek returns the week number under mode, and the year in which it counts.
func (f TimeFields) GetWeek(mode int) (year, week int) {
	startsOnMonday := mode&WeekStartsOnMonday != 0
	// The first week is the first with four days in the year, or else the first whole one.
	dayInFirstWeek := 7
	if startsOnMonday == (mode&weekInvertsRule == 0) {
		dayInFirstWeek = 4
	}
	findFirstWeek := func(year int) int {
		day := TimeFields{Year: year, Month: 1, Day: dayInFirstWeek}.GetDayNumber()
		// Day 1 is a Sunday. The offset keeps the operand positive in the year -1.
		return day - (day+7*60-1-mode&WeekStartsOnMonday)%7
	}
	day, start := f.GetDayNumber(), findFirstWeek(f.Year)
	switch spansYears := mode&WeekSpansYears != 0; {
	case day < start && !spansYears:
		return f.Year, 0
	case day < start:
		return f.Year - 1, (day-findFirstWeek(f.Year-1))/7 + 1
	case spansYears && day-start >= 52*7 && day >= findFirstWeek(f.Year+1):
		return f.Year + 1, 1
	}
	return f.Year, (day-start)/7 + 1
}

// AppendWithLayout appends DATE_FORMAT of fields without a zero month or day.
func (f TimeFields) AppendWithLayout(output, layout []byte) []byte {
	for index := 0; index < len(layout); index++ {
		if layout[index] != '%' {
			output = append(output, layout[index])
		} else if index++; index < len(layout) {
			output = f.appendSpecifier(output, layout[index])
		}
	}
	return output
}

func (f TimeFields) appendSpecifier(output []byte, specifier byte) []byte {
	switch specifier {
	case 'M':
		return append(output, time.Month(f.Month).String()...)
	case 'b':
		return append(output, time.Month(f.Month).String()[:3]...)
	case 'W':
		return append(output, f.Normalize().Weekday().String()...)
	case 'a':
		return append(output, f.Normalize().Weekday().String()[:3]...)
	case 'D':
		suffix := "th"
		if digit := f.Day % 10; digit <= 3 && f.Day/10 != 1 {
			suffix = [...]string{"th", "st", "nd", "rd"}[digit]
		}
		return append(appendPadded(output, "", f.Day, 1), suffix...)
	case 'p':
		return append(output, "AP"[f.Hour/12%2], 'M')
	case 'r':
		return f.AppendWithLayout(output, []byte("%h:%i:%s %p"))
	case 'T':
		return appendClock(output, ":", f, 0)
	}
	switch number, width := f.getNumericSpecifier(specifier); {
	case width == 0:
		return append(output, specifier)
	case number < 0: // The year before 0, which MySQL prints as an unsigned number.
		return strconv.AppendUint(output, math.MaxUint32, 10)
	default:
		return appendPadded(output, "", number, width)
	}
}

// getNumericSpecifier returns the width 0 for an unknown specifier.
func (f TimeFields) getNumericSpecifier(specifier byte) (number, width int) {
	switch specifier {
	case 'Y':
		return f.Year, 4
	case 'y':
		return f.Year % 100, 2
	case 'm':
		return f.Month, 2
	case 'c':
		return f.Month, 1
	case 'd':
		return f.Day, 2
	case 'e':
		return f.Day, 1
	case 'j':
		return f.Normalize().YearDay(), 3
	case 'w':
		return int(f.Normalize().Weekday()), 1
	case 'H':
		return f.Hour, 2
	case 'k':
		return f.Hour, 1
	case 'h', 'I':
		return (f.Hour+11)%12 + 1, 2
	case 'l':
		return (f.Hour+11)%12 + 1, 1
	case 'i':
		return f.Minute, 2
	case 'S', 's':
		return f.Second, 2
	case 'f':
		return f.Microsecond, MaxFSP
	case 'U', 'u', 'V', 'v':
		_, week := f.GetWeek(strings.IndexByte("UuVv", specifier))
		return week, 2
	case 'X', 'x':
		year, _ := f.GetWeek(WeekSpansYears | strings.IndexByte("Xx", specifier))
		return year, 4
	}
	return 0, 0
}
