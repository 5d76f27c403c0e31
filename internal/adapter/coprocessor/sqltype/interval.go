package sqltype

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Interval is the operand of DATE_ADD. Its parts have the same sign.
type Interval struct {
	Months, Seconds, Nanoseconds int64
	// FSP is the precision of the interval as a TIME.
	FSP int
}

// IntervalUnit lists the size of each field of an interval's text.
type IntervalUnit []Interval

var (
	calendarFields = IntervalUnit{{Months: 12}, {Months: 1}}
	clockFields    = IntervalUnit{{Seconds: secondsPerDay}, {Seconds: 3600}, {Seconds: 60}, {Seconds: 1}, {Nanoseconds: 1000, FSP: MaxFSP}}
	intervalUnits  = map[string]IntervalUnit{
		"YEAR": calendarFields[:1], "YEAR_MONTH": calendarFields, "MONTH": calendarFields[1:],
		"QUARTER": {{Months: 3}}, "WEEK": {{Seconds: 7 * secondsPerDay}},
		"DAY": clockFields[:1], "DAY_HOUR": clockFields[:2], "DAY_MINUTE": clockFields[:3], "DAY_SECOND": clockFields[:4], "DAY_MICROSECOND": clockFields,
		"HOUR": clockFields[1:2], "HOUR_MINUTE": clockFields[1:3], "HOUR_SECOND": clockFields[1:4], "HOUR_MICROSECOND": clockFields[1:],
		"MINUTE": clockFields[2:3], "MINUTE_SECOND": clockFields[2:4], "MINUTE_MICROSECOND": clockFields[2:],
		"SECOND": clockFields[3:4], "SECOND_MICROSECOND": clockFields[3:], "MICROSECOND": clockFields[4:],
	}
)

// ErrDatetimeOverflow reports that an interval or its result is out of range.
var ErrDatetimeOverflow = &Error{Code: CodeDatetimeOverflow, Message: "Datetime function field overflow"}

// LookupIntervalUnit returns the unit with the given name in any case.
func LookupIntervalUnit(name string) (IntervalUnit, error) {
	unit, exists := intervalUnits[strings.ToUpper(name)]
	if !exists {
		return nil, fmt.Errorf("unknown interval unit %.64q", name)
	}
	return unit, nil
}

// IsCompound reports whether the unit has several fields.
func (u IntervalUnit) IsCompound() bool { return len(u) > 1 }

// IsSecond reports whether the unit is SECOND, the only simple one that keeps a fraction.
func (u IntervalUnit) IsSecond() bool { return len(u) == 1 && u[0].Seconds == 1 }

// HasClock reports whether the unit has a field below a day.
func (u IntervalUnit) HasClock() bool {
	return u[len(u)-1].Months == 0 && u[len(u)-1].Seconds < secondsPerDay
}

// Negate returns -i.
func (i Interval) Negate() Interval { return Interval{-i.Months, -i.Seconds, -i.Nanoseconds, i.FSP} }

// addField adds count times size, and reports whether the sum fits 64 bits.
func (i *Interval) addField(size Interval, count int64) bool {
	sum, factor := &i.Seconds, size.Seconds
	if size.Months != 0 {
		sum, factor = &i.Months, size.Months
	} else if size.Nanoseconds != 0 {
		sum, factor = &i.Nanoseconds, size.Nanoseconds
	}
	product := count * factor
	*sum, i.FSP = *sum+product, max(i.FSP, size.FSP)
	return product/factor == count && (count < 0 || *sum >= 0)
}

// Multiply returns count times a simple unit, and whether that fits 64 bits.
func (u IntervalUnit) Multiply(count int64) (interval Interval, fits bool) {
	fits = interval.addField(u[0], count)
	return interval, fits
}

// FormatDecimal returns the text of an interval whose last two fields are the
// integer part and the fraction of number.
func (u IntervalUnit) FormatDecimal(number string) []byte {
	magnitude := strings.TrimPrefix(number, "-")
	text := []byte(number[:len(number)-len(magnitude)])
	for index, next := range u[1:] {
		zero, separator := "00", ":"
		switch {
		case next.Months != 0:
			separator = "-"
		case next.Nanoseconds != 0:
			separator = "."
		case u[index].Seconds == secondsPerDay:
			zero, separator = "0", " "
		}
		if index+2 < len(u) {
			text = append(append(text, zero...), separator...)
		} else {
			magnitude = strings.Replace(magnitude, ".", separator, 1)
		}
	}
	return append(text, magnitude...)
}

// Parse converts text, and reports whether the result fits 64 bits. defectCount is
// the count of malformed parts, which it takes as zero, and of fractions that it rounds.
func (u IntervalUnit) Parse(text []byte) (interval Interval, defectCount int, fits bool) {
	if u.IsCompound() {
		return u.parseFields(text)
	}
	text, isNegative := bytes.CutPrefix(text, []byte("-"))
	integer, fraction, _ := bytes.Cut(text, []byte("."))
	count, err := strconv.ParseInt(string(integer), 10, 64)
	if err != nil {
		count, defectCount = 0, 1
	}
	digits, _ := cutWhile(fraction[:min(len(fraction), MaxFSP)], isDigit)
	nanoseconds := int64(parseDigits(digits) * powersOfTen[9-len(digits)])
	if u.IsSecond() {
		interval = Interval{Nanoseconds: nanoseconds, FSP: len(digits)}
	} else if len(fraction) > 0 {
		count, defectCount = count+nanoseconds/5e8, defectCount+1
	}
	if isNegative {
		interval, count = interval.Negate(), -count
	}
	fits = interval.addField(u[0], count)
	return interval, defectCount, fits
}

// parseFields aligns the runs of digits in text with the unit's last fields.
func (u IntervalUnit) parseFields(text []byte) (interval Interval, defectCount int, fits bool) {
	numbers := make([][]byte, 0, 5)
	for number := range bytes.FieldsFuncSeq(text, func(character rune) bool { return character < '0' || character > '9' }) {
		if numbers = append(numbers, number); len(numbers) > len(u) {
			return Interval{}, 1, true
		}
	}
	interval.FSP, fits = u[len(u)-1].FSP, true
	for index, size := range u[len(u)-len(numbers):] {
		count, err := strconv.ParseInt(string(numbers[index]), 10, 64)
		if err != nil {
			count, defectCount = 0, defectCount+1
		}
		fits = interval.addField(size, count*int64(powersOfTen[max(size.FSP-len(numbers[index]), 0)])) && fits
	}
	if bytes.HasPrefix(bytes.TrimSpace(text), []byte("-")) {
		interval = interval.Negate()
	}
	return interval, defectCount, fits
}

// ConvertToDuration returns an interval of this unit as a TIME. Of the calendar
// units only a single MONTH converts, as 30 days.
func (u IntervalUnit) ConvertToDuration(interval Interval) (Duration, *Error) {
	maxMonths, maxNanoseconds := int64(1), int64(maxDurationNanoseconds/1000) // TiKV's bound for MICROSECOND.
	if u.IsCompound() {
		maxMonths, maxNanoseconds = 0, maxDurationNanoseconds
	}
	exceeds := func(part, bound int64) bool { return part < -bound || part > bound }
	if exceeds(interval.Months, maxMonths) || exceeds(interval.Seconds, maxDurationNanoseconds/1e9) ||
		exceeds(interval.Nanoseconds, maxNanoseconds) || u[len(u)-1].Months > 1 {
		return Duration{}, ErrDatetimeOverflow
	}
	nanoseconds := (interval.Months*30*secondsPerDay+interval.Seconds)*1e9 + interval.Nanoseconds
	duration, err := NewDuration(nanoseconds, interval.FSP)
	rangeError, _ := errors.AsType[*Error](err)
	return duration, rangeError
}

// AddInterval returns DATE_ADD for a DATE or DATETIME. A result in the year 0 loses its month and day.
func (c *Context) AddInterval(t Time, interval Interval) (Time, *Error) {
	const maxSeconds = (MaxYear + 1) * 365 * secondsPerDay
	if interval.Seconds < -maxSeconds || interval.Seconds > maxSeconds {
		return 0, ErrDatetimeOverflow
	}
	instant, exists := t.GetFields().toInstant(time.UTC)
	if !exists {
		return 0, ErrTruncated
	}
	instant = time.Unix(instant.Unix()+interval.Seconds, int64(instant.Nanosecond())).Add(time.Duration(interval.Nanoseconds))
	sum, err := c.NewValidTime(GetTimeFields(instant.UTC()), t.GetTypeCode(), t.GetFSP())
	if err != nil {
		return 0, err
	}
	fields := sum.GetFields()
	if fields.Year == 0 {
		fields.Month, fields.Day = 0, 0
	}
	if interval.Months != 0 {
		months := fields.Year*12 + fields.Month - 1 + int(interval.Months)
		if months < 0 || months/12 > MaxYear {
			return 0, ErrDatetimeOverflow
		}
		fields.Year, fields.Month = months/12, months%12+1
		if fields.Day = min(fields.Day, CountDaysInMonth(fields.Year, fields.Month)); fields.Year == 0 {
			fields.Month, fields.Day = 0, 0
		}
	}
	return NewTime(fields, t.GetTypeCode(), t.GetFSP()), nil
}

// AddDuration returns ADDTIME. As in TiKV, the result is a TIMESTAMP and must lie in that type's range.
func (c *Context) AddDuration(t Time, duration Duration) (sum Time, isValid bool) {
	fields, location := t.GetFields(), c.Location
	if t.GetTypeCode() != TypeTimestamp {
		if fields, location = GetTimeFields(fields.Normalize()), time.UTC; fields.Year < 0 {
			return 0, false
		}
	}
	instant, exists := fields.toInstant(location)
	if !exists {
		return 0, false
	}
	return c.ValidateTime(GetTimeFields(instant.Add(time.Duration(duration.Nanoseconds))), TypeTimestamp, t.GetFSP())
}
