package sqltype

import (
	"math"
	"time"
)

// MaxFSP is the largest count of fractional-second digits.
const MaxFSP = 6

const (
	secondsPerDay         = 24 * 60 * 60
	microsecondsPerSecond = 1_000_000
)

var powersOfTen = [...]int{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9}

// Time is a DATE, DATETIME or TIMESTAMP in TiDB's in-memory layout, which the
// chunk encoding exposes. From the top: year (14 bits), month (4), day (5),
// hour (5), minute (6), second (6), microsecond (20), and four type bits. The
// type bits are 0b1110 for a DATE, and otherwise the FSP followed by a TIMESTAMP bit.
// A TIMESTAMP holds the wall-clock time in the request's time zone.
type Time uint64

const (
	timeTypeMask = 0b1111
	dateTypeBits = 0b1110
)

// TimeFields are the components of a Time. MySQL allows a zero month and day.
type TimeFields struct {
	Year, Month, Day, Hour, Minute, Second, Microsecond int
}

// NewTime packs fields without validation. A DATE keeps no time of day.
func NewTime(fields TimeFields, code uint8, fsp int) Time {
	typeBits := fsp << 1
	switch code {
	case TypeDate:
		fields = TimeFields{Year: fields.Year, Month: fields.Month, Day: fields.Day}
		typeBits = dateTypeBits
	case TypeTimestamp:
		typeBits |= 1
	}
	return Time(fields.Year&0x3fff)<<50 | Time(fields.Month&0xf)<<46 | Time(fields.Day&0x1f)<<41 |
		Time(fields.Hour&0x1f)<<36 | Time(fields.Minute&0x3f)<<30 | Time(fields.Second&0x3f)<<24 |
		Time(fields.Microsecond&0xfffff)<<4 | Time(typeBits)
}

// GetFields returns the components.
func (t Time) GetFields() TimeFields {
	return TimeFields{
		Year: int(t >> 50), Month: int(t >> 46 & 0xf), Day: int(t >> 41 & 0x1f),
		Hour: int(t >> 36 & 0x1f), Minute: int(t >> 30 & 0x3f), Second: int(t >> 24 & 0x3f),
		Microsecond: int(t >> 4 & 0xfffff),
	}
}

func (t Time) getFieldBits() uint64 { return uint64(t &^ timeTypeMask) }

// IsZero reports whether every component is zero.
func (t Time) IsZero() bool { return t.getFieldBits() == 0 }

// GetTypeCode returns TypeDate, TypeDatetime or TypeTimestamp.
func (t Time) GetTypeCode() uint8 {
	switch {
	case t&dateTypeBits == dateTypeBits:
		return TypeDate
	case t&1 == 1:
		return TypeTimestamp
	}
	return TypeDatetime
}

// GetFSP returns the count of fractional-second digits.
func (t Time) GetFSP() int {
	if t.GetTypeCode() == TypeDate {
		return 0
	}
	return int(t & timeTypeMask >> 1)
}

// GetTimeFields returns the wall-clock components of instant.
func GetTimeFields(instant time.Time) TimeFields {
	year, month, day := instant.Date()
	hour, minute, second := instant.Clock()
	return TimeFields{year, int(month), day, hour, minute, second, instant.Nanosecond() / 1000}
}

// CountDaysInMonth returns 31 for a month outside 1 to 12.
func CountDaysInMonth(year, month int) int {
	switch month {
	case 4, 6, 9, 11:
		return 30
	case 2:
		if year%4 == 0 && (year%100 != 0 || year%400 == 0) {
			return 29
		}
		return 28
	}
	return 31
}

// HasValidDate reports whether the month and the day exist in the calendar.
func (f TimeFields) HasValidDate() bool {
	return !f.HasZeroInDate() && f.Month <= 12 && f.Day <= CountDaysInMonth(f.Year, f.Month)
}

func (f TimeFields) hasValidClock() bool {
	return f.Hour < 24 && f.Minute < 60 && f.Second < 60 && f.Microsecond < microsecondsPerSecond
}

// toInstant returns the earliest instant whose wall clock in location shows f.
func (f TimeFields) toInstant(location *time.Location) (instant time.Time, exists bool) {
	if !f.HasValidDate() || !f.hasValidClock() {
		return time.Time{}, false
	}
	wallClock := f.Normalize()
	if location == time.UTC {
		return wallClock, true
	}
	// Around a transition, the offset that applied before it gives the earlier instant.
	for _, distance := range [...]time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wallClock.Add(distance).In(location).Zone()
		instant = wallClock.Add(-time.Duration(offset) * time.Second).In(location)
		if _, actualOffset := instant.Zone(); actualOffset == offset {
			return instant, true
		}
	}
	return time.Time{}, false
}

// ValidateTime returns fields as a Time if the SQL mode accepts them. Modes that
// tolerate an invalid value replace it with the zero time.
func (c *Context) ValidateTime(fields TimeFields, code uint8, fsp int) (result Time, isValid bool) {
	zero := NewTime(TimeFields{}, code, fsp)
	isZero := fields == TimeFields{}
	if isZero && c.hasMode(ModeNoZeroDate) {
		return zero, c.tolerateZero(ModeNoZeroDate)
	}
	if code != TypeTimestamp && (fields.Month == 0 || fields.Day == 0) && c.hasMode(ModeNoZeroInDate) {
		// The rest of the date must still be in range, unless another mode also replaces it.
		date := TimeFields{Year: fields.Year, Month: fields.Month, Day: fields.Day}
		return zero, c.tolerateZero(ModeNoZeroInDate) && c.tolerateZero(ModeNoZeroDate) &&
			(c.hasMode(ModeNoZeroDate|ModeAllowInvalidDates) || c.isTimeInRange(date, code))
	}
	if !isZero && !c.isTimeInRange(fields, code) {
		return zero, c.hasMode(ModeAllowInvalidDates) && c.tolerateZero(ModeNoZeroDate)
	}
	return NewTime(fields, code, fsp), true
}

// tolerateZero reports whether a value that mode forbids is accepted, and adds its warning.
func (c *Context) tolerateZero(mode uint64) bool {
	return !c.hasMode(mode) || c.warnOrFail(!c.isStrict() || c.HasFlag(FlagIgnoreTruncate), ErrTruncated) == nil
}

func (c *Context) isTimeInRange(fields TimeFields, code uint8) bool {
	if code == TypeTimestamp {
		instant, exists := fields.toInstant(c.Location)
		return exists && instant.Unix() >= 0 && instant.Unix() <= math.MaxInt32
	}
	lastDay := 31
	if !c.hasMode(ModeAllowInvalidDates) {
		lastDay = CountDaysInMonth(fields.Year, fields.Month)
	}
	return uint(fields.Year) <= 9999 && fields.Month <= 12 && fields.Day <= lastDay && fields.hasValidClock()
}

// UnpackTime decodes the stored form of a time. A stored TIMESTAMP is in UTC.
func (c *Context) UnpackTime(packed uint64, code uint8, fsp int) (Time, error) {
	yearMonth := int(packed >> 46)
	fields := TimeFields{
		Year: yearMonth / 13, Month: yearMonth % 13, Day: int(packed >> 41 & 0x1f),
		Hour: int(packed >> 36 & 0x1f), Minute: int(packed >> 30 & 0x3f), Second: int(packed >> 24 & 0x3f),
		Microsecond: int(packed & 0xffffff),
	}
	if packed != 0 {
		if code != TypeTimestamp {
			return NewTime(fields, code, fsp), nil
		}
		instant, exists := fields.toInstant(time.UTC)
		if !exists {
			return 0, ErrTruncated
		}
		fields = GetTimeFields(instant.In(c.Location))
		if instant.Unix() >= 0 && instant.Unix() <= math.MaxInt32 {
			return NewTime(fields, code, fsp), nil
		}
	}
	result, isValid := c.ValidateTime(fields, code, fsp)
	if !isValid {
		return 0, NewDatetimeError(NewTime(fields, code, fsp).String())
	}
	return result, nil
}

// PackTime returns the stored form of t.
func (c *Context) PackTime(t Time) (uint64, error) {
	fields := t.GetFields()
	if t.GetTypeCode() == TypeTimestamp && !t.IsZero() {
		instant, exists := fields.toInstant(c.Location)
		if !exists {
			return 0, ErrTruncated
		}
		fields = GetTimeFields(instant.UTC())
	}
	return uint64(fields.Year*13+fields.Month)<<46 | uint64(fields.Day)<<41 | uint64(fields.Hour)<<36 |
		uint64(fields.Minute)<<30 | uint64(fields.Second)<<24 | uint64(fields.Microsecond), nil
}

// carryMicroseconds propagates a Microsecond of one million. As in TiKV, every
// other component that is past its range then carries too, so February 30 becomes
// a day in March. It fails when a carry reaches a date component that is zero or
// a component that is already past its range.
func (f *TimeFields) carryMicroseconds() bool {
	if f.Microsecond < microsecondsPerSecond {
		return true
	}
	components := [...]struct {
		value          *int
		minimum, count int
	}{
		{&f.Microsecond, 0, microsecondsPerSecond}, {&f.Second, 0, 60}, {&f.Minute, 0, 60}, {&f.Hour, 0, 24},
		{&f.Day, 1, CountDaysInMonth(f.Year, f.Month)}, {&f.Month, 1, 12}, {&f.Year, 1, math.MaxUint32},
	}
	for index, next := range components[1:] {
		if current := components[index]; *current.value >= current.minimum+current.count {
			if *next.value < next.minimum || *next.value > next.count {
				return false
			}
			*current.value -= current.count
			*next.value++
		}
	}
	return true
}

// RoundTime returns t with fsp fractional-second digits.
func (c *Context) RoundTime(t Time, fsp int) (Time, *Error) {
	code, fields := t.GetTypeCode(), t.GetFields()
	if code == TypeDate || t.IsZero() {
		return t, nil
	}
	if fsp > t.GetFSP() {
		return NewTime(fields, code, fsp), nil
	}
	step := powersOfTen[MaxFSP-fsp]
	fields.Microsecond = (fields.Microsecond + step/2) / step * step
	if !fields.carryMicroseconds() {
		return c.NewValidTime(TimeFields{}, code, fsp)
	}
	result, isValid := c.ValidateTime(fields, code, fsp)
	if !isValid {
		return 0, NewDatetimeError(t.String())
	}
	return result, nil
}

// NewValidTime is ValidateTime with an error that shows fields.
func (c *Context) NewValidTime(fields TimeFields, code uint8, fsp int) (Time, *Error) {
	result, isValid := c.ValidateTime(fields, code, fsp)
	if !isValid {
		return 0, NewDatetimeError(NewTime(fields, code, fsp).String())
	}
	return result, nil
}

// GetTimeOfDay returns the clock part of t, rounded to its FSP.
func (t Time) GetTimeOfDay() Duration {
	if t.IsZero() {
		return Duration{}
	}
	f := t.GetFields()
	nanoseconds := int64(f.CountSecondsOfDay())*1e9 + int64(f.Microsecond)*1e3
	// A time of day is always within the range of a duration.
	duration, _ := NewDuration(nanoseconds, t.GetFSP())
	return duration
}

// appendPadded appends separator, then value with at least width digits.
func appendPadded(output []byte, separator string, value, width int) []byte {
	output = append(output, separator...)
	for width < len(powersOfTen) && value >= powersOfTen[width] {
		width++
	}
	for width--; width >= 0; width-- {
		output = append(output, byte('0'+value/powersOfTen[width]%10))
	}
	return output
}

func appendClock(output []byte, separator string, f TimeFields, fsp int) []byte {
	output = appendPadded(output, "", f.Hour, 2)
	output = appendPadded(output, separator, f.Minute, 2)
	output = appendPadded(output, separator, f.Second, 2)
	if fsp > 0 {
		output = appendPadded(output, ".", f.Microsecond/powersOfTen[MaxFSP-fsp], fsp)
	}
	return output
}

func (t Time) appendFormatted(output []byte, dateSeparator, space, clockSeparator string) []byte {
	f := t.GetFields()
	output = appendPadded(output, "", f.Year, 4)
	output = appendPadded(output, dateSeparator, f.Month, 2)
	output = appendPadded(output, dateSeparator, f.Day, 2)
	if t.GetTypeCode() == TypeDate {
		return output
	}
	return appendClock(append(output, space...), clockSeparator, f, t.GetFSP())
}

// AppendText appends t as "YYYY-MM-DD hh:mm:ss.ffffff".
func (t Time) AppendText(output []byte) []byte { return t.appendFormatted(output, "-", " ", ":") }

// AppendNumber appends t as "YYYYMMDDhhmmss.ffffff".
func (t Time) AppendNumber(output []byte) []byte {
	if t.IsZero() {
		return append(output, '0')
	}
	return t.appendFormatted(output, "", "", "")
}

// String implements fmt.Stringer.
func (t Time) String() string { return string(t.AppendText(nil)) }
